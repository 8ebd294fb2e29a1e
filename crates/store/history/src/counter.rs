//! Follows a commit's timeline, moving the room's tally and its local members' marks.

use std::collections::{BTreeSet, HashMap, HashSet};

use halyard_model::{
    Alert, Event, MEMBER, Membership, RoomCommit, StateKey, Tally, TimelineEvent, UnreadChanges,
    Urgency,
};
use halyard_partition::{Rows, THIS_COMMIT, Txn};
use ruma::{EventId, OwnedEventId, OwnedUserId, RoomId, ServerName, UserId};

use crate::{
    alerts::{self, Exception},
    events::{self, Stored},
    marks::Marks,
    notifying, state,
    timeline::{self, Relation, relation},
};

pub struct Counter<'a> {
    room: &'a RoomId,
    server_name: &'a ServerName,
    pub tally: Tally,
    marks: Marks<'a>,
    changes: UnreadChanges,
    /// Local users whom this commit makes members.
    joiners: HashSet<&'a UserId>,
    /// Of this commit's events, which are stored only once all are counted.
    relations: HashMap<OwnedEventId, Relation>,
}

impl<'a> Counter<'a> {
    pub fn new(
        txn: &mut Txn,
        server_name: &'a ServerName,
        room: &'a RoomId,
        tally: Tally,
        joiners: HashSet<&'a UserId>,
    ) -> Self {
        let mut marks = Marks::new(room);
        joiners.iter().for_each(|user| marks.join(txn, user, tally));
        let (changes, relations) = Default::default();
        Self { room, server_name, tally, marks, changes, joiners, relations }
    }

    pub fn count(&mut self, txn: &mut Txn, TimelineEvent { event, audience, .. }: &TimelineEvent) {
        let (everyone, named) = self.judge(txn, event);
        // One commit of many joins gives each a long audience.
        let hidden_from = match everyone == Urgency::Silent && named.is_empty() {
            true => BTreeSet::new(),
            false => self.members_among(txn, audience.shuts_out().cloned().collect()),
        };
        let named = &self.members_among(txn, named) - &hidden_from;
        let notifies = everyone != Urgency::Silent || !named.is_empty();
        let (sender, is_local) = (&event.sender, event.sender.server_name() == self.server_name);
        // A new name or avatar goes to all of a user's rooms, which they have not thereby read.
        let is_own_member =
            event.kind == MEMBER && event.state_key.as_deref() == Some(sender.as_str());
        // An invite to another server lands only once that has signed it, which can take days.
        let is_remote = |user: &UserId| user.server_name() != self.server_name;
        let invites_afar = event.membership == Some(Membership::Invite)
            && event.state_key.as_deref().is_some_and(|key| key.try_into().is_ok_and(is_remote));
        let speaks = is_local && !is_own_member && !invites_afar;
        let link = relation(event);
        self.relations.extend(link.clone().map(|link| (event.id.clone(), link)));
        let thread = link
            .filter(|_| notifies || speaks)
            .and_then(|link| notifying::thread(link, |id| self.relation_of(txn, id)));

        self.tally.notifying += u64::from(notifies);
        self.tally.room_mentions += u64::from(everyone == Urgency::Highlight);
        let number = self.tally.notifying;
        let is_plain = everyone == Urgency::Notify && named.is_empty() && thread.is_none();
        if notifies && !(is_plain && hidden_from.is_empty()) {
            let alert =
                Alert { number, sender: sender.clone(), thread: thread.clone(), everyone, named };
            self.raise(txn, alert, hidden_from);
        }
        if event.membership == Some(Membership::Join) && self.joiners.contains(&**sender) {
            self.marks.read_all(txn, sender, self.tally);
        } else if speaks && thread.is_some() {
            self.marks.read_thread(txn, sender, thread.as_deref(), number);
        } else if speaks {
            self.marks.read_main(txn, sender, self.tally);
        }
    }

    fn judge(&self, rows: &Rows, event: &Event) -> (Urgency, BTreeSet<OwnedUserId>) {
        let key = |kind: &str| StateKey::new(kind, "");
        notifying::judge(event, |kind| state::event_at(rows, self.room, &key(kind), THIS_COMMIT))
    }

    fn relation_of(&self, rows: &Rows, id: &EventId) -> Option<Relation> {
        let stored = || relation(&events::find(rows, self.room, id)?.shown.event);
        self.relations.get(id).cloned().or_else(stored)
    }

    fn members_among(
        &self,
        rows: &Rows,
        mut users: BTreeSet<OwnedUserId>,
    ) -> BTreeSet<OwnedUserId> {
        users.retain(|user| {
            user.server_name() == self.server_name
                && state::membership(rows, self.room, user) == Some(Membership::Join)
        });
        users
    }

    fn raise(&mut self, txn: &mut Txn, alert: Alert, hidden_from: BTreeSet<OwnedUserId>) {
        if alert.thread.is_none() && alert.everyone != Urgency::Highlight {
            alert.named.iter().for_each(|user| self.marks.mention(txn, user, alert.number));
        }
        alerts::raise(txn, self.room, &alert, &hidden_from);
        self.changes.hidden_from.extend(hidden_from);
        self.changes.raised.push(alert);
    }

    /// Call it before `redacted` is pruned.
    pub fn withdraw(&mut self, txn: &mut Txn, redacted: &Stored) {
        let Some(alert) = self.alert_of(txn, redacted) else { return };
        alerts::withdraw(txn, self.room, &alert);
        self.changes.withdrawn.push(alert);
        // Not only those whom it shuts out now: it did not count for a reader who was admitted since.
        let exceptions = redacted.shown.audience.exceptions.iter();
        self.changes.hidden_from.extend(exceptions.map(|(user, _)| user.clone()));
    }

    /// Counts an event that came pruned as it now reads, under the number that it has. It stays in the
    /// main timeline, whose marks are the ones that may have passed it.
    pub fn recount(&mut self, txn: &mut Txn, stored: &Stored, whole: &Event) {
        let Some(counted) = self.alert_of(txn, stored) else { return };
        let (everyone, named) = self.judge(txn, whole);
        let mut named = self.members_among(txn, named);
        stored.shown.audience.shuts_out().for_each(|user| _ = named.remove(user));
        let alert = Alert { everyone, named, ..counted.clone() };
        if alert != counted {
            alerts::replace(txn, self.room, &counted, &alert);
            self.changes.withdrawn.push(counted);
            self.changes.raised.push(alert);
        }
    }

    /// How a stored event is counted, if it is.
    fn alert_of(&self, rows: &Rows, stored: &Stored) -> Option<Alert> {
        let (event, number) = (&stored.shown.event, stored.tally.notifying);
        if stored.shown.backfill || event.unsigned.redacted_because.is_some() {
            return None;
        }
        let before = timeline::tally_before(rows, self.room, stored.place);
        let everyone = before.urgency_of_step_to(stored.tally);
        match alerts::get(rows, self.room, number) {
            _ if everyone == Urgency::Silent => None,
            Some(Exception { alert, .. }) => Some(alert),
            None => {
                let named = self.members_among(rows, notifying::judge(event, |_| None).1);
                Some(Alert { number, sender: event.sender.clone(), thread: None, everyone, named })
            }
        }
    }

    pub fn save(self, txn: &mut Txn, body: &mut RoomCommit) {
        body.unread = self.changes;
        self.marks.save(txn, body);
    }
}
