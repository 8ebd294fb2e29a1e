//! Holds unread counts to a model that keeps each member's list of unread events: as the store
//! gives them at any position, and as a worker carries them from there to any later one.

use std::collections::BTreeMap;

use halyard_model::{Count, Event, Ignored, Unread};
use proptest::{prelude::*, test_runner::RngSeed};
use serde_json::json;

use crate::room::{Room, event, member, state, user};

const READERS: [&str; 2] = ["ann", "bob"];
/// Only Ann may mention the room.
const SENDERS: [&str; 4] = ["ann", "bob", "cara:far", "dave:far"];
/// Marks that have moved more often than this since a position are no longer kept for it.
const COMMITS_BEHIND: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Message,
    Notice,
    Reply,
    Edit,
    Reaction,
}

#[derive(Clone, Debug)]
struct Saying {
    sender: usize,
    kind: Kind,
    /// Picks the earlier event that it relates to.
    about: usize,
    names: Option<usize>,
    names_room: bool,
}

#[derive(Clone, Debug)]
enum Act {
    Say(Vec<Saying>),
    Redact(usize),
    Receipt { reader: usize, event: usize, is_threaded: bool },
    Rejoin(usize),
}

fn act() -> impl Strategy<Value = Act> {
    use Kind::*;
    let kind = prop::sample::select(&[Message, Message, Notice, Reply, Reply, Edit, Reaction]);
    let sender = prop::sample::select(&[0, 1, 2, 2, 2, 3, 3, 3]);
    let names = prop::option::weighted(0.3, 0..2_usize);
    let saying = (sender, kind, 0..99_usize, names, prop::bool::weighted(0.2)).prop_map(
        |(sender, kind, about, names, names_room)| Saying {
            sender,
            kind,
            about,
            names,
            names_room,
        },
    );
    prop_oneof![
        8 => saying.clone().prop_map(|saying| Act::Say(vec![saying])),
        2 => prop::collection::vec(saying, 2..5).prop_map(Act::Say),
        3 => (0..99_usize).prop_map(Act::Redact),
        3 => (0..2_usize, 0..99_usize, any::<bool>())
            .prop_map(|(reader, event, is_threaded)| Act::Receipt { reader, event, is_threaded }),
        1 => (0..2_usize).prop_map(Act::Rejoin),
    ]
}

struct Said {
    event: Event,
    saying: Saying,
    /// What it relates to, until it is redacted.
    parent: Option<usize>,
    thread: Option<usize>,
    unread_by: [bool; 2],
}

/// By the name of the root, with `None` for the main timeline. None is zero.
type Counts = BTreeMap<Option<String>, Count>;

#[derive(Default)]
struct Model(Vec<Said>);

impl Model {
    fn thread(&self, kind: Kind, parent: Option<usize>, hops: usize) -> Option<usize> {
        match kind {
            _ if hops == 0 => None,
            Kind::Reply => parent,
            _ => self.thread(self.0[parent?].saying.kind, self.0[parent?].parent, hops - 1),
        }
    }

    fn say(&mut self, saying: Saying) -> Event {
        let Saying { sender, kind, about, names, names_room } = saying;
        let named = Vec::from_iter(names.map(|reader| user(READERS[reader])));
        let mut content = json!({ "m.mentions": { "user_ids": named, "room": names_room } });
        let (event_type, rel_type) = match kind {
            Kind::Message | Kind::Notice => ("m.room.message", None),
            Kind::Reply => ("m.room.message", Some("m.thread")),
            Kind::Edit => ("m.room.message", Some("m.replace")),
            Kind::Reaction => ("m.reaction", Some("m.annotation")),
        };
        content["msgtype"] = json!(if kind == Kind::Notice { "m.notice" } else { "m.text" });
        // Replies keep to a few threads.
        let choices = if kind == Kind::Reply { self.0.len().min(3) } else { self.0.len() };
        let parent = rel_type.map(|_| about % choices);
        if let Some(parent) = parent {
            content["m.relates_to"] =
                json!({ "rel_type": rel_type, "event_id": format!("${parent}") });
        }
        let event = event(&self.0.len().to_string(), SENDERS[sender], event_type, content);
        let thread = self.thread(kind, parent, 3);
        self.0.push(Said { event: event.clone(), saying, parent, thread, unread_by: [true; 2] });
        if sender < READERS.len() {
            self.read(sender, self.0.len() - 1, true);
        }
        event
    }

