//! A host and a guest do one random thing after another, and both sync after each.
//!
//! Nothing else happens to them, so the judge knows each answer in full, whatever its filter. An
//! attempt that may land late ends the transcript, and new accounts begin the next.

use std::time::Duration;

use halyard_sim::{Device, Method, escape};
use itertools::Itertools;
use rand::{Rng, RngExt, seq::IndexedRandom};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{
    Admin,
    caller::{Caller, Request},
    room_settings,
};
use crate::record::{
    Act, INVITE, JOIN, KNOCK, Key, LEAVE, MEMBER, MESSAGE, Micros, PRIVATE_RECEIPT, Place, SECOND,
    Span, Transcript, View,
};

const ACTS: usize = 40;
const VISIBILITIES: [&str; 3] = ["joined", "invited", "shared"];
pub const BRIEF_TYPING: Micros = SECOND;
/// For a worker's timer to fire.
pub const LAPSE_MARGIN: Micros = SECOND / 2;
/// Longer than the bound on waking, and shorter than a silence.
const PARKED_MS: u64 = 3000;

struct Meeting {
    caller: Caller,
    host: Device,
    guest: Device,
    transcript: Transcript,
}

/// A write, and what it must show as.
struct Deed {
    place: Place,
    event: Value,
    request: Request,
    /// Whether a late copy of it is recognised.
    has_id: bool,
}

pub async fn transcripts(mut caller: Caller, admin: Admin, seed: u64) {
    while caller.pause(100).await {
        let Some(mut meeting) = Meeting::open(caller.another(), &admin, seed).await else { return };
        meeting.hold().await;
        caller.run.record().transcripts.push(meeting.transcript);
    }
}

impl Meeting {
    async fn open(mut caller: Caller, admin: &Admin, seed: u64) -> Option<Self> {
        caller.restlessness = 0.5;
        let host = admin.newcomer(&mut caller, seed).await?;
        let guest = admin.newcomer(&mut caller, seed).await?;
        let visibility = *VISIBILITIES.choose(&mut caller.rng)?;
        let settings =
            room_settings(["10", "11", "12"].choose(&mut caller.rng)?, visibility, KNOCK);
        caller.device = host.clone();
        let created = caller.write(Method::POST, "/createRoom", &settings).await;
        let transcript = Transcript {
            room: created.replies.last()?.body["room_id"].as_str()?.into(),
            host: host.user_id.clone(),
            guest: guest.user_id.clone(),
            visibility: visibility.into(),
            ..Transcript::default()
        };
        Some(Self { caller, host, guest, transcript })
    }

    async fn hold(&mut self) -> Option<()> {
        self.sync_both().await?;
        while self.transcript.acts.len() < ACTS && self.caller.pause(80).await {
            let Some(deed) = self.draw() else { continue };
            let is_brief = deed.event["timeout"] == BRIEF_TYPING / 1000;
            let is_settled = self.act(deed).await?;
            if is_brief {
                is_settled.then_some(())?;
                self.let_typing_lapse().await?;
            }
            self.sync_both().await?;
            is_settled.then_some(())?;
        }
        Some(())
    }

    /// Returns whether no copy of the write can land later.
    async fn act(&mut self, Deed { place, mut event, request, has_id }: Deed) -> Option<bool> {
        // A notice that changes nothing need not wake anybody.
        let wakes = event["type"] == MEMBER || self.is_joined() && place != Place::Typing;
        let parked = self.park(wakes);
        // A kick or an unban is refused if an earlier attempt took effect.
        let statuses: &[u16] = if event["type"] == MEMBER { &[200, 403] } else { &[200] };
        let write = async {
            self.caller.pause(10).await;
            self.caller.demand(&request, statuses).await
        };
        let (written, parked) = tokio::join!(write, parked);
        event["event_id"] = written.replies.last()?.body["event_id"].clone();
        self.transcript.acts.push(Act { place, event, span: written.span });
        self.transcript.views.extend(parked);
        Some(has_id || written.doubtful == 0)
    }

