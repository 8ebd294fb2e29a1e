//! Exact, Ordered and Private for every pair of tokens, over deltas that follow no rules at all.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use halyard_answer::{Viewer, is_present};
use halyard_model::{Cursor, Event, Membership, Position, StateKey, Visibility};
use halyard_protocol::history::Entry;
use proptest::{collection::vec, prelude::*, sample::select, test_runner::RngSeed};
use serde_json::{Value, json};

use crate::{client::*, history::History, world::*};

/// The last is not encrypted.
const ROOMS: [&str; 3] = ["a", "b", "c"];
const KEYS: [&str; 6] = ["ann", "ann", "bob", "cara", "topic", "name"];
const MEMBERSHIPS: [&str; 8] = ["join", "join", "join", "join", "invite", "knock", "leave", "ban"];

#[derive(Clone, Copy, Debug)]
pub enum Move {
    Message,
    /// A state event that enters the timeline and current state.
    Winner,
    /// One that enters the timeline only.
    Loser,
    /// One that enters current state only.
    Unreferenced,
    Revert,
    Delete,
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub room: &'static str,
    pub moves: Vec<(Move, &'static str, usize)>,
    pub visibility: Visibility,
}

pub fn plan() -> impl Strategy<Value = Plan> {
    use Move::*;
    let kind = select(&[Message, Message, Winner, Winner, Loser, Unreferenced, Revert, Delete]);
    let moves = vec((kind, select(&KEYS), 0..MEMBERSHIPS.len()), 1..4);
    let visibility = select(&[Visibility::Shared, Visibility::Invited, Visibility::Joined]);
    (select(&["a", "a", "a", "b", "b", "c"]), moves, visibility)
        .prop_map(|(room, moves, visibility)| Plan { room, moves, visibility })
}

/// Every state event so far, by room and key.
pub type Made = BTreeMap<(&'static str, StateKey), Vec<Arc<Event>>>;

pub fn play(world: &World, plan: &Plan, made: &mut Made) {
    let mut change = Change { visibility: plan.visibility, ..Change::default() };
    for &(kind, name, choice) in &plan.moves {
        let new = match name {
            "topic" | "name" => event("bob", name, Some(""), json!({})),
            _ => member(name, MEMBERSHIPS[choice]),
        };
        let key = new.slot().unwrap();
        let earlier = made.entry((plan.room, key.clone())).or_default();
        match kind {
            Move::Message => change.timeline.push(message("cara", "hello")),
            Move::Winner => {
                change.timeline.push(new.clone());
                change.state.insert(key, Some(new.clone()));
            }
            Move::Loser => change.timeline.push(new.clone()),
            Move::Unreferenced => drop(change.state.insert(key, Some(new.clone()))),
            Move::Revert => {
                drop(change.state.insert(key, earlier.iter().cycle().nth(choice).cloned()))
            }
            Move::Delete => drop(change.state.insert(key, None)),
        }
        earlier.push(new);
    }
    world.commit(plan.room, change, |_| {});
}

/// One response, with what it should be judged against.
struct Case<'a> {
    history: &'a History,
    since: Option<Position>,
    upto: Position,
    lazy: bool,
    limit: usize,
    client: &'a Client,
    response: &'a Value,
}

impl Case<'_> {
    fn check(&self) {
        for name in ROOMS {
            self.check_section_and_state(name);
            self.check_timeline(name);
        }
        self.check_device_lists();
    }

    fn membership(&self, name: &str, at: Position) -> Option<Membership> {
        self.history.state(&room(name), at).get(&StateKey::member(user("ann")))?.membership
    }

    fn stayed_since(&self, name: &str) -> Option<Position> {
        self.since.filter(|since| self.membership(name, *since) == Some(Membership::Join))
    }

    fn check_section_and_state(&self, name: &str) {
        let held = self.client.rooms.get(room(name).as_str()).cloned().unwrap_or_default();
        match self.membership(name, self.upto) {
            Some(Membership::Join) => assert_eq!(held.section, "join"),
            Some(Membership::Invite) => return assert_eq!(held.section, "invite"),
            Some(Membership::Knock) => return assert_eq!(held.section, "knock"),
            _ => return assert!(held.section == "leave" || held.section.is_empty()),
        }
        let commits = self
            .history
            .of_room(&room(name), self.upto)
            .map(|(at, commit)| (at, commit.deltas.clone()))
            .collect::<Vec<_>>();
        let recent = commits
            .iter()
            .filter(|(at, _)| self.stayed_since(name).is_some_and(|since| *at > since));
        let mut needed: BTreeSet<_> =
            recent.flat_map(|(_, deltas)| deltas).map(|delta| delta.key.clone()).collect();
        needed.extend(
            pluck(&joined(self.response, name)["timeline"], "/sender").iter().map(StateKey::member),
        );
        let is_owed = |key: &StateKey| {
            !self.lazy || !key.is_member() || held.state.contains_key(key) || needed.contains(key)
        };
        let state = self.history.state(&room(name), self.upto).into_iter();
        let owed =
            state.filter(|(key, _)| is_owed(key)).map(|(key, event)| (key, event.id.to_string()));
        assert_eq!(held.state, owed.collect());
    }

