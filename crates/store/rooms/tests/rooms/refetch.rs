//! Events whose history their server did not give.

use halyard_model::Json;
use halyard_protocol::errands::{AddErrand, Errand, ReadErrand, Task};
use ruma::RoomVersionId::V11;

use crate::*;

/// A walk back from the newest finds all the others.
#[test]
fn the_newest_events_are_kept_however_many_wait() {
    let (mut scene, _) = Scene::joined(V11);
    let errand = Errand::new(&scene.history.room, Task::Refetch, "b.test");
    let events = Vec::from_iter((0..5100).map(|number| Json::of(&json!({ "depth": number }))));
    for items in [&events[..5000], &events[5000..5050], &events[5050..]] {
        scene.partition.write(AddErrand { errand: errand.clone(), items: items.into() }).unwrap();
    }
    let (load, kept) = scene.partition.read(ReadErrand { errand }).unwrap().unwrap();
    assert!(load.fits() && kept.starts_with(&events[..1000]) && kept.ends_with(&events[5000..]));
}
