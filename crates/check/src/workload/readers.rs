//! Devices that poll, lose answers, rewind their tokens and start afresh.

use std::{sync::Arc, time::Duration};

use halyard_sim::{Dialect, Method, Reply, escape, sliding};
use rand::{RngExt, seq::IndexedRandom};
use serde_json::{Value, json};
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use super::{
    DRAINING, PATIENCE,
    caller::{Attempt, Caller, RETRY_PAUSE, Request, SILENCE},
    reads_at_tokens::Tokens,
};
use crate::record::{
    Answer, Entry, Key, MEMBER, Outcome, Poll, Reader, RoomAnswer, Span, TIMELINE_LIMIT, events,
    fields,
};

/// Longer than the bound on waking, so that a missed wake-up shows.
const POLL_TIMEOUT: Duration = Duration::from_secs(3);
/// A poll that parks and then times out must be as fresh as any other.
const HASTY_TIMEOUTS_MS: [u64; 4] = [0, 1, 10, 100];

/// What each dialect calls its state section.
pub const DIALECTS: [&str; 4] = ["state_after", "org.matrix.msc4222.state_after", "state", SLIDING];
const SLIDING: &str = "required_state";
pub const STABLE_SLIDING: &str = "required_state of /v4/sync";

pub struct Poller {
    caller: Caller,
    section: &'static str,
    lazy: bool,
    /// The rooms that its filter excludes.
    ignored: Vec<String>,
    pub reader: Reader,
    pub tokens: Tokens,
    since: Option<usize>,
    /// A hasty reader polls as soon as this is notified.
    acknowledged: Option<Arc<Notify>>,
}

impl Poller {
    pub fn new(caller: Caller, section: &'static str, lazy: bool, rooms: &[String]) -> Self {
        let (user, rooms) = (caller.device.user_id.clone(), rooms.iter().cloned().collect());
        let reader = Reader { user, rooms, state_after: section != "state", ..Reader::default() };
        Self {
            caller,
            section,
            lazy,
            ignored: Vec::new(),
            reader,
            tokens: Tokens::default(),
            since: None,
            acknowledged: None,
        }
    }

    pub fn hasty(mut self, acknowledged: Arc<Notify>) -> Self {
        self.caller.restlessness = 1.0;
        Self { acknowledged: Some(acknowledged), ..self }
    }

    pub fn lurking(mut self, ignored: &str) -> Self {
        self.reader.lurks = true;
        Self { ignored: vec![ignored.into()], ..self }
    }

    /// Polls until it is answered, or runs out of patience.
    pub async fn poll(&mut self, mut wait: Duration) -> Option<&Answer> {
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline {
            self.attempt(wait).await;
            let last = self.reader.polls.len() - 1;
            match self.reader.polls[last].outcome {
                Outcome::Answered(ref answer) => {
                    // A sliding reader's token joins its `pos` to the cursor of to-device messages.
                    self.tokens.lock().extend(answer.token.split('~').next().map(String::from));
                    self.since = Some(last);
                    return self.reader.polls[last].answer();
                }
                Outcome::Refused { status: 400..=428, .. } => break,
                _ if self.caller.run.has_broken_down() => break,
                // Not waiting makes the next answer show how soon the device was served again.
                _ => wait = Duration::ZERO,
            }
            sleep(RETRY_PAUSE).await;
        }
        self.caller.run.break_down(format!("{} cannot sync", self.reader.user));
        None
    }

    pub async fn run(mut self) -> Self {
        while self.caller.run.is_reading() {
            let before = self.since;
            let wait = self.next_timeout().await;
            if self.poll(wait).await.is_none() {
                return self;
            }
            match self.caller.rng.random_range(0..200) {
                0..6 => self.since = before.or(self.since),
                6..8 => self.rewind(),
                // A lazy initial sync may leave members out, so it could not be judged exactly.
                8 if !self.lazy => self.since = None,
                _ => {}
            }
            self.caller.pause(20).await;
        }
        let deadline = Instant::now() + DRAINING;
        while self.poll(Duration::ZERO).await.is_some_and(|answer| !answer.notes.is_empty()) {
            if Instant::now() > deadline {
                self.caller.run.break_down("to-device messages never run out".into());
                break;
            }
        }
        self
    }

