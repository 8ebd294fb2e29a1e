//! Puts events to a user's push rules, and words the notifications. No IO happens here.

use std::sync::Arc;

use halyard_answer::Settings;
use halyard_budget::contain;
use halyard_model::{AccountData, Event, Json, MEMBER};
use halyard_protocol::push::Badge;
use halyard_rules::{Effort, PUSH_RULES, PushRules, Subject, display_name};
use ruma::{OwnedRoomId, OwnedUserId, UserId, push::Action};
use serde_json::{Map, Value, json};

/// `None` if that takes more than `effort`.
pub fn notifications(scenes: &[Scene], effort: &Effort) -> Option<Vec<Notification>> {
    let judge = |scene: &Scene| contain("push", || scene.judge(effort)).ok()?;
    let notifications = scenes.iter().filter_map(judge).collect();
    (!effort.has_run_out()).then_some(notifications)
}

pub struct Rules {
    push_rules: PushRules,
    as_written: Option<Json>,
    pub settings: Settings,
}

impl Rules {
    pub fn new(user: &UserId, written: &[AccountData]) -> Self {
        let mut settings = Settings::default();
        written.iter().for_each(|data| settings.take_in(user, data));
        let rules = written.iter().find(|data| data.kind == PUSH_RULES).map(|data| &data.content);
        Self { push_rules: PushRules::parse(user, rules), as_written: rules.cloned(), settings }
    }

    pub fn judge_as(&self, other: &Self) -> bool {
        self.as_written == other.as_written && self.settings == other.settings
    }
}

/// An event, and its room as it was then.
#[derive(Clone)]
pub struct Scene {
    pub event: Arc<Event>,
    pub user: OwnedUserId,
    pub room: OwnedRoomId,
    pub joined: u32,
    pub rules: Arc<Rules>,
    pub state: Vec<Arc<Event>>,
}

pub struct Notification {
    /// `None` if it has only counts to tell.
    pub about: Option<Scene>,
    ids: Map<String, Value>,
    /// What a pusher with the format `event_id_only` is not told.
    details: Map<String, Value>,
    tweaks: Map<String, Value>,
}

impl Scene {
    fn judge(&self, effort: &Effort) -> Option<Notification> {
        let (event, Rules { push_rules, settings, .. }) = (&*self.event, &*self.rules);
        let invites = event.membership == Some(halyard_model::Membership::Invite)
            && event.state_key.as_deref() == Some(self.user.as_str());
        if settings.ignores(&event.sender) || invites && settings.ignores_invites_of(&event.sender)
        {
            return None;
        }
        let name = display_name(&self.user, self.find(MEMBER, self.user.as_str()).map(|it| &**it));
        let state = |kind: &str| self.find(kind, "").cloned();
        let mut subject = Subject::new(event, &self.room, self.joined, &state, effort);
        let actions = push_rules.actions(&mut subject, &name);
        actions.iter().any(Action::should_notify).then(|| self.word(event, actions))
    }

    fn word(&self, event: &Event, actions: &[Action]) -> Notification {
        let tweaks = actions.iter().filter_map(|action| {
            let action = json!(action);
            let value = action.get("value").cloned().unwrap_or(true.into());
            Some((action["set_tweak"].as_str()?.to_owned(), value))
        });
        let is_urgent = event.kind == "m.room.encrypted"
            || actions.iter().any(|action| action.is_highlight() || action.sound().is_some());
        let ids = json!({
            "event_id": event.id,
            "room_id": self.room,
            "prio": if is_urgent { "high" } else { "low" },
        });
        let is_target =
            (event.kind == MEMBER).then(|| event.state_key.as_deref() == Some(self.user.as_str()));
        let mut details = json!({
            "type": event.kind,
            "sender": event.sender,
            "content": event.content.to_raw(),
            "user_is_target": is_target,
            // Not in the spec, but Sygnal words no invite for iOS without it.
            "membership": event.membership.filter(|_| event.kind == MEMBER),
            "sender_display_name": self.content(MEMBER, event.sender.as_str())["displayname"].as_str(),
            "room_name": self.content("m.room.name", "")["name"].as_str(),
        });
        details["room_alias"] = self.content("m.room.canonical_alias", "")["alias"].as_str().into();
        Notification {
            about: Some(self.clone()),
            ids: fields(ids),
            details: fields(details),
            tweaks: tweaks.collect(),
        }
    }

    fn find(&self, kind: &str, key: &str) -> Option<&Arc<Event>> {
        self.state
            .iter()
            .find(|event| event.kind == kind && event.state_key.as_deref() == Some(key))
    }

    /// Of a room that we are not in, only the invite tells, and any state that we hold is old.
    fn content(&self, kind: &str, key: &str) -> Value {
        let stripped = self.event.unsigned.stripped_state();
        let mut stripped =
            stripped.and_then(|it| it.parse::<Vec<Value>>().ok()).into_iter().flatten();
        let content = match stripped.find(|it| it["type"] == kind && it["state_key"] == key) {
            Some(mut event) => Some(event["content"].take()),
            None => self.find(kind, key).and_then(|event| event.content.parse().ok()),
        };
        content.filter(Value::is_object).unwrap_or(json!({}))
    }
}

impl Notification {
    /// One that only lowers the badge.
    pub fn of_counts() -> Self {
        let ids = fields(json!({ "prio": "low" }));
        Self { about: None, ids, details: Map::new(), tweaks: Map::new() }
    }

    /// The request to the gateway of a pusher with these settings.
    pub fn body(&self, pusher: &Value, set_ts: u64, badge: Option<Badge>) -> Value {
        let mut data = fields(pusher["data"].clone());
        data.remove("url");
        let mut notification = self.ids.clone();
        if pusher["data"]["format"] != "event_id_only" {
            notification.extend(self.details.clone());
        }
        if let Some(Badge { unread, missed_calls }) = badge {
            // The spec would omit any zero, but gateways clear a badge only for one that they are told.
            let missed_calls = (missed_calls > 0).then_some(missed_calls);
            let counts = fields(json!({ "unread": unread, "missed_calls": missed_calls }));
            notification.insert("counts".into(), counts.into());
        }
        let device = json!({
            "app_id": pusher["app_id"],
            "pushkey": pusher["pushkey"],
            "pushkey_ts": set_ts / 1000,
            "data": data,
            "tweaks": self.tweaks,
        });
        notification.insert("devices".into(), json!([device]));
        json!({ "notification": notification })
    }
}

/// An object's fields that are not null.
fn fields(object: Value) -> Map<String, Value> {
    let Value::Object(mut fields) = object else { return Map::new() };
    fields.retain(|_, value| !value.is_null());
    fields
}
