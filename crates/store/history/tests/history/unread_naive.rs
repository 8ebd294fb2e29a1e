//! Holds unread counts to a naive count, which puts each event to each member's push rules as `ruma`
//! reads them. That goes for the store's counts, now and as of an earlier position, and for those that a
//! worker carries from commit to commit.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use futures::executor::block_on;
use halyard_history::{PurgeStep, RoomChange};
use halyard_model::{
    Alert, Audience, Count, CountingRules, Event, Ignored, Position, THREADS_LISTED, TimelineEvent,
    Traits, Unread, Urgency, Visibility,
};
use halyard_partition::{Table, TableNo};
use halyard_protocol::history::{CountedRooms, RoomsOf};
use halyard_rules::{Counting, PushRules};
use rand::prelude::*;
use ruma::{
    OwnedRoomId, OwnedUserId, int,
    push::{Action, PushConditionPowerLevelsCtx, PushConditionRoomCtx, Ruleset},
    room_version_rules::{AuthorizationRules, RoomPowerLevelsRules},
    serde::Raw,
};
use serde_json::{Value, json};

use crate::room::{Room, event, id, room_id, ruleset, shown, state, user};

/// Ann never reads, and Bob reads thread by thread. Only Eve may mention the room.
const MEMBERS: [&str; 8] =
    ["ann", "bob", "cara", "dan", "eve:far", "fay:far", "gus:far", "hal:far"];
const READERS: usize = 4;

fn rules_of(name: &str) -> Ruleset {
    let (notify, highlight) = (json!(["notify"]), json!(["notify", { "set_tweak": "highlight" }]));
    let when = |conditions: Value, actions: &Value| json!({ "conditions": conditions, "actions": actions });
    let has = |pattern, actions: &Value| json!({ "pattern": pattern, "actions": actions });
    let (always, silent) = (|actions: &Value| json!({ "actions": actions }), json!([]));
    let field = |key, pattern| json!({ "kind": "event_match", "key": key, "pattern": pattern });
    let off = || json!({ "enabled": false });
    let own = match name {
        "bob" => vec![
            ("override", "quiet", when(json!([field("content.body", "*spam*")]), &silent)),
            ("override", "name", when(json!([{ "kind": "contains_display_name" }]), &highlight)),
            ("content", "cake", has("Cake", &highlight)),
            ("content", "tea", has("tea?ot*", &notify)),
            ("room", "!room:here", always(&silent)),
        ],
        "cara" => vec![
            ("override", ".m.rule.suppress_notices", off()),
            ("override", ".m.rule.is_room_mention", off()),
            ("override", "name", when(json!([{ "kind": "contains_display_name" }]), &notify)),
            ("override", "elsewhere", when(json!([field("room_id", "!other:here")]), &silent)),
            ("content", "cake", has("cake", &silent)),
            ("sender", "@fay:far", always(&silent)),
            ("sender", "@gus:far", always(&highlight)),
            ("underride", ".m.rule.encrypted", always(&silent)),
        ],
        "dan" => {
            let crowd = json!({ "kind": "room_member_count", "is": ">5" });
            let key = json!({ "kind": "event_property_is", "key": "content.level", "value": 1 });
            vec![
                (
                    "override",
                    "votes",
                    when(json!([field("type", "m.reaction"), key, crowd]), &highlight),
                ),
                ("override", ".m.rule.is_user_mention", always(&notify)),
                ("override", ".m.rule.suppress_edits", off()),
                ("underride", "polls", when(json!([field("type", "org.poll.*")]), &notify)),
            ]
        }
        _ => Vec::new(),
    };
    ruleset(name, own)
}

struct Said {
    event: Event,
    /// What it relates to, until it is redacted, and whether as a reply.
    parent: Option<(usize, bool)>,
    thread: Option<usize>,
    counts: [Count; READERS],
}

struct Reader {
    ruleset: Ruleset,
    ignored: Ignored,
    rules: Option<Arc<CountingRules>>,
    /// How many events there were up to their mark: in each thread or the main timeline, and in all.
    marks: HashMap<Option<usize>, usize>,
    all_read: usize,
    carried: Unread,
    store_reads: usize,
}

/// By thread, each with the place of its newest event that counts.
type Counts = BTreeMap<Option<usize>, (Count, usize)>;

