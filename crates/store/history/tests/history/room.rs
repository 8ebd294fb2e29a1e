//! One room on a partition in memory, with short ways to write to it.

use std::sync::Arc;

use halyard_history::{HistoryMemo, RoomChange};
use halyard_model::{
    Audience, Commit, CountingRules, Cursor, Delta, Event, Ignored, Json, Position, Receipt,
    Result, RoomCommit, THREADS_LISTED, TimelineEvent, Unread, Unsigned,
};
use halyard_partition::testing::MemoryPartition;
use halyard_protocol::{
    history::{CountUnread, MemberRoom, Page, ReadTimeline, RoomOf, SetReceipt},
    push::SetWatches,
};
use halyard_rules::{Counting, PushRules, is_about};
use ruma::{
    EventId, OwnedEventId, OwnedRoomId, OwnedUserId, UserId, owned_room_id, push::Ruleset,
    server_name,
};
use serde_json::{Value, json};

pub fn room_id() -> OwnedRoomId {
    owned_room_id!("!room:here")
}

/// Local, unless the name has a server.
pub fn user(name: &str) -> OwnedUserId {
    UserId::parse(format!("@{name}{}", if name.contains(':') { "" } else { ":here" })).unwrap()
}

pub fn id(name: &str) -> OwnedEventId {
    EventId::parse(format!("${name}")).unwrap()
}

pub fn event(name: &str, sender: &str, kind: &str, content: Value) -> Event {
    Event {
        id: id(name),
        sender: user(sender),
        kind: kind.to_owned(),
        state_key: None,
        origin_server_ts: 1,
        membership: serde_json::from_value(content["membership"].clone()).ok(),
        content: Json::of(&content),
        redacts: None,
        unsigned: Unsigned::default(),
    }
}

pub fn message(name: &str, sender: &str, content: Value) -> Event {
    event(name, sender, "m.room.message", content)
}

pub fn state(name: &str, kind: &str, content: Value) -> Event {
    Event { state_key: Some(String::new()), ..event(name, "ann", kind, content) }
}

pub fn member(name: &str, who: &str, membership: &str) -> Event {
    let event = event(name, who, "m.room.member", json!({ "membership": membership }));
    Event { state_key: Some(user(who).to_string()), ..event }
}

pub fn shown(event: Event) -> TimelineEvent {
    TimelineEvent { event: Arc::new(event), audience: Audience::default(), backfill: false }
}

pub fn names(page: &Page) -> Vec<&str> {
    page.entries.iter().map(|entry| &entry.event.event.id.as_str()[1..]).collect()
}

pub fn whole_timeline() -> ReadTimeline {
    let (after, before) = (Cursor::START, Cursor::end_of(Position(u64::MAX)));
    ReadTimeline { room: room_id(), after, before, backwards: false, limit: 100 }
}

/// The default rules, with these fields set in the rules of these kinds and ids. A new rule goes first.
pub fn ruleset(name: &str, changes: Vec<(&str, &str, Value)>) -> Ruleset {
    let mut all = json!(Ruleset::server_default(&user(name)));
    for (kind, id, fields) in changes.into_iter().rev() {
        let mut rules = all[kind].as_array().cloned().unwrap_or_default();
        let place = rules.iter().position(|rule| rule["rule_id"] == id).unwrap_or_else(|| {
            rules.insert(0, json!({ "rule_id": id, "default": false, "enabled": true }));
            0
        });
        rules[place].as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        all[kind] = rules.into();
    }
    serde_json::from_str(&all.to_string()).unwrap()
}

/// The default rules, for a member who ignores these users.
pub fn ignoring(users: &Ignored) -> Option<Arc<CountingRules>> {
    Counting::default().with_ignored(Arc::new(users.clone())).in_room(&room_id())
}

pub struct Room(pub MemoryPartition);

impl Room {
    pub fn with(members: &[&str]) -> Self {
        let mut room = Self(MemoryPartition::new(|builder| {
            halyard_history::register(builder, server_name!("here"))
        }));
        for (number, name) in members.iter().enumerate() {
            room.send([member(&format!("join{number}"), name, "join")]);
        }
        room
    }

    pub fn commit(&mut self, change: RoomChange) -> Position {
        let room = room_id();
        let committed = self.0.transact(room.as_str(), |txn| {
            let mut memo = txn.take_memo::<HistoryMemo>().unwrap_or_default();
            halyard_history::commit(txn, server_name!("here"), &room, change.clone(), &mut memo);
            txn.keep_memo(memo, 0);
            Ok(())
        });
        committed.unwrap();
        self.0.position()
    }

    /// One commit, in which each state event becomes current.
    pub fn send(&mut self, events: impl IntoIterator<Item = Event>) -> Position {
        let timeline: Vec<_> = events.into_iter().map(shown).collect();
        let delta = |shown: &TimelineEvent| {
            Some(Delta { key: shown.event.slot()?, old: None, new: Some(shown.event.clone()) })
        };
        let deltas = timeline.iter().filter_map(delta).collect();
        self.commit(RoomChange { timeline, deltas, ..RoomChange::default() })
    }

    pub fn redact(&mut self, event: Event) -> Position {
        let mut pruned = Event { content: Json::empty_object(), ..event };
        pruned.unsigned.redacted_because = Some(Json::empty_object());
        self.commit(RoomChange { redacted: vec![Arc::new(pruned)], ..RoomChange::default() })
    }

    pub fn body(&self, position: Position) -> Arc<RoomCommit> {
        match self.0.commits(position.previous()).swap_remove(0).2 {
            Commit::Room(body) => body,
            other => panic!("not a room's body: {other:?}"),
        }
    }

    pub fn receipt(&mut self, name: &str, event: &str) -> Result<()> {
        self.receipt_in(None, name, event)
    }

    pub fn receipt_in(&mut self, thread: Option<String>, name: &str, event: &str) -> Result<()> {
        let receipt = Receipt { user: user(name), private: false, thread, event: id(event), ts: 1 };
        self.0.write(SetReceipt { room: room_id(), receipt })
    }

    pub fn standing(&self, name: &str) -> MemberRoom {
        self.0.read(RoomOf { room: room_id(), user: user(name) }).unwrap().unwrap()
    }

    pub fn unread_at(&self, at: Position, name: &str, ignored: &Ignored) -> Unread {
        self.count(at, name, ignoring(ignored), THREADS_LISTED)
    }

    pub fn count(
        &self,
        at: Position,
        name: &str,
        rules: Option<Arc<CountingRules>>,
        threads_listed: usize,
    ) -> Unread {
        self.0
            .read_at(at, CountUnread { room: room_id(), user: user(name), rules, threads_listed })
            .unwrap()
    }

    /// What the job does that follows a change of push rules, or a join.
    pub fn watch(&mut self, name: &str, rules: &Ruleset, since_join: bool) {
        let all = Counting::watches(&PushRules::new(&user(name), rules)).into_iter();
        let watches = all.filter(|it| is_about(&it.room, &room_id())).map(|it| it.watch).collect();
        let command = SetWatches { room: room_id(), user: user(name), watches, since_join };
        let committed = self.0.transact(room_id().as_str(), |txn| {
            let mut memo = txn.take_memo::<HistoryMemo>().unwrap_or_default();
            halyard_history::set_watches(txn, command.clone(), &mut memo)?;
            txn.keep_memo(memo, 0);
            Ok(())
        });
        committed.unwrap();
    }

    /// Notifications and highlights.
    pub fn unread(&self, name: &str) -> (u64, u64) {
        let count = self.unread_at(self.0.position(), name, &Ignored::new()).total();
        (count.notifications, count.highlights)
    }
}
