//! The specification's filters, on JSON.

use serde_json::Value;

/// For a filter's `room`, or one of its parts.
pub fn admits_room(filter: &Value, room: &str) -> bool {
    passes(filter, "rooms", |listed| listed == room)
}

pub fn admits(filter: &Value, room: &str, event: &Value) -> bool {
    let has_url = !event["content"]["url"].is_null();
    admits_room(filter, room)
        && passes(filter, "senders", |listed| event["sender"] == listed)
        && passes(filter, "types", |listed| fits(listed, event["type"].as_str().unwrap_or("")))
        && filter["contains_url"].as_bool().is_none_or(|wanted| wanted == has_url)
}

fn passes(filter: &Value, field: &str, matches: impl Fn(&str) -> bool) -> bool {
    let lists = |field: &str| {
        Some(filter[field].as_array()?.iter().filter_map(Value::as_str).any(&matches))
    };
    lists(field) != Some(false) && lists(&format!("not_{field}")) != Some(true)
}

/// The load's patterns have one star at most.
fn fits(pattern: &str, kind: &str) -> bool {
    match pattern.split_once('*') {
        Some((head, tail)) => kind.strip_prefix(head).is_some_and(|rest| rest.ends_with(tail)),
        None => pattern == kind,
    }
}
