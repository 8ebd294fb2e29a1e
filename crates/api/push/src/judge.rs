//! Puts events to a user's push rules, and words the notifications. No IO happens here.

use std::{cell::Cell, sync::Arc};

use halyard_answer::Settings;
use halyard_budget::contain;
use halyard_model::{AccountData, Event, Json, MEMBER, Membership, Position};
use halyard_protocol::push::{Badge, StoredPusher, Surroundings};
use halyard_rules::{Effort, PUSH_RULES, PushRules, Subject, display_name};
use ruma::{OwnedRoomId, OwnedUserId, UserId, push::Action};
use serde_json::{Map, Value, json};

/// One for each scene, or `None` if that takes more than `effort`.
pub fn verdicts(scenes: &[Scene], effort: &Effort) -> Option<Vec<Verdict>> {
    let judge = |scene: &Scene| contain("push", || scene.judge(effort)).unwrap_or(Verdict::Silent);
    let verdicts = scenes.iter().map(judge).collect();
    (!effort.has_run_out()).then_some(verdicts)
}

pub enum Verdict {
    Silent,
    Notifies(Manner),
    /// A rule asks for the sender's power, which the scene lacks.
    NeedsPowers,
}

#[derive(Clone, Default)]
pub struct Manner {
    is_urgent: bool,
    tweaks: Map<String, Value>,
}

pub struct Rules {
    push_rules: PushRules,
    as_written: Option<Json>,
    pub settings: Arc<Settings>,
}

impl Rules {
    /// `settings` are made from `written`.
    pub fn new(user: &UserId, written: &[AccountData], settings: Arc<Settings>) -> Self {
        let rules = written.iter().find(|data| data.kind == PUSH_RULES).map(|data| &data.content);
        Self { push_rules: PushRules::parse(user, rules), as_written: rules.cloned(), settings }
    }

    pub fn judge_as(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
            || self.as_written == other.as_written && self.settings == other.settings
    }

    /// Whether a scene needs the user's own member event.
    pub fn has_name(&self) -> bool {
        self.push_rules.has_name()
    }
}

/// How much of a room's state comes with an event. Most pushes need none.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Known {
    Nothing,
    /// Those of the room and of the sender.
    Names,
    /// The power levels too.
    All,
}

/// An event, and its room as it was then.
#[derive(Clone)]
pub struct Sight {
    pub event: Arc<Event>,
    pub at: Position,
    joined: u32,
    pub state: Vec<Arc<Event>>,
    pub known: Known,
}

impl Sight {
    pub fn bare(event: Arc<Event>, at: Position, joined: u32) -> Self {
        Self { event, at, joined, state: Vec::new(), known: Known::Nothing }
    }

    pub fn stored(event: Arc<Event>, at: Position, around: Surroundings) -> Self {
        Self { event, at, joined: around.joined, state: around.state, known: Known::All }
    }
}

/// All that decides whether an event notifies a user.
#[derive(Clone)]
pub struct Scene {
    pub sight: Sight,
    /// The event was neither redacted nor purged up to here.
    pub read_at: Position,
    pub user: OwnedUserId,
    pub room: OwnedRoomId,
    pub rules: Arc<Rules>,
    /// The user's member event, if the rules need it.
    pub own: Option<Arc<Event>>,
}

#[derive(Clone, Default)]
pub struct Notification {
    /// `None` if it has only counts to tell.
    pub about: Option<Scene>,
    pub manner: Manner,
}

/// A pusher, with its settings taken apart.
pub struct Target {
    pub stored: StoredPusher,
    pub url: String,
    /// Its entry in `devices`, without the tweaks.
    device: Value,
    /// Not with the format `event_id_only`.
    pub needs: Known,
}

