//! The push gateway that the first slice plays, and the check of what reaches it.
//!
//! A pusher is owed every message of its account's rooms, apart from the account's own and those of
//! rooms that it has set to mentions. A push may come twice.

use std::{hash::BuildHasher, net::SocketAddr, sync::Arc};

use anyhow::{Context, Result};
use axum::{Router, body::Bytes, routing::post};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use serde::Deserialize;
use serde_json::{json, value::RawValue};
use tokio::net::TcpListener;

use super::{
    barrier::Barrier,
    owed::Owed,
    world::{Room, World, each},
};
use crate::{
    checks::Promise,
    clock::{self, Micros},
    escape,
    report::Counter,
    stamp::{Mark, Stamp},
    workload::{Plan, Pusher, Series},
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
    event_id: Option<&'a str>,
    content: Option<&'a RawValue>,
    devices: [Phone<'a>; 1],
}

#[derive(Deserialize)]
struct Phone<'a> {
    /// Its account's number.
    pushkey: &'a str,
}

/// An account, and a room's id.
type Key = (usize, String);

/// What a push says of its message.
enum Pushed {
    Stamp(Stamp),
    /// Only the slice that sent the message knows which it is.
    Id(u64),
}

/// The hash of a message's id, its number, and when it was scheduled.
type SentId = (u64, u32, Micros);

/// This slice's messages that an app's pusher may be owed.
#[derive(Default)]
pub struct SentIds(Mutex<Vec<SentId>>);

impl SentIds {
    pub fn note(&self, plan: &Plan, room: &Room, event_id: &str, stamp: Stamp) {
        if let Mark::Number(number) = stamp.mark
            && plan.app_pushers().any(|app| room.members <= app.most_members)
        {
            self.0.lock().push((hash(event_id), number, stamp.scheduled));
        }
    }

    pub fn all(&self) -> Vec<SentId> {
        self.0.lock().clone()
    }
}

/// It fits the integers of an event's content.
fn hash(event_id: &str) -> u64 {
    FxBuildHasher.hash_one(event_id) >> 11
}

#[derive(Default)]
struct Heard {
    pushes: FxHashMap<Key, Vec<(Pushed, Micros)>>,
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
    pub async fn check(&self, world: &World, barrier: &Barrier) -> Result<()> {
        let mut sent = world.sent_ids.all();
        if world.plan.app_pushers().next().is_some() {
            sent.extend(barrier.collect::<SentId>().await?);
        }
        let stamp = |(id, number, scheduled)| (id, Stamp { mark: Mark::Number(number), scheduled });
        let stamps: FxHashMap<_, _> = sent.into_iter().map(stamp).collect();
        let identify = |account, (pushed, at)| match pushed {
            Pushed::Stamp(stamp) => Some((stamp, at)),
            Pushed::Id(id) if matches!(world.plan.pusher(account), Some(Pusher::OfApp(_))) => {
                Some((*stamps.get(&id)?, at))
            }
            // Any other pusher has asked for whole events.
            Pushed::Id(_) => None,
        };
        let mut owed = Owed::new(world, Series::Pushed, Counter::Pushes);
        let pushed = Vec::from_iter(world.plan.pushed_memberships());
        for &(room, account) in &pushed {
            let key = (account, world.rooms[room].id().to_owned());
            let own = world.rooms[room].sent_by_pushers.lock().remove(&account);
            let drain = || {
                let came = self.heard.lock().pushes.remove(&key).unwrap_or_default();
                came.into_iter().filter_map(|it| identify(account, it)).collect()
            };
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
        Ok(())
    }
}

fn read(body: &[u8]) -> Result<Option<(Key, (Pushed, Micros))>> {
    let Call { notification: Notification { room_id, event_id, content, devices: [pusher] } } =
        serde_json::from_slice(body)?;
    let pushed = match content {
        Some(content) => Stamp::find(content).map(Pushed::Stamp),
        None => event_id.map(|id| Pushed::Id(hash(id))),
    };
    let Some(pushed) = pushed else { return Ok(None) };
    let key = (pusher.pushkey.parse()?, room_id.context("it names no room")?.to_owned());
    Ok(Some((key, (pushed, clock::now()))))
}

/// For this slice's accounts, after their rules.
pub async fn set_pushers(world: &World) -> Result<()> {
    let (plan, mut muted) = (&world.plan, FxHashMap::<_, Vec<_>>::default());
    let memberships = plan.app_pushers().next().map(|_| plan.memberships()).into_iter().flatten();
    for (room, account) in memberships.filter(|&(_, account)| plan.owns(account)) {
        if plan.pusher(account).is_some() && !plan.is_pushed(room, account) {
            muted.entry(account).or_default().push(room);
        }
    }
    let pushers = plan.own_accounts().filter_map(|account| Some((account, plan.pusher(account)?)));
    let set = pushers.map(async |(account, kind)| {
        let device = world.session(account).expect("it is this slice's");
        for &room in muted.get(&account).into_iter().flatten() {
            let path = format!("/pushrules/global/room/{}", escape(world.rooms[room].id()));
            device.put(&path, json!({"actions": []})).await?;
        }
        let mut pusher = json!({
            "kind": "http", "app_id": "org.halyard.sim", "pushkey": account.to_string(),
            "app_display_name": "App", "device_display_name": "Phone", "lang": "en",
            "data": {"url": format!("https://{GATEWAY_NAME}{PATH}")},
        });
        if let Pusher::OfApp(_) = kind {
            pusher["data"]["format"] = "event_id_only".into();
        }
        device.post("/pushers/set", pusher).await
    });
    each(plan, set).await.map(drop)
}
