//! Makes the table say what this worker's devices say.
//!
//! A user goes offline in two steps. Their holder first leaves them *vacant*, which nobody is shown, and any
//! worker that has a device of theirs then takes them. If a holder dies, the owner of the user's shard takes the
//! first step for it. So devices that move to another worker send nobody offline.
//!
//! A worker remembers a device for a while after it has moved. So a claim names the words on which it rests, and of
//! two words of one device the later counts, wherever they were said.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use halyard_model::{Format, Hint, ShardSet};
use ruma::{OwnedUserId, UserId};
use rustc_hash::FxHashSet;

use crate::{
    Local, Presence, State, Status, TICK, Ticks, WITHOUT_ROOMS_SINCE,
    clock::{Micros, SECOND},
    entry::{Change, Claim, Grounds, Hold, Rooms, Version, WorkerId},
    local::{DEVICE_LINGERS, Inner},
    table::{Entry, Table},
    ticks,
};

const VACANCY: Ticks = ticks(20);
/// If the user's devices have said `offline`. A further one at another worker takes them by then.
const SHORT_VACANCY: Ticks = ticks(3) / 2;
/// Each user is looked at once in so long, whether or not anything has happened.
const SWEEP: Ticks = ticks(2);
const ROLLS_SWEEP: Ticks = ticks(30);
/// With no tick for this long, others may have taken this worker for dead.
const PAUSE: Micros = 3 * SECOND;
/// After a pause, it hears what they have done before it writes.
const CATCH_UP: Micros = 2 * SECOND;

#[derive(Default)]
pub struct Pauses {
    last_tick: AtomicU64,
    /// When the last one ended.
    resumed: AtomicU64,
}

/// What the cluster's map says.
#[derive(Default)]
pub struct Workers {
    live: FxHashSet<WorkerId>,
    /// This worker's.
    pub(crate) shards: ShardSet,
    /// Some may need the table to list users' rooms.
    pub(crate) need_rooms: bool,
}

impl Workers {
    pub fn new<'a>(
        live: impl IntoIterator<Item = &'a str>,
        shards: ShardSet,
        format: Format,
    ) -> Self {
        let live = live.into_iter().map(WorkerId::of).collect();
        Self { live, shards, need_rooms: format < WITHOUT_ROOMS_SINCE }
    }
}

/// What a worker sees of one local user.
#[derive(Clone, Copy)]
struct Sight {
    own: WorkerId,
    /// What its devices say, if it has any.
    devices: Option<State>,
    /// All that the holder goes by has been replaced.
    is_outdated: bool,
    /// Or has been taken back.
    is_withdrawn: bool,
    state: State,
    hold: Hold,
    is_holder_live: bool,
    owns_shard: bool,
    has_vacancy_ended: bool,
}

/// What the table should say of the user.
fn decide(sight: Sight) -> (State, Hold) {
    let Sight { own, state, hold, .. } = sight;
    let is_held_elsewhere = matches!(hold, Hold::By(other) if other != own) && sight.is_holder_live;
    match sight.devices {
        Some(ours)
            if is_held_elsewhere && (ours == state || ours < state && !sight.is_outdated) =>
        {
            (state, hold)
        }
        Some(State::Offline) => (State::Offline, Hold::None),
        Some(ours) => (ours, Hold::By(own)),
        None if state == State::Offline => (state, hold),
        None if hold == Hold::Vacant(own) && sight.has_vacancy_ended => {
            (State::Offline, Hold::None)
        }
        None if hold.worker() == Some(own) || sight.is_withdrawn && matches!(hold, Hold::By(_)) => {
            (state, Hold::Vacant(own))
        }
        None if !sight.is_holder_live && sight.owns_shard => (state, Hold::Vacant(own)),
        None => (state, hold),
    }
}

