//! Records what the remote servers and the push gateway are sent.

use std::{collections::HashSet, time::Duration};

use halyard_sim::{Method, RemoteServer};
use itertools::Itertools;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::{PATIENCE, Run, caller::Caller};
use crate::{
    gateway::Gateway,
    record::{Federation, Key, fields},
};

/// Sends to-device messages to a remote user.
pub async fn notes(mut caller: Caller, recipient: String) {
    while caller.pause(400).await {
        let label = caller.run.label();
        let path = format!("/sendToDevice/{}/{label}", Key::STATE);
        let body = json!({"messages": {&recipient: {"FAR": {"value": label}}}});
        let span = caller.write(Method::PUT, &path, &body).await.span;
        let stream = Federation::stream("notes", &recipient);
        caller.run.record().federation.export(&stream, &label, span);
    }
}

/// Keeps up with the servers, since they remember only the latest.
pub async fn collect(mut caller: Caller, remotes: Vec<RemoteServer>) {
    while caller.pause(1000).await {
        remotes.iter().for_each(|remote| note_received(&caller.run, remote));
    }
}

pub async fn await_all(run: &Run, remotes: &[RemoteServer], gateway: Option<&Gateway>) {
    let deadline = Instant::now() + PATIENCE;
    while Instant::now() < deadline && !run.has_broken_down() {
        // A typing notice is not awaited, so it gets this long.
        sleep(Duration::from_millis(500)).await;
        remotes.iter().for_each(|remote| note_received(run, remote));
        gateway.into_iter().for_each(|gateway| note_pushed(run, gateway));
        if run.record().missing_exports().all(|(_, e)| e.stream == Federation::TYPING) {
            return;
        }
    }
}

fn note_received(run: &Run, remote: &RemoteServer) {
    let pdus = remote.received_pdus().into_iter();
    let events =
        pdus.filter_map(|pdu| Some((pdu.room_id.as_ref()?.to_string(), label(&pdu.content())?)));
    note(run, remote.name(), events.chain(remote.received_edus().iter().flat_map(labels)));
}

fn note_pushed(run: &Run, gateway: &Gateway) {
    let event = |it: Value| Some((it["room_id"].as_str()?.to_owned(), label(&it["content"])?));
    note(run, Gateway::NAME, gateway.take().into_iter().filter_map(event));
}

fn label(content: &Value) -> Option<String> {
    ["body", "value", "reason"].iter().find_map(|field| Some(content[field].as_str()?.to_owned()))
}

fn note(run: &Run, server: &str, sent: impl Iterator<Item = (String, String)>) {
    let before = run.sent_before.lock();
    let streams = sent.filter(|(_, label)| !before.contains(label)).into_group_map();
    let mut record = run.record();
    let received = record.federation.received.entry(server.into()).or_default();
    for (stream, labels) in streams {
        let known = received.entry(stream).or_default();
        let mut seen: HashSet<_> = known.iter().cloned().collect();
        known.extend(labels.into_iter().filter(|label| seen.insert(label.clone())));
    }
}

/// The streams and labels in an EDU.
fn labels(edu: &Value) -> Vec<(String, String)> {
    let (content, text) =
        (&edu["content"], |value: &Value| value.as_str().unwrap_or("").to_owned());
    match edu["edu_type"].as_str().unwrap_or("") {
        "m.typing" if content["typing"] == true => {
            vec![(Federation::TYPING.into(), text(&content["user_id"]))]
        }
        "m.direct_to_device" => fields(&content["messages"])
            .map(|(user, to)| (Federation::stream("notes", user), text(&to["FAR"]["value"])))
            .collect(),
        "m.receipt" => {
            let receipts = fields(content).flat_map(|(room, kinds)| {
                fields(&kinds[Key::RECEIPT]).map(move |(_, read)| (room, &read["event_ids"][0]))
            });
            receipts.map(|(room, id)| (Federation::stream(Key::RECEIPT, room), text(id))).collect()
        }
        _ => {
            let stream = Federation::stream("keys", &text(&content["user_id"]));
            fields(&content["keys"]["keys"]).map(|(_, key)| (stream.clone(), text(key))).collect()
        }
    }
}
