//! The push gateway that the first slice plays, and the check of what reaches it.
//!
//! Accounts keep the default rules, so a pusher is owed every message of its account's rooms, apart
//! from the account's own. A push may come twice.

use std::{net::SocketAddr, sync::Arc};

use anyhow::{Context, Result};
use axum::{Router, body::Bytes, routing::post};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Deserialize;
use serde_json::{json, value::RawValue};
use tokio::net::TcpListener;

use super::{
    owed::{Arrivals, Owed},
    world::{World, each},
};
use crate::{
    checks::Promise,
    clock::{self, Micros},
    report::Counter,
    stamp::Stamp,
    workload::Series,
};

pub const GATEWAY_NAME: &str = "gateway.test";
const PATH: &str = "/_matrix/push/v1/notify";

#[derive(Deserialize)]
struct Call<'a> {
    #[serde(borrow)]
    notification: Notification<'a>,
}

/// One that only corrects a badge has neither room nor content.
#[derive(Deserialize)]
struct Notification<'a> {
    room_id: Option<&'a str>,
    content: Option<&'a RawValue>,
    devices: [Pusher<'a>; 1],
}

#[derive(Deserialize)]
struct Pusher<'a> {
    /// Its account's number.
    pushkey: &'a str,
}

/// An account, and a room's id.
type Key = (usize, String);

#[derive(Default)]
struct Heard {
    pushes: FxHashMap<Key, Arrivals>,
    /// When each account's last push came.
    last: FxHashMap<usize, Micros>,
    malformed: Option<String>,
}

pub struct Gateway {
    pub address: SocketAddr,
    heard: Arc<Mutex<Heard>>,
}

impl Gateway {
    /// It serves until its runtime ends.
    pub async fn start(listen: SocketAddr) -> Result<Self> {
        let listener = TcpListener::bind(listen).await;
        let listener =
            listener.with_context(|| format!("the gateway cannot listen on {listen}"))?;
        let gateway = Self { address: listener.local_addr()?, heard: Arc::default() };
        let heard = gateway.heard.clone();
        let notify = async move |body: Bytes| {
            let (read, mut heard) = (read(&body), heard.lock());
            match read {
                Ok(Some((key, arrival))) => {
                    heard.last.insert(key.0, arrival.1);
                    heard.pushes.entry(key).or_default().push(arrival);
                }
                Ok(None) => {}
                Err(error) => heard.malformed = Some(format!("{error:#}")),
            }
            r#"{"rejected":[]}"#
        };
        tokio::spawn(axum::serve(listener, Router::new().route(PATH, post(notify))).into_future());
        Ok(gateway)
    }

    /// Once every write is acknowledged.
    pub async fn check(&self, world: &World) {
        let mut owed = Owed::new(world, Series::Pushed, Counter::Pushes);
        let pushed = Vec::from_iter(world.plan.pushed_memberships());
        for &(room, account) in &pushed {
            let key = (account, world.rooms[room].id().to_owned());
            let own = world.rooms[room].sent_by_pushers.lock().remove(&account);
            let drain = || self.heard.lock().pushes.remove(&key).unwrap_or_default();
            let last_heard = || self.heard.lock().last.get(&account).copied().unwrap_or(0);
            let name = || format!("the pusher of {}", world.user_id(account));
            owed.check(room, &own.unwrap_or_default(), name, drain, last_heard).await;
        }
        let heard = std::mem::take(&mut *self.heard.lock());
        let members: FxHashSet<_> =
            pushed.iter().map(|&(room, account)| (account, world.rooms[room].id())).collect();
        let is_member = |(account, room): &Key| members.contains(&(*account, room));
        // What is left for a member is a repeat.
        if let Some((account, room)) = heard.pushes.keys().find(|key| !is_member(key)) {
            let detail = format!("{} got a push from {room}", world.user_id(*account));
            world.stats.violated(Promise::Private.broken(detail));
        }
        if let Some(error) = heard.malformed {
            world.stats.violated(Promise::Durable.broken(format!("a push is wrong: {error}")));
        }
    }
}

fn read(body: &[u8]) -> Result<Option<(Key, (Stamp, Micros))>> {
    let Call { notification: Notification { room_id, content, devices: [pusher] } } =
        serde_json::from_slice(body)?;
    let Some(stamp) = content.and_then(Stamp::find) else { return Ok(None) };
    let key = (pusher.pushkey.parse()?, room_id.context("it names no room")?.to_owned());
    Ok(Some((key, (stamp, clock::now()))))
}

/// For this slice's accounts. It asks for whole events, since a stamp is in the content.
pub async fn set_pushers(world: &World) -> Result<()> {
    let accounts = world.plan.own_accounts().filter(|&account| world.plan.has_pusher(account));
    let set = accounts.map(async |account| {
        let pusher = json!({
            "kind": "http", "app_id": "org.halyard.sim", "pushkey": account.to_string(),
            "app_display_name": "App", "device_display_name": "Phone", "lang": "en",
            "data": {"url": format!("https://{GATEWAY_NAME}{PATH}")},
        });
        world.session(account).expect("it is this slice's").post("/pushers/set", pusher).await
    });
    each(&world.plan, set).await.map(drop)
}