impl Presence {
    /// Returns the users whose circle is needed. Each must then be [reviewed](Self::review).
    pub fn tick(&self, workers: &Workers) -> Vec<Arc<Local>> {
        let (tick, now) = (self.ticks.fetch_add(1, Relaxed) + 1, self.clock.now());
        self.change(|_| ());
        self.need_rooms.store(workers.need_rooms, Relaxed);
        let Pauses { last_tick, resumed } = &self.pauses;
        if (1..now - PAUSE).contains(&last_tick.swap(now, Relaxed)) && self.is_ready() {
            resumed.store(now, Relaxed);
        }
        if !self.is_ready() || now < resumed.load(Relaxed) + CATCH_UP {
            self.stirred.lock().clear();
            return Vec::new();
        }
        if tick.is_multiple_of(ROLLS_SWEEP) {
            self.shelves.lock().forget_unused(tick);
            self.table.write().members.forget_unlisted();
        }
        let mut locals = std::mem::take(&mut *self.stirred.lock());
        if tick.is_multiple_of(SWEEP) {
            locals.clear();
            let mut all = self.locals.lock();
            all.retain(|_, local| Arc::strong_count(local) > 1 || self.is_needed(local));
            locals.extend(all.values().cloned());
        }
        locals.retain(|local| {
            self.settle(local, workers);
            let inner = &mut *local.inner.lock();
            self.tend_view(local, inner);
            inner.review.begin()
        });
        locals
    }

    fn tend_view(&self, local: &Arc<Local>, Inner { devices, view, .. }: &mut Inner) {
        let now = self.clock.now();
        let viewings = devices.iter_mut().flat_map(|it| &mut it.viewing);
        if viewings.filter_map(|it| it.alarm.take_if(|at| *at <= now)).count() > 0 {
            self.alarmed.lock().push(local.clone());
        }
        view.iter_mut().for_each(|view| view.forget_unused(self.ticks()));
        if let Some(view) = view.take_if(|_| devices.iter().all(|it| it.viewing.is_none())) {
            view.close(local);
        }
    }

    fn is_needed(&self, local: &Local) -> bool {
        let inner = local.inner.lock();
        let is_held = || self.claim_of(&local.user).hold.worker() == Some(self.worker);
        !inner.devices.is_empty() || inner.view.is_some() || inner.review.is_owed || is_held()
    }

    pub(crate) fn claim_of(&self, user: &UserId) -> Claim {
        self.table.read().get(user).map(|entry| entry.claim.clone()).unwrap_or_default()
    }

    fn wanted(
        &self,
        local: &Arc<Local>,
        inner: &mut Inner,
        claim: &Claim,
        workers: &Workers,
    ) -> (State, Hold, Grounds) {
        let (own, now, Claim { hold, status, grounds, .. }) = (self.worker, self.ticks(), claim);
        inner.vacant_since =
            (*hold == Hold::Vacant(own)).then(|| inner.vacant_since.unwrap_or(now));
        inner.follow(claim, self.pauses.resumed.load(Relaxed));
        let withdrawals = inner.withdrawals(claim);
        let vacancy = if withdrawals.is_some() { SHORT_VACANCY } else { VACANCY };
        let next = decide(Sight {
            own,
            devices: inner.review_devices(now),
            is_outdated: inner.outdates(claim),
            is_withdrawn: withdrawals.is_some(),
            state: status.state,
            hold: *hold,
            is_holder_live: hold.worker().is_some_and(|it| workers.live.contains(&it)),
            owns_shard: workers.shards.contains(Hint::of(local.user.as_str()).shard()),
            has_vacancy_ended: inner.vacant_since.is_some_and(|since| now - since >= vacancy),
        });
        if withdrawals.is_some() && next.1 == Hold::Vacant(own) {
            self.stirred.lock().push(local.clone());
        }
        // A device that only repeats itself causes no change.
        let (ours, is_same) = (inner.words_for(next.0), next == (status.state, *hold));
        let are_listed =
            ours.iter().map(|it| it.session).eq(grounds.words.iter().map(|it| it.session));
        let words = match next.1 {
            Hold::None => Arc::default(),
            Hold::By(holder) if holder == own && !(is_same && are_listed) => ours[..].into(),
            Hold::Vacant(_) if !is_same && let Some(withdrawals) = withdrawals => withdrawals,
            _ => grounds.words.clone(),
        };
        (next.0, next.1, Grounds { words, by_hand: inner.by_hand })
    }

