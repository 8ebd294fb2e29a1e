//! Imports accounts through any node's admin listener, uses their tokens, and logs some out.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use futures::FutureExt;
use halyard_sim::{Device, Method, Reply, escape};
use itertools::Itertools;
use serde_json::{Value, json};

use super::caller::{Caller, Request, Written};
use crate::record::Login;

const BATCH: usize = 4;
const DEVICE: &str = "CHECK";
/// Longer than the bound on waking, and shorter than a silence.
const PARKED: Duration = Duration::from_secs(3);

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
        let (admin, body) = (self.clone(), json!({"accounts": accounts.collect_vec()}));
        let send = move |node: usize| {
            let post =
                admin.client.post(format!("{}/accounts", admin.urls[node % admin.urls.len()]));
            let sending = post.basic_auth("admin", Some(&admin.password)).json(&body).send();
            let reply = async {
                let response = sending.await?;
                Ok(Reply { status: response.status().as_u16(), body: response.json().await? })
            };
            reply.boxed()
        };
        Request { name: format!("importing {users:?}"), send: Box::new(send) }
    }

    /// A device of a new account. Unlike a registration, this is cheap and can be repeated.
    pub(super) async fn newcomer(&self, caller: &mut Caller, seed: u64) -> Option<Device> {
        let user = [format!("{}.{seed}", caller.run.label())];
        let imported = caller.demand(&self.import(&user, DEVICE), &[200]).await;
        let mut device = caller.device.clone();
        device.user_id = format!("@{}:{}", user[0], crate::SERVER_NAME);
        device.device_id = DEVICE.into();
        device.access_token = outcomes(&imported, 0).pop_first()?;
        Some(device)
    }
}

pub async fn imports(mut caller: Caller, admin: Admin, seed: u64) {
    caller.restlessness = 1.0;
    while caller.pause(300).await {
        let users = [(); BATCH].map(|()| format!("{}.{seed}", caller.run.label()));
        let import = admin.import(&users, DEVICE);
        let first = caller.demand(&import, &[200]).await;
        let logins = users.iter().enumerate().map(|(entry, user)| Login {
            user: user.clone(),
            import: first.span,
            tokens: outcomes(&first, entry),
            conflicts: BTreeSet::new(),
            logout: None,
            uses: Vec::new(),
            unparked: None,
        });
        let mut logins = logins.collect_vec();
        for login in &mut logins {
            use_token(&mut caller, login).await;
        }
        log_out(&mut caller, &mut logins[0]).await;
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
async fn use_token(caller: &mut Caller, login: &mut Login) -> Option<String> {
    let request = Request::new(&device(caller, login), Method::GET, "/sync", None);
    let Written { span, replies, .. } = caller.demand(&request, &[200, 401]).await;
    login.uses.extend(replies.iter().map(|reply| (span, reply.status == 200)));
    Some(replies.last()?.body["next_batch"].as_str()?.to_owned())
}

async fn log_out(caller: &mut Caller, login: &mut Login) {
    let Some(since) = use_token(caller, login).await else { return };
    let (device, mut poller) = (device(caller, login), caller.another());
    let path = format!("/sync?timeout={}&since={}", PARKED.as_millis(), escape(&since));
    let poll = Request::new(&device, Method::GET, &path, None);
    let logout = async {
        caller.pause(50).await;
        // A retry is refused if an earlier attempt took effect.
        let request = Request::new(&device, Method::POST, "/logout", Some(&json!({})));
        login.logout = Some(caller.demand(&request, &[200, 401]).await.span);
        use_token(caller, login).await;
    };
    let (parked, ()) = tokio::join!(poller.demand(&poll, &[200, 401]), logout);
    login.unparked = Some(parked.span.end);
}
