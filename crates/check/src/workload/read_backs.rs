//! Short stories, one after another, for the promises that polls cannot show.
//!
//! Each has new accounts and goes to another worker for every request, so it knows what each read
//! must find.

mod late;

use std::{slice::from_ref, time::Duration};

use halyard_sim::{Device, Draft, Method, RemoteServer, Reply, escape};
use itertools::Itertools;
pub use late::late_writes;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::{
    Admin, PATIENCE,
    caller::{Caller, Request, Written},
    imports::silent_users,
    remote::deliver,
    whole_answers::{BRIEF_TYPING, LAPSE_MARGIN},
};
use crate::{
    SERVER_NAME,
    judge::Promise::{self, Durable, Exact, Fresh, Monotonic, Once, Private},
    record::{JOIN, Key, LEAVE, MEMBER, MESSAGE, NEVER, Probe, events},
};

const STORIES: u64 = 8;
const PASSWORDS: [&str; 2] = ["the first password", "the second password"];
const NEW_PASSWORD: &str = "the third password";
/// Any Ed25519 public key.
const MASTER_KEY: &str = "11qYAYKxCrfVS/7TyWQHOg7hcvPapiMlrwIaaPcHURo";

struct ReadBack {
    caller: Caller,
    /// Has made the room, which is public.
    host: Device,
    guest: Device,
    room: String,
}

pub async fn run(mut caller: Caller, admin: Admin, remote: RemoteServer, seed: u64) {
    caller.restlessness = 1.0;
    for nth in seed.. {
        if !caller.pause(300).await {
            return;
        }
        let Some(mut story) = ReadBack::begin(caller.beside(), &admin, seed).await else { return };
        match nth % STORIES {
            0 => story.race_for_name(seed).await,
            1 => story.race_for_alias().await,
            2 => story.rename().await,
            3 => story.publish_keys().await,
            4 => story.join_in_bulk(&admin, seed).await,
            5 => story.join_remote_room(&remote).await,
            6 => story.mute_and_relate().await,
            _ => story.present_wrong_tokens().await,
        };
    }
}

/// Keeps a notice running out, so that most faults begin while one does.
pub async fn lapses(mut caller: Caller, admin: Admin, seed: u64) {
    caller.restlessness = 1.0;
    while caller.pause(100).await {
        let Some(mut story) = ReadBack::begin(caller.beside(), &admin, seed).await else { return };
        while caller.run.is_writing() && story.let_typing_lapse().await.is_some() {}
    }
}

impl ReadBack {
    async fn begin(mut caller: Caller, admin: &Admin, seed: u64) -> Option<Self> {
        let (host, guest) =
            admin.newcomers(&mut caller, seed, 2).await?.into_iter().next_tuple()?;
        let mut story = Self { caller, host: host.clone(), guest, room: String::new() };
        story.room = story.create_room(&host).await?;
        Some(story)
    }

    /// Of two registrations of one name, exactly one counts. Its owner goes on with the account.
    async fn race_for_name(&mut self, seed: u64) -> Option<()> {
        let user = format!("{}.{seed}", self.caller.run.label());
        let requests = PASSWORDS.map(|password| {
            let auth = json!({"type": "m.login.dummy"});
            let body = json!({"username": user, "password": password, "auth": auth});
            self.request(&self.host, Method::POST, "/register", body)
        });
        let winners = self.race(requests, 400).await?;
        let mut sessions = Vec::new();
        for password in PASSWORDS {
            sessions.push(self.log_in(&user, password).await?);
        }
        let works = sessions.iter().positions(Option::is_some).collect_vec();
        let allowed = winners.into_iter().map(|winner| json!([winner])).collect();
        self.probe(Once, format!("which passwords open {user}"), json!(works), allowed);
        let (device, password) = (sessions.into_iter().flatten().next()?, PASSWORDS[works[0]]);
        self.change_password(&device, password).await?;
        self.deactivate(&device).await
    }

