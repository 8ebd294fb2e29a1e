//! What waits in a room's inbox, and the handshakes that it may wait for.

use halyard_model::{Hint, Json, Receipt};
use halyard_partition::{Table, TableNo};
use halyard_protocol::{
    errands::{AddErrand, Errand, JoinRoom, ListErrands, Load, ReadErrand},
    handshakes::{
        BeginHandshake, Begun, Cause, EndHandshake, Fence, Fenced, HandshakeId, HandshakeState,
        OwedLeave, ReadHandshakes, TakeOverHandshake,
    },
    inbox::{Awaits, DropStale, Park, ParkReceipts, ReadTray, Tray, Unpark},
    purging::CountTime,
};
use ruma::RoomVersionId::V11;

use crate::*;

fn events(count: usize) -> Vec<Json> {
    (0..count).map(|number| Json::of(&json!({ "depth": number }))).collect()
}

impl Scene {
    fn tray(&self, origin: &str, awaits: Awaits) -> Tray {
        Tray::new(&self.history.room, origin.try_into().unwrap(), awaits)
    }

    fn put(&mut self, tray: &Tray, events: &[Json]) -> Result<()> {
        self.partition.write(Park { tray: tray.clone(), events: events.into(), is_quiet: false })
    }

    fn held(&self, tray: &Tray) -> Vec<Json> {
        let (mut held, mut from) = (Vec::new(), 0);
        loop {
            let page = self.partition.read(ReadTray { tray: tray.clone(), from }).unwrap();
            let Some((last, _)) = page.last() else { return held };
            from = last + 1;
            held.extend(page.into_iter().map(|(_, event)| event));
        }
    }

    fn age_by_days(&mut self, tray: &Tray, days: u64) {
        const ERRANDS: Table<(String, u8, String), (Errand, Load)> = Table::new(TableNo::Errands);
        let Errand { room, task, subject } = tray.errand();
        let key = (room.as_str(), task as u8, subject.as_str());
        let aged = self.partition.transact(room.as_str(), |txn| {
            let mut row = ERRANDS.get(txn, key).unwrap();
            row.1.last_added_ms -= days * 24 * 3600 * 1000;
            ERRANDS.put(txn, key, &row);
            Ok(())
        });
        aged.unwrap();
        self.seen = self.partition.position();
    }

    fn run_for_days(&mut self, days: u64) {
        let after_ms = self.partition.write(CountTime::default()).unwrap();
        self.partition.write(CountTime { after_ms, waited_ms: days * 24 * 3600 * 1000 }).unwrap();
        self.seen = self.partition.position();
    }

    /// Whether the tray's runner would find it stale, and whether the room then lets go of it.
    fn drops(&mut self, tray: &Tray) -> [bool; 2] {
        let is_listed = self.partition.read(ListErrands).unwrap().contains(&tray.errand());
        let held = self.partition.read(ReadErrand { errand: tray.errand() }).unwrap();
        self.partition.write(DropStale { errand: tray.errand() }).unwrap();
        self.seen = self.partition.position();
        [is_listed && held.is_some_and(|held| held.is_stale), self.held(tray).is_empty()]
    }

    fn id(&self, user: &str, number: u64) -> HandshakeId {
        HandshakeId { room: self.history.room.clone(), user: user.try_into().unwrap(), number }
    }

    fn begins(&mut self, id: &HandshakeId, cause: Cause) -> bool {
        let begin = BeginHandshake { id: id.clone(), cause, worker: "sync-1".into() };
        self.partition.write(begin).unwrap() == Begun::Yes
    }

    fn commit_join(&mut self, id: &HandshakeId, join: &OwnedEventId) -> Fence {
        let (user, receive) = (id.user.clone(), self.history.join(join));
        let command = JoinRoom { user, receive };
        self.partition.write(Fenced { id: id.clone(), command }).unwrap()
    }

    fn owe_leave(&mut self, id: &HandshakeId) {
        let owed = OwedLeave { server: "a.test".try_into().unwrap(), ended: None, join: None };
        self.partition.write(AddErrand::of(&id.room, &id.user, [owed])).unwrap();
    }

