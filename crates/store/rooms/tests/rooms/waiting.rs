//! Events that wait for their signer's key while the room goes on.

use halyard_protocol::{errands::PassOver, rooms::Source};
use ruma::RoomVersionId::V11;

use crate::*;

const CARA: &str = "@cara:c.test";

/// `Cara joins <- the admin closes the room`, of which the join cannot be checked. Returns both.
fn passed_over() -> (Scene, OwnedEventId, OwnedEventId) {
    let (mut scene, _) = Scene::joined(V11);
    let join = scene.history.append(member(CARA, CARA, "join"));
    let closing = setting(ADMIN, "join_rules", json!({"join_rule": "invite"}));
    let closing = scene.history.append(closing);
    let mut request = scene.history.push(&[&closing]);
    scene.history.bridge_gap(&mut request, &closing);
    request.outliers.retain(|event| event.id != join);
    request.state_before[0].1.retain(|id| *id != join);
    scene.receive(request);
    let (room, events) = (scene.history.room.clone(), vec![scene.history.signed(&join)]);
    scene.partition.write(PassOver { room, events }).unwrap();
    scene.commit();
    (scene, join, closing)
}

#[test]
fn a_join_that_was_passed_over_counts_if_backfill_brings_it() {
    let (mut scene, join, closing) = passed_over();
    let request =
        ReceiveEvents { source: Source::Backfill(closing), ..scene.history.push(&[&join]) };
    assert_eq!(deltas(&scene.receive(request).unwrap()), [(CARA, Some(&join))]);
}

#[test]
fn a_join_that_was_passed_over_counts_thousands_of_events_later() {
    let (mut scene, join, _) = passed_over();
    let said = Vec::from_iter((0..2100).map(|_| scene.history.append(message(BOB, "hello"))));
    scene.push(&Vec::from_iter(&said));
    assert_eq!(deltas(&scene.push(&[&join]).unwrap()), [(CARA, Some(&join))]);
    let hello = scene.history.append(message(CARA, "hello"));
    assert_eq!(timeline(&scene.push(&[&hello]).unwrap()), [&hello]);
}