    async fn change_password(&mut self, device: &Device, old: &str) -> Option<()> {
        let (user, other) = (&device.user_id, self.log_in(&device.user_id, old).await??);
        let body = json!({"new_password": NEW_PASSWORD, "auth": credentials(user, old)});
        // A retry is refused if an earlier attempt took effect.
        self.ask(device, Method::POST, "/account/password", body, &[200, 401, 403]).await?;
        let stale = self.get(&other, "/account/whoami").await?;
        self.expect(Private, "a session from before a new password", stale.status, 401);
        for (promise, password, opens) in [(Private, old, false), (Durable, NEW_PASSWORD, true)] {
            let session = self.log_in(user, password).await?;
            self.expect(promise, &format!("whether {password} opens"), session.is_some(), opens);
        }
        Some(())
    }

    async fn deactivate(&mut self, device: &Device) -> Option<()> {
        let user = &device.user_id;
        self.join(device).await?;
        let body = json!({"auth": credentials(user, NEW_PASSWORD)});
        self.ask(device, Method::POST, "/account/deactivate", body, &[200, 401, 403]).await?;
        let stale = self.get(device, "/account/whoami").await?;
        self.expect(Private, "a deactivated account's session", stale.status, 401);
        let name = user[1..].split_once(':')?.0;
        let free =
            self.get(&self.host.clone(), &format!("/register/available?username={name}")).await?;
        self.expect(Once, "a deactivated name", free.body["errcode"].clone(), "M_USER_IN_USE");
        self.await_member(user, "membership", LEAVE).await
    }

    async fn race_for_alias(&mut self) -> Option<()> {
        let owners = [self.host.clone(), self.guest.clone()];
        let rooms = [self.room.clone(), self.create_room(&owners[1]).await?];
        let alias = format!("#{}", &owners[0].user_id[1..]);
        let path = format!("/directory/room/{}", escape(&alias));
        let requests = [0, 1]
            .map(|n| self.request(&owners[n], Method::PUT, &path, json!({"room_id": rooms[n]})));
        let winners = self.race(requests, 409).await?;
        let found = self.get(&owners[0], &path).await?.body["room_id"].take();
        let allowed = winners.into_iter().map(|winner| json!(rooms[winner])).collect();
        self.probe(Once, format!("the room of {alias}"), found.clone(), allowed);
        for (owner, room) in owners.iter().zip(rooms) {
            let listed = self.get(owner, &format!("/rooms/{}/aliases", escape(&room))).await?;
            let due = Vec::from_iter((found == room).then_some(&*alias));
            self.expect(Fresh, "a room's aliases", listed.body["aliases"].clone(), due);
        }
        Some(())
    }

    async fn rename(&mut self) -> Option<()> {
        let (guest, name) = (self.guest.clone(), self.caller.run.label());
        self.join(&guest).await?;
        let path = format!("/profile/{}/displayname", escape(&guest.user_id));
        self.write(&guest, Method::PUT, &path, json!({"displayname": name})).await?;
        self.await_member(&guest.user_id, "displayname", &name).await
    }

    /// Device, fallback and cross-signing keys are there for the next query or claim.
    async fn publish_keys(&mut self) -> Option<()> {
        let (host, guest, label) = (self.host.clone(), self.guest.clone(), self.caller.run.label());
        let (user, device) = (&guest.user_id, &guest.device_id);
        let keys = json!({format!("ed25519:{device}"): label});
        let fallback =
            json!({"signed_curve25519:a": {"key": label, "fallback": true, "signatures": {}}});
        let body = json!({"fallback_keys": fallback, "device_keys": {
            "user_id": user, "device_id": device, "algorithms": [], "keys": keys, "signatures": {},
        }});
        self.write(&guest, Method::POST, "/keys/upload", body).await?;
        let body = json!({"one_time_keys": {user: {device: "signed_curve25519"}}});
        let claimed = self.write(&host, Method::POST, "/keys/claim", body).await?;
        self.expect(
            Fresh,
            "a fallback key",
            claimed["one_time_keys"][user][device].clone(),
            fallback,
        );

        let master = json!({format!("ed25519:{MASTER_KEY}"): MASTER_KEY});
        let body = json!({"master_key": {"user_id": user, "usage": ["master"], "keys": master}});
        self.write(&guest, Method::POST, "/keys/device_signing/upload", body).await?;
        let all = self
            .write(&host, Method::POST, "/keys/query", json!({"device_keys": {user: []}}))
            .await?;
        let found =
            json!([all["device_keys"][user][device]["keys"], all["master_keys"][user]["keys"]]);
        self.expect(Fresh, "queried keys", found, [keys, master]);
        Some(())
    }