    async fn let_typing_lapse(&mut self) -> Option<()> {
        let typed = self.transcript.acts.last()?.span;
        self.view(self.guest.clone(), json!({}), self.newest(&self.transcript.guest)).await?;
        let is_shown = self.caller.run.now() + LAPSE_MARGIN < typed.start + BRIEF_TYPING;
        let parked = self.park(is_shown).await;
        let span = Span {
            start: typed.start + BRIEF_TYPING,
            end: typed.end + BRIEF_TYPING + LAPSE_MARGIN,
        };
        sleep(Duration::from_micros(span.end.saturating_sub(self.caller.run.now()))).await;
        let event = json!({"type": "m.typing", "content": {"user_ids": []}});
        self.transcript.acts.push(Act { place: Place::Typing, event, span });
        self.transcript.views.extend(parked);
        Some(())
    }

    /// The guest's poll, for the next act to wake.
    fn park(&mut self, is_wanted: bool) -> impl Future<Output = Option<View>> + use<> {
        let (mut caller, since) = (self.caller.another(), self.newest(&self.transcript.guest));
        let (token, awaits) = (self.token(since), Some(self.transcript.acts.len()));
        caller.device = self.guest.clone();
        async move {
            is_wanted.then_some(())?;
            let view = sync(&mut caller, &format!("timeout={PARKED_MS}{token}")).await?;
            Some(View { since, awaits, ..view })
        }
    }

    /// Each syncs from its newest token without a filter, and from any token with a random one.
    async fn sync_both(&mut self) -> Option<()> {
        for device in [self.guest.clone(), self.host.clone()] {
            let own = self.transcript.views.iter().positions(|view| view.user == device.user_id);
            let earlier = own.map(Some).chain([None]).collect_vec();
            let (newest, rng) = (self.newest(&device.user_id), &mut self.caller.rng);
            let (since, filter) = (*earlier.choose(rng)?, random_filter(&self.transcript, rng));
            self.view(device.clone(), filter, since).await?;
            self.view(device, json!({}), newest).await?;
        }
        Some(())
    }

    async fn view(&mut self, device: Device, filter: Value, since: Option<usize>) -> Option<()> {
        let mut named = filter.to_string();
        self.caller.device = device;
        if self.caller.rng.random_bool(0.05) {
            let path = format!("/user/{}/filter", escape(&self.caller.device.user_id));
            let uploaded = self.caller.write(Method::POST, &path, &filter).await;
            named = uploaded.replies.last()?.body["filter_id"].as_str()?.into();
        }
        let query = format!("filter={}{}", escape(&named), self.token(since));
        let view = sync(&mut self.caller, &query).await?;
        self.transcript.views.push(View { filter, since, ..view });
        Some(())
    }

    fn newest(&self, user: &str) -> Option<usize> {
        self.transcript.views.iter().rposition(|view| view.user == user)
    }

    fn token(&self, since: Option<usize>) -> String {
        let token = since.and_then(|view| self.transcript.views[view].body["next_batch"].as_str());
        token.map(|token| format!("&since={}", escape(token))).unwrap_or_default()
    }

    fn is_joined(&self) -> bool {
        self.transcript.membership(&self.transcript.guest, self.transcript.acts.len()) == JOIN
    }

    /// Gives nothing if what it drew cannot be done now.
    fn draw(&mut self) -> Option<Deed> {
        let (label, is_joined) = (self.caller.run.label(), self.is_joined());
        match self.caller.rng.random_range(0..20) {
            0 => self.move_guest(&label),
            1..7 => self.message(&self.host.clone(), &label),
            7..9 => self.redaction(&label),
            9..11 => self.state(&label),
            _ if !is_joined => self.move_guest(&label),
            11 => self.message(&self.guest.clone(), &label),
            12..16 => self.receipt(),
            16..18 => self.typing(),
            _ => self.account_data(&label),
        }
    }