    fn check_timeline(&self, name: &str) {
        let (id, ann) = (room(name), user("ann"));
        let Some(own) = self.history.member_room(&id, &ann, self.upto) else { return };
        let viewer = Viewer { user: &ann, memberships: &own.memberships };
        let entries = self.history.of_room(&id, self.upto).flat_map(|(position, commit)| {
            let cursor = Cursor { position, index: 0 };
            commit.timeline.iter().map(move |event| Entry {
                erased: None,
                cursor,
                event: event.clone(),
                gap: false,
            })
        });
        let visible: Vec<_> = entries.filter(|entry| viewer.can_see(entry)).collect();
        for section in ["join", "leave"] {
            let mut rest = visible.iter();
            for shown in
                pluck(&self.response["rooms"][section][id.as_str()]["timeline"], "/event_id")
            {
                assert!(
                    rest.any(|entry| entry.event.event.id == shown),
                    "{shown} is private or out of order"
                );
            }
        }
        let is_joined = self.membership(name, self.upto) == Some(Membership::Join);
        let Some(since) = self.stayed_since(name).filter(|_| is_joined) else { return };
        let new: Vec<_> = visible.iter().filter(|entry| entry.cursor.position > since).collect();
        let timeline = &joined(self.response, name)["timeline"];
        assert_eq!(timeline["limited"] == true, new.len() > self.limit);
        let shown = pluck(timeline, "/event_id");
        let owed =
            new[new.len().saturating_sub(self.limit)..].iter().map(|entry| &entry.event.event);
        let may_be_left_out =
            |event: &Event| self.client.params.dialect == LEGACY && event.state_key.is_some();
        let owed =
            owed.filter(|event| shown.contains(&event.id.as_str()) || !may_be_left_out(event));
        assert_eq!(shown, owed.map(|event| event.id.as_str()).collect::<Vec<_>>());
    }

    fn check_device_lists(&self) {
        let Some(since) = self.since else { return };
        let sharing = |at| -> BTreeSet<String> {
            let rooms = ROOMS[..2]
                .iter()
                .filter(|name| self.membership(name, at) == Some(Membership::Join));
            let members = rooms.flat_map(|name| self.history.state(&room(name), at));
            let present = members.filter(|(_, event)| is_present(event.membership));
            present.map(|(key, _)| key.key).filter(|id| id != user("ann").as_str()).collect()
        };
        let listed = |name: &str| -> BTreeSet<String> {
            serde_json::from_value(self.response["device_lists"][name].clone()).unwrap_or_default()
        };
        let (before, now) = (sharing(since), sharing(self.upto));
        assert!(listed("changed").is_superset(&(&now - &before)));
        assert!(listed("left").is_superset(&(&before - &now)));
        assert!(listed("left").is_disjoint(&now));
    }
}

fn begin(dialect: usize, lazy: bool, limit: usize) -> (World, Client) {
    let world = World::new();
    let filter =
        json!({"room": {"timeline": {"limit": limit}, "state": {"lazy_load_members": lazy}}});
    let mut client = Client::new(&world, "ann").filtered(filter);
    client.params.dialect = [LEGACY, STABLE, UNSTABLE][dialect];
    world.send("a", [encryption(), member("ann", "join")]);
    world.send("b", [encryption()]);
    (world, client)
}

pub fn in_paused_time(test: impl Future<Output = ()>) {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.unwrap().block_on(test);
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 96,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    /// Each token's client got there by way of some earlier token, and each is then brought to
    /// each later position: by a worker that saw it all, and by one that asks the store.
    #[test]
    fn every_pair_of_tokens_is_exact(
        plans in vec((plan(), any::<prop::sample::Index>()), 1..14),
        dialect in 0..3_usize,
        lazy: bool,
        limit in select(&[1, 3, 50]),
    ) {
        in_paused_time(async {
            let (world, client) = begin(dialect, lazy, limit);
            let (warm, mut made) = (world.worker(), Made::new());
            let mut clients = vec![(None, client)];
            for (plan, kept) in &plans {
                play(&world, plan, &mut made);
                let (upto, mut reached) = (world.position(), Vec::new());
                for worker in [&warm, &world.worker()] {
                    for (since, client) in &clients {
                        let mut client = client.clone();
                        let response = &client.sync(worker).await;
                        let history = &world.lock().history;
                        Case { history, since: *since, upto, lazy, limit, client: &client, response }.check();
                        reached.push(client);
                    }
                }
                clients.push((Some(upto), kept.get(&reached).clone()));
            }
        });
    }

    /// Commits go on while bodies arrive out of order and loads are under way, and the device
    /// moves between workers. No change may be missed, and none may leave a poll asleep.
    #[test]
    fn polls_are_exact_and_woken_whatever_is_slow(
        plans in vec((plan(), 0..30_u64), 1..40),
        delays_ms in vec(0..60_u64, 0..200),
        dialect in 0..3_usize,
        lazy: bool,
        polls_per_worker in 1..10_usize,
    ) {
        in_paused_time(async {
            let (world, mut client) = begin(dialect, lazy, 3);
            world.lock().delays_ms = delays_ms;
            let writer = tokio::spawn({
                let (world, mut made) = (world.clone(), Made::new());
                async move {
                    for (plan, pause_ms) in plans {
                        tokio::time::sleep(Duration::from_millis(pause_ms)).await;
                        play(&world, &plan, &mut made);
                    }
                }
            });
            client.timeout = POLL;
            let (mut worker, mut since) = (world.worker(), None);
            for polls in 1.. {
                let (started, fence) = (tokio::time::Instant::now(), world.position());
                let response = &client.sync(&worker).await;
                let token = worker.tokens().parse_sync(client.params.since.as_ref().unwrap()).unwrap();
                let upto = token.position;
                assert!(upto >= fence);
                Case { history: &world.lock().history, since, upto, lazy, limit: 3, client: &client, response }.check();
                since = Some(upto);
                if started.elapsed() >= POLL {
                    assert!(writer.is_finished() && response["rooms"].is_null(), "a change woke nobody");
                    break;
                }
                if polls % polls_per_worker == 0 {
                    worker = world.worker();
                }
            }
        });
    }
}
