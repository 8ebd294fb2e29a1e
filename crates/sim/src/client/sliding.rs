//! Sliding sync in both its dialects. One connection asks for every room and every extension, and
//! each response is reshaped into `/sync`'s, so that the same checks judge it.

use std::{borrow::Cow, collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{
    Value, json,
    value::{RawValue, to_raw_value},
};

use super::Dialect;
use crate::{MEMBER, escape};

pub const PATH: &str = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync";
pub const STABLE_PATH: &str = "/_matrix/client/v4/sync";
const DELETED: &str = "org.halyard.deleted";
/// Parts `pos` from the to-device extension's `since`, which make one token here.
const THEN: char = '~';
/// Lazy members, and the other keys that workloads and checks write.
const LAZY_STATE: &str = r#"[["m.room.member","$LAZY"],["m.room.member","$ME"],["*",""],
["org.halyard.check","*"],["org.halyard.sim.note","*"],["org.halyard.sim.topic","*"],
["org.halyard.sim.tip","*"]]"#;

pub fn token(pos: &str, to_device: &str) -> String {
    format!("{pos}{THEN}{to_device}")
}

/// The `pos` and the `since` of a token.
pub(crate) fn parts(token: &str) -> (&str, &str) {
    token.split_once(THEN).unwrap_or_default()
}

fn pos(token: Option<&str>) -> Option<&str> {
    token.map(|token| parts(token).0).filter(|pos| !pos.is_empty())
}

pub(super) fn path(token: Option<&str>, timeout: Duration) -> String {
    let pos = pos(token).map(|pos| format!("&pos={}", escape(pos))).unwrap_or_default();
    format!("{PATH}?timeout={}{pos}", timeout.as_millis())
}

pub(super) fn to_device_since(token: Option<&str>) -> Option<&str> {
    token.map(|token| parts(token).1).filter(|since| !since.is_empty())
}

/// The path and the body of the request that follows `token`.
pub fn request(
    dialect: Dialect,
    token: Option<&str>,
    timeout: Duration,
    limit: u64,
    lazy: bool,
) -> (String, String) {
    let (range, state) = match dialect {
        Dialect::StableSliding if lazy => ("", r#"{"include":[{}],"lazy_members":true}"#),
        Dialect::StableSliding => ("", r#"{"include":[{}]}"#),
        _ => (r#""ranges":[[0,999999]],"#, if lazy { LAZY_STATE } else { r#"[["*","*"]]"# }),
    };
    let (on, since) = (r#"{"enabled":true}"#, json!(to_device_since(token)));
    let list = format!(r#"{range}"timeline_limit":{limit},"required_state":{state}"#);
    let extensions = format!(
        r#""e2ee":{on},"account_data":{on},"receipts":{on},"typing":{on},
"to_device":{{"enabled":true,"since":{since}}}"#
    );
    let fields = format!(r#""lists":{{"all":{{{list}}}}},"extensions":{{{extensions}}}"#);
    if dialect == Dialect::StableSliding {
        let (pos, timeout) = (json!(pos(token)), timeout.as_millis());
        return (
            STABLE_PATH.to_owned(),
            format!(r#"{{"pos":{pos},"timeout":{timeout},{fields}}}"#),
        );
    }
    (path(token, timeout), format!("{{{fields}}}"))
}

type Raws<'a> = Vec<&'a RawValue>;

#[derive(Deserialize)]
struct Response<'a> {
    pos: &'a str,
    #[serde(default, rename = "org.halyard.reset")]
    reset: bool,
    #[serde(borrow, default)]
    rooms: BTreeMap<&'a str, Entry<'a>>,
    #[serde(borrow, default)]
    extensions: Extensions<'a>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Entry<'a> {
    #[serde(borrow)]
    required_state: Raws<'a>,
    timeline: Raws<'a>,
    invite_state: Raws<'a>,
    stripped_state: Raws<'a>,
    membership: Option<&'a str>,
    limited: bool,
    prev_batch: Option<&'a str>,
    notification_count: Option<u64>,
    highlight_count: Option<u64>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Extensions<'a> {
    #[serde(borrow)]
    to_device: Extension<'a>,
    e2ee: BTreeMap<&'a str, &'a RawValue>,
    account_data: Extension<'a, Raws<'a>>,
    receipts: Extension<'a>,
    typing: Extension<'a>,
}

#[derive(Deserialize)]
#[serde(default)]
struct Extension<'a, T = &'a RawValue> {
    next_batch: &'a str,
    #[serde(borrow, alias = "global")]
    events: Raws<'a>,
    messages: Raws<'a>,
    rooms: BTreeMap<&'a str, T>,
}

impl<T> Default for Extension<'_, T> {
    fn default() -> Self {
        Self { next_batch: "", events: Vec::new(), messages: Vec::new(), rooms: BTreeMap::new() }
    }
}

#[derive(Serialize)]
struct Sync<'a> {
    next_batch: String,
    #[serde(rename = "org.halyard.reset", skip_serializing_if = "std::ops::Not::not")]
    reset: bool,
    rooms: BTreeMap<&'static str, BTreeMap<&'a str, Room<'a>>>,
    to_device: Events<'a>,
    account_data: Events<'a>,
    #[serde(flatten)]
    e2ee: BTreeMap<&'a str, &'a RawValue>,
}

#[derive(Default, Serialize)]
struct Events<'a> {
    events: Vec<Cow<'a, RawValue>>,
}

impl<'a> From<Raws<'a>> for Events<'a> {
    fn from(events: Raws<'a>) -> Self {
        Self { events: events.into_iter().map(Cow::Borrowed).collect() }
    }
}

#[derive(Default, Serialize)]
struct Room<'a> {
    timeline: Timeline<'a>,
    state_after: Events<'a>,
    invite_state: Events<'a>,
    ephemeral: Events<'a>,
    account_data: Events<'a>,
    unread_notifications: Value,
}

#[derive(Default, Serialize)]
struct Timeline<'a> {
    events: Raws<'a>,
    limited: bool,
    prev_batch: Option<&'a str>,
}

/// The response that `user` would have had from `/sync` with `use_state_after`.
pub fn as_sync(dialect: Dialect, response: &str, user: &str) -> Result<String> {
    let Response { pos, reset, rooms, extensions } =
        serde_json::from_str(response).context("malformed sliding sync response")?;
    let Extensions { to_device, e2ee, account_data, receipts, typing } = extensions;
    let mut all = BTreeMap::<&str, (&str, Room)>::new();
    let is_stable = dialect == Dialect::StableSliding;
    for (id, entry) in rooms {
        all.insert(
            id,
            if is_stable { entry.reshape_stable()? } else { (entry.section(user)?, entry.into()) },
        );
    }
    let joined = || ("join", Room::default());
    for (id, events) in account_data.rooms {
        all.entry(id).or_insert_with(joined).1.account_data = events.into();
    }
    for (kind, rooms) in [("m.typing", typing.rooms), ("m.receipt", receipts.rooms)] {
        for (id, sent) in rooms {
            let event = match is_stable {
                true => Cow::Owned(to_raw_value(&json!({"type": kind, "content": sent}))?),
                false => Cow::Borrowed(sent),
            };
            all.entry(id).or_insert_with(joined).1.ephemeral.events.push(event);
        }
    }
    let mut sync = Sync {
        next_batch: token(pos, to_device.next_batch),
        reset,
        rooms: BTreeMap::new(),
        to_device: if is_stable { to_device.messages } else { to_device.events }.into(),
        account_data: account_data.events.into(),
        e2ee,
    };
    for (id, (section, room)) in all {
        sync.rooms.entry(section).or_default().insert(id, room);
    }
    Ok(serde_json::to_string(&sync)?)
}

/// An event of `required_state`, or the stub of a deleted one.
#[derive(Deserialize)]
struct StateOrStub<'a> {
    #[serde(borrow, rename = "type")]
    kind: &'a RawValue,
    state_key: &'a RawValue,
    content: Option<&'a RawValue>,
}

