//! Bridges of one user each, which go down and lose their replies. A transaction is recorded as the
//! answer to a poll, so that the devices' judges can read it.

use std::{collections::HashSet, slice::from_ref, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use axum::{Json, Router, extract::Path, http::StatusCode, routing::put};
use halyard_sim::Device;
use itertools::Itertools;
use parking_lot::Mutex;
use rand::RngExt;
use serde_json::{Value, json};
use tokio::{
    net::TcpListener,
    time::{sleep, timeout},
};

use crate::{
    record::{Answer, Micros, Outcome, Poll, Reader, RoomAnswer, SECOND, Span},
    rig::Rig,
    workload::{
        PATIENCE, Run,
        caller::Caller,
        create_room,
        readers::{entry, label, text},
    },
};

/// Long enough to fall behind a purge.
const DOWNTIME: Micros = 2 * SECOND;

pub struct Bridge {
    run: Run,
    /// Is alone in the room that is aside.
    usher: Device,
    inbox: Arc<Mutex<Inbox>>,
}

struct Inbox {
    caller: Caller,
    reader: Reader,
    /// The ids of the transactions that it has taken.
    taken: HashSet<String>,
    down_until: Micros,
    /// A room that no judge knows, and the last thing that the bridge was told of it.
    aside: (String, Option<String>),
}

impl Bridge {
    /// It begins with the state that `host` reads in `rooms`. Its user stays in those that are `lasting`.
    pub async fn add(
        caller: Caller,
        lasting: &[String],
        (host, rooms): (&Device, &[String]),
        usher: &Device,
        rig: &Rig,
    ) -> Result<Self> {
        let (run, user) = (caller.run.clone(), caller.device.clone());
        let aside = (create_room(from_ref(usher), "12").await?, None);
        let reader = Reader {
            user: user.user_id.clone(),
            rooms: lasting.iter().cloned().collect(),
            ..Reader::default()
        };
        let mut inbox = Inbox { caller, reader, taken: HashSet::new(), down_until: 0, aside };
        let mut first = Answer::default();
        for room in rooms {
            first.changes.extend(host.state(room).await?.iter().filter_map(|it| entry(room, it)));
        }
        inbox.note(0, first);

        let (inbox, listener) =
            (Arc::new(Mutex::new(inbox)), TcpListener::bind("127.0.0.1:0").await?);
        let (id, url) = (run.label(), format!("http://{}", listener.local_addr()?));
        let shared = inbox.clone();
        let take = async move |Path(id), Json(body)| (shared.lock().take(id, &body), "{}");
        let router = Router::new().route("/_matrix/app/v1/transactions/{id}", put(take));
        tokio::spawn(axum::serve(listener, router).into_future());
        let registration = json!({
            "id": id, "url": url, "sender_localpart": id, "as_token": id, "hs_token": "check",
            "namespaces": {
                "users": [{"regex": user.user_id, "exclusive": false}],
                "rooms": [{"regex": inbox.lock().aside.0, "exclusive": false}],
            },
            "receive_ephemeral": !lasting.is_empty(), "org.matrix.msc3202": !lasting.is_empty(),
        });
        rig.add_bridge(&id, &registration).await?;
        Ok(Self { run, usher: usher.clone(), inbox })
    }

    /// Once a message has come, so has all that was acknowledged before it. What is no event may be
    /// in the next transaction, so a second message follows.
    pub async fn settle(&self) -> Result<Reader> {
        let (start, room) = (self.run.now(), self.inbox.lock().aside.0.clone());
        for word in [self.run.label(), self.run.label()] {
            self.usher.say(&room, &word).await?;
            let arrival = async {
                while self.inbox.lock().aside.1.as_ref() != Some(&word) {
                    sleep(Duration::from_millis(50)).await;
                }
            };
            let stopped =
                || format!("the bridge of {} is sent no more", self.inbox.lock().reader.user);
            timeout(PATIENCE, arrival).await.with_context(stopped)?;
        }
        let mut inbox = self.inbox.lock();
        inbox.note(start, Answer::default());
        Ok(inbox.reader.clone())
    }
}

impl Inbox {
    fn take(&mut self, id: String, body: &Value) -> StatusCode {
        let now = self.caller.run.now();
        if self.caller.rng.random_bool(0.02) {
            self.down_until = now + DOWNTIME;
        }
        let is_up = self.down_until <= now;
        if is_up && self.taken.insert(id.clone()) {
            let answer = Answer { token: id, ..self.read(body) };
            self.note(0, answer);
        }
        let is_heard = is_up && self.caller.rng.random_bool(0.97);
        if is_heard { StatusCode::OK } else { StatusCode::BAD_GATEWAY }
    }

    /// With it, the bridge must have whatever was acknowledged before `start`.
    fn note(&mut self, start: Micros, answer: Answer) {
        let (since, end) = (self.reader.polls.len().checked_sub(1), self.caller.run.now());
        let (span, outcome) = (Span { start, end }, Outcome::Answered(answer));
        self.reader.polls.push(Poll { since, span, outcome });
    }

    fn read(&mut self, body: &Value) -> Answer {
        let list = |at| body.pointer(at).and_then(Value::as_array).into_iter().flatten();
        let notes = list("/de.sorunome.msc2409.to_device").map(|it| it["content"].clone());
        let mut answer = Answer {
            notes: notes.filter_map(|content| serde_json::from_value(content).ok()).collect(),
            changed_users: list("/org.matrix.msc3202.device_lists/changed")
                .filter_map(text)
                .collect(),
            ..Answer::default()
        };
        let rooms =
            list("/events").into_group_map_by(|it| text(&it["room_id"]).unwrap_or_default());
        for (room, events) in rooms {
            let mut messages = events.iter().copied().filter_map(label).collect_vec();
            if room == self.aside.0 {
                self.aside.1 = messages.pop();
            } else {
                answer.changes.extend(events.iter().filter_map(|event| entry(&room, event)));
                answer.rooms.push(RoomAnswer { room, messages, ..RoomAnswer::default() });
            }
        }
        answer
    }
}