    /// Hundreds of joins are one large commit, so a parked poll gets all of them or none.
    async fn join_in_bulk(&mut self, admin: &Admin, seed: u64) -> Option<()> {
        let (host, users) = (self.host.clone(), silent_users(seed));
        let since = self.token(&host).await?;
        let nobody = format!("@nobody:{SERVER_NAME}");
        let spoilt =
            admin.join(&mut self.caller, &self.room, vec![&self.guest.user_id, &nobody]).await?;
        self.expect(Exact, "whether a user who does not exist joined", spoilt.status == 200, false);
        let path = format!("/sync?use_state_after=true&timeout=3000&since={since}");
        let (poll, mut poller) =
            (Request::new(&host, Method::GET, &path, None), self.caller.another());
        let joining = admin.join(&mut self.caller, &self.room, users.iter().collect());
        let (mut parked, joined) = tokio::join!(poller.demand(&poll, &[200]), joining);
        self.expect(Exact, "the answer to an import of members", joined?.status, 200);
        let answers = [parked.replies.pop()?, self.get(&host, &path).await?];
        let [early, late] = answers.map(|answer| {
            let state = events(&answer.body["rooms"][JOIN][&self.room]["state_after"]);
            state.iter().filter(|event| event["sender"] != host.user_id).count()
        });
        let allowed = vec![json!(0), json!(users.len())];
        self.probe(
            Exact,
            format!("the joins that woke a poll in {}", self.room),
            json!(early),
            allowed,
        );
        self.expect(Fresh, "the joins after their import", late, users.len());
        Some(())
    }

    async fn join_remote_room(&mut self, remote: &RemoteServer) -> Option<()> {
        let (guest, creator) = (self.guest.clone(), remote.user("admin"));
        let since = self.token(&guest).await?;
        self.room = remote.create_room(&creator, "11", "public").ok()?;
        let path = format!("/join/<room>?via={}", remote.name());
        self.write(&guest, Method::POST, &path, json!({})).await?;
        let path = format!("/sync?use_state_after=true&since={since}");
        let joined = self.get(&guest, &path).await?.body;
        let state = events(&joined["rooms"][JOIN][&self.room]["state_after"]);
        let members = state.iter().filter(|event| event["type"] == MEMBER);
        let members =
            members.filter_map(|event| event["state_key"].as_str()).sorted().collect_vec();
        self.expect(Fresh, "a remote room's members", members, [&*creator, &guest.user_id]);

        let id = remote.build(&self.room, Draft::message(&creator, "hello")).await.ok()?;
        let (_, delivered) = deliver(&self.caller.run, remote, &self.room, from_ref(&id)).await;
        let refusal = delivered.err().map(|error| format!("{error:#}"));
        self.expect(Durable, "the refusal of a remote room's message", refusal, Value::Null);
        let later = self.get(&guest, &path).await?.body;
        let timeline = events(&later["rooms"][JOIN][&self.room]["timeline"]);
        let count = timeline.iter().filter(|event| event["event_id"] == id).count();
        self.expect(Fresh, "the copies of a remote room's message", count, 1);
        Some(())
    }