    fn handshakes(&self) -> Vec<(HandshakeId, HandshakeState)> {
        self.partition.read(ReadHandshakes { room: self.history.room.clone() }).unwrap()
    }
}

/// A walk back from the newest finds all the others.
#[test]
fn of_events_without_history_the_newest_are_kept_however_many_wait() {
    let (mut scene, _) = Scene::joined(V11);
    let (tray, events) = (scene.tray("b.test", Awaits::History), events(5100));
    for part in [&events[..5000], &events[5000..5050], &events[5050..]] {
        scene.put(&tray, part).unwrap();
    }
    assert_eq!(scene.held(&tray), [&events[..2500], &events[5000..]].concat());
}

#[test]
fn a_stranger_has_a_smaller_quota_than_a_member_and_repeats_use_none() {
    let ((mut scene, _), events) = (Scene::joined(V11), events(5001));
    for (origin, is_member) in [("b.test", true), ("stranger.test", false)] {
        let tray = scene.tray(origin, Awaits::Answer);
        scene.put(&tray, &events[..5000]).unwrap();
        scene.put(&tray, &events[..50]).unwrap();
        assert_eq!(scene.put(&tray, &events[5000..]).is_ok(), is_member);
        assert_eq!(scene.held(&tray), events[..5000 + usize::from(is_member)]);
    }
}

#[test]
fn a_late_removal_takes_no_other_event_from_that_place() {
    let ((mut scene, _), events) = (Scene::joined(V11), events(2));
    let tray = scene.tray("b.test", Awaits::Answer);
    let first = Unpark { tray: tray.clone(), events: vec![(0, Hint::of(events[0].as_str()))] };
    for event in events.chunks(1) {
        scene.put(&tray, event).unwrap();
        scene.partition.write(first.clone()).unwrap();
    }
    assert_eq!(scene.held(&tray), events[1..]);
}

#[test]
fn events_await_only_a_join_that_has_begun_and_sleep_until_it_is_committed() {
    let (mut scene, events) = (Scene::outside(V11), events(2));
    let (tray, id) = (scene.tray("b.test", Awaits::Entry), scene.id(ANN, 1));
    scene.put(&tray, &events[..1]).unwrap();
    assert!(scene.begins(&id, Cause::Request));
    scene.put(&tray, &events[1..]).unwrap();
    assert_eq!(scene.partition.read(ListErrands).unwrap(), []);

    let join = scene.history.append(member(ANN, ANN, "join"));
    assert_eq!(scene.commit_join(&id, &join), Fence::Passed);
    assert!(scene.partition.read(ListErrands).unwrap().contains(&tray.errand()));
    assert_eq!(scene.held(&tray), events[1..]);
}

#[test]
fn a_tray_is_dropped_after_a_week_only_in_a_room_that_we_are_neither_in_nor_entering() {
    for awaits in [Awaits::Answer, Awaits::History, Awaits::Entry] {
        let (mut scene, _) = Scene::joined(V11);
        let [old, young] = ["old.test", "young.test"].map(|origin| scene.tray(origin, awaits));
        scene.partition.finalize();
        // They end 8 and 6 days old, and ten years by the clock.
        for (tray, days) in [(&old, 2), (&young, 6)] {
            scene.put(tray, &events(3)).unwrap();
            scene.age_by_days(tray, 3650);
            scene.run_for_days(days);
        }
        assert_eq!(scene.drops(&old), [false; 2]);

        scene.remote(member(ANN, ANN, "leave"));
        let id = scene.id(ANN, 1);
        assert!(scene.begins(&id, Cause::Request));
        assert_eq!(scene.drops(&old), [false; 2]);

        scene.partition.write(EndHandshake { id }).unwrap();
        assert_eq!([scene.drops(&old), scene.drops(&young)], [[true; 2], [false; 2]]);
        assert!(!scene.partition.read(ListErrands).unwrap().contains(&old.errand()));
    }
}

