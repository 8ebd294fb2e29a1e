//! A room that this worker follows, because one of its users is joined to it, or just was.

use std::{
    collections::VecDeque,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering},
    },
};

use halyard_answer::Settings;
use halyard_model::{Position, RoomTotals};
use halyard_protocol::At;
use parking_lot::Mutex;
use ruma::{OwnedRoomId, UserId};
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use super::{
    absent::{Absent, Attendance},
    aging::Aging,
    company::Company,
    counting::{Countable, Counted, KeptCounts},
    pending::{Arrival, Pending},
    recent::{Recent, Start},
    shown_typing::TypingOutline,
    typing::{Typing, Typist},
    user::User,
};

const MOST_MEMBERS_OF_A_SMALL_ROOM: u32 = 20;
const MOST_MEMBERS_SERVED_BY_LEADER: u32 = 300;

pub struct Room {
    pub id: OwnedRoomId,
    /// Names this unbroken stretch of following. A redaction may be missed between two.
    pub serial: u64,
    state: Mutex<State>,
    settled: Notify,
    aging: Arc<Aging<Self>>,
}

struct State {
    pending: Pending,
    recent: Arc<Recent>,
    countable: Countable,
    typing: Typing,
    /// The lists that it has lately replaced, each with the position that did so. Oldest first.
    replaced: VecDeque<(Position, At<Arc<[Typist]>>)>,
    /// Its list of typists has not changed after this.
    typing_changed: Position,
    absent: Absent,
    /// By the user's serial.
    followers: FxHashMap<u64, Follower>,
    /// Those who do not [doze](User::doze), each with this room's place in their list.
    wakeful: FxHashMap<u64, (Weak<User>, u32)>,
    /// The newest record that may have changed the room, of those routed since it was followed.
    changed: Position,
    /// The last period in which the room was listed for a sweep, and in which a follower went.
    listed: u64,
    left: u64,
}

struct Follower {
    name: Arc<str>,
    /// `None` if a change may have been missed.
    counted: Option<KeptCounts>,
    /// The position of the last answer that read the room.
    answered: Position,
}

/// What one answer needs of a room, taken under one lock.
pub struct Glance {
    pub room: Arc<Room>,
    pub recent: Arc<Recent>,
    pub typing: Typing,
    pub absent: Absent,
    pub counted: Option<Counted>,
}

/// The same for [`halyard_answer::Talk`].
pub struct Talked {
    pub recent: Arc<Recent>,
    pub typing: Typing,
    pub counted: Arc<Counted>,
}

impl Room {
    pub fn new(id: OwnedRoomId, recent: Recent, aging: Arc<Aging<Self>>) -> Arc<Self> {
        static FOLLOWED: AtomicU64 = AtomicU64::new(0);
        let (pending, recent, followers) =
            (Pending::default(), Arc::new(recent), FxHashMap::default());
        Arc::new(Self {
            id,
            serial: FOLLOWED.fetch_add(1, Ordering::Relaxed),
            state: Mutex::new(State {
                pending,
                countable: Countable::new(recent.from),
                recent,
                typing: None,
                replaced: VecDeque::new(),
                typing_changed: Position(0),
                absent: Absent::default(),
                followers,
                wakeful: FxHashMap::default(),
                changed: Position(0),
                listed: 0,
                left: 0,
            }),
            settled: Notify::new(),
            aging,
        })
    }

    /// The room brings `counted` forward, or drops it if a commit since is not there.
    pub fn add_follower(&self, user: &User, counted: Option<Counted>) {
        let (name, counted) = (user.name.clone(), counted.map(KeptCounts::packed));
        let follower = Follower { name, counted, answered: Position(0) };
        self.state.lock().followers.insert(user.serial, follower);
    }

    /// From now on the follower is told of each change. Returns the newest that they were not told of.
    pub fn rouse(&self, user: &Weak<User>, serial: u64, place: u32) -> Position {
        let mut state = self.state.lock();
        state.wakeful.insert(serial, (user.clone(), place));
        state.changed
    }

    pub fn let_doze(&self, user: &User) {
        let wakeful = &mut self.state.lock().wakeful;
        wakeful.remove(&user.serial);
        wakeful.shrink_to(2 * wakeful.len());
    }