impl<'a> Entry<'a> {
    /// With its section. Each stub becomes a tombstone.
    fn reshape_stable(mut self) -> Result<(&'static str, Room<'a>)> {
        let membership = self.membership.context("a room has no membership")?;
        let section = ["join", "invite", "knock"].into_iter().find(|it| *it == membership);
        self.invite_state = std::mem::take(&mut self.stripped_state);
        let mut room = Room::from(self);
        for event in &mut room.state_after.events {
            ensure!(!event.get().contains(DELETED), "a tombstone is in the place of a stub");
            if let StateOrStub { kind, state_key, content: None } =
                serde_json::from_str(event.get())?
            {
                *event = Cow::Owned(to_raw_value(&json!({
                    "type": kind,
                    "state_key": state_key,
                    "event_id": "",
                    "content": {},
                    "unsigned": {DELETED: true},
                }))?);
            }
        }
        Ok((section.unwrap_or("leave"), room))
    }

    /// As in matrix-sdk, a room is joined unless the entry has the user's own event.
    fn section(&self, user: &str) -> Result<&'static str> {
        let events = self.required_state.iter().chain(&self.invite_state);
        for event in events.filter(|event| event.get().contains(user)) {
            let event: Value = serde_json::from_str(event.get())?;
            if event["type"] == MEMBER && event["state_key"] == user {
                let is_own = |section: &&str| event["content"]["membership"] == *section;
                return Ok(["join", "invite", "knock"].into_iter().find(is_own).unwrap_or("leave"));
            }
        }
        Ok("join")
    }
}

impl<'a> From<Entry<'a>> for Room<'a> {
    fn from(entry: Entry<'a>) -> Self {
        let Entry { timeline: events, limited, prev_batch, .. } = entry;
        Self {
            timeline: Timeline { events, limited, prev_batch },
            state_after: entry.required_state.into(),
            invite_state: entry.invite_state.into(),
            unread_notifications: json!({
                "notification_count": entry.notification_count,
                "highlight_count": entry.highlight_count,
            }),
            ..Self::default()
        }
    }
}