struct Play {
    room: Room,
    random: StdRng,
    said: Vec<Said>,
    /// How many of those.
    purged: usize,
    readers: Vec<Reader>,
    /// What `ruma` said of each kind of event.
    judged: HashMap<String, [Count; READERS]>,
}

impl Play {
    fn new(rules_of: fn(&str) -> Ruleset) -> Self {
        let mut room = Room::with(&MEMBERS);
        room.send([
            state("create", "m.room.create", json!({ "room_version": "11" })),
            state("levels", "m.room.power_levels", json!({ "users": { "@eve:far": 50 } })),
        ]);
        let reader = |name: &&str| {
            let (ruleset, ignored) =
                (rules_of(name), Ignored::from_iter((*name == "cara").then(|| user("hal:far"))));
            let counting = Counting::default().with_rules(&PushRules::new(&user(name), &ruleset));
            let rules = counting.with_ignored(ignored.clone().into()).in_room(&room_id());
            room.watch(name, &ruleset, false);
            let (marks, all_read, carried, store_reads) = Default::default();
            Reader { ruleset, ignored, rules, marks, all_read, carried, store_reads }
        };
        let readers = MEMBERS[..READERS].iter().map(reader).collect();
        Self {
            room,
            random: StdRng::seed_from_u64(1),
            said: Vec::new(),
            purged: 0,
            readers,
            judged: HashMap::new(),
        }
    }

    fn judge(&mut self, event: Value) -> [Count; READERS] {
        let count = |reader: usize| {
            let (name, Reader { ruleset, ignored, .. }) = (MEMBERS[reader], &self.readers[reader]);
            let mut room = PushConditionRoomCtx::new(
                room_id(),
                (MEMBERS.len() as u32).into(),
                user(name),
                name.into(),
            );
            let (users, rules) = (
                [(user("eve:far"), int!(50))],
                RoomPowerLevelsRules::new(&AuthorizationRules::V11, []),
            );
            room.power_levels = Some(PushConditionPowerLevelsCtx::new(
                users.into(),
                int!(0),
                Default::default(),
                rules,
            ));
            let actions = block_on(ruleset.get_actions(&Raw::new(&event).unwrap(), &room));
            let notifies = actions.iter().any(Action::should_notify)
                && ignored.iter().all(|it| event["sender"] != it.as_str());
            let highlights = notifies && actions.iter().any(Action::is_highlight);
            Count { notifications: notifies.into(), highlights: highlights.into() }
        };
        *self.judged.entry(event.to_string()).or_insert_with(|| std::array::from_fn(count))
    }

    /// Mostly a recent event, and sometimes any.
    fn earlier(&mut self) -> usize {
        let reach = if self.random.random_bool(0.9) { 20 } else { usize::MAX };
        self.said.len()
            - 1
            - self.random.random_range(0..(self.said.len() - self.purged).min(reach))
    }