    fn read(&mut self, reader: usize, upto: usize, is_threaded: bool) {
        let thread = self.0[upto].thread;
        for said in self.0[..=upto].iter_mut().filter(|it| !is_threaded || it.thread == thread) {
            said.unread_by[reader] = false;
        }
    }

    fn play(&mut self, room: &mut Room, act: Act) {
        let last = self.0.len() - 1;
        match act {
            Act::Say(all) => drop(room.send(all.into_iter().map(|saying| self.say(saying)))),
            Act::Redact(event) => {
                let said = &mut self.0[last - event % (last + 1)];
                (said.unread_by, said.parent) = ([false; 2], None);
                room.redact(said.event.clone());
            }
            Act::Receipt { reader, event, is_threaded } => {
                let event = last - event % (last + 1).min(8);
                let thread = self.0[event].thread.map_or("main".into(), |root| format!("${root}"));
                let thread = is_threaded.then_some(thread);
                room.receipt_in(thread, READERS[reader], &event.to_string()).unwrap();
                self.read(reader, event, is_threaded);
            }
            Act::Rejoin(reader) => {
                let name = format!("at{}", room.0.position());
                room.send([member(&format!("{name}leave"), READERS[reader], "leave")]);
                room.send([member(&format!("{name}join"), READERS[reader], "join")]);
                self.read(reader, last, false);
            }
        }
    }

    fn counts(&self, reader: usize, ignored: &Ignored) -> Counts {
        let mut counts = Counts::new();
        for Said { event, saying, thread, unread_by, .. } in &self.0 {
            let is_mention =
                saying.names == Some(reader) || (saying.names_room && saying.sender == 0);
            let notifies = match saying.kind {
                Kind::Message | Kind::Reply => true,
                Kind::Edit | Kind::Reaction => is_mention,
                Kind::Notice => false,
            };
            if notifies && unread_by[reader] && !ignored.contains(&event.sender) {
                let count = counts.entry(thread.map(|root| format!("${root}"))).or_default();
                *count = *count + Count { notifications: 1, highlights: is_mention.into() };
            }
        }
        counts
    }
}

fn counts(unread: &Unread) -> Counts {
    let threads =
        unread.threads.iter().map(|(root, thread)| (Some(root.to_string()), thread.count));
    let main = (unread.main.count != Count::default()).then_some((None, unread.main.count));
    threads.chain(main).collect()
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 200,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn counts_are_right_at_every_position_and_between_any_two(
        acts in prop::collection::vec(act(), 1..40),
        reader in 0..2_usize,
        ignores in prop::option::of(prop::sample::select(&["cara:far", "ann"])),
    ) {
        let (name, mut model) = (READERS[reader], Model::default());
        let ignored = Ignored::from_iter(ignores.filter(|other| *other != name).map(user));
        let mut room = Room::with(&SENDERS);
        room.send([
            state("create", "m.room.create", json!({ "room_version": "11" })),
            state("levels", "m.room.power_levels", json!({ "users": { "@ann:here": 50 } })),
        ]);
        let first = Saying { sender: 2, kind: Kind::Message, about: 0, names: None, names_room: false };
        room.send([model.say(first)]);

        let (mut truths, mut carried) = (Vec::new(), Vec::<Unread>::new());
        for act in acts {
            let before = room.0.position();
            let needs_no_store = matches!(&act, Act::Redact(_))
                || matches!(&act, Act::Say(all) if all.len() == 1);
            model.play(&mut room, act);
            let (now, truth) = (room.0.position(), model.counts(reader, &ignored));
            for (at, ..) in room.0.commits(before) {
                let (body, count) = (room.body(at), carried.len());
                let after = |unread: Unread| unread.after(&body, &user(name), &ignored);
                carried = carried.into_iter().filter_map(after).collect();
                prop_assert!(!needs_no_store || carried.len() == count);
            }
            for unread in &carried {
                prop_assert_eq!(&counts(unread), &truth);
            }
            truths.push((now, truth));
            for (at, truth) in truths.iter().rev().take(COMMITS_BEHIND) {
                prop_assert_eq!(&counts(&room.unread_at(*at, name, &ignored)), truth);
            }
            carried.push(room.unread_at(now, name, &ignored));
        }
    }
}
