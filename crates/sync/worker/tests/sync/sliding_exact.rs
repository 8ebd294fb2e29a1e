//! Any sequence of ranges, subscriptions, retries and workers leaves a sliding sync client with
//! the server's state, in either dialect. What it should hold is worked out by plain scans of the
//! history.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use halyard_answer::Viewer;
use halyard_model::{Cursor, Membership, Position, Record, StateKey, TypingRecord};
use halyard_protocol::history::Entry;
use halyard_worker::Worker;
use proptest::{
    collection::{btree_set, vec},
    option,
    prelude::*,
    sample::select,
    test_runner::RngSeed,
};
use serde_json::{Map, Value, json};

use crate::{
    exact::{Made, Plan, in_paused_time, plan, play},
    history::History,
    ignored::{ignore_list, invite_from},
    slider::*,
    truth::MOVES,
    world::*,
};

type Name = &'static str;

const ROOMS: [Name; 7] = ["a", "b", "c", "d", "e", "f", "g"];
const ENCRYPTION: Name = "m.room.encryption";

#[derive(Clone, Debug)]
enum Act {
    Commit(Name, Plan),
    /// Ann's memberships in turn, each in a commit of its own or all in one.
    Move(Name, &'static [Name], bool),
    Say(Name),
    /// A commit that is no activity.
    Rekey(Name),
    Encrypt(Name, bool),
    SetData(Option<Name>),
    SetDirect(BTreeSet<Name>),
    /// From Bob, or from Eve.
    Invite(Name, bool),
    IgnoreEve(bool),
    Type(Name, bool),
    Ask(Ask),
    /// The last request again, if it has been answered.
    Repeat,
}

#[derive(Clone, Debug)]
struct Ask {
    /// The end of the main list's range.
    last: Option<usize>,
    /// A second list: its filter's name and value, and the end of its range.
    second: Option<(Name, bool, usize)>,
    subscriptions: BTreeSet<Name>,
    /// As after an upgrade of the app.
    wants_name: bool,
    fate: Fate,
    worker: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Applied,
    /// The response never arrives.
    Lost,
    /// It is applied, but the app dies before it has stored `pos`.
    PosNotKept,
    /// The connection starts again, and the client keeps its rooms.
    Restarted,
}

fn ask() -> impl Strategy<Value = Ask> {
    use Fate::*;
    let second = (select(&["is_invite", "is_encrypted", "is_dm"]), any::<bool>(), 0..4_usize);
    let lists =
        (option::weighted(0.9, select(&[0, 1, 1, 2, 3, 5, 9, 9])), option::weighted(0.3, second));
    let fate = select(&[Applied, Applied, Applied, Applied, Applied, Lost, PosNotKept, Restarted]);
    let subscriptions = btree_set(select(&ROOMS), 0..3);
    (lists, subscriptions, prop::bool::weighted(0.05), fate, 0..4_usize).prop_map(
        |((last, second), subscriptions, wants_name, fate, worker)| Ask {
            last,
            second,
            subscriptions,
            wants_name,
            fate,
            worker,
        },
    )
}

fn act() -> impl Strategy<Value = Act> {
    let room = || select(&ROOMS);
    prop_oneof![
        10 => (room(), plan()).prop_map(|(room, plan)| Act::Commit(room, plan)),
        4 => (room(), select(&MOVES), any::<bool>())
            .prop_map(|(room, moves, at_once)| Act::Move(room, moves, at_once)),
        3 => room().prop_map(Act::Say),
        2 => room().prop_map(Act::Rekey),
        1 => (room(), any::<bool>()).prop_map(|(room, is_on)| Act::Encrypt(room, is_on)),
        2 => option::weighted(0.8, room()).prop_map(Act::SetData),
        1 => btree_set(room(), 0..4).prop_map(Act::SetDirect),
        2 => (room(), any::<bool>()).prop_map(|(room, starts)| Act::Type(room, starts)),
        4 => (room(), any::<bool>()).prop_map(|(room, by_eve)| Act::Invite(room, by_eve)),
        2 => any::<bool>().prop_map(Act::IgnoreEve),
        6 => ask().prop_map(Act::Ask),
        6 => Just(Act::Repeat),
    ]
}

/// What some list or subscription asks of a room.
#[derive(Clone, Copy)]
struct Asked {
    limit: usize,
    /// The types besides members. With none, it is all state, and members are not lazy.
    types: &'static [Name],
}

const SECOND: Asked = Asked { limit: 2, types: &[] };
const SUBSCRIBED: Asked = Asked { limit: 4, types: &["topic", "name"] };

impl Asked {
    fn json(self, last: usize) -> Value {
        let mut state = vec![("m.room.member", "$LAZY"), ("m.room.member", "$ME")];
        state.extend(self.types.iter().map(|kind| (*kind, "")));
        list(
            last,
            self.limit,
            if self.types.is_empty() { json!([["*", "*"]]) } else { json!(state) },
        )
    }
}

impl Ask {
    fn main(&self) -> Asked {
        Asked { limit: 1, types: if self.wants_name { &["name"] } else { &["topic"] } }
    }

