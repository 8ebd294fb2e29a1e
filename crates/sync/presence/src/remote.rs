//! What other servers say of their users. That of a stranger waits here until their rooms have been read.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    ops::Bound::{Excluded, Unbounded},
    sync::atomic::Ordering::Relaxed,
};

use halyard_model::Hint;
use ruma::{OwnedServerName, OwnedUserId, UserId};

use crate::{
    Presence, State, Status,
    clock::{Micros, SECOND},
    entry::{Claim, Hold, Version},
    table::Table,
};

/// Synapse repeats itself every 25 minutes.
const SILENCE: Micros = 35 * 60 * SECOND;
/// A room's server may speak of its users before our own join is done. So strangers are looked at again, this often
/// and for this long.
const RETRIES: (Micros, Micros) = (2 * SECOND, 120 * SECOND);
const MOST_RETRIED: usize = 5000;
const MOST_WAITING_A_SERVER: usize = 5000;
const MOST_WAITING: usize = 50_000;

/// Servers take turns, so a busy one delays only its own users.
#[derive(Default)]
pub struct Inbox {
    waiting: BTreeMap<OwnedServerName, HashMap<OwnedUserId, Claim>>,
    count: usize,
    last_served: Option<OwnedServerName>,
    /// Each with when it is due.
    retried: VecDeque<(Micros, Received)>,
}

pub struct Received {
    pub user: OwnedUserId,
    claim: Claim,
}

impl Presence {
    /// The caller has checked that it comes from the user's server.
    pub fn receive(
        &self,
        user: OwnedUserId,
        state: State,
        message: Option<&str>,
        active_ago_ms: Option<u64>,
    ) {
        let now = self.clock.now();
        let active_at = active_ago_ms.and_then(|ago| now.checked_sub(ago.checked_mul(1000)?));
        let status = Status { state, message: Status::message(message), active_at };
        let claim = Claim::of_remote(Version(now, self.process), status);
        let (table, hint) = (self.table.read(), Hint::of(user.as_str()));
        let is_shown = table.members.get(hint, &user).is_some() && !table.is_crowded();
        let is_known = table.get(&user).is_some() || is_shown;
        drop(table);
        if is_known && self.is_ready() {
            // It still wins over an earlier word that waits, here or at another worker.
            return self.take_claim(&user, claim);
        }
        let Inbox { waiting, count, .. } = &mut *self.inbox.lock();
        let own = waiting.get(user.server_name());
        let is_full =
            *count >= MOST_WAITING || own.is_some_and(|it| it.len() >= MOST_WAITING_A_SERVER);
        if !is_full || own.is_some_and(|own| own.contains_key(&user)) {
            let own = waiting.entry(user.server_name().into()).or_default();
            *count += usize::from(own.insert(user, claim).is_none());
        }
    }

    pub fn next_received(&self) -> Option<Received> {
        let Inbox { waiting, count, last_served, retried } = &mut *self.inbox.lock();
        if let Some((_, received)) = retried.pop_front_if(|(due, _)| *due <= self.clock.now()) {
            return Some(received);
        }
        let after = last_served.take().map_or(Unbounded, Excluded);
        let server =
            waiting.range((after, Unbounded)).next().or(waiting.first_key_value())?.0.clone();
        let own = waiting.get_mut(&server)?;
        let (user, claim) = own.extract_if(|_, _| true).next()?;
        if own.is_empty() {
            waiting.remove(&server);
        }
        (*count, *last_served) = (*count - 1, Some(server));
        Some(Received { user, claim })
    }

    /// `is_member` says whether the user has been found joined to a room. A stranger is not taken in, nor anyone
    /// while the table is nearly full.
    pub fn take_received(&self, received: Received, is_member: bool) {
        let (now, (pause, patience)) = (self.clock.now(), RETRIES);
        let table = self.table.read();
        let is_taken = table.get(&received.user).is_some() || is_member && !table.is_crowded();
        drop(table);
        if is_taken {
            return self.take_claim(&received.user, received.claim);
        }
        let retried = &mut self.inbox.lock().retried;
        if received.claim.version.0 + patience > now && retried.len() < MOST_RETRIED {
            retried.push_back((now + pause, received));
        }
    }

    fn take_claim(&self, user: &UserId, claim: Claim) {
        self.change(|table| self.merge_own(table, user, claim, None));
        if self.need_rooms.load(Relaxed) {
            self.owe_review(&self.local(user));
        }
    }

    pub(crate) fn has_gone_silent(claim: &Claim, now: Micros) -> bool {
        claim.hold == Hold::None
            && claim.status.state > State::Offline
            && claim.version.0 + SILENCE < now
    }

    pub(crate) fn end_silence(&self, table: &mut Table, user: &UserId) {
        let Some(known) =
            table.get(user).filter(|it| Self::has_gone_silent(&it.claim, table.stamp))
        else {
            return;
        };
        let status = Status { state: State::Offline, ..known.claim.status.clone() };
        let claim = Claim::of_remote(Version(table.stamp, self.process), status);
        self.merge_own(table, user, claim, None);
    }
}