    fn say(&mut self) -> TimelineEvent {
        let (number, random) = (self.said.len(), &mut self.random);
        let sender = if random.random_bool(0.0005) {
            random.random_range(1..READERS)
        } else {
            random.random_range(READERS..MEMBERS.len())
        };
        let mut pick = |usual: &'static str, others: &[&'static str]| {
            if random.random_bool(0.7) { usual } else { *others.choose(random).unwrap() }
        };
        let kind = pick("m.room.message", &["m.room.encrypted", "m.reaction", "org.poll.start"]);
        let rel_type = pick("", &["m.thread", "m.thread", "m.thread", "m.replace"]);
        let mut content = match random.random_range(0..24) {
            0 => json!({ "msgtype": "m.notice", "body": "cake" }),
            1 => json!({ "m.mentions": { "room": true } }),
            2 => json!({ "m.mentions": { "user_ids": [user("ann"), user("dan")] } }),
            3 => json!({ "m.mentions": { "user_ids": [user("bob")] }, "body": "antispammer" }),
            4 => json!({ "body": "more CAKE, Cara?" }),
            5 => json!({ "body": "cakes and teapots" }),
            6 => json!({ "body": "ask bob" }),
            7 => json!({ "level": 1 }),
            _ => json!({ "body": "hello" }),
        };
        let hidden = random.random_bool(0.01).then(|| random.random_range(0..READERS));
        let parent = (number > 0 && !rel_type.is_empty()).then(|| match rel_type {
            "m.thread" => (self.earlier() / 50 * 50, true),
            _ => (self.earlier(), false),
        });
        if parent.is_some() {
            content["m.relates_to"]["rel_type"] = rel_type.into();
        }
        let mut counts = self.judge(json!({ "type": kind, "sender": user(MEMBERS[sender]), "room_id": room_id(), "content": content }));
        if let Some((parent, _)) = parent {
            content["m.relates_to"]["event_id"] = format!("${parent}").into();
        }
        let event = event(&number.to_string(), MEMBERS[sender], kind, content);
        let mut ancestors =
            std::iter::successors(parent, |(parent, _)| self.said[*parent].parent).take(3);
        let thread = ancestors.find_map(|(parent, is_reply)| is_reply.then_some(parent));
        hidden.into_iter().for_each(|reader| counts[reader] = Count::default());
        self.said.push(Said { event: event.clone(), parent, thread, counts });
        if let Some(reader) = self.readers.get_mut(sender) {
            reader.marks.insert(thread, number + 1);
        }
        let exceptions = Vec::from_iter(hidden.map(|reader| (user(MEMBERS[reader]), None)));
        TimelineEvent {
            audience: Audience { visibility: Visibility::Joined, exceptions },
            ..shown(event)
        }
    }

    fn step(&mut self) {
        let before = self.room.0.position();
        match self.random.random_range(0..1000) {
            lot @ 0..150 if !self.said.is_empty() => {
                let (reader, event) = (if lot < 2 { 2 + lot } else { 1 }, self.earlier());
                let (thread, Reader { marks, all_read, .. }) =
                    (self.said[event].thread, &mut self.readers[reader]);
                let mark = if reader == 1 { marks.entry(thread).or_default() } else { all_read };
                *mark = (event + 1).max(*mark);
                let thread =
                    (reader == 1).then(|| thread.map_or("main".into(), |root| format!("${root}")));
                self.room.receipt_in(thread, MEMBERS[reader], &event.to_string()).unwrap();
            }
            150..300 if !self.said.is_empty() => {
                let event = self.earlier();
                (self.said[event].counts, self.said[event].parent) = Default::default();
                self.room.redact(self.said[event].event.clone());
            }
            lot => {
                let timeline =
                    (0..if lot < 600 { 1 } else { lot % 100 + 1 }).map(|_| self.say()).collect();
                self.room.commit(RoomChange { timeline, ..RoomChange::default() });
            }
        }
        self.carry_counts(before);
    }

    /// Takes one step of a purge.
    fn purge(&mut self) {
        let (before, room) = (self.room.0.position(), room_id());
        let step = self.room.0.transact(room.as_str(), |txn| {
            let step = PurgeStep::next(txn, &room, |_, _| Some(true));
            let count = step.messages().count();
            step.commit(txn, &room, None);
            Ok(count)
        });
        for said in &mut self.said[self.purged..][..step.unwrap()] {
            (said.counts, said.parent) = Default::default();
            self.purged += 1;
        }
        self.carry_counts(before);
    }

    fn carry_counts(&mut self, before: Position) {
        let now = self.room.0.position();
        let Some(body) = (now > before).then(|| self.room.body(now)) else { return };
        for (Reader { rules, carried, store_reads, .. }, name) in
            self.readers.iter_mut().zip(MEMBERS)
        {
            let followed = std::mem::take(carried).after(&body, &user(name), rules.as_deref());
            *store_reads += usize::from(followed.is_none());
            *carried = followed.unwrap_or_else(|| self.room.count(now, name, rules.clone(), 2));
        }
    }

    fn naive_counts(&self) -> (Position, [Counts; READERS]) {
        let of_reader = |reader: usize| {
            let (Reader { marks, all_read, .. }, mut counts) =
                (&self.readers[reader], Counts::new());
            for (place, said) in self.said.iter().enumerate().skip(*all_read) {
                if said.counts[reader].notifications > 0 && marks.get(&said.thread) <= Some(&place)
                {
                    let sum = counts.entry(said.thread).or_default();
                    *sum = (sum.0 + said.counts[reader], place);
                }
            }
            counts
        };
        (self.room.0.position(), std::array::from_fn(of_reader))
    }

    fn check_store(&self, (at, counts): &(Position, [Counts; READERS])) {
        for ((reader, name), counts) in self.readers.iter().zip(MEMBERS).zip(counts) {
            let stored = self.room.count(*at, name, reader.rules.clone(), THREADS_LISTED);
            assert!(stored.lists_newest_threads());
            check(&stored, counts, &format!("{name}'s at {at}"));
        }
    }
}

