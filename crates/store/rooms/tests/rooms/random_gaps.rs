//! Random graphs, of which we miss several stretches. Their pages are fetched or sent in random order
//! and sizes while clients page in both directions.

use std::collections::{BinaryHeap, HashMap, HashSet};

use halyard_model::{Cursor, Event, Membership::Join, StateKey, now_ms};
use halyard_protocol::{
    Viewer,
    gaps::{Hole, ReadHoles},
    history::{Entry, ReadTimeline, RoomOf},
    rooms::{FindUnknown, Moment, Source},
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use ruma::{RoomVersionId::V11, UserId};

use crate::*;

const CARA: &str = "@cara:c.test";

struct Play {
    scene: Scene,
    rng: StdRng,
    tips: Vec<OwnedEventId>,
    /// Those that clients must never see.
    hidden: HashSet<OwnedEventId>,
}

/// A client, which has each hole filled before it passes where that hole's events may go.
struct Pager {
    backwards: bool,
    at: Cursor,
    seen: Vec<Arc<Event>>,
}

impl Play {
    fn new(seed: u64) -> Self {
        let mut scene = Scene::outside(V11);
        scene.partition.finalize();
        scene.commit();
        let tips = vec![scene.history.append(member(CARA, CARA, "join"))];
        Self { scene, rng: StdRng::seed_from_u64(seed), tips, hidden: HashSet::new() }
    }

    /// Adds an event that continues a tip, merges two, or forks off any of `since` and later.
    fn grow(&mut self, since: usize) -> OwnedEventId {
        let Self { scene: Scene { history, .. }, rng, tips, hidden } = self;
        let parents = match rng.random_range(0..8) {
            0 => Vec::from_iter(history.events[since..].choose(rng).cloned()),
            kind => tips.sample(rng, if kind == 1 { 2 } else { 1 }).cloned().collect(),
        };
        let is_by_bob = |id: &OwnedEventId| {
            let event: Value = history.signed(id).pdu.parse().unwrap();
            event["sender"] == BOB && event["type"] == "m.room.message"
        };
        let (draft, is_hidden) = match rng.random_range(0..10) {
            0 | 1 if is_by_bob(&parents[0]) => (redaction(BOB, &parents[0]), false),
            2 if is_by_bob(&parents[0]) => (redaction(CARA, &parents[0]), true),
            3 => (setting(ADMIN, "topic", json!({ "topic": history.events.len() })), false),
            _ => (message(BOB, "hello"), false),
        };
        let event = history.add(&Vec::from_iter(&parents), draft);
        hidden.extend(is_hidden.then(|| event.clone()));
        tips.retain(|tip| !parents.contains(tip));
        tips.push(event.clone());
        event
    }

    /// A user joins on one of the tips, or on all if she `stays`. Otherwise she soon leaves.
    fn visit(&mut self, user: &str, stays: bool) {
        let others = self.tips.split_off(if stays { self.tips.len() } else { 1 });
        let since = self.scene.history.events.len();
        let join = self.scene.history.add(&Vec::from_iter(&self.tips), member(user, user, "join"));
        self.scene.receive(self.scene.history.join(&join));
        self.tips = vec![join];
        for _ in 0..self.rng.random_range(0..6) {
            let event = self.grow(since);
            self.scene.push(&[&event]);
        }
        let last = if stays { message(BOB, "last") } else { member(user, user, "leave") };
        let last = self.scene.history.add(&Vec::from_iter(&self.tips), last);
        self.scene.push(&[&last]);
        self.tips = [vec![last], others].concat();
    }

    /// Puts first the tip that descends from `event`.
    fn prefer_tip_after(&mut self, event: &OwnedEventId) {
        let (history, mut after) = (&self.scene.history, HashSet::from([event]));
        for id in &history.events {
            if history.parents(id).iter().any(|parent| after.contains(parent)) {
                after.insert(id);
            }
        }
        self.tips.sort_by_key(|tip| !after.contains(tip));
    }

    fn lacks(&self, event: &OwnedEventId) -> bool {
        let (room, events) = (self.scene.history.room.clone(), vec![event.clone()]);
        !self
            .scene
            .partition
            .read(FindUnknown { room, events, as_parents: true })
            .unwrap()
            .is_empty()
    }

    /// Gives the room a few events from `first` back, deepest first as other servers do.
    fn page_from(&mut self, first: &OwnedEventId, source: Source) {
        let history = &self.scene.history;
        let ranked = |id| (history.signed(id).pdu.parse::<Moment>().unwrap().depth, id);
        let (mut frontier, mut page) = (BinaryHeap::from([ranked(first)]), Vec::new());
        let size = self.rng.random_range(1..10);
        while let Some((_, id)) = frontier.pop().filter(|_| page.len() < size) {
            let id = id.to_owned();
            if !page.contains(&id) && self.lacks(&id) {
                frontier.extend(history.parents(&id).iter().map(|parent| ranked(parent)));
                page.push(id);
            }
        }
        self.give(&page, source);
    }

    /// With the state before each event whose parents are neither held nor in the page. A page that
    /// the room wants in parts is halved.
    fn give(&mut self, page: &[OwnedEventId], source: Source) {
        let history = &self.scene.history;
        let mut request = history.push(&Vec::from_iter(page));
        request.source = source.clone();
        for id in page {
            if history.parents(id).iter().any(|it| !page.contains(it) && self.lacks(it)) {
                history.bridge_gap(&mut request, id);
            }
        }
        match self.scene.partition.write(request) {
            Err(Error::Refused { status: 413, .. }) if page.len() > 1 => {
                let mut page = page.to_vec();
                page.sort_by_key(|id| history.signed(id).pdu.parse::<Moment>().unwrap().depth);
                page.chunks(page.len().div_ceil(2))
                    .for_each(|part| self.give(part, source.clone()));
            }
            received => assert!(matches!(received, Ok(Received::Done { .. })), "{received:?}"),
        }
        self.scene.commit();
    }

    fn end(&self) -> Cursor {
        Cursor::end_of(self.scene.partition.position())
    }

    fn holes(&self, after: Cursor, before: Cursor) -> Vec<Hole> {
        let (room, backwards, limit) = (self.scene.history.room.clone(), false, u32::MAX);
        self.scene
            .partition
            .read(ReadHoles { room, after, before, backwards, limit, also_purged: false })
            .unwrap()
    }

    fn read(&self, after: Cursor, before: Cursor, backwards: bool, limit: u32) -> Vec<Entry> {
        let room = self.scene.history.room.clone();
        let page =
            self.scene.partition.read(ReadTimeline { room, after, before, backwards, limit });
        page.unwrap().entries
    }

    /// Reads one event, or fills one hole in its way. Returns whether there is more to do.
    fn step(&mut self, pager: &mut Pager) -> bool {
        let Pager { backwards, at, .. } = *pager;
        let (after, before) = if backwards { (Cursor::START, at) } else { (at, self.end()) };
        let next = self.read(after, before, backwards, 1).pop();
        let in_the_way = match &next {
            Some(next) if backwards => self.holes(next.cursor, before),
            Some(next) => self.holes(after, Cursor::end_of(next.cursor.position)),
            None => self.holes(after, before),
        };
        match (in_the_way.choose(&mut self.rng), next) {
            (Some(hole), _) => {
                assert!(self.lacks(&hole.event), "a hole outlasts its event's coming");
                self.page_from(&hole.event, Source::Backfill);
            }
            (None, Some(next)) => {
                pager.at = next.cursor;
                pager.seen.push(next.event.event);
            }
            (None, None) => return false,
        }
        true
    }
}

/// The first two are Ann's.
fn after_three_visits(seed: u64, last: &str) -> Play {
    let mut play = Play::new(seed);
    let first_fork = play.scene.history.events.len() - 1;
    for stays in [false, false, true] {
        let left = play.scene.history.last();
        for _ in 0..play.rng.random_range(0..35) {
            play.grow(first_fork);
        }
        play.prefer_tip_after(&left);
        play.visit(if stays { last } else { ANN }, stays);
    }
    play
}

#[test]
fn parents_precede_children_and_no_client_skips_anything_in_whatever_order_history_comes() {
    let seeds = std::env::var("HALYARD_SEEDS").map_or(60, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let mut play = after_three_visits(seed, ANN);

        let pager = |backwards, at| Pager { backwards, at, seen: Vec::new() };
        let mut paging = vec![pager(true, play.end()), pager(true, play.end())];
        paging.extend((seed % 3 == 0).then(|| pager(false, Cursor::START)));
        let mut done = Vec::new();
        while !paging.is_empty() {
            let any = play.scene.history.events.choose(&mut play.rng).unwrap().clone();
            let hole = play.holes(Cursor::START, play.end()).choose(&mut play.rng).cloned();
            match (play.rng.random_range(0..24), hole) {
                (0, _) => play.page_from(&any, Source::Backfill),
                (1, Some(hole)) => play.page_from(&hole.event, Source::Backfill),
                (2, Some(hole)) => play.page_from(&hole.event, Source::Transaction),
                (turn, _) => {
                    let turn = turn % paging.len();
                    if !play.step(&mut paging[turn]) {
                        done.push(paging.swap_remove(turn));
                    }
                }
            }
        }

        let history = &play.scene.history;
        let listed = play.read(Cursor::START, play.end(), false, u32::MAX);
        let listed = Vec::from_iter(listed.into_iter().map(|entry| entry.event.event));
        let places = HashMap::<_, _>::from_iter(listed.iter().map(|event| &event.id).zip(1..));
        let mut latest_ancestors = HashMap::new();
        for id in &history.events {
            let latest = history.references(id).map(|it| latest_ancestors[it]).max().unwrap_or(0);
            assert_eq!(places.contains_key(id), !play.hidden.contains(id), "seed {seed}: {id}");
            assert!(places.get(id).is_none_or(|place| *place > latest), "seed {seed}: {id}");
            latest_ancestors.insert(id, places.get(id).copied().unwrap_or(latest));
        }
        for Pager { backwards, mut seen, .. } in done {
            if backwards {
                seen.reverse();
            }
            // A redaction is withheld until its target comes, which is then shown redacted.
            let seen = Vec::from_iter(seen.iter().map(|it| &it.id));
            let was_withheld =
                |it: &Event| backwards && it.redacts.is_some() && !seen.contains(&&it.id);
            let due = listed.iter().filter(|it| !was_withheld(it)).map(|it| &it.id);
            assert_eq!(seen, Vec::from_iter(due), "seed {seed}, backwards: {backwards}");
        }
    }
}

#[test]
fn nothing_is_fetched_or_listed_below_a_purge_in_whatever_order_history_comes() {
    let seeds = std::env::var("HALYARD_SEEDS").map_or(40, |seeds| seeds.parse().unwrap());
    let mut purged = 0;
    for seed in 0..seeds {
        let (mut play, mut gone) = (after_three_visits(seed, ANN), HashSet::new());
        let listed = |play: &Play| {
            let all = play.read(Cursor::START, play.end(), false, u32::MAX);
            HashSet::<_>::from_iter(all.into_iter().map(|entry| entry.event.event.id.clone()))
        };
        for _ in 0..60 {
            let any = play.scene.history.events.choose(&mut play.rng).unwrap().clone();
            let hole = play.holes(Cursor::START, play.end()).choose(&mut play.rng).cloned();
            let before = listed(&play);
            match (play.rng.random_range(0..12), hole) {
                (0, _) => {
                    let moment: Moment = play.scene.history.signed(&any).pdu.parse().unwrap();
                    play.scene.purge_before(moment.origin_server_ts);
                    gone.extend(&before - &listed(&play));
                }
                (1..6, Some(hole)) => play.page_from(&hole.event, Source::Backfill),
                (6, Some(hole)) => play.page_from(&hole.event, Source::Transaction),
                _ => play.page_from(&any, Source::Backfill),
            }
            assert!(listed(&play).is_disjoint(&gone), "seed {seed}");
            assert!(gone.iter().all(|id| !play.lacks(id)), "seed {seed}");
            let oldest = play.read(Cursor::START, play.end(), true, u32::MAX).pop();
            if let Some(stub) = oldest.filter(|it| it.event.event.is_purged()) {
                assert!(play.holes(Cursor::START, stub.cursor).is_empty(), "seed {seed}");
            }
        }
        purged += gone.len() as u64;
    }
    assert!(purged > 10 * seeds);
}

impl Play {
    fn written_ms(&self, event: &OwnedEventId) -> u64 {
        self.scene.history.signed(event).pdu.parse::<Moment>().unwrap().origin_server_ts
    }
}

#[test]
fn a_purge_takes_nothing_newer_than_its_date_however_old_a_branch_brings_it() {
    let seeds = std::env::var("HALYARD_SEEDS").map_or(60, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let mut play = after_three_visits(seed, ANN);
        let any = play.scene.history.events.choose(&mut play.rng).unwrap().clone();
        let before_ms = play.written_ms(&any);
        for _ in 0..play.rng.random_range(0..4) {
            play.fill_a_hole();
        }
        play.scene.purge_before(before_ms);
        // Some of it is behind holes that the purge has passed.
        for id in play.scene.history.events.clone().iter().rev() {
            play.page_from(id, Source::Backfill);
        }
        let listed = play.scene.all_listed();
        for id in play.scene.history.events.iter().filter(|id| !play.hidden.contains(*id)) {
            let is_redaction = play.scene.history.signed(id).pdu.as_str().contains("redacts");
            let is_old = play.written_ms(id) < before_ms;
            assert!(is_old || is_redaction || listed.contains(id), "seed {seed}: {id}");
        }
    }
}

#[test]
fn a_former_member_reads_all_that_led_to_her_leave_and_no_later_event_of_an_old_branch() {
    let seeds = std::env::var("HALYARD_SEEDS").map_or(60, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let mut play = after_three_visits(seed, BEN);
        while play.fill_a_hole().is_some() {}

        let (history, user) = (&play.scene.history, UserId::parse(ANN).unwrap());
        let standing = RoomOf { room: history.room.clone(), user: user.clone() };
        let memberships = play.scene.partition.read(standing).unwrap().unwrap().memberships;
        let viewer = Viewer { user: &user, memberships: &memberships };
        let leave = history.events.iter().rfind(|id| history.sender(id) == ANN).unwrap();
        let mut led_to_it = HashSet::from([leave]);
        for id in history.events.iter().rev() {
            if led_to_it.contains(id) {
                led_to_it.extend(history.parents(id));
            }
        }
        for entry in play.read(Cursor::START, play.end(), false, u32::MAX) {
            let (id, key) = (&entry.event.event.id, StateKey::member(&user));
            let then = history.field(history.state_before(id), &key, "membership");
            let is_later = play.written_ms(id) > play.written_ms(leave);
            match viewer.can_see(&entry) {
                true => assert!(!is_later || then == Some(Join), "seed {seed}: {id} is shown"),
                false => assert!(!led_to_it.contains(id), "seed {seed}: {id} is hidden"),
            }
        }
    }
}

impl Play {
    /// Adds an event on one or two recent ones, dated `ts`. It may redact any earlier message.
    fn write(&mut self, since: usize, ts: u64) {
        let Self { scene: Scene { history, .. }, rng, .. } = self;
        let recent = &history.events[since.max(history.events.len().saturating_sub(3))..];
        let count = rng.random_range(1..=2);
        let parents = Vec::from_iter(recent.sample(rng, count).cloned());
        let target = history.events[since..].choose(rng).filter(|id| {
            history.signed(id).pdu.parse::<Value>().unwrap()["type"] == "m.room.message"
        });
        let draft = match (rng.random_range(0..8), target) {
            (0, Some(target)) => redaction(BOB, target),
            (1, _) => setting(ADMIN, "topic", json!({ "topic": history.events.len() })),
            _ => message(BOB, "hello"),
        };
        history.add_dated(&Vec::from_iter(&parents), draft, ts);
    }

    /// Sends some of what the room lacks in one transaction. It leaves out the ancestors of listed
    /// events, which no server could tell from a side branch, unless they are known as holes.
    fn send_some(&mut self) {
        let (history, holes) = (&self.scene.history, self.scene.holes());
        let (listed, mut behind) = (self.scene.all_listed(), HashSet::new());
        for id in history.events.iter().rev() {
            if listed.contains(id) || behind.contains(id) {
                behind.extend(history.references(id));
            }
        }
        let mut page = history.events.clone();
        page.retain(|id| self.lacks(id) && (!behind.contains(id) || holes.contains(id)));
        page.retain(|_| self.rng.random_bool(0.6));
        self.give(&page, Source::Transaction);
    }

    fn fill_a_hole(&mut self) -> Option<()> {
        let hole = self.scene.holes().choose(&mut self.rng)?.clone();
        self.page_from(&hole, Source::Backfill);
        Some(())
    }

    /// Fills every hole. Returns whether each event then follows its ancestors.
    fn ends_in_order(&mut self, seed: u64) -> bool {
        while self.fill_a_hole().is_some() {}
        let (history, listed) = (&self.scene.history, self.scene.all_listed());
        let places = HashMap::<_, _>::from_iter(listed.iter().zip(1..));
        let mut latest_ancestors = HashMap::new();
        history.events.iter().all(|id| {
            let latest = history.references(id).map(|it| latest_ancestors[it]).max().unwrap_or(0);
            let is_redaction = history.signed(id).pdu.as_str().contains("m.room.redaction");
            assert!(places.contains_key(id) || self.lacks(id) || is_redaction, "seed {seed}: {id}");
            latest_ancestors.insert(id, places.get(id).copied().unwrap_or(latest));
            places.get(id).is_none_or(|place| *place > latest)
        })
    }
}

/// In odd seeds the other servers' clocks are half a minute fast.
#[test]
fn parents_precede_children_however_many_holes_a_transaction_leaves() {
    let seeds = std::env::var("HALYARD_SEEDS").map_or(100, |seeds| seeds.parse().unwrap());
    let mut faults = Vec::new();
    for seed in 0..seeds {
        let mut play = Play::new(seed);
        let since = play.scene.history.events.len();
        play.scene.enter();
        let first_ts = now_ms() + seed % 2 * 30_000 - 1_000;
        for _ in 0..5 {
            for _ in 0..play.rng.random_range(1..10) {
                play.write(since, first_ts + play.scene.history.events.len() as u64);
            }
            play.send_some();
            if play.rng.random_bool(0.3) {
                play.fill_a_hole();
            }
        }
        faults.extend((!play.ends_in_order(seed)).then_some(seed));
    }
    assert!(faults.is_empty(), "an event precedes its ancestor in the seeds {faults:?}");
}

/// Each lagging server's event comes as a walk brings it: with its parent, and the state before that. In
/// odd seeds the room has the greatest depth.
#[test]
fn parents_precede_children_whichever_old_events_lagging_servers_build_on() {
    let seeds = std::env::var("HALYARD_SEEDS").map_or(60, |seeds| seeds.parse().unwrap());
    let mut faults = Vec::new();
    for seed in 0..seeds {
        let mut play = Play::new(seed);
        let (since, mut dates) = (play.scene.history.events.len(), 1_700_000_000_000..);
        let depth = if seed % 2 == 1 { Moment::GREATEST_DEPTH } else { since as u64 + 1 };
        play.scene.history.append_at_depth(message(BOB, "first"), depth);
        for ts in dates.by_ref().take(play.rng.random_range(5..30)) {
            play.write(since, ts);
        }
        let old = play.scene.history.events[since..].to_vec();
        let mut last =
            play.scene.history.append_dated(member(ANN, ANN, "join"), dates.next().unwrap());
        play.scene.receive(play.scene.history.join(&last));
        for ts in dates.step_by(2).take(4) {
            let (parent, history) = (old.choose(&mut play.rng).unwrap(), &mut play.scene.history);
            let late = history.add_dated(&[parent], message(BOB, "late"), ts);
            last = history.add_dated(&[&last, &late], message(BOB, "merge"), ts + 1);
            let mut page = vec![parent.clone(), late, last.clone()];
            page.retain(|id| play.lacks(id));
            play.give(&page, Source::Transaction);
            if play.rng.random_bool(0.3) {
                play.fill_a_hole();
            }
        }
        faults.extend((!play.ends_in_order(seed)).then_some(seed));
    }
    assert!(faults.is_empty(), "an event precedes its ancestor in the seeds {faults:?}");
}