    fn deed(&self, by: &Device, place: Place, mut event: Value, path: &str, body: &Value) -> Deed {
        let is_post = event["type"] == MEMBER || place == Place::Receipt;
        let method = if is_post { Method::POST } else { Method::PUT };
        let path = path.replace("ROOM", &escape(&self.transcript.room));
        let has_id = place == Place::Timeline && event["state_key"].is_null();
        event["sender"] = json!(by.user_id);
        Deed { place, event, request: Request::new(by, method, &path, Some(body)), has_id }
    }

    fn move_guest(&mut self, label: &str) -> Option<Deed> {
        let verbs: &[&str] =
            match self.transcript.membership(&self.transcript.guest, self.transcript.acts.len()) {
                LEAVE => &[KNOCK, KNOCK, INVITE, INVITE, "ban"],
                KNOCK => &[INVITE, INVITE, INVITE, LEAVE, "kick"],
                INVITE => &[JOIN, JOIN, JOIN, JOIN, LEAVE, "kick"],
                JOIN => &[LEAVE, "kick", "ban"],
                _ => &["unban"],
            };
        let verb = *verbs.choose(&mut self.caller.rng)?;
        let membership = if ["kick", "unban"].contains(&verb) { LEAVE } else { verb };
        let by = if [KNOCK, JOIN, LEAVE].contains(&verb) { &self.guest } else { &self.host };
        let path = if verb == KNOCK { "/knock/ROOM".into() } else { format!("/rooms/ROOM/{verb}") };
        let content = json!({"membership": membership, "reason": label});
        let event = json!({"type": MEMBER, "state_key": self.transcript.guest, "content": content});
        let body = json!({"user_id": self.transcript.guest, "reason": label});
        Some(self.deed(by, Place::Timeline, event, &path, &body))
    }

    fn message(&mut self, by: &Device, label: &str) -> Option<Deed> {
        let rng = &mut self.caller.rng;
        let mentions =
            [json!({}), json!({"user_ids": [self.transcript.guest]}), json!({"room": true})];
        let mut content = json!({"msgtype": "m.text", "body": "", "reason": label});
        let kind = if rng.random_bool(0.8) { MESSAGE } else { "org.halyard.aside" };
        if kind == MESSAGE {
            content["m.mentions"] = mentions.choose(rng)?.clone();
        }
        if rng.random_bool(0.3) {
            content["url"] = json!("mxc://halyard.test/a");
        }
        let (event, path) =
            (json!({"type": kind, "content": content}), format!("/rooms/ROOM/send/{kind}/{label}"));
        Some(self.deed(by, Place::Timeline, event, &path, &content))
    }

    fn redaction(&mut self, label: &str) -> Option<Deed> {
        let acts = &self.transcript.acts;
        let messages = acts.iter().filter(|act| act.event["type"] == MESSAGE).collect_vec();
        let id = messages.choose(&mut self.caller.rng)?.event["event_id"].as_str()?;
        let (content, path) =
            (json!({"reason": label}), format!("/rooms/ROOM/redact/{}/{label}", escape(id)));
        let event = json!({"type": "m.room.redaction", "redacts": id, "content": content});
        Some(self.deed(&self.host, Place::Timeline, event, &path, &content))
    }

    fn state(&mut self, label: &str) -> Option<Deed> {
        let field = *["name", "topic"].choose(&mut self.caller.rng)?;
        let (kind, content) = (format!("m.room.{field}"), json!({field: label, "reason": label}));
        let event = json!({"type": kind, "state_key": "", "content": content});
        let path = format!("/rooms/ROOM/state/{kind}/");
        Some(self.deed(&self.host, Place::Timeline, event, &path, &content))
    }

    /// For a message that came after the guest's join and last receipt.
    fn receipt(&mut self) -> Option<Deed> {
        let recent = self.transcript.acts.iter().rev();
        let unread =
            recent.take_while(|act| act.place != Place::Receipt && act.event["type"] != MEMBER);
        let unread = unread.filter(|act| act.event["type"] == MESSAGE).collect_vec();
        let id = unread.choose(&mut self.caller.rng)?.event["event_id"].as_str()?;
        let kind = [Key::RECEIPT, PRIVATE_RECEIPT].choose(&mut self.caller.rng)?;
        let event = json!({"type": "m.receipt", "kind": kind, "reads": id});
        let path = format!("/rooms/ROOM/receipt/{kind}/{}", escape(id));
        Some(self.deed(&self.guest, Place::Receipt, event, &path, &json!({})))
    }