    fn body(&self) -> Value {
        let mut lists =
            Map::from_iter(self.last.map(|last| ("main".into(), self.main().json(last))));
        if let Some((filter, value, last)) = self.second {
            lists.insert("second".into(), SECOND.json(last));
            lists["second"]["filters"] = json!({filter: value});
        }
        let subscribed = |name: &Name| (room(name).to_string(), SUBSCRIBED.json(0));
        let on = json!({"enabled": true});
        json!({
            "lists": lists,
            "room_subscriptions": Map::from_iter(self.subscriptions.iter().map(subscribed)),
            "extensions": {"account_data": on, "typing": on, "receipts": on},
        })
    }
}

#[derive(Default)]
struct Truth {
    data: BTreeMap<(Option<String>, String), Value>,
    direct: BTreeSet<Name>,
    /// Each write of the ignore list, and whether it named Eve.
    ignore_lists: Vec<(Position, bool)>,
    /// Where Bob is typing.
    typing: BTreeSet<Name>,
}

impl Truth {
    fn ignores_eve(&self, at: Position) -> bool {
        self.ignore_lists.iter().rfind(|(written, _)| *written <= at).is_some_and(|it| it.1)
    }

    fn ignore_list_written(&self) -> Position {
        self.ignore_lists.last().map(|it| it.0).unwrap_or_default()
    }

    fn set_data(&mut self, world: &World, name: Option<Name>, kind: &str, content: Value) {
        self.data.insert((name.map(|it| room(it).to_string()), kind.into()), content.clone());
        world.set_data("ann", name.map(room), kind, content);
    }
}

struct Case<'a> {
    history: &'a History,
    now: Position,
    /// Of the request's `pos`.
    last: Option<Position>,
    /// The request that was answered with that `pos`.
    earlier: Option<&'a Ask>,
    truth: &'a Truth,
    ask: &'a Ask,
    slider: &'a Slider,
    response: &'a Value,
}

