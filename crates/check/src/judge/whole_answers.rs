//! Judges a transcript's answers in full, by `docs/sync.md` and the specification.
//!
//! A token stands for some number of acts. If an act was under way while it was issued, either
//! number will do.

use std::{
    iter::successors,
    ops::{Range, RangeInclusive},
};

use itertools::{Itertools, iproduct};
use serde_json::{Value, json};

use super::{
    Promise::{self, Exact, Fresh, Ordered, Private},
    Verdict,
    filters::{admits, admits_room},
};
use crate::record::{
    INVITE, JOIN, LEAVE, MESSAGE, PRIVATE_RECEIPT, Place, Record, Span, Transcript, View, events,
    fields,
};

const DEFAULT_LIMIT: u64 = 10;

type Finding = Result<(), (Promise, String)>;

macro_rules! require {
    ($holds:expr, $promise:expr, $($evidence:tt)*) => {
        if !$holds {
            return Err(($promise, format!($($evidence)*)));
        }
    };
}

pub fn judge(record: &Record, transcript: &Transcript, verdict: &mut Verdict) {
    // The polling readers' resets are judged, and these follow no other rules.
    let views = transcript.views.iter().enumerate();
    for (index, view) in views.filter(|(_, view)| view.body["org.halyard.reset"] != true) {
        let sinces = match view.since {
            Some(since) => counts(transcript, transcript.views[since].span).map(Some).collect(),
            None => vec![None],
        };
        let scenes = iproduct!(sinces, counts(transcript, view.span));
        let scenes = scenes.filter(|&(since, upto)| since <= Some(upto));
        let findings =
            scenes.map(|(since, upto)| Scene { record, transcript, view, since, upto }.judge());
        if let Some(Err((promise, evidence))) = findings.reduce(Finding::or) {
            verdict.broken(promise, format!("view {index} of {}: {evidence}", transcript.room));
        }
    }
}

/// How many acts a token of this time can stand for.
fn counts(transcript: &Transcript, span: Span) -> RangeInclusive<usize> {
    let acknowledged = transcript.acts.partition_point(|act| act.span.end < span.start);
    acknowledged..=transcript.acts.iter().take_while(|act| act.span.start <= span.end).count()
}

/// An answer, and a guess at what its two tokens stand for. Acts go by their index.
struct Scene<'a> {
    record: &'a Record,
    transcript: &'a Transcript,
    view: &'a View,
    since: Option<usize>,
    upto: usize,
}