    /// A muted room counts nothing as unread, and each way of reading an event has it at once.
    async fn mute_and_relate(&mut self) -> Option<()> {
        let (host, guest) = (self.host.clone(), self.guest.clone());
        self.join(&guest).await?;
        self.write(&guest, Method::PUT, "/pushrules/global/room/<room>", json!({"actions": []}))
            .await?;
        let path = format!("/rooms/<room>/send/{MESSAGE}/first");
        let mut content = json!({"msgtype": "m.text", "body": "hello"});
        let first =
            self.write(&host, Method::PUT, &path, content.clone()).await?["event_id"].take();
        content["m.relates_to"] = json!({"rel_type": "m.reference", "event_id": first});
        let second = self.write(&host, Method::PUT, &format!("{path}-again"), content).await?;
        let [one, two] = [&first, &second["event_id"]].map(|id| escape(id.as_str().unwrap_or("")));
        let reads = [
            (format!("/rooms/<room>/event/{two}"), "/event_id"),
            (format!("/rooms/<room>/context/{one}"), "/events_after/0/event_id"),
            (format!("/_matrix/client/v1/rooms/<room>/relations/{one}"), "/chunk/0/event_id"),
        ];
        for (path, pointer) in reads {
            let found = self.get(&guest, &path).await?.body.pointer(pointer).cloned();
            self.expect(Fresh, &path, found, second["event_id"].clone());
        }
        let synced = self.get(&guest, "/sync").await?.body;
        let unread = &synced["rooms"][JOIN][&self.room]["unread_notifications"];
        self.expect(Exact, "a muted room's count", unread["notification_count"].clone(), 0);
        Some(())
    }

    /// Another device's token acknowledges nothing, and a damaged one logs nobody out.
    async fn present_wrong_tokens(&mut self) -> Option<()> {
        let (host, guest) = (self.host.clone(), self.guest.clone());
        for (txn, to) in [&guest, &host, &host].into_iter().enumerate() {
            let body = json!({"messages": {&to.user_id: {&to.device_id: {}}}});
            self.write(&host, Method::PUT, &format!("/sendToDevice/{}/{txn}", Key::STATE), body)
                .await?;
        }
        let foreign = self.token(&host).await?;
        let refused = self.get(&guest, &format!("/sync?since={foreign}A")).await?;
        self.expect(Monotonic, "the answer to a damaged token", refused.status, 400);
        self.get(&guest, &format!("/sync?since={foreign}")).await?;
        let notes = events(&self.get(&guest, "/sync").await?.body["to_device"]).len();
        self.expect(Durable, "the notes left after another device's token", notes, 1);
        Some(())
    }

    /// Gives nothing if a copy of the notice may still land.
    async fn let_typing_lapse(&mut self) -> Option<()> {
        let host = self.host.clone();
        let path = format!("/rooms/<room>/typing/{}", escape(&host.user_id));
        let body = json!({"typing": true, "timeout": BRIEF_TYPING / 1000});
        let request = self.request(&host, Method::PUT, &path, body);
        (self.caller.demand(&request, &[200]).await.doubtful == 0).then_some(())?;
        sleep(Duration::from_micros(BRIEF_TYPING + LAPSE_MARGIN)).await;
        let synced = self.get(&host, "/sync").await?.body;
        let mut shown = events(&synced["rooms"][JOIN][&self.room]["ephemeral"]).iter();
        let is_shown = shown.any(|event| event["content"]["user_ids"] == json!([host.user_id]));
        self.expect(Fresh, "whether a notice that ran out is shown", is_shown, false);
        Some(())
    }