impl Case<'_> {
    /// Ann's membership, and when it began.
    fn standing(&self, name: Name, at: Position) -> Option<(Membership, Position)> {
        self.standing_if(self.truth.ignores_eve(at), name, at)
    }

    fn standing_if(
        &self,
        ignores_eve: bool,
        name: Name,
        at: Position,
    ) -> Option<(Membership, Position)> {
        let own = self.history.member_room(&room(name), &user("ann"), at)?;
        let mut standing = None;
        for change in own.memberships {
            let state = self.history.state(&room(name), change.position);
            let sender = state.get(&StateKey::member(user("ann"))).map(|event| &event.sender);
            if !(ignores_eve && sender == Some(&user("eve"))) {
                standing = Some((change.value.unwrap_or(Membership::Leave), change.position));
            } else if matches!(standing, Some((Membership::Join, _))) {
                standing = Some((Membership::Leave, change.position));
            }
        }
        standing
    }

    /// Most recently active first.
    fn listed(&self, filter: Option<(Name, bool)>, now: Position) -> Vec<Name> {
        self.listed_if(self.truth.ignores_eve(now), filter, now)
    }

    fn listed_if(
        &self,
        ignores_eve: bool,
        filter: Option<(Name, bool)>,
        now: Position,
    ) -> Vec<Name> {
        let is_in = |_, membership, _| !matches!(membership, Membership::Leave | Membership::Ban);
        self.rooms_where(is_in, ignores_eve, filter, now)
    }

    /// The stable dialect also counts the rooms that Ann was once in, and was last kicked or banned from.
    fn count_removals(&self, filter: Option<(Name, bool)>) -> usize {
        let is_removed = |name, membership, since| {
            let standing = self.history.member_room(&room(name), &user("ann"), self.now).unwrap();
            let own = self.history.state(&room(name), since).remove(&StateKey::member(user("ann")));
            let is_kick = |own: &halyard_model::Event| {
                own.membership == Some(Membership::Leave) && own.sender != user("ann")
            };
            self.slider.dialect.is_stable()
                && standing.memberships.iter().any(|it| it.value == Some(Membership::Join))
                && (membership == Membership::Ban || own.is_some_and(|own| is_kick(&own)))
        };
        self.rooms_where(is_removed, self.truth.ignores_eve(self.now), filter, self.now).len()
    }

    /// `is_in` is given Ann's membership in a room, and when it began.
    fn rooms_where(
        &self,
        is_in: impl Fn(Name, Membership, Position) -> bool,
        ignores_eve: bool,
        filter: Option<(Name, bool)>,
        now: Position,
    ) -> Vec<Name> {
        let active = |name: Name| {
            let (membership, since) = self.standing_if(ignores_eve, name, now)?;
            let id = room(name);
            let at = if membership == Membership::Join { now } else { since };
            let is = |what| match what {
                "is_invite" => membership == Membership::Invite,
                "is_dm" => self.truth.direct.contains(name),
                _ => self.history.state(&id, at).contains_key(&StateKey::new(ENCRYPTION, "")),
            };
            let mut commits = self.history.of_room(&id, at);
            let last = commits.rfind(|(_, it)| it.timeline.len() + it.deltas.len() > 0)?.0;
            (is_in(name, membership, since)
                && filter.is_none_or(|(what, wanted)| is(what) == wanted))
            .then_some((Reverse(last), name))
        };
        BTreeSet::from_iter(ROOMS.into_iter().filter_map(active)).iter().map(|it| it.1).collect()
    }

    fn check(&self) {
        let mut wanted = Vec::from_iter(self.ask.subscriptions.iter().map(|it| (*it, SUBSCRIBED)));
        let main = self.ask.last.map(|last| ("main", None, last, self.ask.main()));
        let second = self.ask.second.map(|it| ("second", Some((it.0, it.1)), it.2, SECOND));
        let (mut fallen_out, mut in_range) = (Vec::new(), Vec::new());
        for (list, filter, last, asked) in main.into_iter().chain(second) {
            let listed = self.listed(filter, self.now);
            let count = listed.len() + self.count_removals(filter);
            assert_eq!(self.response["lists"][list]["count"], count, "the count of {list}");
            let before = self.last.into_iter().flat_map(|last| self.listed(filter, last));
            fallen_out.extend(before.filter(|name| !listed.contains(name)));
            // A room that only `m.direct` or the ignore list moves has nothing new to show.
            if filter.is_some_and(|(what, _)| what != "is_dm")
                && filter == self.earlier.and_then(|ask| ask.second).map(|it| (it.0, it.1))
            {
                // Earlier ignore lists are not kept, so the client may hold what today's admits.
                let held = |last| self.listed_if(self.truth.ignores_eve(self.now), filter, last);
                let held = self.last.into_iter().flat_map(held);
                let gone = Vec::from_iter(held.filter(|name| !listed.contains(name)));
                let comes = |name: &Name| self.response["rooms"][room(name).as_str()].is_object();
                assert!(gone.iter().all(comes), "one of {gone:?} fell out of {list} untold");
                fallen_out.extend(gone);
            }
            in_range.extend(listed.iter().take(last + 1).map(|name| (*name, list)));
            wanted.extend(listed.into_iter().take(last + 1).map(|name| (name, asked)));
        }
        let has_lists = self.ask.last.is_some() || self.ask.second.is_some();
        for name in ROOMS {
            let entry = &self.response["rooms"][room(name).as_str()];
            let is_joined = |at| matches!(self.standing(name, at), Some((Membership::Join, _)));
            let stay_ended = self.last.is_some_and(is_joined) && !is_joined(self.now);
            assert!(entry.is_object() || !stay_ended || !has_lists, "the end of {name} is untold");
            let is_listed = |at| self.listed(None, at).contains(&name);
            let is_gone = self.last.is_some_and(is_listed) && !is_listed(self.now);
            assert!(entry.is_object() || !is_gone || !has_lists, "that {name} is gone is untold");
            let may_come = wanted.iter().any(|it| it.0 == name)
                || stay_ended
                || fallen_out.contains(&name)
                || !is_listed(self.now);
            assert!(entry.is_null() || may_come, "{name}");
            if self.slider.dialect.is_stable() && entry.is_object() && is_listed(self.now) {
                let lists = in_range.iter().filter(|it| it.0 == name).map(|it| it.1);
                assert_eq!(Vec::from_iter(items(&entry["lists"])), Vec::from_iter(lists), "{name}");
            }
            let (visible, shown) = (self.visible(name), items(&entry["timeline"]));
            let mut rest = visible.iter();
            assert!(shown.into_iter().all(|it| rest.any(|id| it["event_id"] == *id)), "private");
        }
        for &(name, asked) in &wanted {
            let is_lazy = wanted.iter().all(|it| it.0 != name || !it.1.types.is_empty());
            self.check_room(name, asked, is_lazy);
        }
        self.check_data(None);
    }

    fn visible(&self, name: Name) -> Vec<String> {
        let (id, ann) = (room(name), user("ann"));
        let Some(own) = self.history.member_room(&id, &ann, self.now) else { return Vec::new() };
        let viewer = Viewer { user: &ann, memberships: &own.memberships };
        let entries = self.history.of_room(&id, self.now).flat_map(|(position, commit)| {
            let (cursor, gap) = (Cursor { position, index: 0 }, false);
            commit.timeline.iter().map(move |event| Entry {
                cursor,
                event: event.clone(),
                gap,
                erased: None,
            })
        });
        entries.filter(|it| viewer.can_see(it)).map(|it| it.event.event.id.to_string()).collect()
    }

    /// `is_lazy` unless anything wants all its members.
    fn check_room(&self, name: Name, asked: Asked, is_lazy: bool) {
        let id = room(name);
        let mut held = self.slider.rooms.get(id.as_str()).cloned().unwrap_or_default();
        let Some((membership, _)) = self.standing(name, self.now) else {
            // Only a change of the ignore list withdraws an invite.
            let own = self.history.member_room(&id, &user("ann"), self.truth.ignore_list_written());
            return assert!(
                held.membership.is_empty() || (held.membership == "leave" && own.is_some())
            );
        };
        assert_eq!(json!(membership), held.membership, "the membership of {name}");
        let is_stable = self.slider.dialect.is_stable();
        if is_stable && matches!(membership, Membership::Invite | Membership::Knock) {
            self.check_data(Some(id.to_string()));
        }
        if membership != Membership::Join {
            return;
        }
        if is_lazy {
            held.state
                .retain(|key, _| !held.doubted.contains(key) || key.key == user("ann").as_str());
        }
        let is_asked = |key: &StateKey| {
            asked.types.is_empty() || key.is_member() || asked.types.contains(&key.kind.as_str())
        };
        let entry = &self.response["rooms"][id.as_str()];
        let is_owed = |key: &StateKey| {
            (asked.types.is_empty() || !key.is_member() || held.state.contains_key(key))
                || key.key == user("ann").as_str()
                || items(&entry["timeline"]).any(|event| event["sender"] == key.key)
        };
        let state = self.history.state(&id, self.now).into_iter();
        let state = state.filter(|(key, _)| is_asked(key) && is_owed(key));
        let state = Vec::from_iter(state.map(|(key, event)| (key, event.id.to_string())));
        let holds = Vec::from_iter(held.state.clone().into_iter().filter(|it| is_asked(&it.0)));
        assert_eq!(holds, state, "the state of {name}");

        let visible = self.visible(name);
        assert!(visible.ends_with(&held.timeline), "the timeline of {name} has a hole");
        assert!(held.timeline.len() >= visible.len().min(1), "the timeline of {name} is stale");
        if entry["initial"] == true {
            assert!(held.timeline.len() >= visible.len().min(asked.limit));
        }
        if is_stable {
            assert_eq!(held.is_dm, self.truth.direct.contains(name), "is_dm of {name}");
        } else {
            let unread = self.history.unread(&id, &user("ann"), None, self.now);
            assert_eq!(json!(held.notifications), json!(unread.total().notifications), "{name}");
        }
        assert!(held.typists.is_empty() || self.truth.typing.contains(name), "typing in {name}");
        self.check_data(Some(id.to_string()));
    }

    fn check_data(&self, room: Option<String>) {
        let is_here =
            |it: &(&(Option<String>, String), _)| it.0.0 == room && it.0.1 != "m.push_rules";
        let [held, wanted] = [&self.slider.data, &self.truth.data]
            .map(|all| Vec::from_iter(all.iter().filter(is_here)));
        assert_eq!(held, wanted, "account data");
    }
}

