//! Puts events to a user's push rules, and words the notifications. No IO happens here.

use std::{borrow::Cow, cell::Cell, sync::Arc};

use halyard_answer::Settings;
use halyard_budget::contain;
use halyard_model::{AccountData, Event, Json, MEMBER, Membership, Part, Position, Urgency};
use halyard_protocol::push::{Badge, StoredPusher, Surroundings};
use halyard_rules::{Actions, Effort, PUSH_RULES, PushRules, Subject, display_name};
use ruma::{OwnedRoomId, OwnedUserId, UserId};

/// One for each scene, or `None` if that takes more than `effort`.
pub fn verdicts(scenes: &[Scene], effort: &Effort) -> Option<Vec<Verdict>> {
    let judge = |scene: &Scene| {
        contain("push", || scene.judge(effort)).unwrap_or_else(|_| {
            set_aside(&scene.user, Some(scene));
            Verdict::Silent
        })
    };
    let verdicts = scenes.iter().map(judge).collect();
    (!effort.has_run_out()).then_some(verdicts)
}

/// For a push whose making met a panic.
pub fn set_aside(user: &UserId, about: Option<&Scene>) {
    let (room, event) = about.map(|it| (it.room.as_str(), it.sight.event.id.as_str())).unzip();
    tracing::error!(%user, room, event, "a push met a fault, and is not sent");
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
    actions: Option<Actions>,
}

pub struct Rules {
    push_rules: PushRules,
    as_written: Option<Json>,
    pub settings: Arc<Settings>,
}

impl Rules {
    /// `settings` are made from `written`.
    pub fn new(user: &UserId, written: &[AccountData], settings: Arc<Settings>) -> Self {
        let rules = rules_among(written);
        Self { push_rules: PushRules::parse(user, rules), as_written: rules.cloned(), settings }
    }

    /// Whether [`Self::new`] would make the same.
    pub fn are(&self, written: &[AccountData], settings: &Arc<Settings>) -> bool {
        self.as_written.as_ref() == rules_among(written) && self.settings == *settings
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

fn rules_among(written: &[AccountData]) -> Option<&Json> {
    written.iter().find(|data| data.kind == PUSH_RULES).map(|data| &data.content)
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
    /// Not with the format `event_id_only`.
    pub needs: Known,
}

impl Target {
    pub fn new(stored: StoredPusher) -> Self {
        let data = stored.pusher.settings.get("data");
        let url = data.get("url").text().unwrap_or_default().into_owned();
        let is_brief = data.get("format").is_text("event_id_only");
        Self { stored, url, needs: if is_brief { Known::Nothing } else { Known::Names } }
    }

    /// Its entry in `devices`.
    fn device(&self, manner: &Manner) -> Json {
        let pusher = &self.stored.pusher;
        let data = pusher.settings.get("data").fields().filter(|(name, _)| name != "url");
        Json::object([
            ("app_id", pusher.settings.get("app_id").into()),
            ("pushkey", pusher.settings.get("pushkey").into()),
            ("pushkey_ts", Json::of(&(pusher.set_ts / 1000))),
            ("data", without_nulls(data.map(|(name, value)| (name, value.into())))),
            ("tweaks", manner.actions.as_ref().map_or_else(Json::empty_object, Actions::tweaks)),
        ])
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
        // The event is parsed whole.
        if !effort.spend(event.content.as_str().len()) {
            return Verdict::Silent;
        }
        let mut subject = Subject::new(event, &self.room, self.sight.joined, &state, effort);
        let actions = push_rules.actions(&mut subject, &name);
        if is_state_asked.get() && self.sight.known < Known::All {
            return Verdict::NeedsPowers;
        }
        let Some(actions) = actions.filter(|it| it.urgency != Urgency::Silent) else {
            return Verdict::Silent;
        };
        let is_urgent = event.kind == "m.room.encrypted"
            || actions.urgency == Urgency::Highlight
            || actions.has_sound;
        Verdict::Notifies(Manner { is_urgent, actions: Some(actions.clone()) })
    }

    /// What a pusher with the format `event_id_only` is not told.
    pub fn details(&self) -> Vec<(&'static str, Json)> {
        let event = &self.sight.event;
        let is_target =
            (event.kind == MEMBER).then(|| event.state_key.as_deref() == Some(self.user.as_str()));
        let sender = event.sender.as_str();
        vec![
            ("type", Json::of(&event.kind)),
            ("sender", Json::of(sender)),
            ("content", event.content.clone()),
            ("user_is_target", Json::of(&is_target)),
            // Not in the spec, but Sygnal words no invite for iOS without it.
            ("membership", Json::of(&event.membership.filter(|_| event.kind == MEMBER))),
            ("sender_display_name", Json::of(&self.text(MEMBER, sender, "displayname"))),
            ("room_name", Json::of(&self.text("m.room.name", "", "name"))),
            ("room_alias", Json::of(&self.text("m.room.canonical_alias", "", "alias"))),
        ]
    }

    fn find(&self, kind: &str, key: &str) -> Option<&Arc<Event>> {
        let is_it = |it: &&Arc<Event>| it.kind == kind && it.state_key.as_deref() == Some(key);
        self.sight.state.iter().find(is_it)
    }

    /// Of a room that we are not in, only the invite tells, and any state that we hold is old.
    fn text(&self, kind: &str, key: &str, field: &str) -> Option<Cow<'_, str>> {
        let stripped = self.sight.event.unsigned.stripped_state();
        let is_it = |it: &Part| it.get("type").is_text(kind) && it.get("state_key").is_text(key);
        let content = match stripped.and_then(|it| it.part().items().find(is_it)) {
            Some(event) => event.get("content"),
            None => self.find(kind, key)?.content.part(),
        };
        content.get(field).text()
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
        let mut put = |name, value| notification.push((name, value));
        if let Some(Scene { sight, room, .. }) = &self.about {
            put("event_id", Json::of(&sight.event.id));
            put("room_id", Json::of(room));
        }
        put("prio", Json::of(if self.manner.is_urgent { "high" } else { "low" }));
        if let Some(Badge { unread, missed_calls }) = badge {
            // The spec would omit any zero, but gateways clear a badge only for one that they are told.
            let missed_calls = Json::of(&(missed_calls > 0).then_some(missed_calls));
            put(
                "counts",
                without_nulls([("unread", Json::of(&unread)), ("missed_calls", missed_calls)]),
            );
        }
        put("devices", Json::array([target.device(&self.manner)]));
        Json::object([("notification", without_nulls(notification))])
    }
}

fn without_nulls(fields: impl IntoIterator<Item = (impl AsRef<str>, Json)>) -> Json {
    Json::object(fields.into_iter().filter(|(_, value)| !value.part().is_null()))
}