    /// Stops, or starts for a second or for as long as is allowed.
    fn typing(&mut self) -> Option<Deed> {
        let last = self.transcript.acts.iter().rfind(|act| act.place == Place::Typing);
        let starts = last.is_none_or(|act| act.event["content"]["user_ids"] == json!([]));
        let is_brief = starts && self.caller.rng.random_bool(0.3);
        let timeout = if is_brief { BRIEF_TYPING / 1000 } else { 120_000 };
        let content = json!({"user_ids": Vec::from_iter(starts.then_some(&self.transcript.host))});
        let event = json!({"type": "m.typing", "timeout": timeout, "content": content});
        let path = format!("/rooms/ROOM/typing/{}", escape(&self.transcript.host));
        let body = json!({"typing": starts, "timeout": timeout});
        Some(self.deed(&self.host, Place::Typing, event, &path, &body))
    }

    fn account_data(&mut self, label: &str) -> Option<Deed> {
        let places = [(Place::RoomData, "/rooms/ROOM"), (Place::AccountData, "")];
        let (place, scope) = *places.choose(&mut self.caller.rng)?;
        let path =
            format!("/user/{}{scope}/account_data/{}", escape(&self.transcript.guest), Key::STATE);
        let content = json!({"reason": label});
        let event = json!({"type": Key::STATE, "content": content});
        Some(self.deed(&self.guest, place, event, &path, &content))
    }
}

async fn sync(caller: &mut Caller, query: &str) -> Option<View> {
    let state_after = caller.rng.random();
    let path = format!("/sync?use_state_after={state_after}&{query}");
    let request = Request::new(&caller.device, Method::GET, &path, None);
    let mut asked = caller.demand(&request, &[200]).await;
    let (user, body) = (caller.device.user_id.clone(), asked.replies.pop()?.body);
    let (filter, span) = (json!({}), asked.span);
    Some(View { user, filter, state_after, since: None, awaits: None, span, body })
}

fn random_filter(Transcript { room, host, guest, .. }: &Transcript, rng: &mut impl Rng) -> Value {
    let clauses = [
        ("event_fields", json!(["type", "sender", "state_key", "event_id", "content", "unsigned"])),
        ("account_data.not_types", json!(["org.*"])),
        ("account_data.types", json!([Key::STATE])),
        ("room.rooms", json!([room])),
        ("room.rooms", json!(["!other:halyard.test"])),
        ("room.include_leave", json!(true)),
        ("room.account_data.not_types", json!([Key::STATE])),
        ("room.ephemeral.types", json!(["m.typing"])),
        ("room.ephemeral.not_types", json!(["m.typing"])),
        ("room.state.types", json!(["m.room.name", MEMBER])),
        ("room.state.not_types", json!(["m.room.n*"])),
        ("room.state.not_senders", json!([guest])),
        ("room.timeline.limit", json!(rng.random_range(1..4))),
        ("room.timeline.limit", json!(100)),
        ("room.timeline.types", json!([MESSAGE])),
        ("room.timeline.types", json!(["m.room.*"])),
        ("room.timeline.not_types", json!([MEMBER, "*.aside"])),
        ("room.timeline.senders", json!([host])),
        ("room.timeline.not_senders", json!([host])),
        ("room.timeline.contains_url", json!(rng.random::<bool>())),
        ("room.timeline.not_rooms", json!([room])),
    ];
    let mut filter = json!({});
    for (path, value) in clauses.into_iter().filter(|_| rng.random_bool(0.12)) {
        *path.split('.').fold(&mut filter, |part, name| &mut part[name]) = value;
    }
    filter
}