/// A client, and the request that was answered with its `pos`.
type Held = (Slider, Option<Ask>);

/// Makes a request, and checks what the client then holds. Returns what every worker must send alike.
async fn slide(
    (world, truth): (&World, &Truth),
    worker: &Worker<World>,
    (slider, earlier): &mut Held,
    ask: &Ask,
) -> Map<String, Value> {
    let pos = slider.client.params.since.as_ref();
    let pos = pos.map(|pos| worker.tokens().parse_page(pos, &world.lock().frontier));
    let last = pos.map(|pos| pos.unwrap().position());
    let (response, now) = (slider.sync(worker, &ask.body()).await, world.position());
    let (history, earlier) = (&world.lock().history, earlier.replace(ask.clone()));
    let earlier = earlier.as_ref();
    Case { history, now, last, earlier, truth, ask, slider, response: &response }.check();
    news(response)
}

/// The entries that have more than counts, with their state in one order.
fn news(mut response: Value) -> Map<String, Value> {
    let mut rooms = std::mem::take(response["rooms"].as_object_mut().unwrap());
    let fields = ["initial", "timeline", "invite_state", "stripped_state"];
    rooms.retain(|_, entry| fields.iter().any(|field| !entry[field].is_null()));
    for entry in rooms.values_mut() {
        if let Some(Value::Array(state)) = entry.get_mut("required_state") {
            state.sort_by_cached_key(|event| {
                [&event["type"], &event["state_key"]].map(Value::to_string)
            });
        }
    }
    rooms
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Unstable,
    Stable,
    /// Stable, and it [replaces](Slider::replaces) rooms.
    Replacing,
}

