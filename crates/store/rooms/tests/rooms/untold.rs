//! Which servers are waited for, because they may have kept quiet about devices.

use halyard_protocol::errands::{Errand, ReadErrand, Task, Untold};
use ruma::RoomVersionId::V11;

use crate::*;

const DAN: &str = "@dan:d.test";

impl Scene {
    fn untold_of(&self, server: &str) -> Vec<Option<String>> {
        let errand = Errand::new(&self.history.room, Task::Devices, server);
        let items = self.partition.read(ReadErrand { errand }).unwrap().unwrap_or_default().items;
        let items = items.iter().map(|it| it.parse::<Untold>().unwrap());
        items.filter(|it| it.awaits_merge).map(|it| it.user.map(Into::into)).collect()
    }
}

/// `fork <- {Dan joins, Bob closes the room, Bob is demoted}`. Dan's server may have had only the first two.
#[test]
fn a_member_whose_join_a_closing_undid_in_vain_is_waited_for_in_either_order() {
    for is_closed_first in [false, true] {
        let (mut scene, _) = Scene::joined(V11);
        scene.partition.finalize();
        scene.commit();
        scene.remote(setting(ADMIN, "encryption", json!({"algorithm": "m.megolm.v1.aes-sha2"})));
        let fork = scene.remote(scene.history.power_levels(ADMIN, &[(BOB, 50)]));
        scene.remote(member(DAN, DAN, "join"));
        assert_eq!(scene.untold_of("d.test"), []);
        let closing = setting(BOB, "join_rules", json!({"join_rule": "invite"}));
        let mut others = [scene.history.power_levels(ADMIN, &[]), closing]
            .map(|draft| scene.history.add(&[&fork], draft));
        others.rotate_left(is_closed_first.into());
        others.iter().for_each(|event| drop(scene.push(&[event])));
        assert_eq!(scene.untold_of("d.test"), [Some(DAN.to_owned())], "{is_closed_first}");
        assert_eq!(scene.untold_of("b.test"), []);
    }
}