    async fn next_timeout(&mut self) -> Duration {
        let Some(acknowledged) = &self.acknowledged else { return POLL_TIMEOUT };
        tokio::select! {
            () = acknowledged.notified() => {}
            _ = self.caller.pause(100) => {}
        }
        Duration::from_millis(
            *HASTY_TIMEOUTS_MS.choose(&mut self.caller.rng).expect("there are some"),
        )
    }

    fn rewind(&mut self) {
        let polls = &self.reader.polls;
        let reach = if self.caller.rng.random() { polls.len() } else { polls.len().min(10) };
        let from = polls.len() - self.caller.rng.random_range(1..=reach);
        self.since = (from..polls.len()).find(|&index| polls[index].answer().is_some());
    }

    fn sliding(&self) -> Option<Dialect> {
        match self.section {
            SLIDING => Some(Dialect::Sliding),
            STABLE_SLIDING => Some(Dialect::StableSliding),
            _ => None,
        }
    }

    fn request(&self, token: Option<&str>, wait: Duration) -> Request {
        if let Some(dialect) = self.sliding() {
            let (path, body) =
                sliding::request(dialect, token, wait, TIMELINE_LIMIT as u64, self.lazy);
            let body = body.parse().expect("a request is JSON");
            return Request::new(&self.caller.device, Method::POST, &path, Some(&body));
        }
        let filter = json!({"room": {
            "not_rooms": self.ignored,
            "timeline": {"limit": TIMELINE_LIMIT},
            "state": {"lazy_load_members": self.lazy},
        }});
        let (timeout, filter) = (wait.as_millis(), escape(&filter.to_string()));
        let mut path = format!("/sync?timeout={timeout}&filter={filter}");
        if let Some(prefix) = self.section.strip_suffix("state_after") {
            path += &format!("&{prefix}use_state_after=true");
        }
        path.extend(token.map(|token| format!("&since={}", escape(token))));
        Request::new(&self.caller.device, Method::GET, &path, None)
    }

    async fn attempt(&mut self, wait: Duration) {
        let since = self.since.and_then(|since| self.reader.polls[since].answer());
        let token = since.map(|answer| answer.token.clone());
        let start = self.caller.run.now();
        let request = self.request(token.as_deref(), wait);
        let attempt = self.caller.attempt(&request, wait + SILENCE).await;
        let span = Span { start, end: self.caller.run.now() };
        let outcome = match attempt {
            Attempt::Answered(reply) if reply.status == 200 => match self.sliding() {
                Some(dialect) => self.read_sliding(dialect, &reply),
                None => Outcome::Answered(self.read(&reply.body)),
            },
            Attempt::Answered(reply) => {
                Outcome::Refused { status: reply.status, body: reply.body.to_string() }
            }
            Attempt::NotSent | Attempt::Unanswered => Outcome::Unanswered,
        };
        self.reader.polls.push(Poll { since: self.since, span, outcome });
    }

    fn read_sliding(&self, dialect: Dialect, reply: &Reply) -> Outcome {
        let body = sliding::as_sync(dialect, &reply.body.to_string(), &self.reader.user);
        match body.and_then(|body| Ok(body.parse::<Value>()?)) {
            Ok(body) => {
                let whole = fields(&reply.body["rooms"]).filter(|(_, it)| it["initial"] == true);
                let whole_rooms = whole.map(|(room, _)| {
                    let timeline = events(&body["rooms"]["join"][room]["timeline"]);
                    (room.clone(), timeline.iter().filter_map(|it| text(&it["event_id"])).collect())
                });
                Outcome::Answered(Answer { whole_rooms: whole_rooms.collect(), ..self.read(&body) })
            }
            Err(error) => Outcome::Refused { status: 200, body: format!("{error:#}") },
        }
    }