#[test]
fn a_crowd_of_strangers_keeps_few_trays_for_good() {
    let (mut scene, _) = Scene::joined(V11);
    scene.remote(member("@zed:member.test", "@zed:member.test", "join"));
    let names =
        ["member.test".to_owned()].into_iter().chain((0..100).map(|it| format!("{it}.test")));
    let trays = Vec::from_iter(names.map(|name| scene.tray(&name, Awaits::History)));
    scene.partition.finalize();
    for tray in trays[..1].iter().chain(&trays[2..]) {
        scene.put(tray, &events(1)).unwrap();
    }
    scene.run_for_days(2);
    scene.put(&trays[1], &events(1)).unwrap();
    scene.run_for_days(6);
    let dropped = Vec::from_iter(trays.iter().map(|tray| scene.drops(tray) == [true; 2]));
    assert_eq!(dropped[..3], [false, false, true]);
    assert_eq!(dropped.iter().filter(|it| !**it).count(), 1 + 32);
}

#[test]
fn a_handshake_that_was_taken_over_commits_nothing_and_another_finishes_it() {
    let mut scene = Scene::outside(V11);
    let [first, second] = [1, 2].map(|number| scene.id(ANN, number));
    let join = scene.history.append(member(ANN, ANN, "join"));
    assert!(scene.begins(&first, Cause::Request));
    scene.owe_leave(&first);
    scene.partition.write(TakeOverHandshake { id: first.clone() }).unwrap();
    assert_eq!(scene.commit_join(&first, &join), Fence::TakenOver);
    scene.partition.write(EndHandshake { id: first.clone() }).unwrap();
    assert_eq!(scene.handshakes(), [(first, HandshakeState::Abandoned)]);

    assert!(scene.begins(&second, Cause::Request));
    assert_eq!(scene.commit_join(&second, &join), Fence::Passed);
    scene.partition.write(EndHandshake { id: second }).unwrap();
    assert_eq!(scene.handshakes(), []);
}

#[test]
fn a_late_leave_and_a_request_do_not_cross() {
    let mut scene = Scene::outside(V11);
    let (leave, own, neighbours) = (scene.id(ANN, 1), scene.id(ANN, 2), scene.id(BEN, 3));
    assert!(scene.begins(&leave, Cause::Errand));
    assert!(!scene.begins(&own, Cause::Request));
    assert!(scene.begins(&neighbours, Cause::Request));
    scene.partition.write(TakeOverHandshake { id: leave.clone() }).unwrap();
    assert!(!scene.begins(&leave, Cause::Errand));
    assert!(scene.begins(&own, Cause::Request));
}

/// The join that it was undoing would otherwise be finished, while the leave may be on its way.
#[test]
fn a_late_leave_that_is_taken_over_leaves_nothing_to_finish() {
    let mut scene = Scene::outside(V11);
    let id = scene.id(ANN, 1);
    scene.owe_leave(&id);
    assert!(scene.begins(&id, Cause::Errand));
    scene.partition.write(TakeOverHandshake { id }).unwrap();
    assert_eq!(scene.handshakes(), []);
}

#[test]
fn of_a_servers_receipts_that_await_a_join_the_newest_5000_are_kept() {
    #[derive(Clone, serde::Serialize, serde::Deserialize)]
    struct SetEarlyReceipts(String, String, Vec<Receipt>);
    impl halyard_partition::Job for SetEarlyReceipts {
        const NAME: &'static str = "SetEarlyReceipts";
    }

    let ((mut scene, event), cara) = (Scene::joined(V11), ruma::user_id!("@cara:c.test"));
    let receipts = Vec::from_iter((1000..6001).map(|thread| {
        let thread = Some(format!("${thread}"));
        Receipt { user: cara.into(), private: false, thread, event: event.clone(), ts: 1 }
    }));
    for part in [&receipts[5000..], &receipts[..5000]] {
        let (room, origin) = (scene.history.room.clone(), cara.server_name().into());
        scene.partition.write(ParkReceipts { room, origin, receipts: part.into() }).unwrap();
        scene.commit();
    }
    assert!(scene.partition.jobs::<SetEarlyReceipts>().is_empty());
    let join = scene.history.append(member(cara.as_str(), cara.as_str(), "join"));
    scene.push(&[&join]);
    let woken = scene.partition.jobs::<SetEarlyReceipts>().remove(0).2;
    assert!(woken.iter().map(|it| &it.thread).eq(receipts[..5000].iter().map(|it| &it.thread)));
}