    /// Follow-up work has no time bound, but must be done.
    async fn await_member(&mut self, user: &str, field: &str, due: &str) -> Option<()> {
        let path = format!("/rooms/<room>/state/{MEMBER}/{}", escape(user));
        let (host, deadline) = (self.host.clone(), Instant::now() + PATIENCE);
        loop {
            let found = self.get(&host, &path).await?.body[field].take();
            if found == due || Instant::now() > deadline {
                self.expect(Durable, &format!("{user}'s {field}"), found, due);
                return Some(());
            }
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// Gives those that may have won. A retry is refused even if its own first attempt won.
    async fn race(&mut self, requests: [Request; 2], refusal: u16) -> Option<Vec<usize>> {
        let (mut rival, statuses) = (self.caller.another(), [200, refusal]);
        let outcomes = tokio::join!(
            self.caller.demand(&requests[0], &statuses),
            rival.demand(&requests[1], &statuses)
        );
        let outcomes = <[Written; 2]>::from(outcomes);
        outcomes.iter().all(|written| written.span.end != NEVER).then_some(())?;
        let won = |n: usize| outcomes[n].replies.iter().any(|reply| reply.status == 200);
        Some((0..2).filter(|&n| !won(1 - n) && (won(n) || outcomes[n].doubtful > 0)).collect())
    }

    async fn create_room(&mut self, by: &Device) -> Option<String> {
        let body =
            self.write(by, Method::POST, "/createRoom", json!({"preset": "public_chat"})).await?;
        Some(body["room_id"].as_str()?.into())
    }

    async fn join(&mut self, device: &Device) -> Option<()> {
        self.write(device, Method::POST, "/rooms/<room>/join", json!({})).await.map(drop)
    }

    /// The inner option is empty if the password was refused.
    async fn log_in(&mut self, user: &str, password: &str) -> Option<Option<Device>> {
        let (mut device, body) = (self.host.clone(), credentials(user, password));
        let reply = self.ask(&device, Method::POST, "/login", body, &[200, 403]).await?;
        let [id, token] = ["user_id", "access_token"].map(|field| reply.body[field].as_str());
        Some(id.zip(token).map(|(id, token)| {
            (device.user_id, device.access_token) = (id.into(), token.into());
            device
        }))
    }

    /// From an initial sync, ready for a query.
    async fn token(&mut self, device: &Device) -> Option<String> {
        self.get(device, "/sync").await?.body["next_batch"].as_str().map(escape)
    }

    fn request(&self, by: &Device, method: Method, path: &str, body: Value) -> Request {
        let body = Some(&body).filter(|body| !body.is_null());
        Request::new(by, method, &path.replace("<room>", &escape(&self.room)), body)
    }

    /// Gives nothing once the run has broken down.
    async fn ask(
        &mut self,
        by: &Device,
        method: Method,
        path: &str,
        body: Value,
        statuses: &[u16],
    ) -> Option<Reply> {
        let request = self.request(by, method, path, body);
        self.caller.demand(&request, statuses).await.replies.pop()
    }

    async fn write(
        &mut self,
        by: &Device,
        method: Method,
        path: &str,
        body: Value,
    ) -> Option<Value> {
        Some(self.ask(by, method, path, body, &[200]).await?.body)
    }

    async fn get(&mut self, by: &Device, path: &str) -> Option<Reply> {
        self.ask(by, Method::GET, path, Value::Null, &[200, 400, 401, 403, 404]).await
    }

    fn expect(
        &self,
        promise: Promise,
        subject: &str,
        found: impl Into<Value>,
        due: impl Into<Value>,
    ) {
        let subject = format!("{subject}, in the read-back of {}", self.host.user_id);
        self.probe(promise, subject, found.into(), vec![due.into()]);
    }

    fn probe(&self, promise: Promise, subject: String, found: Value, allowed: Vec<Value>) {
        let probe = Probe { promise, subject, found, allowed, at: self.caller.run.now() };
        self.caller.run.record().probes.push(probe);
    }
}

fn credentials(user: &str, password: &str) -> Value {
    let identifier = json!({"type": "m.id.user", "user": user});
    json!({"type": "m.login.password", "identifier": identifier, "password": password})
}
