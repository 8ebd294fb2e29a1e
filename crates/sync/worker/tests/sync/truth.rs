//! What Ann's devices should hold, kept from the acts alone. It shares no logic with the worker.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halyard_model::{
    Count, Delta, Event, Ignored, Json, Membership, Record, Replaced, StateKey, TypingRecord,
};
use proptest::{collection::vec, option::weighted, prelude::*, sample::select};
use serde_json::{Value, json};

use crate::{counts::mute, unread_truth::*, world::*};

pub type Name = &'static str;

pub const ROOMS: [Name; 3] = ["a", "b", "c"];
const OTHERS: [Name; 2] = ["bob", "cara"];
/// Ann ignores him.
pub const PEST: Name = "pest";
/// Only talks and invites, and Ann ignores her at times.
const BORE: Name = "bore";
const TALKERS: [Name; 4] = [READERS[0], READERS[1], BORE, PEST];
pub const ENCRYPTION: Name = "m.room.encryption";
/// Runs of Ann's memberships, which single draws would seldom give: declines, an invite after a
/// kick, and returns.
pub const MOVES: [&[Name]; 6] = [
    &["invite", "leave"],
    &["invite", "leave", "join"],
    &["leave", "invite"],
    &["join", "leave", "invite", "leave"],
    &["leave", "join"],
    &["ban", "leave", "invite", "join"],
];

#[derive(Clone, Debug)]
pub enum Act {
    /// One commit. A merge changes several keys, and shows no event for them.
    Commit {
        room: Name,
        puts: Vec<Put>,
        is_merge: bool,
    },
    /// Ann's memberships in turn, each in a commit of its own or all in one.
    Move {
        room: Name,
        puts: Vec<Put>,
        at_once: bool,
    },
    Talk(Name, Talk),
    IgnoreBore(bool),
    /// Leaves only mentions to count in that room, and unmutes the others.
    Mute(Name),
    /// Redacts the event that a key holds.
    Redact(Name, Name),
    Rekey(Name),
    SetData(Option<Name>, Name),
    Type {
        room: Name,
        who: Name,
        starts: bool,
    },
}

/// A key is a member's name or an event type. With no membership, the key is deleted.
#[derive(Clone, Debug)]
pub struct Put {
    pub key: Name,
    pub membership: Option<Name>,
    pub sender: Name,
}

pub fn act() -> impl Strategy<Value = Act> {
    let (room, other) = (|| select(&["a", "a", "a", "b", "b", "c"]), || select(&OTHERS));
    let key = || select(&["ann", "ann", "ann", "bob", "bob", "cara", "m.room.topic", ENCRYPTION]);
    let memberships =
        &["join", "join", "join", "invite", "invite", "knock", "leave", "leave", "ban"];
    let put = (key(), weighted(0.85, select(memberships)), select(&["bob", PEST, BORE]))
        .prop_map(|(key, membership, sender)| Put { key, membership, sender });
    let moves = (select(&MOVES), select(&["bob", BORE])).prop_map(|(moves, sender)| {
        Vec::from_iter(moves.iter().map(|it| Put { key: "ann", membership: Some(it), sender }))
    });
    let data = prop_oneof![4 => (weighted(0.8, room()), select(&["m.tag", "x"])), 1 => Just((None, "m.direct"))];
    prop_oneof![
        3 => (room(), moves, any::<bool>())
            .prop_map(|(room, puts, at_once)| Act::Move { room, puts, at_once }),
        10 => (room(), vec(put, 1..3), any::<bool>())
            .prop_map(|(room, puts, is_merge)| Act::Commit { room, puts, is_merge }),
        12 => (room(), talk()).prop_map(|(room, talk)| Act::Talk(room, talk)),
        2 => any::<bool>().prop_map(Act::IgnoreBore),
        1 => room().prop_map(Act::Mute),
        1 => (room(), key()).prop_map(|(room, key)| Act::Redact(room, key)),
        3 => other().prop_map(Act::Rekey),
        2 => data.prop_map(|(room, kind)| Act::SetData(room, kind)),
        2 => (room(), other(), any::<bool>())
            .prop_map(|(room, who, starts)| Act::Type { room, who, starts }),
    ]
}

fn slot(key: Name) -> StateKey {
    if key.contains('.') { StateKey::new(key, "") } else { StateKey::member(user(key)) }
}

