//! What other servers say of their users. It waits here until the user's rooms have been read.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Bound::{Excluded, Unbounded},
};

use ruma::{OwnedServerName, OwnedUserId, UserId};

use crate::{
    Circle, Presence, State, Status,
    clock::{Micros, SECOND},
    entry::{Claim, Hold, Rooms, Version},
    table::Table,
};

/// Synapse repeats itself every 25 minutes.
const SILENCE: Micros = 35 * 60 * SECOND;
/// Nothing tells of a remote user who leaves a room, so a repeat has their rooms read again after this long.
const ROOMS_TRUSTED_FOR: Micros = 10 * 60 * SECOND;
const MOST_WAITING_A_SERVER: usize = 5000;
const MOST_WAITING: usize = 50_000;

/// Servers take turns, so a busy one delays only its own users.
#[derive(Default)]
pub struct Inbox {
    waiting: BTreeMap<OwnedServerName, HashMap<OwnedUserId, Claim>>,
    count: usize,
    last_served: Option<OwnedServerName>,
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
        let is_repeat = self.table.read().get(&user).is_some_and(|known| {
            known.claim.status.looks_like(&claim.status)
                && known.rooms.version.0 + ROOMS_TRUSTED_FOR > now
        });
        if is_repeat {
            // It still wins over an earlier word that waits, here or at another worker.
            return self.change(|table| self.merge_own(table, &user, claim, None));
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
        let Inbox { waiting, count, last_served } = &mut *self.inbox.lock();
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

    /// A stranger is not taken in, nor anyone while the table is nearly full.
    pub fn take_received(&self, Received { user, claim }: Received, circle: &Circle) {
        let keys = self.keys_of(&user, &circle.small_rooms());
        self.change(|table| {
            let known = table.get(&user).map(|entry| &entry.rooms);
            if known.is_some() || !(circle.rooms.is_empty() || table.is_crowded()) {
                let version = Version(table.stamp, self.process);
                let rooms = known.unwrap_or(&Rooms::default()).then(version, keys);
                self.merge_own(table, &user, claim, Some(rooms));
            }
        });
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