    /// Writes what the user's devices here say. That needs no read, so it waits for nothing.
    pub fn settle(&self, local: &Arc<Local>, workers: &Workers) {
        if local.user.server_name() != self.server_name || !self.is_ready() {
            return;
        }
        let (inner, claim) = (&mut *local.inner.lock(), self.claim_of(&local.user));
        let (state, hold, grounds) = self.wanted(local, inner, &claim, workers);
        let is_shown = state != claim.status.state;
        if is_shown || (hold, &grounds) != (claim.hold, &claim.grounds) {
            let mut active_at = claim.status.active_at;
            if is_shown && claim.status.state == State::Online {
                let has_spoken = inner.state.is_some() || inner.withdrawals(&claim).is_some();
                let absent = if has_spoken { 0 } else { DEVICE_LINGERS + VACANCY };
                active_at = Some(self.clock.now() - (TICK * absent).as_micros() as Micros);
            }
            self.write(&local.user, |claim| {
                claim.status = Status { state, active_at, message: claim.status.message.take() };
                (claim.hold, claim.grounds) = (hold, grounds);
            });
        }
        let (own, period) = (self.worker, self.period_of(&local.user));
        match claim.hold.worker() == Some(own) {
            true => inner.review.check_message(&claim.status.message),
            false => inner.review.forget_circle(),
        }
        inner.review.note_turn(is_shown, (hold == Hold::By(own)).then_some(period), workers);
    }

    /// Does nothing if `change` leaves the claim as it is.
    pub(crate) fn write(&self, user: &UserId, change: impl FnOnce(&mut Claim)) {
        self.change(|table| {
            let known = table.get(user).map(|entry| entry.claim.clone()).unwrap_or_default();
            let mut claim = known.clone();
            change(&mut claim);
            if claim != known {
                claim.version = Version(table.stamp.max(known.version.0 + 1), self.process);
                self.merge_own(table, user, claim, None);
            }
        });
    }

    pub(crate) fn merge_own(
        &self,
        table: &mut Table,
        user: &UserId,
        claim: Claim,
        rooms: Option<Rooms>,
    ) {
        table.merge(Change { user: user.into(), claim, rooms, stamp: 0 }, self.process);
    }

    /// Finds those for whom no device will ever speak, in a part of the table. Returns where the next begins.
    pub fn sweep(&self, from: usize, workers: &Workers) -> Option<usize> {
        let (mut orphans, mut silent, mut old) = <[Vec<OwnedUserId>; 3]>::default().into();
        let (table, now) = (self.table.read(), self.clock.now());
        let (entries, next) = table.stretch(from);
        for entry @ Entry { user, claim, .. } in entries {
            let is_owned = || workers.shards.contains(Hint::of(user.as_str()).shard());
            let list = match claim.hold.worker() {
                Some(holder) if holder == self.worker => &mut orphans,
                Some(holder) if !workers.live.contains(&holder) && is_owned() => &mut orphans,
                None if Self::has_gone_silent(claim, now) && is_owned() => &mut silent,
                None if table.is_forgettable(entry, now) => &mut old,
                _ => continue,
            };
            list.push(user.clone());
        }
        drop(table);
        for user in orphans {
            let local = self.local(&user);
            self.stirred.lock().push(local);
        }
        self.change(|table| {
            silent.iter().for_each(|user| self.end_silence(table, user));
            old.iter().for_each(|user| table.forget_if_due(user));
        });
        next
    }
}