#[derive(Clone, Default)]
pub struct Truth {
    /// Counts acts, so that every content and set of keys differs from the last.
    pub clock: u64,
    pub rooms: BTreeMap<Name, TrueRoom>,
    /// When each user's keys last changed.
    pub keys: BTreeMap<String, u64>,
    pub data: BTreeMap<(Option<String>, String), Value>,
    ignored: Ignored,
    muted: Option<Name>,
}

#[derive(Clone, Default)]
pub struct TrueRoom {
    pub state: BTreeMap<StateKey, Arc<Event>>,
    /// Where Ann belongs, and her invite or knock. Those of people whom she ignores do not count.
    pub section: Name,
    pub preview: Option<Arc<Event>>,
    /// Each value that her key has had.
    own: Vec<Option<Arc<Event>>>,
    /// Those whose notice has not ended.
    notices: BTreeSet<Name>,
    /// When its typists last changed.
    pub typed: u64,
    /// Clients never stop encrypting.
    was_encrypted: bool,
    unreads: Unreads,
}

impl TrueRoom {
    fn has_joined(&self, name: Name) -> bool {
        self.state.get(&slot(name)).is_some_and(|own| own.membership == Some(Membership::Join))
    }

    pub fn typists(&self) -> BTreeSet<String> {
        let members = self.notices.iter().filter(|name| self.has_joined(name));
        members.map(|name| user(name).to_string()).collect()
    }

    fn present(&self) -> impl Iterator<Item = &String> {
        let is_present =
            |event: &Event| matches!(event.membership, Some(Membership::Join | Membership::Invite));
        self.state.iter().filter(move |(_, event)| is_present(event)).map(|(key, _)| &key.key)
    }

    fn seat_ann(&mut self, ignored: &Ignored) {
        (self.section, self.preview) = ("", None);
        self.own.clone().iter().for_each(|own| self.move_ann(own.as_ref(), ignored));
    }

    fn move_ann(&mut self, own: Option<&Arc<Event>>, ignored: &Ignored) {
        let section = match own.and_then(|own| own.membership) {
            Some(Membership::Invite) if own.is_some_and(|own| ignored.contains(&own.sender)) => {
                if self.section == "join" {
                    self.section = "leave";
                }
                return;
            }
            Some(Membership::Join) => "join",
            Some(Membership::Invite) => "invite",
            Some(Membership::Knock) => "knock",
            _ => "leave",
        };
        (self.section, self.preview) = (section, own.cloned());
    }
}

impl Truth {
    pub fn play(&mut self, world: &World, act: &Act) {
        self.clock += 1;
        let clock = self.clock;
        match *act {
            Act::Commit { room, ref puts, is_merge } => self.commit(world, room, puts, is_merge),
            Act::Move { room, ref puts, at_once } => {
                for commit in puts.chunks(if at_once { puts.len() } else { 1 }) {
                    self.commit(world, room, commit, false);
                }
            }
            Act::Talk(room, ref talk) => self.talk(world, room, talk.clone()),
            Act::IgnoreBore(ignores) => {
                self.ignore(world, if ignores { &[PEST, BORE] } else { &[PEST] })
            }
            Act::Mute(name) => {
                self.muted = Some(name);
                mute(world, "room", name);
            }
            Act::Redact(room, key) => self.redact(world, room, slot(key)),
            Act::Rekey(who) => {
                let id = user(who);
                self.keys.insert(id.to_string(), clock);
                for (name, room) in &self.rooms {
                    if room.was_encrypted && room.present().any(|one| one == id.as_str()) {
                        world.commit(name, Change::default(), |it| it.key_changes.push(id.clone()));
                    }
                }
            }
            Act::SetData(name, kind) => self.set_data(world, name, kind, json!({"n": clock})),
            Act::Type { room: name, who, starts } => {
                let here = self.rooms.entry(name).or_default();
                // The server takes no notice from anyone else.
                if !here.has_joined(who) {
                    return;
                }
                if if starts { here.notices.insert(who) } else { here.notices.remove(who) } {
                    here.typed = clock;
                }
                let timeout_ms = if starts { 60_000 } else { 0 };
                let record = TypingRecord::new(room(name), user(who), timeout_ms);
                world.lock().order(Record::Typing(record));
            }
        }
    }

    fn set_data(&mut self, world: &World, name: Option<Name>, kind: Name, content: Value) {
        let id = name.map(room);
        self.data.insert((id.as_ref().map(ToString::to_string), kind.into()), content.clone());
        world.set_data("ann", id, kind, content);
    }

