//! The two sliding sync connections of Element X, with the requests that matrix-sdk makes on them.

use std::time::Duration;

use anyhow::{Context, Result};
use itertools::Itertools;
use serde::Deserialize;
use serde_json::json;

use super::sliding;
use crate::{MEMBER, StateKey};

const FIRST_RANGE: usize = 20;
const RANGE_STEP: usize = 100;
const LIST_LIMIT: usize = 1;
const SUBSCRIPTION_LIMIT: usize = 20;
const REQUIRED_STATE: [(&str, &str); 18] = [
    ("m.room.name", ""),
    ("m.room.encryption", ""),
    (MEMBER, "$LAZY"),
    (MEMBER, "$ME"),
    ("m.room.topic", ""),
    ("m.room.avatar", ""),
    ("m.room.canonical_alias", ""),
    ("m.room.power_levels", ""),
    ("org.matrix.msc3401.call.member", "*"),
    ("m.room.join_rules", ""),
    ("m.room.tombstone", ""),
    ("m.room.create", ""),
    ("m.room.history_visibility", ""),
    ("io.element.functional_members", ""),
    ("org.matrix.msc1763.retention", ""),
    ("m.space.parent", "*"),
    ("m.space.child", "*"),
    ("org.matrix.msc3672.beacon_info", "*"),
];

/// Whether the room list asks for this state. Members are lazy.
pub fn wants((kind, key): &StateKey) -> bool {
    let is_named = |&(of, keyed): &(&str, &str)| of == kind && (keyed == "*" || keyed == key);
    kind == MEMBER || REQUIRED_STATE.iter().any(is_named)
}

/// The path and the body of the request that follows `token` on the `encryption` connection.
pub fn encryption(token: Option<&str>, timeout: Duration) -> (String, String) {
    let extensions = json!({
        "to_device": {"enabled": true, "since": sliding::to_device_since(token)},
        "e2ee": {"enabled": true},
    });
    let body = json!({"conn_id": "encryption", "extensions": extensions});
    (sliding::path(token, timeout), body.to_string())
}

/// The `room-list` connection. Its range grows until it covers every room, and then stays.
pub struct RoomList {
    range: usize,
    /// Repeated in every request.
    body: String,
}

impl RoomList {
    pub fn new<'a>(subscribed: impl Iterator<Item = &'a str>) -> Self {
        let state = [&REQUIRED_STATE[..], &[("m.room.pinned_events", "")]].concat();
        let each = json!({"required_state": state, "timeline_limit": SUBSCRIPTION_LIMIT});
        let each = each.to_string();
        let subscriptions = subscribed.map(|room| format!("{}:{each}", json!(room))).join(",");
        let (on, state) = (r#"{"enabled":true}"#, json!(REQUIRED_STATE));
        let range = Self::range(FIRST_RANGE);
        let list = format!(r#"{range},"required_state":{state},"timeline_limit":{LIST_LIMIT}"#);
        let extensions = format!(
            r#""account_data":{on},"receipts":{{"enabled":true,"rooms":["*"]}},"typing":{on}"#
        );
        let body = format!(
            r#"{{"conn_id":"room-list","lists":{{"all_rooms":{{{list}}}}},"room_subscriptions":{{{subscriptions}}},"extensions":{{{extensions}}}}}"#
        );
        Self { range: FIRST_RANGE, body }
    }

    fn range(rooms: usize) -> String {
        format!(r#""ranges":[[0,{}]]"#, rooms - 1)
    }

    pub fn request(&self, token: Option<&str>, timeout: Duration) -> (String, &str) {
        (sliding::path(token, timeout), &self.body)
    }

    /// Widens the range if this response counts rooms beyond it, and says whether it did.
    pub fn grow(&mut self, response: &str) -> Result<bool> {
        #[derive(Deserialize)]
        struct Response {
            lists: Lists,
        }
        #[derive(Deserialize)]
        struct Lists {
            all_rooms: List,
        }
        #[derive(Deserialize)]
        struct List {
            count: usize,
        }

        let Response { lists } = serde_json::from_str(response).context("the list has no count")?;
        let is_short = self.range < lists.all_rooms.count;
        if is_short {
            self.widen((self.range / RANGE_STEP + 1) * RANGE_STEP);
        }
        Ok(is_short)
    }

    pub fn width(&self) -> usize {
        self.range
    }

    pub fn widen(&mut self, width: usize) {
        self.body = self.body.replacen(&Self::range(self.range), &Self::range(width), 1);
        self.range = width;
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    #[test]
    fn the_range_grows_as_the_sdks_does_and_thirty_subscriptions_take_19_kb() {
        let rooms = Vec::from_iter((0..30).map(|nth| format!("!{nth:043}")));
        let mut list = RoomList::new(rooms.iter().map(String::as_str));
        let mut ends = Vec::new();
        loop {
            let body: Value = list.request(None, Duration::ZERO).1.parse().unwrap();
            ends.push(body["lists"]["all_rooms"]["ranges"][0][1].clone());
            if !list.grow(r#"{"lists":{"all_rooms":{"count":200}}}"#).unwrap() {
                break;
            }
        }
        assert_eq!(ends, [19, 99, 199]);
        assert_eq!((list.body.len() as f64 / 1e3).round(), 19.0);
    }
}
