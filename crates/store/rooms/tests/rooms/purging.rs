//! Purges: what goes, what stays, and that a purged room goes on as one that never was.

use std::collections::HashSet;

use halyard_model::{Cursor, Transaction, now_ms};
use halyard_protocol::{
    finding::{ListNetworks, SetListedOnNetwork},
    history::{Entry, ReadEvent, ReadTimeline},
    purging::{
        ContinuePurge, CountTime, ExpireHistory, FindExpired, Policy, PurgeHistory, ReadPurge,
        SetBlock, ShutRoom,
    },
    rooms::{ReadGraph, Walk},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use ruma::RoomVersionId::{V1, V3, V10, V11, V12};

use crate::*;

impl Scene {
    pub fn purge_before(&mut self, before_ms: u64) {
        let room = self.history.room.clone();
        self.partition.write(PurgeHistory { room, before_ms }).unwrap();
        while self.go_on() {}
    }

    /// Takes a step, if one is due.
    pub fn go_on(&mut self) -> bool {
        let room = self.history.room.clone();
        let is_due = self.partition.read(ReadPurge { room: room.clone() }).unwrap().is_under_way;
        self.partition.write(ContinuePurge { room }).unwrap();
        self.seen = self.partition.position();
        is_due
    }

    /// Newest first.
    fn listed_between(&self, after: Position, upto: Position) -> Vec<Entry> {
        let (room, [after, before]) =
            (self.history.room.clone(), [after, upto].map(Cursor::end_of));
        let query = ReadTimeline { room, after, before, backwards: true, limit: u32::MAX };
        self.partition.read_at(upto, query).unwrap().entries
    }

    fn listed_ids(&self) -> HashSet<OwnedEventId> {
        let all = self.listed_between(Position(0), self.partition.position()).into_iter();
        all.map(|it| it.event.event).filter(|it| !it.is_purged()).map(|it| it.id.clone()).collect()
    }

    fn served(&self, walk: Walk) -> Vec<halyard_model::SignedEvent> {
        let (room, server) = (self.history.room.clone(), "b.test".try_into().unwrap());
        self.partition.read(ReadGraph { room, server, walk }).unwrap().events
    }
}

/// A time after all that has happened, and before all that will.
pub fn between() -> u64 {
    let time = now_ms() + 1;
    while now_ms() <= time {
        std::thread::yield_now();
    }
    time
}

#[test]
fn a_room_that_is_purged_at_random_changes_as_its_twin_does_and_nothing_comes_back() {
    let seeds = std::env::var("HALYARD_SEEDS").map_or(60, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let version = &[V1, V3, V10, V11, V12][seed as usize % 5];
        let [mut purged, mut twin] = [(); 2].map(|()| Scene::outside(version.clone()));
        purged.history = History::random(seed, version.clone(), 60);
        twin.history.room = purged.history.room.clone();
        let (mut rng, mut gone) = (StdRng::seed_from_u64(seed), HashSet::new());
        let mut deliveries = purged.history.deliveries(seed, seed % 2 == 1);
        deliveries.push(purged.history.copies(&Vec::from_iter(&purged.history.events)));
        for delivery in deliveries {
            let [one, other] = [&mut purged, &mut twin].map(|scene| {
                let mut answer = scene.partition.write(delivery.clone()).unwrap();
                if let Received::Done { rejected } = &mut answer {
                    rejected.sort();
                }
                let news = scene.commit().map(|it| format!("{:?}", (timeline(&it), deltas(&it))));
                (answer, news.filter(|news| news != "([], [])"))
            });
            assert_eq!(format!("{one:?}"), format!("{other:?}"), "seed {seed}");

            let listed = purged.listed_ids();
            assert!(
                listed.is_disjoint(&gone) && listed.is_subset(&twin.listed_ids()),
                "seed {seed}"
            );
            if rng.random_bool(0.2) {
                purged.purge_before(u64::MAX);
                assert_eq!(purged.listed_ids(), [].into(), "seed {seed}");
                gone.extend(listed);
            }
        }
    }
}

#[test]
fn no_row_holds_purged_text_and_a_retry_or_a_copy_brings_none_back() {
    for version in [V1, V10, V12] {
        let (mut scene, join) = Scene::joined(version);
        let said = scene.remote(message(BOB, "secret"));
        let taken_back = scene.remote(message(BOB, "oops"));
        let reason = json!({"redacts": taken_back, "reason": "secret"});
        scene.remote(draft(BOB, "m.room.redaction", None, reason));
        scene.remote(member("@eve:b.test", "@eve:b.test", "join"));
        scene.remote(member(ADMIN, BOB, "ban"));
        let soft_failed = scene.history.add(&[&join], message(BOB, "secret, and never shown"));
        scene.push(&[&soft_failed]);
        let transaction = Some(Transaction { device: "D".into(), id: "1".into() });
        let send = SendEvent { transaction, ..scene.command(message(ANN, "secret")) };
        let own = scene.partition.write(send.clone()).unwrap();
        let (token, time) = (scene.partition.position(), between());
        let kept = scene.send(message(ANN, "kept")).unwrap();

        scene.purge_before(time);
        assert_eq!(scene.partition.write(send).unwrap(), own);
        assert!(scene.push(&[&said]).is_none());
        assert!(scene.receive(scene.history.copies(&[&said])).is_none());
        // As when a replica rewrites its rows.
        scene.partition.shed();
        assert!(!scene.partition.contains("secret"));
        assert_eq!(scene.listed_ids(), [kept.clone()].into());
        let room = scene.history.room.clone();
        assert_eq!(scene.partition.read(ReadEvent { room, event: own.clone() }).unwrap(), None);

        let page = scene.served(Walk::Backfill { from: vec![kept.clone()], limit: 100 });
        assert!(page[0].id == kept && page.iter().all(|it| it.id != own && it.id != said));
        assert_eq!(
            scene.served(Walk::Event(own))[0].pdu.parse::<Value>().unwrap()["content"],
            json!({})
        );

        let has_gap = |after, upto| scene.listed_between(after, upto).iter().any(|it| it.gap);
        let now = scene.partition.position();
        assert!(has_gap(token.previous(), now) && has_gap(Position(1), token.previous()));
        assert!(!has_gap(token, now));
        let (_, _, Commit::Room(late)) = &scene.partition.commits(token.previous())[0] else {
            panic!()
        };
        assert!(late.gap && late.timeline[0].event.is_purged(), "a worker that lags gets {late:?}");
    }
}

#[test]
fn a_purge_goes_on_after_a_change_of_leader_and_a_split_at_every_step() {
    let (mut scene, _) = Scene::joined(V12);
    scene.send(message(ANN, "first")).unwrap();
    let many = Vec::from_iter((0..500).map(|_| scene.history.append(message(BOB, "secret"))));
    scene.partition.write(scene.history.push(&Vec::from_iter(&many))).unwrap();
    let room = scene.history.room.clone();
    scene.partition.write(PurgeHistory { room: room.clone(), before_ms: between() }).unwrap();
    let mut later = HashSet::new();
    loop {
        later.insert(scene.send(message(ANN, "meanwhile")).unwrap());
        let listed = scene.listed_ids();
        if let Some(oldest) = many.iter().find(|id| listed.contains(*id)) {
            scene.seen = scene.partition.position();
            later.insert(scene.remote(redaction(BOB, oldest)));
        }
        let mut child = scene.partition.split(register);
        child.shed();
        scene.partition.shed();
        if child.read(ReadPurge { room: room.clone() }).is_ok_and(|it| it.messages > 0) {
            scene.partition = child;
        }
        scene.partition.drop_memos();
        if !scene.go_on() {
            break;
        }
    }
    assert!(later.len() > 4 && scene.listed_ids() == later);
    assert_eq!(scene.partition.read(ReadPurge { room }).unwrap().messages, 501);
}

#[test]
fn a_policy_finds_the_rooms_that_ask_for_it_and_a_noted_time_purges_nothing_newer() {
    let (mut scene, _) = Scene::joined(V12);
    let policy = Policy { default_ms: None, min_ms: 1, max_ms: None };
    let due = |scene: &Scene| {
        let expired = scene.partition.read(FindExpired { policy, after: None }).unwrap();
        expired.rooms.into_inner().unwrap_or_default()
    };
    assert!(due(&scene).is_empty());
    scene.remote(setting(ADMIN, "retention", json!({"max_lifetime": 3_600_000})));
    let fresh = scene.send(message(ANN, "fresh")).unwrap();
    scene.partition.finalize();
    scene.partition.write(CountTime::default()).unwrap();
    let step = ExpireHistory { room: due(&scene).remove(0), policy };
    while scene.partition.write(step.clone()).unwrap() {}
    assert_eq!(scene.listed_ids(), [fresh].into());
    assert!(due(&scene).is_empty());
}

#[test]
fn an_event_that_is_dated_ahead_keeps_no_history() {
    for ahead_ms in [3_600_000, 1 << 40] {
        let (mut scene, _) = Scene::joined(V12);
        let event = scene.history.append_dated(message(BOB, "ahead"), now_ms() + ahead_ms);
        scene.push(&[&event]);
        scene.send(message(ANN, "secret")).unwrap();
        if ahead_ms == 3_600_000 {
            scene.partition.finalize();
            scene.partition.write(CountTime::default()).unwrap();
        }
        scene.purge_before(between());
        assert_eq!(scene.listed_ids(), [].into());
    }
}

/// That is how all new events look to a clock that is behind.
#[test]
fn events_that_are_dated_ahead_stay_unless_an_old_one_follows() {
    let (mut scene, _) = Scene::joined(V12);
    let event = scene.history.append_dated(message(BOB, "ahead"), now_ms() + (1 << 40));
    scene.push(&[&event]);
    scene.purge_before(between());
    assert_eq!(scene.listed_ids(), [event].into());
}

#[test]
fn a_purged_room_loses_our_users_and_lets_none_in_until_it_is_unblocked() {
    let (mut scene, _) = Scene::joined(V12);
    scene.send(message(ANN, "secret")).unwrap();
    scene.send(member(ANN, BEN, "invite")).unwrap();
    scene.seen = scene.partition.position();
    let room = scene.history.room.clone();
    scene.partition.write(ShutRoom::for_good(room.clone())).unwrap();
    let commit = scene.commit().unwrap();
    assert_eq!((commit.deltas.len(), commit.totals.joined, commit.totals.invited), (2, 2, 0));
    assert_eq!(status(scene.partition.write(SetBlock { room: room.clone(), block: None })), 409);
    while scene.go_on() {}
    assert!(!scene.partition.contains("secret"));

    let join = scene.history.append(member(LOCAL_USERS[2], LOCAL_USERS[2], "join"));
    assert_eq!(status(scene.partition.write(scene.history.join(&join))), 403);
    scene.partition.write(SetBlock { room, block: None }).unwrap();
    scene.partition.write(scene.history.join(&join)).unwrap();
    assert!(scene.listed_ids().contains(&join));
}

#[test]
fn a_shut_room_leaves_the_directories_of_bridges_too() {
    let (mut scene, _) = Scene::joined(V12);
    let room = scene.history.room.clone();
    for network in ["irc|one", "irc|two"].map(String::from) {
        let listing = SetListedOnNetwork { room: room.clone(), network, is_listed: true };
        scene.partition.write(listing).unwrap();
    }
    let networks = ListNetworks { room: room.clone() };
    assert_eq!(scene.partition.read(networks.clone()).unwrap().len(), 2);
    scene.partition.write(ShutRoom::for_good(room)).unwrap();
    assert_eq!(scene.partition.read(networks).unwrap(), [""; 0]);
}

/// `old <- {two messages <- join, news} <- merge`, where the news comes last.
fn with_news_on_an_old_branch(joined_ms: u64, written_ms: u64) -> (Scene, OwnedEventId) {
    let mut scene = Scene::outside(V11);
    let [old, ..] = ["old", "1", "2"].map(|body| scene.history.append(message(BOB, body)));
    let join = scene.history.append_dated(member(ANN, ANN, "join"), joined_ms);
    scene.receive(scene.history.join(&join));
    let news = scene.history.add_dated(&[&old], message(BOB, "news"), written_ms);
    let merge = scene.history.add_dated(&[&join, &news], message(BOB, "merge"), written_ms + 1);
    scene.receive(scene.claiming(&merge, &merge));
    (scene, news)
}

/// Before the finalize, a floor has no date.
#[test]
fn a_new_message_on_an_old_branch_outlives_an_earlier_purge_and_old_history_does_not() {
    for is_finalized in [false, true] {
        let (mut scene, news) = with_news_on_an_old_branch(1_000, 3_000);
        if is_finalized {
            scene.partition.finalize();
        }
        scene.purge_before(2_000);
        scene.receive(scene.claiming(&news, &news));
        let old = scene.history.parents(&news)[0].clone();
        scene.backfill(scene.claiming(&old, &old));
        assert_eq!(scene.all_listed(), [news, scene.history.last()]);
    }
}

/// `older <- old <- hidden <- purged <- (cutoff) <- kept <- join <- merge`, with news from `old` to the
/// merge. Before the finalize, a floor has no date.
#[test]
fn a_purge_that_ends_before_our_join_takes_no_later_message_that_is_newer_than_its_cutoff() {
    for (is_finalized, written_ms) in [(false, 2_000), (false, 3_500), (true, 2_000)] {
        let mut scene = Scene::outside(V11);
        let [older, old, _, purged, kept] = [500, 600, 700, 1_000, 3_000]
            .map(|ms| scene.history.append_dated(message(BOB, "talk"), ms));
        let join = scene.history.append_dated(member(ANN, ANN, "join"), 4_000);
        scene.receive(scene.history.join(&join));
        for id in [&kept, &purged] {
            scene.backfill(scene.claiming(id, id));
        }
        if is_finalized {
            scene.partition.finalize();
        }
        scene.purge_before(2_000);
        let news = scene.history.add_dated(&[&old], message(BOB, "news"), written_ms);
        let merge = scene.history.add_dated(&[&join, &news], message(BOB, "merge"), 5_000);
        for id in [&merge, &news] {
            scene.receive(scene.claiming(id, id));
        }
        for id in [&old, &older, &purged] {
            scene.backfill(scene.claiming(id, id));
        }
        assert_eq!(scene.listed_ids(), [news, kept, join, merge].into());
    }
}

#[test]
fn old_history_stays_away_after_a_purge_that_left_nothing_and_recorded_no_cutoff() {
    let (mut scene, news) = with_news_on_an_old_branch(1_000, 3_000);
    scene.purge_before(4_000);
    let old = scene.history.parents(&news)[0].clone();
    for id in [&news, &old] {
        scene.backfill(scene.claiming(id, id));
    }
    assert_eq!(scene.listed_ids(), [].into());
}

#[test]
fn a_message_that_is_listed_in_an_old_gap_has_a_whole_lifetime() {
    const MINUTE_MS: u64 = 60_000;
    let (mut scene, news) = with_news_on_an_old_branch(now_ms() - MINUTE_MS, now_ms());
    scene.partition.finalize();
    let policy = Policy { default_ms: Some(60 * MINUTE_MS), min_ms: 1, max_ms: None };
    let mut after_ms = 0;
    let mut wait = |scene: &mut Scene, minutes| {
        let count = CountTime { after_ms, waited_ms: minutes * MINUTE_MS };
        after_ms = scene.partition.write(count).unwrap();
        let room = scene.history.room.clone();
        while scene.partition.write(ExpireHistory { room: room.clone(), policy }).unwrap() {}
        scene.seen = scene.partition.position();
    };
    wait(&mut scene, 0);
    wait(&mut scene, 50);
    scene.receive(scene.claiming(&news, &news));
    assert_eq!(scene.all_listed()[0], news);
    wait(&mut scene, 20);
    assert!(scene.listed_ids().contains(&news));
    wait(&mut scene, 60);
    assert_eq!(scene.listed_ids(), [].into());
}

#[test]
fn a_message_that_is_written_long_after_our_join_keeps_no_old_history_from_a_purge() {
    let (mut scene, news) = with_news_on_an_old_branch(1_000, now_ms() - 1_000);
    scene.receive(scene.claiming(&news, &news));
    scene.purge_before(2_000);
    assert_eq!(scene.all_listed(), [news, scene.history.last()]);
}
