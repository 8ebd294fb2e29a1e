//! Follows a commit's timeline: describes each event once for all members, and moves the room's
//! tally and its senders' marks.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    num::NonZeroU64,
};

use halyard_model::{
    Alert, Event, MEMBER, Membership, Reach, RoomCommit, RoomTotals, Tally, Thread, TimelineEvent,
    Traits, UnreadChanges,
};
use halyard_partition::{Rows, Txn};
use ruma::{EventId, OwnedEventId, OwnedUserId, RoomId, ServerName, UserId};

use crate::{
    alerts,
    events::{self, Stored},
    labels::Label,
    marks::Marks,
    state,
    timeline::{self, Relation, THREAD, relation},
    watches::{self, Search},
};

/// As the spec recommends.
const RELATIONS_FOLLOWED: usize = 3;

pub struct Counter<'a> {
    room: &'a RoomId,
    server_name: &'a ServerName,
    pub tally: Tally,
    /// See [`RoomTotals::calls_before`].
    pub calls_before: Option<NonZeroU64>,
    joined: u32,
    search: Search<'a>,
    marks: Marks<'a>,
    changes: UnreadChanges,
    /// Local users whom this commit makes members.
    joiners: HashSet<&'a UserId>,
    /// Of this commit's events, which are stored only once all are counted.
    relations: HashMap<OwnedEventId, Relation>,
}

impl<'a> Counter<'a> {
    /// `totals` has the tally from before the commit, and the members from after it.
    pub fn new(
        txn: &mut Txn,
        server_name: &'a ServerName,
        room: &'a RoomId,
        RoomTotals { tally, joined, calls_before, .. }: RoomTotals,
        search: Search<'a>,
        joiners: HashSet<&'a UserId>,
    ) -> Self {
        let mut marks = Marks::new(room);
        joiners.iter().for_each(|user| marks.join(txn, user, tally));
        let (changes, relations) = Default::default();
        // Any alert from before format 7 may be a call.
        let calls_before = calls_before.or(NonZeroU64::new(tally.notifying + 1));
        Self {
            room,
            server_name,
            tally,
            calls_before,
            joined,
            search,
            marks,
            changes,
            joiners,
            relations,
        }
    }

    pub fn count(&mut self, txn: &mut Txn, TimelineEvent { event, audience, .. }: &TimelineEvent) {
        if event.is_hidden() {
            return;
        }
        let (mut alert, may_notify) = self.describe(txn, event);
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
        let root = link.filter(|_| may_notify || speaks).and_then(|link| self.root_of(txn, link));

        if may_notify {
            self.tally.notifying += 1;
            if alert.traits.has(Traits::CALL) {
                self.calls_before = self.calls_before.and(NonZeroU64::new(alert.number + 1));
            }
            let hidden_from = audience.shuts_out().chain((!speaks).then_some(sender));
            alert.hidden_from = self.members_among(txn, hidden_from.cloned().collect());
            alert.thread = root.clone().map(|root| thread(txn, self.room, root, alert.number));
            let is_plain = Alert::plain(alert.number, event, self.joined).as_ref() == Some(&alert);
            alerts::raise(txn, self.room, &alert, is_plain);
            self.changes.raised.push(alert);
        }
        if event.membership == Some(Membership::Join) && self.joiners.contains(&**sender) {
            self.marks.read_all(txn, sender, self.tally);
        } else if speaks && root.is_some() {
            self.marks.read_thread(txn, sender, root.as_deref(), self.tally.notifying);
        } else if speaks {
            self.marks.read_main(txn, sender, self.tally);
        }
    }

    /// What the event's content makes of the next alert, and whether any member's rules may want it.
    fn describe(&self, txn: &mut Txn, event: &Event) -> (Alert, bool) {
        let state = |kind: &str| watches::state_event(txn, self.room, kind);
        let (traits, named) = halyard_rules::traits_of(event, self.joined, &state);
        let named = self.members_among(txn, named);
        let reach = match traits.may_notify() || !named.is_empty() {
            true => Reach::Alerts,
            false if traits.has(Traits::MEMBER) => Reach::All,
            false => Reach::AllButMembers,
        };
        let mut met = self.search.run(txn, self.room, self.joined, event, reach);
        // It has an alert after all, which a rule may silence.
        if reach != Reach::Alerts && !met.is_empty() {
            met.extend(self.search.run(txn, self.room, self.joined, event, Reach::Alerts));
        }
        let alert = Alert {
            number: self.tally.notifying + 1,
            sender: event.sender.clone(),
            thread: None,
            traits,
            named,
            hidden_from: BTreeSet::new(),
            watches: met.iter().filter_map(|watch| watch.id).collect(),
        };
        (alert, !traits.has(Traits::REDACTED) && (reach == Reach::Alerts || !met.is_empty()))
    }

    /// The root of the thread that an event with this relation replies in, or that what it edits or
    /// reacts to is in.
    fn root_of(&self, rows: &Rows, mut link: Relation) -> Option<OwnedEventId> {
        for _ in 1..RELATIONS_FOLLOWED {
            if link.rel_type != THREAD {
                link = self.relation_of(rows, &link.event_id)?;
            }
        }
        (link.rel_type == THREAD).then_some(link.event_id)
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

    pub fn withdraw(&mut self, txn: &mut Txn, redacted: &Stored) {
        let Some(was) = alert_of(txn, self.room, redacted) else { return };
        let (traits, named, watches) = (was.traits | Traits::REDACTED, [].into(), [].into());
        self.amend(txn, was.clone(), Alert { traits, named, watches, ..was });
    }

    /// Counts an event that came pruned as it now reads, under the number that it has. It stays in the
    /// main timeline, whose marks are the ones that may have passed it.
    pub fn recount(&mut self, txn: &mut Txn, stored: &Stored, whole: &Event) {
        if whole.is_hidden() {
            return self.withdraw(txn, stored);
        }
        let Some(was) = alert_of(txn, self.room, stored) else { return };
        let (Alert { traits, named, watches, .. }, _) = self.describe(txn, whole);
        self.amend(txn, was.clone(), Alert { traits, named, watches, ..was });
    }

    fn amend(&mut self, txn: &mut Txn, was: Alert, is: Alert) {
        if was != is {
            alerts::amend(txn, self.room, &was, &is, self.tally.notifying);
            self.changes.amended.push((was, is));
        }
    }

    /// `body` has its timeline and its totals.
    pub fn save(mut self, txn: &mut Txn, body: &mut RoomCommit) {
        let before = self.tally.notifying - self.changes.raised.len() as u64;
        if Vec::from_iter(body.plain_alerts(before)) == self.changes.raised {
            self.changes.raised = Vec::new();
        }
        body.unread = self.changes;
        self.marks.save(txn, body);
    }
}

/// For a new alert with this number.
pub fn thread(rows: &Rows, room: &RoomId, root: OwnedEventId, number: u64) -> Thread {
    Thread { first: Label::InThread(&root).first(rows, room, number).unwrap_or(number), root }
}

/// That of a stored event, if it has one.
pub fn alert_of(rows: &Rows, room: &RoomId, stored: &Stored) -> Option<Alert> {
    let number = stored.tally.notifying;
    let has_one = !stored.shown.backfill
        && timeline::tally_before(rows, room, stored.place).notifying < number;
    has_one.then(|| alerts::get(rows, room, number))?
}
