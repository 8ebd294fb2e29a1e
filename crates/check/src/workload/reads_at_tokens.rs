//! Asks for a room's members and messages at tokens that a reader was given.

use std::sync::Arc;

use halyard_sim::{Method, escape};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use serde_json::Value;

use super::{
    caller::{Caller, Request},
    readers::{entry, label},
};
use crate::record::{JOIN, NEVER, ReadAtToken, Span};

pub type Tokens = Arc<Mutex<Vec<String>>>;

pub async fn run(mut caller: Caller, tokens: Tokens, rooms: Vec<String>) {
    while caller.pause(500).await {
        let token = tokens.lock().choose(&mut caller.rng).cloned();
        let Some((token, room)) = token.zip(rooms.choose(&mut caller.rng)) else { return };
        let (start, prefix, at) =
            (caller.run.now(), format!("/rooms/{}", escape(room)), escape(&token));
        let Some(members) = chunk(&mut caller, &format!("{prefix}/members?at={at}")).await else {
            return;
        };
        let Some(page) =
            chunk(&mut caller, &format!("{prefix}/messages?dir=b&limit=20&from={at}")).await
        else {
            return;
        };
        let memberships = members.iter().filter_map(|event| entry(room, event));
        let joins = memberships.filter(|(_, value)| value.as_deref() == Some(JOIN));
        let read = ReadAtToken {
            user: caller.device.user_id.clone(),
            room: room.clone(),
            token,
            span: Span { start, end: caller.run.now() },
            joined: joins.map(|(key, _)| key.name).collect(),
            messages: page.iter().filter_map(label).collect(),
        };
        caller.run.record().reads_at_tokens.push(read);
    }
}

/// A stranger is refused, and so is a token of an earlier epoch. The judge knows who was neither.
async fn chunk(caller: &mut Caller, path: &str) -> Option<Vec<Value>> {
    let request = Request::new(&caller.device, Method::GET, path, None);
    let mut asked = caller.demand(&request, &[200, 400, 403]).await;
    let reply = asked.replies.pop().filter(|_| asked.span.end != NEVER)?;
    Some(reply.body["chunk"].as_array().cloned().unwrap_or_default())
}
