//! Judges what the server holds after the run: each write once, in an order that could be true.

use std::collections::HashMap;

use itertools::Itertools;

use super::{Promise, Verdict};
use crate::record::{Key, MEMBER, NEVER, Record};

pub fn judge(record: &Record, verdict: &mut Verdict) {
    messages(record, verdict);
    state(record, verdict);
}

fn messages(record: &Record, verdict: &mut Verdict) {
    let sent: HashMap<_, _> = record.messages.iter().map(|m| ((&m.room, &m.label), m)).collect();
    let mut places = HashMap::new();
    for (room, history) in &record.histories {
        let mut latest_start = 0;
        for (place, label) in history.iter().enumerate() {
            let Some(message) = sent.get(&(room, label)) else {
                verdict.broken(Promise::Exact, format!("nobody sent {label} to {room}"));
                continue;
            };
            if places.insert(label, place).is_some() {
                verdict.broken(Promise::Once, format!("{label} is twice in {room}"));
            } else if message.span.end < latest_start {
                let evidence = format!("{message:?} follows one sent after its acknowledgement");
                verdict.broken(Promise::Ordered, evidence);
            }
            latest_start = latest_start.max(message.span.start);
        }
    }
    for message in &record.messages {
        if message.event_ids.len() > 1 {
            verdict.broken(Promise::Once, format!("retries made several events: {message:?}"));
        }
        let cited = message.after.as_ref().and_then(|label| places.get(label));
        match places.get(&message.label) {
            None if message.span.end != NEVER => {
                verdict.broken(Promise::Durable, format!("lost {message:?}"));
            }
            Some(place) if cited > Some(place) => {
                verdict.broken(Promise::Ordered, format!("{message:?} precedes what it cites"));
            }
            _ => {}
        }
    }
}

fn state(record: &Record, verdict: &mut Verdict) {
    let held: HashMap<_, _> = record.final_state.iter().map(|(key, value)| (key, value)).collect();
    let newest = record.versions.iter().rev().unique_by(|version| &version.key);
    for version in newest.filter(|version| [Key::STATE, MEMBER].contains(&&*version.key.kind)) {
        let found = held.get(&version.key).copied().unwrap_or(&None);
        if version.span.end != NEVER && *found != version.value {
            verdict.broken(Promise::Durable, format!("/state has {found:?} after {version:?}"));
        }
    }
}
