//! Schedules events, and acts on them at about the time at which they fall due.

use std::time::Duration;

use anyhow::{Result, ensure};
use halyard_sim::{Device, Method, escape};
use itertools::Itertools;
use rand::{RngExt, seq::IndexedRandom};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::{
    record::{Delayed, Key, MESSAGE},
    workload::{
        PATIENCE, Run,
        caller::{Caller, Request, Written},
        history,
        readers::{label, text},
        writers::late_retry,
    },
};

/// Some of these are scheduled before a backup, and cancelled or sent after it.
pub async fn messages(mut caller: Caller, room: String) {
    let mut planned = Vec::new();
    while caller.pause(100).await {
        let delay = caller.rng.random_range(500..4000);
        let (index, request) =
            schedule(&mut caller, &room, MESSAGE, json!({"delay_ms": delay})).await;
        caller.pause(delay * 3 / 4).await;
        let actions = [Some("cancel"), Some("cancel"), Some("send"), Some("restart"), None];
        if let Some(&Some(action)) = actions.choose(&mut caller.rng) {
            act(&mut caller, index, action).await;
        }
        planned.push((index, request));
        if let Some((index, request)) = late_retry(&mut caller, &planned) {
            let written = caller.demand(request, &[200]).await;
            caller.run.record().delayed[*index].ids.extend(ids(&written));
        }
    }
}

/// Does as the member of a call whose cancellation may have come too late: sets the key again.
pub async fn state(mut caller: Caller, room: String) {
    let path = format!("/rooms/{}/state/{}/call", escape(&room), Key::STATE);
    while caller.pause(300).await {
        let order = json!({"delay_ms": 300, "state_key": "call"});
        let (index, _) = schedule(&mut caller, &room, Key::STATE, order).await;
        caller.pause(350).await;
        act(&mut caller, index, "cancel").await;
        let label = caller.run.label();
        caller.write(Method::PUT, &path, &json!({"body": label})).await;
        caller.run.record().delayed[index].overwritten_by = Some(label);
    }
}

/// Returns its index in the record, and the request for a later retry.
async fn schedule(
    caller: &mut Caller,
    room: &str,
    kind: &str,
    mut order: Value,
) -> (usize, Request) {
    let label = caller.run.label();
    order["content"] = json!({"msgtype": "m.text", "body": label});
    let path = format!("/rooms/{}/delayed_event/{kind}/{label}", escape(room));
    let request = Request::new(&caller.device, Method::PUT, &path, Some(&order));
    let written = caller.demand(&request, &[200]).await;
    let (room, ids, span) = (room.into(), ids(&written).collect(), written.span);
    let all = &mut caller.run.record().delayed;
    all.push(Delayed { room, label, ids, span, is_cancelled: false, overwritten_by: None });
    (all.len() - 1, request)
}

fn ids(written: &Written) -> impl Iterator<Item = String> {
    written.replies.iter().filter_map(|reply| text(&reply.body["delay_id"]))
}

fn path(id: &str) -> String {
    format!("/_matrix/client/v1/delayed_events/{}", escape(id))
}

async fn act(caller: &mut Caller, index: usize, action: &str) {
    let Some(id) = caller.run.record().delayed[index].ids.first().cloned() else { return };
    let path = format!("{}/{action}", path(&id));
    let request = Request::new(&caller.device, Method::POST, &path, Some(&json!({})));
    let replies = caller.demand(&request, &[200, 409]).await.replies;
    let is_accepted = replies.iter().any(|reply| reply.status == 200);
    caller.run.record().delayed[index].is_cancelled = is_accepted && action == "cancel";
}

/// Waits until none of the room's is scheduled, and records what went out.
pub async fn settle(run: &Run, planner: &Device, room: &str) -> Result<()> {
    let (all, deadline) = (run.record().delayed.clone(), Instant::now() + PATIENCE);
    for id in all.iter().filter(|it| it.room == room).flat_map(|it| &it.ids) {
        loop {
            let reply = planner.request(Method::GET, &path(id), None).await?;
            if reply.status == 404 || !reply.body["finalised"].is_null() {
                break;
            }
            ensure!(Instant::now() < deadline, "a delayed event stays scheduled: {reply:?}");
            sleep(Duration::from_millis(100)).await;
        }
    }
    let events = history(planner, room).await?;
    let events = events.iter().filter_map(|it| label(it).zip(text(&it["event_id"]))).collect_vec();
    run.record().delayed_histories.insert(room.into(), events);
    Ok(())
}