    /// Where the room stands at the last position, up to `upto`, whose bodies are all here.
    pub fn copy(&self, user: &User, upto: Position) -> (At<Start>, Option<Counted>) {
        let state = self.state.lock();
        let position = state.pending.settled_within(upto);
        let kept = state.followers.get(&user.serial).and_then(|it| it.counted.as_ref());
        let kept = kept
            .map(KeptCounts::get)
            .filter(|it| it.position <= position)
            .map(Arc::unwrap_or_clone);
        let counted = kept.and_then(|kept| state.countable.advance(kept, &user.id, position));
        (At { position, value: state.recent.start_after(position) }, counted)
    }

    pub fn remove_follower(self: &Arc<Self>, user: &User) {
        let mut state = self.state.lock();
        state.followers.remove(&user.serial);
        state.wakeful.remove(&user.serial);
        state.listed = self.aging.list(state.listed, || Arc::downgrade(self));
        state.left = state.listed;
    }

    /// Whether it has had no follower since the end of `period`.
    pub fn is_deserted_since(&self, period: u64) -> bool {
        let state = self.state.lock();
        state.followers.is_empty() && state.left <= period
    }

    pub fn count_wakeful(&self) -> usize {
        self.state.lock().wakeful.len()
    }

    /// Returns whom to tell, each with this room's place in their list.
    pub fn note_change(&self, position: Position) -> Vec<(Arc<User>, u32)> {
        let State { changed, wakeful, .. } = &mut *self.state.lock();
        *changed = position.max(*changed);
        let mut all = Vec::with_capacity(wakeful.len());
        all.extend(wakeful.values().filter_map(|(user, place)| Some((user.upgrade()?, *place))));
        all
    }

    pub fn has_many_members(&self) -> bool {
        self.joined().is_none_or(|joined| joined > MOST_MEMBERS_OF_A_SMALL_ROOM)
    }

    pub fn is_direct_chat(&self) -> bool {
        self.joined().is_some_and(|joined| joined <= 2)
    }

    /// Whether, in a large cluster, its fetches alone would hold up its partition's leader.
    pub fn is_on_many_workers(&self) -> bool {
        self.joined().is_some_and(|joined| joined > MOST_MEMBERS_SERVED_BY_LEADER)
    }

    pub fn joined(&self) -> Option<u32> {
        Some(self.state.lock().recent.totals(Position(u64::MAX))?.joined)
    }

    pub fn recent(&self) -> Arc<Recent> {
        self.state.lock().recent.clone()
    }

    /// For what was read of the time before its recent commits.
    pub fn learn(&self, at: Position, totals: RoomTotals, company: Option<Company>) {
        Arc::make_mut(&mut self.state.lock().recent).learn(at, totals, company);
    }

    /// Whom to wake.
    pub fn take_wake(&self) -> Vec<Arc<User>> {
        let state = self.state.lock();
        let mut all = Vec::with_capacity(state.wakeful.len());
        all.extend(state.wakeful.values().filter_map(|(user, _)| user.upgrade()));
        all
    }

    pub fn typing_outline(&self, upto: Position) -> TypingOutline {
        let state = self.state.lock();
        let typists = state.typing_at(upto).map_or(&[][..], |list| &list.value);
        TypingOutline {
            until: typists.iter().map(|one| one.until).max(),
            oldest_notice: typists.iter().map(|one| one.position).min(),
            changed: state.typing_changed,
        }
    }

    pub fn set_typing(self: &Arc<Self>, typing: Typing, changed: Option<Position>) {
        let mut state = self.state.lock();
        state.check_new_notices(&typing);
        if let Some(replaced) = changed.zip(std::mem::replace(&mut state.typing, typing)) {
            self.aging.reweigh(0, weight_of(&replaced.1));
            state.replaced.push_back(replaced);
            state.listed = self.aging.list(state.listed, || Arc::downgrade(self));
        }
        state.typing_changed = changed.unwrap_or(state.typing_changed);
    }

    /// For what the store said of a typist.
    pub fn learn_attendance(&self, typist: &UserId, read: At<Attendance>) {
        let State { absent, recent, .. } = &mut *self.state.lock();
        if absent.get(typist) == Attendance::Unknown {
            absent.set(typist, Attendance::now(typist, read, recent));
        }
    }