impl Target {
    pub fn new(stored: StoredPusher) -> Self {
        let mut settings: Value = stored.pusher.settings.parse().unwrap_or_default();
        let mut data = fields(settings["data"].take());
        let url = data.remove("url").as_ref().and_then(Value::as_str).unwrap_or_default().into();
        let is_brief = data.get("format").is_some_and(|it| it == "event_id_only");
        let device = json!({
            "app_id": settings["app_id"],
            "pushkey": settings["pushkey"],
            "pushkey_ts": stored.pusher.set_ts / 1000,
            "data": data,
        });
        Self { stored, url, device, needs: if is_brief { Known::Nothing } else { Known::Names } }
    }
}

impl Scene {
    fn judge(&self, effort: &Effort) -> Verdict {
        let (event, Rules { push_rules, settings, .. }) = (&*self.sight.event, &*self.rules);
        let invites = event.membership == Some(Membership::Invite)
            && event.state_key.as_deref() == Some(self.user.as_str());
        if settings.ignores(&event.sender) || invites && settings.ignores_invites_of(&event.sender)
        {
            return Verdict::Silent;
        }
        let (name, is_state_asked) =
            (display_name(&self.user, self.own.as_deref()), Cell::new(false));
        let state = |kind: &str| {
            is_state_asked.set(true);
            self.find(kind, "").cloned()
        };
        let mut subject = Subject::new(event, &self.room, self.sight.joined, &state, effort);
        let actions = push_rules.actions(&mut subject, &name);
        if is_state_asked.get() && self.sight.known < Known::All {
            return Verdict::NeedsPowers;
        }
        if !actions.iter().any(Action::should_notify) {
            return Verdict::Silent;
        }
        let tweaks = actions.iter().filter_map(|action| {
            let action = json!(action);
            let value = action.get("value").cloned().unwrap_or(true.into());
            Some((action["set_tweak"].as_str()?.to_owned(), value))
        });
        let is_urgent = event.kind == "m.room.encrypted"
            || actions.iter().any(|action| action.is_highlight() || action.sound().is_some());
        Verdict::Notifies(Manner { is_urgent, tweaks: tweaks.collect() })
    }

    /// What a pusher with the format `event_id_only` is not told.
    fn details(&self) -> Map<String, Value> {
        let event = &self.sight.event;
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
        fields(details)
    }

    fn find(&self, kind: &str, key: &str) -> Option<&Arc<Event>> {
        let is_it = |it: &&Arc<Event>| it.kind == kind && it.state_key.as_deref() == Some(key);
        self.sight.state.iter().find(is_it)
    }

    /// Of a room that we are not in, only the invite tells, and any state that we hold is old.
    fn content(&self, kind: &str, key: &str) -> Value {
        let stripped = self.sight.event.unsigned.stripped_state();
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
        Self::default()
    }

    /// The request to the gateway. Its scene must have what the target [needs](Target::needs).
    pub fn body(&self, target: &Target, badge: Option<Badge>) -> Json {
        let detailed = self.about.as_ref().filter(|_| target.needs > Known::Nothing);
        let mut notification = detailed.map(Scene::details).unwrap_or_default();
        let mut put = |name: &str, value: Value| notification.insert(name.into(), value);
        if let Some(Scene { sight, room, .. }) = &self.about {
            put("event_id", sight.event.id.as_str().into());
            put("room_id", room.as_str().into());
        }
        put("prio", if self.manner.is_urgent { "high" } else { "low" }.into());
        if let Some(Badge { unread, missed_calls }) = badge {
            // The spec would omit any zero, but gateways clear a badge only for one that they are told.
            let missed_calls = (missed_calls > 0).then_some(missed_calls);
            put("counts", fields(json!({ "unread": unread, "missed_calls": missed_calls })).into());
        }
        let mut device = target.device.clone();
        device["tweaks"] = self.manner.tweaks.clone().into();
        put("devices", vec![device].into());
        Json::of(&Map::from_iter([("notification".into(), notification.into())]))
    }
}

/// An object's fields that are not null.
fn fields(object: Value) -> Map<String, Value> {
    let Value::Object(mut fields) = object else { return Map::new() };
    fields.retain(|_, value| !value.is_null());
    fields
}