    pub fn ignore(&mut self, world: &World, names: &[Name]) {
        self.ignored = names.iter().copied().map(user).collect();
        self.rooms.values_mut().for_each(|room| room.seat_ann(&self.ignored));
        let users = Value::from_iter(self.ignored.iter().map(|id| (id.as_str(), json!({}))));
        self.set_data(world, None, "m.ignored_user_list", json!({"ignored_users": users}));
    }

    /// Messages come from branches too, so their senders need not be members.
    pub fn talk(&mut self, world: &World, name: Name, talk: Talk) {
        let here = self.rooms.entry(name).or_default();
        if matches!(talk, Talk::Receipt { reader, .. } if !here.has_joined(READERS[reader])) {
            return;
        }
        let make = |_, sender, kind: &str, it| (*event(TALKERS[sender], kind, None, it)).clone();
        match here.unreads.play(talk, make) {
            Write::Send(events) => world.send(name, events.into_iter().map(Arc::new)),
            Write::Redact(pruned) => {
                // Ann is not shown every other one.
                let sender = if self.clock.is_multiple_of(2) { "bob" } else { PEST };
                let mut redaction = event(sender, "m.room.redaction", None, json!({}));
                Arc::make_mut(&mut redaction).redacts = Some(pruned.id.clone());
                world.commit(name, Change::of([redaction]), |it| it.redacted.push(pruned.into()));
            }
            Write::Receipt(receipt) => {
                world.commit(name, Change::default(), |it| it.receipts.push(receipt));
            }
        }
    }

    pub fn counts(&self, name: Name, by_thread: bool) -> Counts {
        let mut counts = Counts::new();
        for (root, mut count) in self.rooms[name].unreads.counts(0, &self.ignored) {
            if self.muted == Some(name) {
                count.notifications = count.highlights;
            }
            let sum = counts.entry(root.filter(|_| by_thread)).or_default();
            *sum = *sum + count;
        }
        counts.retain(|_, count| *count != Count::default());
        counts
    }

    pub fn commit(&mut self, world: &World, name: Name, puts: &[Put], is_merge: bool) {
        let (here, mut change) = (self.rooms.entry(name).or_default(), Change::default());
        for Put { key, membership, sender } in puts {
            let key = slot(key);
            let new = membership.map(|membership| {
                let membership = key.is_member().then_some(membership);
                let sender = if membership == Some("invite") { sender } else { "bob" };
                let content =
                    json!({"membership": membership, "room_version": "11", "n": self.clock});
                event(sender, &key.kind, Some(&key.key), content)
            });
            change.timeline.extend(new.clone().filter(|_| !is_merge));
            change.state.insert(key, new);
        }
        let (was_joined, typists) = (here.has_joined("ann"), here.typists());
        for (key, new) in &change.state {
            let old = here.state.remove(key);
            here.state.extend(new.clone().map(|new| (key.clone(), new)));
            if *key == slot("ann") && old != *new {
                here.own.push(new.clone());
                here.seat_ann(&self.ignored);
            }
        }
        if here.typists() != typists {
            here.typed = self.clock;
        }
        here.was_encrypted |= here.state.contains_key(&slot(ENCRYPTION));
        if !was_joined && here.has_joined("ann") {
            here.unreads.join(0);
        }
        world.commit(name, change, |_| {});
    }

    /// As the store does it, with the redaction itself lost in a gap.
    fn redact(&mut self, world: &World, name: Name, key: StateKey) {
        let here = self.rooms.entry(name).or_default();
        let Some(held) = here.state.get_mut(&key) else { return };
        Arc::make_mut(held).content = Json::of(&json!({"membership": held.membership}));
        let held = held.clone();
        if key == slot("ann") {
            *here.own.last_mut().unwrap() = Some(held.clone());
            here.seat_ann(&self.ignored);
        }
        world.commit(name, Change::default(), |commit| {
            commit.redacted.push(held.clone());
            commit.deltas.push(Delta { key, old: Some(Replaced::from(&*held)), new: Some(held) });
        });
    }

    /// The keys of everyone else for whom Ann encrypts.
    pub fn shared_keys(&self) -> BTreeMap<String, u64> {
        let rooms = self.rooms.values().filter(|room| room.section == "join" && room.was_encrypted);
        let others = rooms.flat_map(TrueRoom::present).filter(|id| *id != user("ann").as_str());
        others.map(|id| (id.clone(), self.keys.get(id).copied().unwrap_or(0))).collect()
    }
}