impl Scene<'_> {
    fn judge(&self) -> Finding {
        self.device_lists()?;
        let View { body, filter, .. } = self.view;
        self.account_data(Place::AccountData, self.news(), body, filter)?;
        self.section()?;
        if !admits_room(&filter["room"], &self.transcript.room) {
            return Ok(());
        }
        match self.now() {
            JOIN => {
                self.timeline()?;
                self.state()?;
                self.account_data(Place::RoomData, self.owed(), self.part(), &filter["room"])?;
                self.receipts()?;
                self.typing()?;
                self.unread()
            }
            _ if self.part().is_null() => Ok(()),
            LEAVE => self.timeline().and(self.state()),
            _ => self.stripped_state(),
        }
    }

    fn event(&self, act: usize) -> &Value {
        &self.transcript.acts[act].event
    }

    fn acts(&self, place: Place, range: Range<usize>) -> impl DoubleEndedIterator<Item = usize> {
        range.filter(move |&act| self.transcript.acts[act].place == place)
    }

    fn membership(&self, count: usize) -> &str {
        self.transcript.membership(&self.view.user, count)
    }

    /// The section that the room belongs in.
    fn now(&self) -> &str {
        Some(self.membership(self.upto)).filter(|&now| now != "ban").unwrap_or(LEAVE)
    }

    fn was_joined(&self) -> bool {
        self.since.is_some_and(|since| self.membership(since) == JOIN)
    }

    fn news(&self) -> Range<usize> {
        self.since.unwrap_or(0)..self.upto
    }

    /// A room that is new to the client comes whole.
    fn owed(&self) -> Range<usize> {
        if self.was_joined() { self.news() } else { 0..self.upto }
    }

    /// The last change of the user's own membership between the tokens.
    fn moved(&self) -> Option<usize> {
        self.news().rfind(|&act| self.event(act)["state_key"] == self.view.user)
    }

    fn part(&self) -> &Value {
        &self.view.body["rooms"][self.now()][&self.transcript.room]
    }

    fn admits(&self, part: &str, event: &Value) -> bool {
        admits(&self.view.filter["room"][part], &self.transcript.room, event)
    }

    /// The act behind an event. Those that made the room have none.
    fn act_of(&self, event: &Value) -> Option<usize> {
        let same = |act, pointer| {
            event.pointer(pointer).is_some_and(|own| self.event(act).pointer(pointer) == Some(own))
        };
        (0..self.transcript.acts.len())
            .find(|&act| same(act, "/content/reason") || same(act, "/event_id"))
    }

    fn is_redacted(&self, act: usize) -> bool {
        let id = self.event(act)["event_id"].as_str();
        id.is_some_and(|id| (act..self.upto).any(|later| self.event(later)["redacts"] == id))
    }

    fn section(&self) -> Finding {
        let View { user, filter, body, .. } = self.view;
        let (now, moved) = (self.now(), self.moved());
        let is_due = match now {
            JOIN => !self.was_joined(),
            LEAVE if self.since.is_none() => {
                moved.is_some() && filter["room"]["include_leave"] == true
            }
            _ => moved.is_some(),
        };
        // An initial sync may tell of a removal unasked.
        let was_removed = moved.is_some_and(|act| self.event(act)["sender"] != *user);
        let is_admitted = admits_room(&filter["room"], &self.transcript.room);
        let is_allowed = is_admitted && (is_due || was_removed || now == JOIN);
        for (section, rooms) in fields(&body["rooms"]) {
            let is_listed = !rooms[&self.transcript.room].is_null();
            require!(!is_listed || is_allowed && section == now, Private, "is in `{section}`");
        }
        require!(!(is_admitted && is_due && self.part().is_null()), Fresh, "is not in `{now}`");
        Ok(())
    }

    fn stripped_state(&self) -> Finding {
        let own = self.moved().unwrap_or(0);
        let shown = events(&self.part()[format!("{}_state", self.now())]);
        let acts = shown.iter().filter_map(|event| self.act_of(event)).collect_vec();
        let name = (0..own).rfind(|&act| self.event(act)["type"] == "m.room.name");
        require!(acts.iter().all(|&act| act <= own), Private, "stripped state of later: {acts:?}");
        require!(acts.contains(&own), Exact, "the stripped state lacks the user's own event");
        require!(name.is_none_or(|name| acts.contains(&name)), Exact, "it lacks name {name:?}");
        for kind in ["m.room.create", "m.room.join_rules", "m.room.encryption"] {
            require!(shown.iter().any(|event| event["type"] == kind), Exact, "it lacks {kind}");
        }
        require!(self.part()["timeline"].is_null(), Private, "a timeline for an outsider");
        Ok(())
    }

    fn may_see(&self, act: usize) -> bool {
        let joins_later = || (act..=self.upto).any(|count| self.membership(count) == JOIN);
        self.event(act)["state_key"] == self.view.user
            || self.membership(act) == JOIN
            || self.transcript.visibility == "invited" && self.membership(act) == INVITE
            || self.transcript.visibility == "shared" && joins_later()
    }

    fn timeline(&self) -> Finding {
        let timeline = &self.part()["timeline"];
        for event in events(timeline) {
            require!(self.admits("timeline", event), Private, "the filter excludes {event}");
            self.act_of(event).map_or(Ok(()), |act| self.rendering(act, event))?;
        }
        let shown = events(timeline).iter().filter_map(|event| self.act_of(event)).collect_vec();
        require!(shown.is_sorted_by(|a, b| a < b), Ordered, "the timeline is {shown:?}");

        let limit = self.view.filter["room"]["timeline"]["limit"].as_u64();
        let limit = limit.unwrap_or(DEFAULT_LIMIT) as usize;
        require!(events(timeline).len() <= limit, Private, "more events than {limit}");
        let is_wanted = |&act: &usize| {
            let mut event = self.event(act).clone();
            if self.is_redacted(act) {
                event["content"].take();
            }
            self.membership(act) == JOIN && self.admits("timeline", &event)
        };
        let mut due = self.acts(Place::Timeline, self.news()).filter(is_wanted).collect_vec();
        let is_limited = timeline["limited"] == true;
        if self.was_joined() && self.moved().is_none() {
            require!(is_limited == (due.len() > limit), Exact, "{due:?}, limited: {is_limited}");
            due.drain(..due.len().saturating_sub(limit));
            require!(shown.iter().all(|act| due.contains(act)), Exact, "{shown:?}, not {due:?}");
        } else if is_limited || self.now() == LEAVE && !self.was_joined() {
            return Ok(());
        }
        // The classic dialect may move state out of the timeline.
        due.retain(|&act| self.view.state_after || self.event(act)["state_key"].is_null());
        require!(due.iter().all(|act| shown.contains(act)), Fresh, "{shown:?}, not {due:?}");
        Ok(())
    }

    fn rendering(&self, act: usize, event: &Value) -> Finding {
        require!(act < self.upto && self.may_see(act), Private, "shows {event}");
        let (is_redacted, unsigned) = (self.is_redacted(act), &event["unsigned"]);
        require!(!is_redacted || event["content"] == json!({}), Private, "not redacted: {event}");
        require!(is_redacted != unsigned["redacted_because"].is_null(), Exact, "shows {event}");
        let is_own = event["sender"] == self.view.user;
        require!(is_own || unsigned["transaction_id"].is_null(), Private, "shows {event}");
        let is_cut = !self.view.filter["event_fields"].is_null();
        require!(is_cut == event["origin_server_ts"].is_null(), Private, "the fields of {event}");
        Ok(())
    }

    /// One who has left is owed the state as of leaving, and their own newest membership.
    fn state(&self) -> Finding {
        let (part, View { user, state_after, .. }) = (self.part(), self.view);
        let section = events(&part[if *state_after { "state_after" } else { "state" }]);
        let until = (0..=self.upto).rfind(|&count| self.membership(count) == JOIN).unwrap_or(0);
        for event in section {
            let is_late = self.act_of(event).is_some_and(|act| act >= until);
            require!(self.admits("state", event), Private, "the filter excludes {event}");
            require!(!is_late || event["state_key"] == *user, Private, "state of later: {event}");
        }
        let timeline = if *state_after { &[] } else { events(&part["timeline"]) };
        let key = |event: &Value| (event["type"].clone(), event["state_key"].clone());
        let is_owed = self.was_joined() || self.now() == JOIN;
        let changes = (self.owed().start..until).filter(|_| is_owed).chain(self.moved());
        let changes = changes.filter(|&act| !self.event(act)["state_key"].is_null());
        for act in changes.rev().unique_by(|&act| key(self.event(act))) {
            let current = self.event(act);
            let held = section.iter().chain(timeline).rfind(|event| key(event) == key(current));
            let is_held = held.and_then(|event| self.act_of(event)) == Some(act);
            require!(is_held || !self.admits("state", current), Exact, "lacks state {current}");
        }
        Ok(())
    }

    /// `holder` and `filter` are the answer and the filter, or their parts for the room.
    fn account_data(
        &self,
        place: Place,
        owed: Range<usize>,
        holder: &Value,
        filter: &Value,
    ) -> Finding {
        let is_admitted = |event| admits(&filter["account_data"], &self.transcript.room, event);
        let shown = events(&holder["account_data"]);
        require!(shown.iter().all(is_admitted), Private, "the filter excludes some of {shown:?}");
        let newest = |range| self.acts(place, range).next_back();
        let due = newest(owed).filter(|&act| is_admitted(self.event(act)));
        let shown = shown.iter().find_map(|event| self.act_of(event));
        if self.view.user == self.transcript.host {
            require!(shown.is_none(), Private, "shows the guest's account data");
        } else if shown.or(due).is_some() {
            require!(shown == newest(0..self.upto), Fresh, "account data {shown:?}, not {due:?}");
        }
        Ok(())
    }

    fn ephemeral(&self, kind: &str) -> Result<Option<&Value>, (Promise, String)> {
        let shown = events(&self.part()["ephemeral"]).iter().find(|event| event["type"] == kind);
        require!(shown.is_none_or(|e| self.admits("ephemeral", e)), Private, "shows {kind}");
        Ok(shown.map(|event| &event["content"]))
    }

    fn receipts(&self) -> Finding {
        let shown = self.ephemeral("m.receipt")?.unwrap_or(&Value::Null);
        let is_host = self.view.user == self.transcript.host;
        let leaks = is_host && fields(shown).any(|(_, kinds)| !kinds[PRIVATE_RECEIPT].is_null());
        require!(!leaks, Private, "shows a private receipt");
        let receipts = self.acts(Place::Receipt, self.owed()).rev().map(|act| self.event(act));
        for receipt in receipts.unique_by(|receipt| &receipt["kind"]) {
            let [id, kind] = ["reads", "kind"].map(|field| receipt[field].as_str().unwrap_or(""));
            let is_due = self.admits("ephemeral", receipt) && !(is_host && kind == PRIVATE_RECEIPT);
            require!(!is_due || !shown[id][kind].is_null(), Fresh, "lacks {receipt}");
        }
        Ok(())
    }

    /// A worker that restarts forgets notices, so during faults it must only not invent one.
    fn typing(&self) -> Finding {
        let last = |count| self.acts(Place::Typing, 0..count).next_back();
        let is_typing = |content: &Value| content["user_ids"] != json!([]);
        let typed = |count| last(count).is_some_and(|act| is_typing(&self.event(act)["content"]));
        let (shown, now) = (self.ephemeral("m.typing")?.map(is_typing), typed(self.upto));
        require!(now || shown != Some(true), Fresh, "shows a typing notice that has ended");
        let Some(act) = last(self.owed().start).or(last(self.upto)) else { return Ok(()) };
        let span = Span { start: self.transcript.acts[act].span.start, end: self.view.span.end };
        let is_judged = self.record.is_calm(span) && self.admits("ephemeral", self.event(act));
        // What an earlier filter kept back is not owed to a wider one, here as everywhere.
        let is_unchanged =
            self.part().is_null() && self.acts(Place::Typing, self.owed()).next().is_none();
        let held = shown
            .unwrap_or(typed(self.owed().start) && (is_unchanged || !self.was_kept_from_typing()));
        require!(!is_judged || held == now, Fresh, "holds typing: {held}");
        Ok(())
    }

    /// Whether the client shows nobody typing, and the filter of the answer that gave its token
    /// kept any notice from it.
    fn was_kept_from_typing(&self) -> bool {
        let (room, views) = (&self.transcript.room, &self.transcript.views);
        let earlier = |view: &View| Some(&views[view.since?]);
        let hides = |View { filter, .. }: &View| {
            let notice = json!({"type": "m.typing"});
            !admits_room(&filter["room"], room)
                || !admits(&filter["room"]["ephemeral"], room, &notice)
        };
        let last_told = successors(earlier(self.view), |view| earlier(view)).find_map(|view| {
            let shown = events(&view.body["rooms"][JOIN][room]["ephemeral"]);
            shown.iter().find(|event| event["type"] == "m.typing")
        });
        earlier(self.view).is_some_and(hides)
            && last_told.is_none_or(|told| told["content"]["user_ids"] == json!([]))
    }

    /// Notifications and highlights. Sending an event reads all before it.
    fn counts(&self, upto: usize) -> [usize; 2] {
        let guest = json!(self.transcript.guest);
        let sent =
            self.acts(Place::Timeline, 0..upto).rfind(|&act| self.event(act)["sender"] == guest);
        let receipt = self.acts(Place::Receipt, 0..upto).next_back();
        let mark = sent.max(
            receipt.and_then(|act| self.act_of(&json!({"event_id": self.event(act)["reads"]}))),
        );
        let unread = (mark.map_or(0, |mark| mark + 1)..upto)
            .filter(|&act| self.event(act)["type"] == MESSAGE)
            .filter(|&act| !Self { upto, ..*self }.is_redacted(act));
        let highlights = unread.clone().filter(|&act| {
            let mentions = &self.event(act)["content"]["m.mentions"];
            mentions["room"] == true || mentions["user_ids"][0] == guest
        });
        [unread.count(), highlights.count()]
    }

    fn unread(&self) -> Finding {
        if self.view.user == self.transcript.host {
            return Ok(());
        }
        let (shown, due) = (&self.part()["unread_notifications"], self.counts(self.upto));
        if shown.is_null() {
            let is_same = self.was_joined() && self.counts(self.news().start) == due;
            require!(is_same, Fresh, "lacks the counts {due:?}");
        } else {
            let counts = json!([shown["notification_count"], shown["highlight_count"]]);
            require!(counts == json!(due), Exact, "unread is {counts}, not {due:?}");
        }
        Ok(())
    }

    /// The host tracks a guest who is joined or invited, and a joined guest tracks the host.
    fn device_lists(&self) -> Finding {
        let (Some(since), Transcript { host, guest, .. }) = (self.since, self.transcript) else {
            return Ok(());
        };
        let other = if self.view.user == *host { guest } else { host };
        let tracks = |count| match self.transcript.membership(guest, count) {
            JOIN => Some(true),
            INVITE => (other == guest).then_some(true),
            _ => Some(false),
        };
        let lists = |list: &str| {
            self.view.body["device_lists"][list]
                .as_array()
                .is_some_and(|l| l.contains(&json!(other)))
        };
        match (tracks(since), tracks(self.upto)) {
            (Some(true), Some(false)) => require!(lists("left"), Fresh, "{other} has not `left`"),
            (Some(false) | None, Some(true)) => {
                require!(lists("changed"), Fresh, "{other} has not `changed`")
            }
            _ => {}
        }
        require!(tracks(self.upto) != Some(true) || !lists("left"), Exact, "{other} has `left`");
        Ok(())
    }
}