    fn read(&self, body: &Value) -> Answer {
        let notes = events(&body["to_device"]).iter().map(|event| event["content"].clone());
        let changed = body["device_lists"]["changed"].as_array().into_iter().flatten();
        let mut answer = Answer {
            changed_users: changed.filter_map(text).collect(),
            token: text(&body["next_batch"]).unwrap_or_default(),
            reset: body["org.halyard.reset"] == true,
            notes: notes.filter_map(|content| serde_json::from_value(content).ok()).collect(),
            ..Answer::default()
        };
        answer.changes.extend(events(&body["account_data"]).iter().filter_map(|event| {
            let key = Key::new(&self.reader.user, Key::ACCOUNT_DATA, event["type"].as_str()?);
            Some((key, text(&event["content"]["value"])))
        }));
        for (section, rooms) in fields(&body["rooms"]) {
            for (room, part) in fields(rooms) {
                self.read_room(room, part, &mut answer);
                let membership = Some(section.clone()).filter(|section| section != "leave");
                answer.changes.push((Key::new(room, MEMBER, &self.reader.user), membership));
            }
        }
        answer
    }

    fn read_room(&self, room: &str, part: &Value, answer: &mut Answer) {
        let timeline = events(&part["timeline"]);
        let state = events(&part[self.sliding().map_or(self.section, |_| DIALECTS[0])]);
        let in_timeline = || timeline.iter().filter_map(|event| entry(room, event));
        answer.changes.extend(state.iter().filter_map(|e| entry(room, e)));
        // A stub has no id.
        let has_stubs = self.section == STABLE_SLIDING;
        let emptied = state.iter().filter(|e| e["content"] == json!({}) && !has_stubs);
        answer.tombstones.extend(emptied.filter_map(|event| {
            let is_marked = event["unsigned"]["org.halyard.deleted"] == true;
            Some((entry(room, event)?.0, text(&event["event_id"]).filter(|_| is_marked)))
        }));
        if !self.reader.state_after {
            answer.changes.extend(in_timeline());
        }
        answer.in_timelines.extend(in_timeline().filter(|(key, _)| key.kind == Key::STATE));
        let receipts =
            events(&part["ephemeral"]).iter().filter(|event| event["type"] == "m.receipt");
        for (event, kinds) in receipts.flat_map(|receipt| fields(&receipt["content"])) {
            let keys =
                fields(&kinds[Key::RECEIPT]).map(|(user, _)| Key::new(room, Key::RECEIPT, user));
            answer.changes.extend(keys.map(|key| (key, Some(event.clone()))));
        }
        let typists = events(&part["ephemeral"]).iter().map(|event| &event["content"]["user_ids"]);
        answer.typists.extend(typists.filter_map(Value::as_array).flatten().filter_map(text));
        let unread = part["unread_notifications"]["notification_count"].as_u64();
        let members = state.iter().chain(timeline);
        let members = members.filter(|event| event["type"] == MEMBER);
        let senders = timeline.iter().map(|event| &event["sender"]).filter(|_| self.lazy);
        let unexplained = senders.filter(|&by| members.clone().all(|m| m["state_key"] != *by));
        answer.rooms.push(RoomAnswer {
            unexplained: unexplained.filter_map(text).collect(),
            unread: unread.map(|count| count as usize),
            room: room.into(),
            limited: part["timeline"]["limited"] == true,
            event_count: timeline.len(),
            messages: timeline.iter().filter_map(label).collect(),
        });
    }
}

/// What a state event says. A tombstone needs no special case: its content holds no value.
pub fn entry(room: &str, event: &Value) -> Option<Entry> {
    let kind = event["type"].as_str()?;
    let value = match kind {
        Key::STATE => text(&event["content"]["value"]),
        MEMBER => text(&event["content"]["membership"]).filter(|membership| membership != "leave"),
        _ => return None,
    };
    Some((Key::new(room, kind, event["state_key"].as_str()?), value))
}

pub fn label(event: &Value) -> Option<String> {
    text(&event["content"]["body"])
}

pub fn text(value: &Value) -> Option<String> {
    value.as_str().map(str::to_owned)
}