/// With `from_every_pos`, each request is also made without a `pos` and with each earlier one, of a
/// worker that saw it all and of one that has just started.
async fn run(acts: Vec<Act>, kind: Kind, from_every_pos: bool) {
    let (world, mut truth, mut made) = (World::new(), Truth::default(), Made::new());
    let slider = Slider { replaces: kind == Kind::Replacing, ..Slider::new(&world, "ann") };
    let mut held: Held = (if kind == Kind::Unstable { slider } else { slider.stable() }, None);
    for name in &ROOMS[1..] {
        world.send(name, [member("bob", "join"), member("ann", "join")]);
    }
    let mut workers = [world.worker(), world.worker(), world.worker()];
    let (mut last, mut past) = (None, Vec::from_iter(from_every_pos.then(|| held.clone())));
    for (clock, act) in acts.into_iter().enumerate() {
        let mut asked = None;
        match act {
            Act::Commit(room, plan) => play(&world, &Plan { room, ..plan }, &mut made),
            Act::Move(name, moves, at_once) => {
                for commit in moves.chunks(if at_once { moves.len() } else { 1 }) {
                    world.send(name, commit.iter().map(|membership| member("ann", membership)));
                }
            }
            Act::Say(name) => world.send(name, [message("bob", "hello")]),
            Act::Rekey(name) => {
                world.commit(name, Change::default(), |it| it.key_changes.push(user("bob")));
            }
            Act::Encrypt(name, is_on) => {
                let change =
                    Change::resolving(StateKey::new(ENCRYPTION, ""), is_on.then(encryption));
                world.commit(name, change, |_| {});
            }
            Act::SetData(name) => truth.set_data(&world, name, "x", json!({"n": clock})),
            Act::SetDirect(names) => {
                let ids = Vec::from_iter(names.iter().map(|name| room(name)));
                truth.set_data(&world, None, "m.direct", json!({"@bob:here": ids}));
                truth.direct = names;
            }
            Act::Invite(name, by_eve) => {
                world.send(name, [invite_from(if by_eve { "eve" } else { "bob" })]);
            }
            Act::IgnoreEve(ignores) => {
                let list = ignore_list(if ignores { &["eve"] } else { &[] });
                truth.set_data(&world, None, "m.ignored_user_list", list);
                truth.ignore_lists.push((world.position(), ignores));
            }
            Act::Type(name, starts) => {
                _ = if starts { truth.typing.insert(name) } else { truth.typing.remove(name) };
                let record = TypingRecord::new(room(name), user("bob"), 60_000 * starts as u32);
                world.lock().order(Record::Typing(record));
            }
            Act::Ask(ask) => asked = Some(ask),
            Act::Repeat => asked = last.clone().map(|ask| Ask { fate: Fate::Applied, ..ask }),
        }
        let Some(ask) = asked else { continue };
        if ask.worker == workers.len() {
            workers[0] = world.worker();
        }
        for earlier in &past {
            let mut rooms = Vec::new();
            for worker in [&workers[2], &world.worker()] {
                rooms.push(slide((&world, &truth), worker, &mut earlier.clone(), &ask).await);
            }
            assert_eq!(rooms[0], rooms[1], "a warm worker and a cold one differ");
        }
        let before = held.clone();
        if ask.fate == Fate::Restarted {
            held.0.client.params.since = None;
            held.0.rooms.values_mut().for_each(|room| room.typists.clear());
        }
        slide((&world, &truth), &workers[ask.worker % workers.len()], &mut held, &ask).await;
        past.extend(from_every_pos.then(|| held.clone()));

        // On any other worker, that answer has left nothing to send.
        let again = held.0.clone().sync(&workers[1], &ask.body()).await;
        assert_eq!(news(again), Map::new());
        match ask.fate {
            Fate::Lost => held = before,
            // The proposal forbids it, and what was replaced would be gone.
            Fate::PosNotKept if kind == Kind::Replacing => held = before,
            Fate::PosNotKept => {
                (held.0.client, held.1) = (before.0.client, before.1);
                held.0.rooms.values_mut().for_each(|room| room.typists.clear());
            }
            Fate::Applied | Fate::Restarted => {}
        }
        last = Some(ask);
    }
}