    /// Whether the user's next answer would need a store to count. `settings` are theirs, if known.
    pub fn lacks_count(&self, user: &User, settings: Option<&Settings>) -> bool {
        let fits = |counted: &Counted| {
            counted.unread.is_all_read()
                || settings.is_none_or(|own| own.counting_rules(&self.id) == counted.rules)
        };
        let State { followers, countable, .. } = &*self.state.lock();
        let follower = followers.get(&user.serial);
        follower.is_some_and(|it| {
            let counted = it.counted.as_ref().map(KeptCounts::get);
            !counted.is_some_and(|it| countable.continues(&it) && fits(&it))
        })
    }

    pub fn note_count(&self, user: &User, counted: Counted) {
        if let Some(follower) = self.state.lock().followers.get_mut(&user.serial)
            && follower
                .counted
                .as_ref()
                .is_none_or(|known| known.get().position <= counted.position)
        {
            follower.counted = Some(KeptCounts::packed(counted));
        }
    }

    pub fn expect(&self, position: Position) {
        self.state.lock().pending.expect(position);
    }

    pub fn arrive(self: &Arc<Self>, position: Position, arrival: &Arrival) {
        let mut state = self.state.lock();
        let weight = state.recent.weight;
        state.pending.arrive(position, arrival);
        while let Some((position, arrival)) = state.pending.pop() {
            match arrival {
                Arrival::Room(commit, prepared) if commit.room == self.id => {
                    if let Some(changed) = &prepared.step.state {
                        let (typists, absent) = state.typists_after(position);
                        absent.take_in(changed, typists);
                    }
                    Arc::make_mut(&mut state.recent).push(prepared, &commit.redacted);
                    if let Some(excess) = state.countable.push(position, commit) {
                        state.count_upto(excess);
                    }
                }
                Arrival::Lost => {
                    let (typists, absent) = state.typists_after(position);
                    typists.for_each(|typist| absent.set(typist, Attendance::Unknown));
                    state.recent = Arc::new(Recent::new(Start::at(position, None)));
                    state.countable = Countable::new(position);
                }
                Arrival::Room(..) | Arrival::Account(_) | Arrival::Silent => {}
            }
        }
        self.aging.reweigh(weight, state.recent.weight);
        state.listed = self.aging.list(state.listed, || Arc::downgrade(self));
        drop(state);
        self.settled.notify_waiters();
    }

    pub async fn glance(self: Arc<Self>, user: &User, upto: Position) -> Glance {
        let look = |state: &mut State| {
            let typing = (state.typing_at(upto).cloned(), state.absent.clone());
            (state.recent.clone(), typing, state.counts(user, upto))
        };
        let (recent, (typing, absent), counted) = self.when_settled(upto, look).await;
        Glance { room: self, recent, typing, absent, counted }
    }

    /// Unless something must be waited for or read, or the state or anyone's keys have changed.
    pub fn talked(&self, user: &User, (after, upto): (Position, Position)) -> Option<Talked> {
        let mut state = self.state.lock();
        (state.is_unmoved(after, upto) && state.recent.from <= after && state.absent.is_empty())
            .then_some(())?;
        let (recent, typing) = (state.recent.clone(), state.typing_at(upto).cloned());
        Some(Talked { recent, typing, counted: state.newest_counts(user, upto)? })
    }

    /// Whether it is known that neither the state nor anyone's keys changed in the range.
    pub fn is_unmoved(&self, after: Position, upto: Position) -> bool {
        self.state.lock().is_unmoved(after, upto)
    }

    /// Unless a body up to `upto` is due.
    pub fn if_settled<T>(&self, upto: Position, look: impl FnOnce(&Recent) -> T) -> Option<T> {
        let state = self.state.lock();
        state.pending.is_settled(upto).then(|| look(&state.recent))
    }

    pub async fn recent_upto(&self, upto: Position) -> Arc<Recent> {
        self.when_settled(upto, |state| state.recent.clone()).await
    }

    /// Waits for the room's bodies up to `upto`.
    async fn when_settled<T>(&self, upto: Position, look: impl FnOnce(&mut State) -> T) -> T {
        loop {
            let settled = self.settled.notified();
            if let mut state = self.state.lock()
                && state.pending.is_settled(upto)
            {
                return look(&mut state);
            }
            settled.await;
        }
    }