fn check(unread: &Unread, counts: &Counts, whose: &str) {
    let total = counts.values().fold(Count::default(), |sum, it| sum + it.0);
    let main = counts.get(&None).map(|it| it.0).unwrap_or_default();
    assert_eq!((unread.total(), unread.main.count), (total, main), "{whose}");
    if unread.lists_newest_threads() {
        let mut threads =
            Vec::from_iter(counts.iter().filter_map(|(root, it)| Some(((*root)?, it))));
        threads.sort_by_key(|(_, (_, newest))| *newest);
        let newest = threads.into_iter().rev().take(THREADS_LISTED);
        let newest = BTreeMap::from_iter(newest.map(|(root, it)| (id(&root.to_string()), it.0)));
        let listed = unread.threads.iter().map(|(root, thread)| (root.clone(), thread.count));
        assert_eq!(BTreeMap::from_iter(listed), newest, "{whose}");
    }
}

#[test]
fn counts_of_a_hundred_thousand_events_are_those_of_each_members_push_rules() {
    let mut play = Play::new(rules_of);
    let (mut earlier, mut steps) = (play.naive_counts(), 1);
    while play.said.len() < 100_000 {
        (0..steps).for_each(|_| play.step());
        steps = 500.min(steps + 1 + steps / 8);
        play.check_store(&earlier);
        earlier = play.naive_counts();
        play.check_store(&earlier);
        for ((reader, name), counts) in play.readers.iter().zip(MEMBERS).zip(&earlier.1) {
            check(&reader.carried, counts, &format!("{name}'s, carried to {}", earlier.0));
        }
    }
    let lurker = &play.readers[0];
    assert!(
        lurker.carried.total().notifications > 50_000
            && lurker.carried.unlisted.count.notifications > 10_000
    );
    assert_eq!(lurker.store_reads, 0);
    let loaded = play.room.0.bytes_read(RoomsOf::counted([(user("ann"), CountedRooms::ALL)]));
    assert!(loaded < 2 * play.said.len(), "loading her reads {loaded} bytes");
}

#[test]
fn what_is_purged_is_not_unread() {
    let mut play = Play::new(rules_of);
    while play.purged < 5_000 {
        (0..4).for_each(|_| play.step());
        if play.said.len() - play.purged > 140 {
            play.purge();
        }
        let naive = play.naive_counts();
        play.check_store(&naive);
        for ((reader, name), counts) in play.readers.iter().zip(MEMBERS).zip(&naive.1) {
            check(&reader.carried, counts, &format!("{name}'s, carried to {}", naive.0));
        }
    }
}

#[test]
fn a_room_that_format_4_stored_is_counted_whole() {
    type ByNumber<V> = Table<(OwnedRoomId, u64), V>;
    type ByName<K> = Table<(OwnedRoomId, K, u64), ()>;

    let mut play = Play::new(|name| ruleset(name, Vec::new()));
    while play.said.len() < 10_000 {
        play.step();
    }
    let room = &room_id();
    let turned_back = play.room.0.transact(room.as_str(), |txn| {
        let alerts = ByNumber::<Alert>::new(TableNo::Alerts);
        for Alert { number, sender, thread, traits, named, hidden_from, .. } in
            Vec::from_iter(alerts.scan(txn, (room,)).map(|row| row.value))
        {
            let everyone =
                if traits.has(Traits::ROOM_MENTION) { Urgency::Highlight } else { Urgency::Notify };
            if thread.is_some() || !hidden_from.is_empty() || everyone == Urgency::Highlight {
                let row = (number, sender, thread.map(|it| it.root), everyone, named, false);
                ByNumber::new(TableNo::AlertExceptions).put(txn, (room, number), &row);
            }
            let hidden = ByName::<OwnedUserId>::new(TableNo::HiddenAlerts);
            hidden_from.iter().for_each(|user| hidden.put(txn, (room, user, number), &()));
        }
        alerts.clear(txn, (room,));
        for table in [TableNo::AlertLabels, TableNo::RepliesRead] {
            ByName::<String>::new(table).clear(txn, (room,));
        }
        Ok(())
    });
    turned_back.unwrap();
    play.room.0.migrate("alerts").unwrap();
    play.check_store(&play.naive_counts());
    (0..100).for_each(|_| play.step());
    play.check_store(&play.naive_counts());
}
