//! Rejoins through a host that has yet to get our last events.

use halyard_model::StateKey;
use itertools::iproduct;
use ruma::RoomVersionId::{V2, V6, V10, V11, V12};

use crate::*;

impl Scene {
    /// `fork <- {change <- Ann leaves, so many messages <- Ben joins}`. Returns the leave and those messages.
    fn rejoined_beside(
        version: RoomVersionId,
        change: Draft,
        missed: usize,
    ) -> (Self, OwnedEventId, Vec<OwnedEventId>) {
        let (mut scene, _) = Scene::joined(version);
        let mut last = scene.remote(scene.history.power_levels(ADMIN, &[(ANN, 50)]));
        scene.remote(change);
        let leave = scene.remote(member(ANN, ANN, "leave"));
        let missed = Vec::from_iter((0..missed).map(|nth| {
            last = scene.history.add(&[&last], message(ADMIN, &nth.to_string()));
            last.clone()
        }));
        let rejoin = scene.history.add(&[&last], member(BEN, BEN, "join"));
        scene.receive(scene.history.join(&rejoin));
        (scene, leave, missed)
    }

    /// Whether Ben's next message cites `tip`. It must change no state.
    fn bens_message_cites(&mut self, tip: &OwnedEventId) -> bool {
        let said = self.send(message(BEN, "secret")).unwrap();
        assert_eq!(self.commit().unwrap().deltas, []);
        halyard_identity::cited_ids(&self.pdu(&said)["prev_events"]).unwrap().contains(tip)
    }
}

#[test]
fn our_message_follows_a_ban_that_the_host_of_our_rejoin_lacks() {
    for (version, missed) in iproduct!([V2, V6, V10, V11, V12], [0, 2, 20]) {
        let (mut scene, leave, said) =
            Scene::rejoined_beside(version.clone(), member(ANN, BOB, "ban"), missed);
        if missed > 2 {
            scene.backfill(scene.history.push(&Vec::from_iter(&said)));
        }
        assert!(scene.bens_message_cites(&leave), "version {version}, {missed} missed");
        let state = scene.synced_states().pop().unwrap().1;
        assert_eq!(
            scene.history.field::<String>(&state, &StateKey::member(BOB), "membership").unwrap(),
            "ban"
        );
    }
}

/// A known issue. This fails once it is fixed.
#[test]
fn our_message_passes_by_a_ban_until_our_absence_is_fetched() {
    let (mut scene, leave, _) = Scene::rejoined_beside(V12, member(ANN, BOB, "ban"), 20);
    assert!(!scene.bens_message_cites(&leave));
}

#[test]
fn a_former_tip_that_would_undo_the_rejoin_is_not_cited() {
    let closing = setting(ANN, "join_rules", json!({ "join_rule": "invite" }));
    let (mut scene, leave, _) = Scene::rejoined_beside(V12, closing, 0);
    assert!(!scene.bens_message_cites(&leave));
}
