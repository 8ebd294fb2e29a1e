//! Imports accounts through any node's admin listener, uses their tokens, and logs some out.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Result, ensure};
use futures::{FutureExt, future::join_all};
use halyard_sim::{Device, Method, Reply, escape};
use itertools::Itertools;
use rand::RngExt;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use super::{
    PATIENCE,
    caller::{Caller, RETRY_PAUSE, Request, SILENCE, Written},
    writers::note_content,
};
use crate::{
    SERVER_NAME,
    record::{Key, Login, MESSAGE, NoteId, Span},
};

const BATCH: usize = 4;
const AUDIENCE: usize = 400;
/// With which a repeated import gives the same tokens.
const SECRET: &str = "of the fault check";
const DEVICE: &str = "CHECK";
/// Longer than the bound on waking, and shorter than a silence.
const PARKED: Duration = Duration::from_secs(3);
const GLANCE: Duration = Duration::from_millis(300);

#[derive(Clone)]
pub struct Admin {
    client: reqwest::Client,
    urls: Vec<String>,
    password: String,
}

impl Admin {
    pub fn new(urls: Vec<String>, password: String) -> Result<Self> {
        Ok(Self { client: reqwest::Client::builder().no_proxy().build()?, urls, password })
    }

    fn import(&self, users: &[String], device: &str) -> Request {
        let accounts = users.iter().map(|user| json!({"user": user, "devices": [device]}));
        self.post("accounts", json!({"accounts": accounts.collect_vec(), "secret": SECRET}))
    }

    fn post(&self, path: &'static str, body: Value) -> Request {
        let (admin, name) = (self.clone(), format!("POST /{path} {body}"));
        let send = move |node: usize| {
            let post = admin.client.post(format!("{}/{path}", admin.urls[node % admin.urls.len()]));
            let sending = post.basic_auth("admin", Some(&admin.password)).json(&body).send();
            let reply = async {
                let response = sending.await?;
                Ok(Reply { status: response.status().as_u16(), body: response.json().await? })
            };
            reply.boxed()
        };
        Request { name, send: Box::new(send) }
    }

    /// Joins so many silent users to these rooms that their bodies take the path of a big room's.
    pub(super) async fn fill(&self, rooms: &[&String], seed: u64) -> Result<()> {
        let users = silent_users(seed);
        let joins =
            rooms.iter().map(|room| self.post("members", json!({"room": room, "users": users})));
        for request in [self.import(&users, DEVICE)].into_iter().chain(joins) {
            // Only workers take members.
            let (deadline, mut node) = (Instant::now() + PATIENCE, 0);
            while let Err(error) = (request.send)(node).await.and_then(Reply::ok) {
                ensure!(Instant::now() < deadline, "filling the big rooms: {error:#}");
                node += 1;
                sleep(RETRY_PAUSE).await;
            }
        }
        Ok(())
    }

    /// A device of a new account. Unlike a registration, this is cheap and can be repeated.
    pub(super) async fn newcomer(&self, caller: &mut Caller, seed: u64) -> Option<Device> {
        self.newcomers(caller, seed, 1).await?.pop()
    }

    pub(super) async fn newcomers(
        &self,
        caller: &mut Caller,
        seed: u64,
        count: usize,
    ) -> Option<Vec<Device>> {
        let name = |_| format!("@{}.{seed}:{SERVER_NAME}", caller.run.label());
        let users = (0..count).map(name).collect_vec();
        let imported = caller.demand(&self.import(&users, DEVICE), &[200]).await;
        let devices = users.into_iter().enumerate().map(|(entry, user)| {
            let mut device = caller.device.clone();
            (device.user_id, device.device_id) = (user, DEVICE.into());
            device.access_token = outcomes(&imported, entry).pop_first()?;
            Some(device)
        });
        devices.collect()
    }

    /// Joins users to a room in one commit, through whichever node takes members.
    pub(super) async fn join(
        &self,
        caller: &mut Caller,
        room: &str,
        users: Vec<&String>,
    ) -> Option<Reply> {
        let request = self.post("members", json!({"room": room, "users": users}));
        caller.restlessness = 1.0;
        loop {
            let reply = caller.demand(&request, &[200, 400, 403, 404]).await.replies.pop()?;
            if !reply.body["error"].as_str().is_some_and(|error| error.contains("sync role")) {
                return Some(reply);
            }
        }
    }
}

pub fn silent_users(seed: u64) -> Vec<String> {
    (0..AUDIENCE).map(|n| format!("@silent{n}.{seed}:{SERVER_NAME}")).collect()
}

/// Those that log out first join the lobby. The caller's device must be a reader's.
pub async fn imports(mut caller: Caller, admin: Admin, lobby: String, workers: usize, seed: u64) {
    caller.restlessness = 1.0;
    while caller.pause(300).await {
        let users = [(); BATCH].map(|()| format!("{}.{seed}", caller.run.label()));
        let import = admin.import(&users, DEVICE);
        let first = caller.demand(&import, &[200]).await;
        let logins = users
            .iter()
            .enumerate()
            .map(|(entry, user)| Login::new(user, first.span, outcomes(&first, entry)));
        let mut logins = logins.collect_vec();
        for login in &mut logins {
            use_token(&mut caller, login).await;
        }
        log_out(&mut caller, &mut logins[0], &lobby, workers).await;
        let again = caller.demand(&import, &[200]).await;
        let other = caller.demand(&admin.import(&users, "OTHER"), &[200]).await;
        for (entry, login) in logins.iter_mut().enumerate() {
            let repeated =
                if login.logout.is_some() { &mut login.conflicts } else { &mut login.tokens };
            repeated.extend(outcomes(&again, entry));
            login.conflicts.extend(outcomes(&other, entry));
        }
        caller.run.record().logins.extend(logins);
    }
}