/// The server has the same facts whether or not the invite was ignored, and so sent, at `pos`.
#[test]
fn an_invite_that_is_accepted_after_a_write_of_the_ignore_list_comes_once_more() {
    for (kind, was_ignored) in
        [Kind::Unstable, Kind::Stable].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let (second, subscriptions) = (Some(("is_invite", true, 0)), BTreeSet::new());
        let ask = Ask {
            last: None,
            second,
            subscriptions,
            wants_name: false,
            fate: Fate::Applied,
            worker: 0,
        };
        let invited = [Act::IgnoreEve(was_ignored), Act::Invite("a", true), Act::Ask(ask)];
        let accepted = [Act::IgnoreEve(false), Act::Move("a", &["join"], true), Act::Repeat];
        in_paused_time(run([invited, accepted].concat(), kind, true));
    }
}

fn config(cases: u32) -> ProptestConfig {
    let rng_seed = RngSeed::Fixed(1);
    ProptestConfig { cases, rng_seed, failure_persistence: None, ..ProptestConfig::default() }
}

proptest! {
    #![proptest_config(config(256))]

    #[test]
    fn any_ranges_subscriptions_retries_and_workers_end_in_the_servers_state(acts in vec(act(), 1..60)) {
        in_paused_time(run(acts, Kind::Unstable, false));
    }

    #[test]
    fn so_they_do_for_a_stable_client_that_merges_initial_rooms(acts in vec(act(), 1..60)) {
        in_paused_time(run(acts, Kind::Stable, false));
    }

    #[test]
    fn so_they_do_for_a_stable_client_that_replaces_initial_rooms(acts in vec(act(), 1..60)) {
        in_paused_time(run(acts, Kind::Replacing, false));
    }
}

proptest! {
    #![proptest_config(config(64))]

    #[test]
    fn a_warm_worker_a_cold_one_and_a_new_connection_agree_from_every_pos(acts in vec(act(), 1..40)) {
        in_paused_time(run(acts, Kind::Unstable, true));
    }

    #[test]
    fn they_agree_in_the_stable_dialect_too(acts in vec(act(), 1..40)) {
        in_paused_time(run(acts, Kind::Replacing, true));
    }
}
