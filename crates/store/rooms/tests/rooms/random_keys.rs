//! Random histories with three stays of ours, each delivered twice: plainly, and while one server's key is
//! missing. Once the key has come, both rooms must have the same verdicts, states and readers. The same
//! holds once a borrowed state has been replaced.

use std::collections::{BTreeSet, HashMap, HashSet};

use halyard_graph::testing::{LOCAL_SERVER, WholeState};
use halyard_identity::ROOM_VERSIONS;
use halyard_model::{Cursor, Membership, SignedEvent, StateKey, Visibility};
use halyard_protocol::{
    history::ReadTimeline,
    rooms::{Source, Walk},
    unchecked::{ContinueReview, ReadUnchecked, Which},
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::*;

/// A moderator, on the server whose key goes missing.
const CARA: &str = "@cara:c.test";
/// Those who come and go at random.
const GUESTS: [&str; 6] = [BOB, CARA, "@cleo:c.test", "@dan:d.test", BEN, LOCAL_USERS[2]];
const SERVERS: [&str; 4] = ["a.test", "b.test", "c.test", "d.test"];

#[derive(Clone, Copy)]
struct Shape {
    events_a_stay: usize,
    /// The shares of events that change state, and that begin a branch.
    changes: f64,
    forks: f64,
    /// Asking as a server is slow, so it is done for one event in so many.
    stride: usize,
}

const STRAIGHT: Shape = Shape { events_a_stay: 20, changes: 0.5, forks: 0.0, stride: 1 };
const FORKED: Shape = Shape { forks: 0.25, ..STRAIGHT };
const LONG: Shape = Shape { events_a_stay: 1_667, changes: 0.03, forks: 0.01, stride: 25 };

struct Author {
    history: History,
    rng: StdRng,
    shape: Shape,
    tips: Vec<OwnedEventId>,
    /// Those of Cara's server, and those that they authorise.
    may_wait: HashSet<OwnedEventId>,
    /// Until then only the admin sets power levels, since our own events would not cite unchecked ones.
    is_last_stay: bool,
}

impl Author {
    fn draft(&mut self, is_change: bool) -> Draft {
        let Self { history, rng, is_last_stay, .. } = self;
        let levels = [(CARA, 75), (BOB, *[0, 50].choose(rng).unwrap())];
        let kind = rng.random_range(0..13);
        let mut pick = |choices: &[&'static str]| *choices.choose(rng).unwrap();
        let (moderator, guest) = (pick(&[ADMIN, CARA, CARA, BOB]), pick(&GUESTS));
        match kind {
            _ if !is_change => message(pick(&[moderator, guest, guest, ANN]), "hello"),
            0..4 => member(guest, guest, "join"),
            4 => member(guest, guest, "leave"),
            5..7 => member(moderator, guest, pick(&["invite", "invite", "leave", "leave", "ban"])),
            7 => history.power_levels(if *is_last_stay { moderator } else { ADMIN }, &levels),
            8 => {
                let rule = pick(&["public", "public", "invite"]);
                setting(moderator, "join_rules", json!({ "join_rule": rule }))
            }
            9 => setting(moderator, "topic", json!({"topic": "new"})),
            _ => {
                let value = pick(&["world_readable", "shared", "invited", "joined"]);
                setting(moderator, "history_visibility", json!({ "history_visibility": value }))
            }
        }
    }

    /// Adds events after the only tip, of which a few are rejected.
    fn grow(&mut self, count: usize) {
        let since = self.history.events.len() - 1;
        for _ in 0..count {
            let Self { history, rng, shape, tips, .. } = self;
            let recent = &history.events[since.max(history.events.len().saturating_sub(6))..];
            let choices = if rng.random_bool(shape.forks) { recent } else { tips };
            let count = rng.random_range(1..=2);
            let parents = Vec::from_iter(choices.sample(rng, count).cloned());
            let (is_change, may_fail) = (rng.random_bool(shape.changes), rng.random_bool(0.1));
            let before = history.resolve(&parents);
            let draft = loop {
                let draft = self.draft(is_change);
                let key = StateKey::member(&draft.sender);
                let held: Option<String> = self.history.field(&before, &key, "membership");
                let joins = draft.content.as_str().contains(r#""join""#);
                let is_likely = joins || held.as_deref() == Some("join");
                if (may_fail || is_likely) && self.can_be_made(&draft, &before) {
                    break draft;
                }
            };
            self.tips.retain(|tip| !parents.contains(tip));
            self.tips.push(self.history.add_claiming(&Vec::from_iter(&parents), draft, before));
            self.note_last();
        }
    }

    /// Our server cites no auth event that waits.
    fn can_be_made(&self, draft: &Draft, before: &WholeState) -> bool {
        let mut keys =
            vec![StateKey::member(&draft.sender), StateKey::new("m.room.power_levels", "")];
        keys.extend(draft.state_key.is_some().then(|| StateKey::new("m.room.join_rules", "")));
        draft.sender.server_name() != LOCAL_SERVER
            || keys.iter().filter_map(|key| before.get(key)).all(|id| !self.may_wait.contains(id))
    }

    fn note_last(&mut self) {
        let id = self.history.last();
        let mut event: Value = self.history.signed(&id).pdu.parse().unwrap();
        let auth: Vec<OwnedEventId> = serde_json::from_value(event["auth_events"].take()).unwrap();
        if self.history.sender(&id).ends_with(":c.test")
            || auth.iter().any(|it| self.may_wait.contains(it))
        {
            self.may_wait.insert(id);
        }
    }

    fn merge(&mut self, draft: Draft) -> OwnedEventId {
        let event = self.history.add(&Vec::from_iter(&self.tips), draft);
        self.tips = vec![event.clone()];
        self.note_last();
        event
    }

    /// The room goes on without us. Then Ann joins, perhaps pages back, and stays for a while.
    fn stay(&mut self, is_first: bool, is_last: bool) -> Vec<ReceiveEvents> {
        let left = if is_first { 0 } else { self.history.events.len() };
        let missed = self.rng.random_range(0..10);
        self.grow(missed);
        self.merge(setting(ADMIN, "join_rules", json!({"join_rule": "public"})));
        let missed = self.history.push(&Vec::from_iter(&self.history.events[left..]));
        let join = self.merge(member(ANN, ANN, "join"));
        let joined = self.history.events.len();
        self.is_last_stay = is_last;
        self.grow(self.shape.events_a_stay);
        if is_last {
            // So that every server may ask for events.
            self.merge(setting(ADMIN, "join_rules", json!({"join_rule": "public"})));
            for user in SERVERS.map(|server| format!("@newcomer:{server}")) {
                self.merge(member(&user, &user, "join"));
            }
        } else {
            for user in [BEN, LOCAL_USERS[2], ANN] {
                self.merge(member(ADMIN, user, "leave"));
            }
        }
        let mut requests = vec![self.history.join(&join)];
        requests.extend(self.history.events[joined..].iter().map(|id| self.history.push(&[id])));
        if self.rng.random_bool(0.5) {
            let at = self.rng.random_range(1..self.shape.events_a_stay);
            requests.insert(at, ReceiveEvents { source: Source::Backfill, ..missed });
        }
        requests
    }
}

pub struct Listing {
    visibility: Visibility,
    /// Our users who may read it.
    pub readers: BTreeSet<&'static str>,
    /// Those whom current state had joined then.
    joined: BTreeSet<&'static str>,
}

/// What has become of an event.
struct Fate {
    is_rejected: bool,
    state_before: Option<BTreeSet<OwnedEventId>>,
    listing: Option<Listing>,
    /// Those that get it whole.
    servers: BTreeSet<&'static str>,
    /// Those from which a seal keeps it.
    sealed: BTreeSet<&'static str>,
}

/// How a room whose key came late differs from the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    CurrentState,
    Verdict,
    StateBefore,
    Shown,
    Hidden,
    Users,
    Servers,
    Seal,
}

/// What a room has done while a key was missing, and cannot take back.
struct Excuses {
    is_ours: bool,
    /// The event needed no missing key, and was shown as it came.
    was_shown: bool,
    /// Our users whose joins were shown so, and soft-fail in plain delivery.
    admitted: BTreeSet<&'static str>,
}

impl Fate {
    /// But for the limits in docs/inherent-limits.md, under "Keys that cannot be fetched".
    fn faults(&self, due: &Self, excuses: &Excuses) -> impl Iterator<Item = Fault> + use<> {
        let listings = self.listing.as_ref().zip(due.listing.as_ref());
        // What our users said keeps the stricter visibility that they were shown.
        let stays_closed =
            excuses.is_ours && listings.is_some_and(|(it, due)| it.visibility > due.visibility);
        let has_other_readers = listings.is_some_and(|(it, due)| {
            // A user whose removal waited reads what was said meanwhile.
            let overstayed = &(&it.joined - &due.joined) | &excuses.admitted;
            it.visibility != due.visibility
                || !due.readers.is_subset(&it.readers)
                || !(&it.readers - &due.readers).is_subset(&overstayed)
        });
        let has_other_servers = &self.servers - &due.sealed != &due.servers - &self.sealed;
        let faults = [
            (Fault::Verdict, self.is_rejected != due.is_rejected),
            (Fault::StateBefore, self.state_before != due.state_before),
            (Fault::Shown, self.listing.is_some() && due.listing.is_none() && !excuses.was_shown),
            (Fault::Hidden, self.listing.is_none() && due.listing.is_some()),
            (Fault::Users, has_other_readers && !stays_closed),
            (Fault::Servers, has_other_servers && !stays_closed),
            (Fault::Seal, self.sealed != due.sealed),
        ];
        faults.into_iter().filter_map(|(fault, shows)| shows.then_some(fault))
    }
}

impl Scene {
    /// Returns the rejected events.
    fn take(&mut self, request: ReceiveEvents) -> Vec<OwnedEventId> {
        match self.partition.write(request).unwrap() {
            Received::Done { rejected } => rejected.into_iter().map(|(id, _)| id).collect(),
            missing => panic!("{missing:?}"),
        }
    }

    /// Offers a page of the unchecked events again, as the room's errand does, and gives the review a
    /// turn. Returns whether there is more to do.
    fn catch_up(&mut self) -> bool {
        let (room, which) = (self.history.room.clone(), Which::Awaiting("key".into()));
        let page = self.partition.read(ReadUnchecked { room: room.clone(), which }).unwrap();
        if !page.is_empty() {
            self.take(self.history.copies(&Vec::from_iter(page.iter().map(|(_, it)| &it.id))));
        }
        self.partition.write(ContinueReview { room }).unwrap() || !page.is_empty()
    }

    /// Current state after each commit that changed it, as sync works it out from the deltas.
    pub fn synced_states(&self) -> Vec<(Position, WholeState)> {
        let (mut state, mut states) = (WholeState::new(), Vec::new());
        for (position, _, commit) in self.partition.commits(Position(0)) {
            let Commit::Room(commit) = commit else { continue };
            for delta in &commit.deltas {
                assert_eq!(state.remove(&delta.key), delta.old.as_ref().map(|it| it.id.clone()));
                state.extend(delta.new.as_ref().map(|it| (delta.key.clone(), it.id.clone())));
            }
            states.extend((!commit.deltas.is_empty()).then(|| (position, state.clone())));
        }
        states
    }

    pub fn listings(&self) -> HashMap<OwnedEventId, Listing> {
        let states = self.synced_states();
        let memberships = LOCAL_USERS.map(|user| {
            let held = |state| self.history.field(state, &StateKey::member(user), "membership");
            let held = states.iter().map(|(_, state)| match held(state) {
                Some(Value::String(it)) if it == "join" => Some(Membership::Join),
                Some(Value::String(it)) if it == "invite" => Some(Membership::Invite),
                _ => None,
            });
            (user, Vec::from_iter(held))
        });
        let (room, before) = (self.history.room.clone(), Cursor::end_of(self.partition.position()));
        let (mut after, mut listed) = (Cursor::START, HashMap::new());
        loop {
            let read =
                ReadTimeline { room: room.clone(), after, before, backwards: false, limit: 500 };
            let entries = self.partition.read(read).unwrap().entries;
            let Some(last) = entries.last() else { return listed };
            after = last.cursor;
            for entry in entries {
                let at = states.partition_point(|(at, _)| *at <= entry.cursor.position) - 1;
                let readers = memberships.iter().filter(|(user, held)| {
                    let joins = held[at..].contains(&Some(Membership::Join));
                    entry.event.audience.includes((*user).try_into().unwrap(), held[at], joins)
                });
                let readers = readers.map(|(user, _)| *user).collect();
                let joined =
                    memberships.iter().filter(|(_, held)| held[at] == Some(Membership::Join));
                let joined = joined.map(|(user, _)| *user).collect();
                let listing =
                    Listing { visibility: entry.event.audience.visibility, readers, joined };
                assert!(listed.insert(entry.event.event.id.clone(), listing).is_none());
            }
        }
    }

    /// Of each event of the history. Those that were `sent` come again, to learn which are refused.
    fn fates(&mut self, sent: &[&OwnedEventId], stride: usize) -> Vec<Fate> {
        let mut listed = self.listings();
        let mut fates = Vec::from_iter(self.history.events.iter().enumerate().map(|(at, id)| {
            let served = |server, walk| {
                Some((at % stride == 0).then(|| self.ask(server, walk))?.ok()?.events)
            };
            let content = |it: &SignedEvent| it.pdu.parse::<Value>().unwrap()["content"].take();
            let whole = content(&self.history.signed(id));
            let (mut servers, mut sealed) = (BTreeSet::new(), BTreeSet::new());
            let in_history = |server| {
                served(server, Walk::Backfill { from: vec![id.clone()], limit: 1 })
                    .map(|it| it.len())
            };
            for server in SERVERS {
                match served(server, Walk::Event(id.clone())).as_deref() {
                    Some([]) => sealed.insert(server),
                    Some([event])
                        if content(event).get("body").is_none()
                            && in_history(server) == Some(0)
                            && in_history(LOCAL_SERVER) == Some(1) =>
                    {
                        sealed.insert(server)
                    }
                    Some([event]) if content(event) == whole => servers.insert(server),
                    _ => false,
                };
            }
            let state = served(LOCAL_SERVER, Walk::StateBefore(id.clone()));
            Fate {
                is_rejected: false,
                state_before: state.map(|state| state.into_iter().map(|it| it.id).collect()),
                listing: listed.remove(id),
                servers,
                sealed,
            }
        }));
        let rejected = sent.chunks(50).flat_map(|ids| self.take(self.history.push(ids)));
        let rejected = HashSet::<_>::from_iter(rejected);
        for (fate, id) in fates.iter_mut().zip(&self.history.events) {
            fate.is_rejected = rejected.contains(id);
        }
        fates
    }
}

/// Returns how many events came unchecked, and the kinds of fault that are left.
fn play(seed: u64, version: &RoomVersionId, shape: Shape) -> (usize, Vec<Fault>) {
    let [mut plain, mut late] = [(); 2].map(|()| Scene::outside(version.clone()));
    let Scene { history, .. } = Scene::outside(version.clone());
    let (rng, tips) = (StdRng::seed_from_u64(seed), vec![history.last()]);
    let mut author =
        Author { history, rng, shape, tips, may_wait: HashSet::new(), is_last_stay: false };
    author.merge(member(CARA, CARA, "join"));
    author.merge(author.history.power_levels(ADMIN, &[(CARA, 75), (BOB, 50)]));
    let requests = [0, 1, 2].map(|nth| author.stay(nth == 0, nth == 2)).concat();
    let Author { history, mut rng, .. } = author;

    // The key signs from the start or from some event on. It comes at the end, or while the room is in use.
    let from = if seed % 5 == 4 { 0 } else { rng.random_range(7..30) };
    let comes = if seed % 4 < 2 { requests.len() } else { rng.random_range(1..requests.len()) };
    let credit = |source: &Source| match source {
        _ if seed.is_multiple_of(2) => Credit::Unknown,
        Source::RemoteJoin(_) => Credit::Hosted,
        _ => vouched_by(ADMIN),
    };
    let keyless =
        history.events[from..].iter().filter(|id| history.sender(id).ends_with(":c.test"));
    let keyless = HashSet::<_>::from_iter(keyless.cloned());
    late.history = history;
    let (mut waited, mut is_behind, mut shown_meanwhile) = (0, true, HashSet::new());
    for (at, request) in requests.iter().enumerate() {
        plain.take(request.clone());
        let request = without_keys(request.clone(), credit(&request.source), |id| {
            at < comes && keyless.contains(id)
        });
        waited += request.unchecked.len();
        let id =
            matches!(request.source, Source::Transaction).then(|| request.events[0].id.clone());
        late.take(request);
        shown_meanwhile.extend(id.filter(|id| is_behind && late.lists(id.clone())));
        is_behind = at < comes || late.catch_up();
    }
    while late.catch_up() {}

    let sent = requests.iter().filter(|it| matches!(it.source, Source::Transaction));
    let sent = Vec::from_iter(sent.map(|it| &it.events[0].id));
    let outcome = |scene: &mut Scene| {
        (scene.synced_states().pop().unwrap().1, scene.fates(&sent, shape.stride))
    };
    let (state, fates) = outcome(&mut late);
    plain.history = late.history;
    let (due_state, due_fates) = outcome(&mut plain);
    let mut faults = BTreeSet::from_iter((state != due_state).then_some(Fault::CurrentState));
    let history = &plain.history;
    let is_admitted = |user: &&str| {
        history.events.iter().zip(&due_fates).any(|(id, due)| {
            let joins = history.signed(id).pdu.as_str().contains(r#""membership":"join""#);
            history.sender(id) == *user
                && joins
                && shown_meanwhile.contains(id)
                && due.listing.is_none()
        })
    };
    let admitted = BTreeSet::from_iter(LOCAL_USERS.into_iter().filter(is_admitted));
    for ((id, fate), due) in history.events.iter().zip(fates).zip(due_fates) {
        let excuses = Excuses {
            is_ours: history.sender(id).ends_with(LOCAL_SERVER),
            was_shown: shown_meanwhile.contains(id),
            admitted: admitted.clone(),
        };
        faults.extend(fate.faults(&due, &excuses));
    }
    assert_eq!(&due_state, plain.history.state_after(&plain.history.last()), "seed {seed}");
    (waited, Vec::from_iter(faults))
}

fn play_all(shape: Shape) {
    let seeds = std::env::var("HALYARD_SEEDS").map_or(16, |seeds| seeds.parse().unwrap());
    let (mut waited, mut found) = (0, Vec::new());
    // Before version 3 no event waits for a key.
    let (old, new) = (&ROOM_VERSIONS[2..9], &ROOM_VERSIONS[9..]);
    let cases = (0..seeds).zip(new.iter().cycle()).chain((0..seeds / 2).zip(old.iter().cycle()));
    for (seed, version) in cases {
        let (count, faults) = play(seed, version, shape);
        waited += count as u64;
        found.extend(faults.into_iter().map(|fault| (seed, version, fault)));
    }
    assert_eq!(found, []);
    assert!(waited > 5 * seeds);
}

#[test]
fn a_late_key_leaves_the_verdicts_states_and_readers_of_plain_delivery() {
    play_all(STRAIGHT);
}

#[test]
fn a_late_key_leaves_them_so_in_a_room_that_forks() {
    play_all(FORKED);
}

#[test]
fn a_late_key_leaves_them_so_after_five_thousand_events() {
    let (waited, faults) = play(0, &RoomVersionId::V10, LONG);
    assert_eq!(faults, []);
    assert!(waited > 500);
}

/// One event of a stay comes before its parent, and borrows our state. Returns how the room then differs both
/// from one that was given the true state and from one that had no gap, or `None` if the event got no place.
fn play_loan(seed: u64, version: &RoomVersionId) -> Option<BTreeSet<Fault>> {
    let Scene { history, .. } = Scene::outside(version.clone());
    let (rng, tips, may_wait) = (StdRng::seed_from_u64(seed), vec![history.last()], HashSet::new());
    let mut author = Author { history, rng, shape: FORKED, tips, may_wait, is_last_stay: false };
    let mut requests = [0, 1].map(|nth| author.stay(nth == 0, nth == 1)).concat();
    requests.retain(|it| !matches!(it.source, Source::Backfill));
    let Author { mut history, mut rng, .. } = author;
    let id = |at: usize| &requests[at].events[0].id;
    let follows = |at: &usize| history.parents(id(*at)).contains(id(at - 1));
    let at = *Vec::from_iter((2..FORKED.events_a_stay).filter(follows)).choose(&mut rng)?;
    let needs_parent = |later: &usize| {
        let mut state = requests[*later].state_before.iter();
        state.next().is_some() || history.references(id(*later)).any(|it| it == id(at - 1))
    };
    let comes = (at + 1..).find(needs_parent)?;

    // Each with whether there is a gap, and whether it is bridged by a loan.
    let mut outcomes = Vec::new();
    for (has_gap, borrows) in [(true, true), (true, false), (false, false)] {
        let mut scene = Scene { history, ..Scene::outside(version.clone()) };
        for (nth, request) in requests.iter().enumerate() {
            if nth == comes {
                scene.take(ReceiveEvents { source: Source::Backfill, ..requests[at - 1].clone() });
                while scene.catch_up() {}
            }
            if has_gap && nth == at {
                let claim = scene.claiming(id(at), id(at));
                scene.take(match borrows {
                    true => ReceiveEvents { outliers: claim.outliers, ..scene.borrowing(id(at)) },
                    false => claim,
                });
                scene.lists(id(at).clone()).then_some(())?;
            } else if !has_gap || nth != at - 1 {
                scene.take(request.clone());
            }
        }
        outcomes.push((scene.synced_states().pop().unwrap().1, scene.fates(&[], 1)));
        history = scene.history;
    }
    let [loan, claim, plain] = &outcomes[..] else { unreachable!() };
    let mut faults = BTreeSet::from_iter((loan.0 != claim.0).then_some(Fault::CurrentState));
    for (nth, id) in history.events.iter().enumerate() {
        let is_ours = history.sender(id).ends_with(LOCAL_SERVER);
        let excuses = Excuses { is_ours, was_shown: true, admitted: BTreeSet::new() };
        let against = |due: &[Fate]| BTreeSet::from_iter(loan.1[nth].faults(&due[nth], &excuses));
        // Behind a claim dates pick the readers, even once it is borne out.
        faults.extend(&against(&claim.1) & &against(&plain.1));
    }
    Some(faults)
}

#[test]
fn a_loan_that_has_ended_leaves_the_states_and_readers_of_a_true_claim_or_of_no_gap() {
    let seeds = std::env::var("HALYARD_SEEDS").map_or(20, |seeds| seeds.parse().unwrap());
    let cases = (0..seeds).zip(ROOM_VERSIONS[2..].iter().cycle());
    let mut played = Vec::from_iter(cases.filter_map(|it| Some((it, play_loan(it.0, it.1)?))));
    assert!(played.len() as u64 > seeds / 3);
    played.retain(|(_, faults)| !faults.is_empty());
    assert_eq!(played, []);
}