    /// Forgets commits up to `position`.
    pub fn trim(&self, position: Position) {
        let mut state = self.state.lock();
        state.count_upto(position);
        state.shrink_if_quiet();
        self.aging.reweigh(state.drop_typing_upto(position), 0);
        let (typists, absent) = state.typists_after(position);
        absent.keep_only(typists);
        let (weight, recent) = (state.recent.weight, &mut state.recent);
        if recent.has_commits_upto(position) {
            Arc::make_mut(recent).drop_upto(position);
        }
        self.aging.reweigh(weight, recent.weight);
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        let state = self.state.get_mut();
        self.aging.reweigh(state.recent.weight + state.drop_typing_upto(Position(u64::MAX)), 0);
    }
}

fn weight_of(list: &At<Arc<[Typist]>>) -> usize {
    64 + 2 * size_of_val(&*list.value)
}

impl State {
    fn is_unmoved(&self, after: Position, upto: Position) -> bool {
        self.pending.is_settled(upto) && self.recent.versions(upto).state_and_keys <= after
    }

    fn typing_at(&self, upto: Position) -> Option<&At<Arc<[Typist]>>> {
        let then = self.replaced.get(self.replaced.partition_point(|(ended, _)| *ended <= upto));
        then.map(|(_, list)| list).or(self.typing.as_ref()).filter(|list| list.position <= upto)
    }

    /// Everyone in a list that has stood after `position`.
    fn typists_after(
        &mut self,
        position: Position,
    ) -> (impl Iterator<Item = &UserId>, &mut Absent) {
        let first = self.replaced.partition_point(|(ended, _)| *ended <= position);
        let lists = self.replaced.range(first..).map(|(_, list)| list).chain(&self.typing);
        (lists.flat_map(|list| &*list.value).map(|typist| &*typist.user), &mut self.absent)
    }

    /// A typist may have left between the admission of their notice and its place in the log.
    fn check_new_notices(&mut self, typing: &Typing) {
        let old = self.typing.iter().flat_map(|list| &*list.value);
        let checked = old.map(|typist| typist.position).max();
        let all = typing.iter().flat_map(|list| &*list.value);
        for Typist { user, admitted, .. } in all.filter(|typist| Some(typist.position) > checked) {
            let admission = At { position: *admitted, value: Attendance::Joined };
            self.absent.set(user, Attendance::now(user, admission, &self.recent));
        }
    }

    /// Returns the weight that is freed.
    fn drop_typing_upto(&mut self, position: Position) -> usize {
        let count = self.replaced.partition_point(|(ended, _)| *ended <= position);
        let freed = self.replaced.drain(..count).map(|(_, list)| weight_of(&list)).sum();
        self.replaced.shrink_to(2 * self.replaced.len());
        freed
    }

    /// Brings every follower's counts up to `position`, so that no commit before it is needed.
    fn count_upto(&mut self, position: Position) {
        if !self.countable.has_commits_upto(position) {
            return;
        }
        for follower in self.followers.values_mut() {
            let brought_up = follower.counted.take().map(KeptCounts::open).and_then(|counted| {
                if counted.position >= position {
                    return Some(counted);
                }
                let user =
                    <&UserId>::try_from(&*follower.name).expect("a follower is named by its id");
                self.countable.advance_shared(counted, user, position)
            });
            follower.counted = brought_up.map(KeptCounts::Open);
        }
        self.countable.drop_upto(position);
    }

    fn shrink_if_quiet(&mut self) {
        if self.countable.is_empty() {
            self.pending.shrink();
            self.followers.values_mut().flat_map(|it| &mut it.counted).for_each(KeptCounts::pack);
        }
    }

    /// For an answer at the newest position, which no other is about to fall behind.
    fn newest_counts(&mut self, user: &User, upto: Position) -> Option<Arc<Counted>> {
        let kept = &mut self.followers.get_mut(&user.serial)?.counted;
        let counted = self.countable.advance_shared(kept.take()?.open(), &user.id, upto)?;
        *kept = Some(KeptCounts::Open(counted.clone()));
        Some(counted).filter(|counted| counted.position <= upto)
    }

    fn counts(&mut self, user: &User, upto: Position) -> Option<Counted> {
        let follower = self.followers.get_mut(&user.serial)?;
        // What is kept lags one answer behind, since another device may be a step slower.
        let kept_upto = std::mem::replace(&mut follower.answered, upto).min(upto);
        let kept = follower.counted.take()?.open();
        let kept = self.countable.advance_shared(kept, &user.id, kept_upto)?;
        follower.counted = Some(KeptCounts::Open(kept.clone()));
        let kept = (kept.position <= upto).then(|| Counted::clone(&kept))?;
        self.countable.advance(kept, &user.id, upto)
    }
}
