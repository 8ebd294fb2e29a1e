//! Events that borrow our current state, since neither their parents nor their own state were given.

use halyard_identity::ROOM_VERSIONS;
use halyard_model::Visibility::{Joined, Shared};

use crate::{waiting::visibility, *};

const CAT: &str = "@cat:b.test";

impl Scene {
    /// Pushes `event` on our current state.
    pub fn borrowing(&self, event: &OwnedEventId) -> ReceiveEvents {
        let ours = self.synced_states().pop().unwrap().1.into_values().collect();
        let (state_before, borrowers) = (vec![(event.clone(), ours)], vec![event.clone()]);
        ReceiveEvents { state_before, borrowers, ..self.history.push(&[event]) }
    }

    /// Ann and Cat are in a room whose history is for its members.
    fn for_members(version: RoomVersionId) -> Self {
        let (mut scene, _) = Self::joined(version);
        scene.remote(visibility(Joined));
        scene.remote(member(CAT, CAT, "join"));
        scene
    }

    /// `after <- a message <- Cat leaves <- the admin speaks`, all with this date and none delivered.
    fn side(&mut self, after: &OwnedEventId, ts: u64) -> [OwnedEventId; 3] {
        let mut last = after.clone();
        [message(BOB, "unseen"), member(CAT, CAT, "leave"), message(ADMIN, "hello")].map(|draft| {
            last = self.history.add_dated(&[&last], draft, ts);
            last.clone()
        })
    }

    fn now(&self) -> u64 {
        self.history.events.len() as u64
    }

    fn close_gap(&mut self, unseen: &OwnedEventId) {
        self.backfill(self.history.push(&[unseen]));
        self.finish_review();
    }

    fn readers(&self, event: &OwnedEventId) -> Vec<&str> {
        self.listings().remove(event).unwrap().readers.into_iter().collect()
    }
}

#[test]
fn a_user_reads_what_crossed_their_leave_behind_a_loan_whatever_its_date() {
    for (version, ts) in ROOM_VERSIONS.iter().flat_map(|it| [0, 9, 1_000].map(|ts| (it, ts))) {
        let mut scene = Scene::for_members(version.clone());
        let join = scene.remote(member(BEN, BEN, "join"));
        let [unseen, farewell, crossing] = scene.side(&join, ts);
        let leave = scene.history.add(&[&join], member(BEN, BEN, "leave"));
        let secret = scene.history.add(&[&leave, &crossing], message(BOB, "secret"));
        scene.push(&[&leave]);
        scene.receive(scene.borrowing(&farewell));
        scene.push(&[&crossing, &secret]);
        // The missing parent might follow Ben's leave, or by the first date precede Ann's join.
        assert_eq!(scene.readers(&crossing), Vec::from_iter((ts > 0).then_some(ANN)));
        scene.close_gap(&unseen);

        for event in [&farewell, &crossing] {
            assert_eq!(scene.readers(event), [ANN, BEN], "version {version}, date {ts}");
        }
        assert_eq!(scene.readers(&secret), [ANN]);
        assert_eq!(&scene.synced_states().pop().unwrap().1, scene.history.state_after(&secret));
    }
}

#[test]
fn a_backdated_farewell_opens_nothing_to_a_user_who_had_left() {
    for version in ROOM_VERSIONS {
        let mut scene = Scene::for_members(version);
        scene.remote(member(BEN, BEN, "join"));
        let during_his_stay = scene.now();
        scene.remote(message(BOB, "goodbye"));
        let leave = scene.remote(member(BEN, BEN, "leave"));
        let [unseen, farewell, secret] = scene.side(&leave, during_his_stay);
        scene.receive(scene.borrowing(&farewell));
        scene.push(&[&secret]);
        assert_eq!(scene.readers(&secret), [ANN]);
        scene.close_gap(&unseen);
        assert_eq!([&farewell, &secret].map(|it| scene.readers(it)), [[ANN]; 2]);
    }
}

#[test]
fn a_false_state_behind_a_farewell_opens_no_other_servers_message() {
    for version in ROOM_VERSIONS {
        let mut scene = Scene::for_members(version);
        scene.remote(member(BEN, BEN, "join"));
        let leave = scene.remote(member(BEN, BEN, "leave"));
        let withheld = scene.history.append(message(BOB, "withheld"));
        let [unseen, farewell, secret] = scene.side(&withheld, scene.now());
        scene.receive(scene.borrowing(&farewell));
        scene.push(&[&secret]);
        let ours = scene.send(message(ANN, "secret")).unwrap();
        scene.commit();
        scene.backfill(scene.claiming(&unseen, &leave));
        scene.finish_review();
        assert_eq!([&secret, &ours].map(|it| scene.readers(it)), [[ANN]; 2]);
    }
}

#[test]
fn a_loan_opens_nothing_by_a_later_join_or_a_later_visibility() {
    for version in ROOM_VERSIONS {
        let mut scene = Scene::for_members(version);
        let fork = scene.history.last();
        let [unseen, farewell, secret] = scene.side(&fork, scene.now());
        let opening = scene.history.add(&[&fork], visibility(Shared));
        scene.push(&[&opening]);
        scene.remote(member(BEN, BEN, "join"));
        scene.receive(scene.borrowing(&farewell));
        scene.push(&[&secret]);
        assert_eq!(scene.readers(&secret), [ANN]);

        // This follows his join by the graph, so its slow clock is of no account.
        let parents = [&secret, &scene.history.last()];
        let merge = scene.history.add_dated(&parents, message(BOB, "welcome"), 0);
        scene.push(&[&merge]);
        assert_eq!(scene.readers(&merge), [ANN, BEN]);
        scene.close_gap(&unseen);
        assert_eq!(scene.readers(&secret), [ANN]);
    }
}

#[test]
fn a_loan_from_while_we_were_out_ends_after_our_rejoin() {
    for version in ROOM_VERSIONS {
        let mut scene = Scene::for_members(version);
        let fork = scene.history.last();
        let [unseen, farewell, crossing] = scene.side(&fork, scene.now());
        let leave = scene.history.add(&[&fork], member(ANN, ANN, "leave"));
        let secret = scene.history.add(&[&leave, &crossing], message(BOB, "secret"));
        let rejoin = scene.history.append(member(ANN, ANN, "join"));
        scene.push(&[&leave]);
        scene.receive(scene.borrowing(&farewell));
        scene.push(&[&crossing]);
        scene.receive(scene.history.join(&rejoin));
        scene.backfill(scene.history.push(&[&secret, &unseen]));
        scene.finish_review();

        assert_eq!(scene.readers(&crossing), [ANN]);
        assert!(scene.readers(&secret).is_empty());
        assert_eq!(&scene.synced_states().pop().unwrap().1, scene.history.state_after(&rejoin));
    }
}
