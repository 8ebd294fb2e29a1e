//! What a room's members have not read, kept as a plain list of events. The worker's model of a
//! device holds its counts to this too.

use std::collections::BTreeMap;

use halyard_model::{Count, Event, Ignored, Json, Receipt};
use proptest::prelude::*;
use ruma::OwnedUserId;
use serde_json::{Value, json};

/// The first two of four senders. Only Bob may mention the room.
pub const READERS: [&str; 2] = ["ann", "bob"];
const BOB: usize = 1;

fn reader_id(reader: usize) -> OwnedUserId {
    format!("@{}:here", READERS[reader]).try_into().unwrap()
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Message,
    Notice,
    Reply,
    Edit,
    Reaction,
}

#[derive(Clone, Debug)]
pub struct Saying {
    sender: usize,
    kind: Kind,
    /// Picks the earlier event that it relates to.
    about: usize,
    names: Option<usize>,
    names_room: bool,
}

#[derive(Clone, Debug)]
pub enum Talk {
    Say(Vec<Saying>),
    Redact(usize),
    Receipt { reader: usize, event: usize, is_threaded: bool },
}

impl Talk {
    /// Every room begins with it, so that there is something to relate to.
    pub fn first() -> Self {
        let kind = Kind::Message;
        Self::Say(vec![Saying { sender: 2, kind, about: 0, names: None, names_room: false }])
    }
}

/// What to commit for a [`Talk`].
pub enum Write {
    Send(Vec<Event>),
    /// The event as it is once redacted.
    Redact(Box<Event>),
    Receipt(Receipt),
}

pub fn talk() -> impl Strategy<Value = Talk> {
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
        8 => saying.clone().prop_map(|saying| Talk::Say(vec![saying])),
        2 => prop::collection::vec(saying, 2..5).prop_map(Talk::Say),
        3 => (0..99_usize).prop_map(Talk::Redact),
        3 => (0..2_usize, 0..99_usize, any::<bool>())
            .prop_map(|(reader, event, is_threaded)| Talk::Receipt { reader, event, is_threaded }),
    ]
}

#[derive(Clone)]
struct Said {
    event: Event,
    saying: Saying,
    /// What it relates to, until it is redacted.
    parent: Option<usize>,
    thread: Option<usize>,
    unread_by: [bool; 2],
}

/// By the id of the root, with `None` for the main timeline. None is zero.
pub type Counts = BTreeMap<Option<String>, Count>;

/// Makes an event from its number in the room, its sender's number, its type and its content.
pub type MakeEvent = fn(usize, usize, &str, Value) -> Event;

#[derive(Clone, Default)]
pub struct Unreads(Vec<Said>);

impl Unreads {
    fn thread(&self, kind: Kind, parent: Option<usize>, hops: usize) -> Option<usize> {
        match kind {
            _ if hops == 0 => None,
            Kind::Reply => parent,
            _ => self.thread(self.0[parent?].saying.kind, self.0[parent?].parent, hops - 1),
        }
    }

    fn say(&mut self, saying: Saying, make: MakeEvent) -> Event {
        let Saying { sender, kind, about, names, names_room } = saying;
        let named = Vec::from_iter(names.map(reader_id));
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
                json!({ "rel_type": rel_type, "event_id": self.0[parent].event.id });
        }
        let event = make(self.0.len(), sender, event_type, content);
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

    pub fn play(&mut self, talk: Talk, make: MakeEvent) -> Write {
        let len = self.0.len();
        match talk {
            Talk::Say(all) => Write::Send(all.into_iter().map(|it| self.say(it, make)).collect()),
            Talk::Redact(event) => {
                let said = &mut self.0[len - 1 - event % len];
                (said.unread_by, said.parent) = ([false; 2], None);
                let mut pruned = Event { content: Json::empty_object(), ..said.event.clone() };
                pruned.unsigned.redacted_because = Some(Json::empty_object());
                Write::Redact(pruned.into())
            }
            Talk::Receipt { reader, event, is_threaded } => {
                let event = len - 1 - event % len.min(8);
                self.read(reader, event, is_threaded);
                let thread = is_threaded.then(|| self.root_of(event).unwrap_or("main".into()));
                let (user, event) = (reader_id(reader), self.0[event].event.id.clone());
                Write::Receipt(Receipt { user, private: false, thread, event, ts: 1 })
            }
        }
    }

    pub fn join(&mut self, reader: usize) {
        self.0.iter_mut().for_each(|said| said.unread_by[reader] = false);
    }

    fn root_of(&self, event: usize) -> Option<String> {
        Some(self.0[self.0[event].thread?].event.id.to_string())
    }

    pub fn counts(&self, reader: usize, ignored: &Ignored) -> Counts {
        let mut counts = Counts::new();
        for (number, Said { event, saying, unread_by, .. }) in self.0.iter().enumerate() {
            let is_mention =
                saying.names == Some(reader) || (saying.names_room && saying.sender == BOB);
            let notifies = match saying.kind {
                Kind::Message | Kind::Reply => true,
                Kind::Edit | Kind::Reaction => is_mention,
                Kind::Notice => false,
            };
            if notifies && unread_by[reader] && !ignored.contains(&event.sender) {
                let count = counts.entry(self.root_of(number)).or_default();
                *count = *count + Count { notifications: 1, highlights: is_mention.into() };
            }
        }
        counts
    }
}