/// Tries every token once more, after the last fault.
pub async fn use_all(caller: &mut Caller) {
    let mut logins = caller.run.record().logins.clone();
    let run = caller.run.clone();
    for login in logins.iter_mut().take_while(|_| !run.has_broken_down()) {
        use_token(caller, login).await;
    }
    run.record().logins = logins;
}

fn outcomes(written: &Written, entry: usize) -> BTreeSet<String> {
    let outcome = |account: &Value| {
        let token = account["devices"][0]["access_token"].as_str();
        token.or(account["errcode"].as_str()).unwrap_or_default().to_owned()
    };
    written.replies.iter().map(|reply| outcome(&reply.body["accounts"][entry])).collect()
}

fn device(caller: &Caller, login: &Login) -> Device {
    let mut device = caller.device.clone();
    device.access_token = login.tokens.last().cloned().unwrap_or_default();
    device
}

/// Returns a sync token, if it was accepted.
pub async fn use_token(caller: &mut Caller, login: &mut Login) -> Option<String> {
    let request = Request::new(&device(caller, login), Method::GET, "/sync", None);
    let used = caller.demand(&request, &[200, 401]).await;
    note_use(login, &used);
    Some(used.replies.last()?.body["next_batch"].as_str()?.to_owned())
}

/// Syncs, sends a message and sends a note, all at once. After the logout the last two carry what
/// no judge will accept, so they must have no effect.
async fn use_in_every_way(caller: &mut Caller, login: &mut Login, lobby: &str) {
    let (device, label) = (device(caller, login), caller.run.label());
    let stray = NoteId { sender: login.user.clone(), recipient: "nobody".into(), number: 0 };
    let (content, note) = match login.logout {
        Some(_) => (json!({"body": label}), note_content(&stray, &caller.device)),
        None => (json!({}), json!({format!("@{}:{SERVER_NAME}", login.user): {DEVICE: {}}})),
    };
    let note = json!({"messages": note});
    let put = |path: String, body| Request::new(&device, Method::PUT, &path, Some(body));
    let requests = [
        put(format!("/rooms/{}/send/{MESSAGE}/{label}", escape(lobby)), &content),
        put(format!("/sendToDevice/{}/{label}", Key::STATE), &note),
        Request::new(&device, Method::GET, "/sync", None),
    ];
    let uses = requests.map(|request| {
        let mut caller = caller.another();
        async move { caller.demand(&request, &[200, 401]).await }
    });
    join_all(uses).await.iter().for_each(|used| note_use(login, used));
}

/// Offers a message to each worker, once. Before the logout that makes all of them know the session,
/// and afterwards one that is paused or cut off still does.
async fn speak_everywhere(caller: &Caller, login: &mut Login, lobby: &str, workers: usize) {
    let (device, run) = (device(caller, login), &caller.run);
    let wait = if login.logout.is_some() { SILENCE } else { GLANCE };
    let attempts = (0..workers).map(async |worker| {
        let label = run.label();
        let content = if login.logout.is_some() { json!({"body": label}) } else { json!({}) };
        let path = format!("/rooms/{}/send/{MESSAGE}/{label}", escape(lobby));
        let (request, start) =
            (Request::new(&device, Method::PUT, &path, Some(&content)), run.now());
        let status = timeout(wait, (request.send)(worker)).await.ok()?.ok()?.status;
        [200, 401].contains(&status).then(|| (Span { start, end: run.now() }, status == 200))
    });
    let uses = join_all(attempts).await;
    login.uses.extend(uses.into_iter().flatten());
}

fn note_use(login: &mut Login, used: &Written) {
    login.uses.extend(used.replies.iter().map(|reply| (used.span, reply.status == 200)));
}

async fn log_out(caller: &mut Caller, login: &mut Login, lobby: &str, workers: usize) {
    let path = format!("/rooms/{}/join", escape(lobby));
    let join = Request::new(&device(caller, login), Method::POST, &path, Some(&json!({})));
    caller.demand(&join, &[200]).await;
    use_in_every_way(caller, login, lobby).await;
    speak_everywhere(caller, login, lobby, workers).await;
    caller.pause(300).await;
    let Some(since) = use_token(caller, login).await else { return };
    let (device, mut poller) = (device(caller, login), caller.another());
    let path = format!("/sync?timeout={}&since={}", PARKED.as_millis(), escape(&since));
    let poll = Request::new(&device, Method::GET, &path, None);
    let logout = async {
        caller.pause(50).await;
        // A retry is refused if an earlier attempt took effect.
        let path = if caller.rng.random() { "/logout" } else { "/logout/all" };
        let request = Request::new(&device, Method::POST, path, Some(&json!({})));
        login.logout = Some(caller.demand(&request, &[200, 401]).await.span);
        speak_everywhere(caller, login, lobby, workers).await;
        use_in_every_way(caller, login, lobby).await;
    };
    let (parked, ()) = tokio::join!(poller.demand(&poll, &[200, 401]), logout);
    login.unparked = Some(parked.span.end);
}
