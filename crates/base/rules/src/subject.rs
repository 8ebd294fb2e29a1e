//! Tries push rules' conditions on one event.

use std::{cell::OnceCell, collections::HashMap, rc::Rc, sync::Arc};

use halyard_model::{Condition, Event, Json};
use ruma::{RoomId, UserId};
use serde_json::{Value, json};

use crate::{
    Effort, Powers,
    glob::{Extent, Text},
};

/// The [`Effort`] of a condition, apart from its passes over a text or a list.
pub(crate) const STEPS_A_TEST: usize = 32;
/// The one field in which a pattern matches words, and not the whole.
pub(crate) const BODY: [&str; 2] = ["content", "body"];

/// Finds the room's state event of a type, with an empty state key.
pub(crate) type State<'a> = &'a dyn Fn(&str) -> Option<Arc<Event>>;

/// An event, and its room as it was then.
pub struct Subject<'a> {
    pub(crate) event: Value,
    joined: u32,
    state: State<'a>,
    powers: OnceCell<Option<Powers>>,
    pub(crate) effort: &'a Effort,
    /// By their paths. Many rules look at the same few.
    texts: HashMap<Vec<String>, Option<Rc<Text>>>,
}

impl<'a> Subject<'a> {
    /// Once `effort` has run out, it meets nothing.
    pub fn new(
        event: &Event,
        room: &RoomId,
        joined: u32,
        state: State<'a>,
        effort: &'a Effort,
    ) -> Self {
        let parsed = |json: &Json| json.parse::<Value>().unwrap_or_default();
        let mut shown = json!({
            "event_id": event.id,
            "room_id": room,
            "sender": event.sender,
            "type": event.kind,
            "origin_server_ts": event.origin_server_ts,
        });
        shown["content"] = parsed(&event.content);
        if let Some(key) = &event.state_key {
            shown["state_key"] = json!(key);
        }
        if let Some(target) = &event.redacts {
            shown["redacts"] = json!(target);
        }
        if let Some(previous) = &event.unsigned.prev_content {
            shown["unsigned"]["prev_content"] = parsed(previous);
        }
        Self::of_json(shown, joined, state, effort)
    }

    pub(crate) fn of_json(event: Value, joined: u32, state: State<'a>, effort: &'a Effort) -> Self {
        Self { event, joined, state, powers: OnceCell::new(), effort, texts: HashMap::new() }
    }

    pub(crate) fn meets(&mut self, condition: &Condition) -> bool {
        let effort = self.effort;
        let scalar = |json: &str| effort.spend(json.len()).then(|| json.parse::<Value>().ok())?;
        if !effort.spend(STEPS_A_TEST) {
            return false;
        }
        match condition {
            Condition::Matches { path, pattern } => {
                let extent = if *path == BODY { Extent::Words } else { Extent::Whole };
                self.text(path).is_some_and(|text| text.matches(pattern, extent, effort))
            }
            Condition::Is { path, value } => {
                self.field(path).is_some_and(|found| Some(found) == scalar(value).as_ref())
            }
            Condition::Contains { path, value } => (self.field(path).and_then(Value::as_array))
                .filter(|values| effort.spend(values.len()))
                .is_some_and(|values| scalar(value).is_some_and(|it| values.contains(&it))),
            Condition::Lacks { path } => self.field(path).is_none(),
            Condition::Members(fewest, most) => (*fewest..=*most).contains(&self.joined.into()),
            Condition::SenderMayNotify(key) => {
                let powers = self.powers.get_or_init(|| Powers::in_state(self.state)).as_ref();
                let known = self.event["sender"].as_str().zip(powers);
                known.is_some_and(|(sender, powers)| powers.may_notify(sender, key))
            }
            Condition::HasDisplayName(name) => {
                !name.is_empty() && self.body().is_some_and(|body| body.has_words(name, effort))
            }
            Condition::Room(room) => self.event["room_id"] == room.as_str(),
            Condition::Sender(sender) => self.event["sender"] == sender.as_str(),
        }
    }

    pub(crate) fn body(&mut self) -> Option<Rc<Text>> {
        self.text(&BODY.map(String::from))
    }

    fn text(&mut self, path: &[String]) -> Option<Rc<Text>> {
        if !self.texts.contains_key(path) {
            let text = self.field(path).and_then(Value::as_str).map(Text::new);
            self.texts.insert(path.to_vec(), text.map(Rc::new));
        }
        self.texts[path].clone()
    }

    fn field(&self, path: &[String]) -> Option<&Value> {
        path.iter().try_fold(&self.event, |value, name| value.get(name))
    }
}

/// The name by which a user's rules know them in a room, given their member event.
pub fn display_name(user: &UserId, member: Option<&Event>) -> String {
    let name = member.and_then(|event| event.content.get("displayname").text());
    name.as_deref().unwrap_or(user.localpart()).to_owned()
}
