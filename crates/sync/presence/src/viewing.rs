//! What a device is told of others' presence, and when.
//!
//! News goes along with any answer. Only when it has waited does it end a poll by itself, so a device gets one
//! such answer in each wait at most, however many people come and go.

use std::{
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use halyard_model::Position;
use ruma::UserId;

use crate::{
    Local, Presence, Status, Ticks,
    clock::{Micros, SECOND},
    gossip::SLACK,
    mark::{Debt, Mark, Place, carried_over},
    members::{Member, UNKNOWN_UPTO},
    picture::{OwnRooms, Picture, Sketch, View},
    rolls::Reading,
    ticks,
};

/// With the way to the top of the tree and down again, a change then shows within 5 s.
const WAIT: Ticks = ticks(5) / 2;
/// The rest follows in the next answer.
const MOST_EVENTS: usize = 500;
/// By then most users have come back to a table that began empty, and the others may be called offline.
const TRUSTED_AFTER: Micros = 30 * SECOND;
/// A worker that has taken devices over has more urgent work. Each device adds up to as much again.
const MOVE_PAID_AFTER: Micros = 10 * SECOND;
/// A device that keeps changing workers gets so many whole pictures for that, and then one in each period.
const MOVES_PAID: (u8, Micros) = (4, 300 * SECOND);
/// A room or a message that cannot be read holds up a device's other presence for this long.
const STUCK_AFTER: Micros = 5 * SECOND;
const DAY: Micros = 86_400 * SECOND;

/// One poll of a device that wants presence.
#[derive(Clone, Copy)]
pub struct Viewer<'a> {
    pub local: &'a Arc<Local>,
    pub session: u64,
    pub mark: Option<&'a Mark>,
    /// The position of its token, or 0 if that is of a lost history.
    pub since: Position,
    /// The position of its answer.
    pub upto: Position,
    /// It asks for all that is known, whatever it holds.
    pub wants_all: bool,
    /// A hash of what decides its [`Showing`] and its limit.
    pub choice: u32,
}

/// What a device wants to hear of a user.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Showing {
    All,
    /// Only that they are offline, if it may have been told otherwise.
    Offline,
    Nothing,
}

/// What a worker remembers of a device that views. It bears only on when the device is answered.
#[derive(Default)]
pub struct Viewing {
    /// The stamp up to which it has been told.
    pub after: Micros,
    pub last_look: Ticks,
    /// What it lacks up to this stamp has waited long enough.
    due: Micros,
    /// It is to look again then, although nothing has changed.
    pub alarm: Option<Micros>,
    /// Since when its pictures have lacked a room.
    incomplete_since: Option<Micros>,
    /// Since when it has been bringing another worker's mark.
    arrived_at: Option<Micros>,
    moved_at: Option<Micros>,
    /// How many moves have been paid in a row, and when the last was.
    paid: (u8, Micros),
}

impl Viewing {
    /// After a device's last look. A poll may be parked for ten minutes.
    pub const KEPT: Ticks = ticks(660);
}

/// A device's range of stamps at this worker.
#[derive(Clone, Copy)]
struct Lack {
    terms: u32,
    /// It may lack what came after this.
    after: Micros,
    /// It has had most of what came up to this.
    mostly_upto: Micros,
    debt: Debt,
}

/// What one look at a poll has found. Its answer is [made](Presence::tell) from this.
#[derive(Default)]
pub struct Sight {
    /// Presence alone is reason to answer.
    pub is_due: bool,
    /// For how long the device has been waiting for rooms to be read, if it is.
    pub waited: Option<Duration>,
    /// The caller is to make these, and then to call [`Presence::end_readings`].
    pub readings: Vec<Arc<Reading>>,
    news: Option<News>,
    /// Later changes may be for other people than those in its picture.
    bound: Option<Moment>,
}

/// Parts the changes that a worker has had from those to come.
#[derive(Clone, Copy)]
pub struct Moment(Micros);

struct News {
    lack: Lack,
    picture: Arc<Picture>,
    /// For the next mark.
    position: Position,
    came: Vec<Arc<Member>>,
    went: Vec<Arc<Member>>,
}

impl Sight {
    /// Whether somebody's message is being read for the first time. It looks at every member.
    pub fn lacks_messages(&self) -> bool {
        self.news.iter().flat_map(|news| news.picture.members()).any(|it| it.is_untried())
    }

    /// For an answer that has taken a while, during which somebody may have left and then written a message. It
    /// tells of nothing after `moment`, which must be from before its position was picked.
    pub fn bind(&mut self, moment: Moment) {
        self.bound = Some(moment);
    }

    /// Moves the bound on to `moment`, if the picture at `at` has lasted. `now` must be picked after `moment`.
    pub fn renew(&mut self, moment: Moment, rooms: &impl OwnRooms, at: Position, now: Position) {
        if let (Some(news), Some(Moment(bound))) = (&self.news, self.bound)
            && (now == at || news.picture.has_lasted(bound, rooms, (at, now)))
        {
            self.bind(moment);
        }
    }
}

#[derive(Default)]
pub struct Told {
    /// For its next token.
    pub mark: Option<Mark>,
    /// Whole events, with commas between them.
    pub events: Vec<u8>,
}

impl Presence {
    pub fn moment(&self) -> Moment {
        Moment(self.stamp.load(SeqCst).max(UNKNOWN_UPTO))
    }

    /// Whether the worker that made a mark at `position` may have shown a later message than this one has.
    fn may_lack_messages(&self, picture: &Picture, position: Position) -> bool {
        self.doubted_upto.load(SeqCst) < position.0 || picture.members().any(|it| it.is_in_doubt())
    }

    /// Pages that are continued on another day may have passed users who have been forgotten since.
    fn terms_of(&self, terms: u32, is_paging: bool) -> u32 {
        if is_paging { terms ^ (self.clock.now() / DAY) as u32 } else { terms }
    }

    fn lack(&self, place: Option<Place>, terms: u32) -> Lack {
        let all = |debt| Lack { terms, after: UNKNOWN_UPTO, mostly_upto: 0, debt };
        let Some(Place { stamp, lag_s, debt, is_paging, process, terms: theirs, .. }) = place
        else {
            return all(Debt::None);
        };
        if theirs != self.terms_of(terms, is_paging)
            || !is_paging && stamp < self.forgotten_upto.load(SeqCst)
        {
            return all(Debt::Lost);
        }
        if process == self.process {
            return Lack { terms, after: stamp, mostly_upto: stamp, debt };
        }
        // Each worker has its own stamps, but all go by one time.
        let doubt = match lag_s {
            Place::LONGEST_LAG_S => stamp,
            lag_s => u64::from(lag_s) * SECOND + SLACK,
        };
        let after = stamp.saturating_sub(doubt).max(UNKNOWN_UPTO).min(stamp);
        Lack { terms, after, mostly_upto: stamp, debt: debt.max(Debt::Moved) }
    }

    /// When the device is to get the whole picture, if it is owed that.
    fn payday(&self, lack: Lack, session: u64, viewing: &mut Viewing) -> Option<Micros> {
        let (now, (most, period)) = (self.clock.now(), MOVES_PAID);
        let trusted = self.born.load(SeqCst) + TRUSTED_AFTER;
        if lack.debt != Debt::Moved {
            viewing.moved_at = None;
            return (lack.debt == Debt::Lost).then_some(trusted);
        }
        let moved_at = *viewing.moved_at.get_or_insert(now);
        let day = match viewing.paid {
            (count, last) if count >= most && last + period > moved_at => last + period,
            // It polls so seldom that this worker may forget it in between.
            _ if (UNKNOWN_UPTO..now.saturating_sub(period)).contains(&lack.mostly_upto) => now,
            _ => moved_at + MOVE_PAID_AFTER + session % MOVE_PAID_AFTER,
        };
        Some(day.max(trusted))
    }

    /// For each look at a poll. `rooms` must include everything up to the position of its answer.
    pub fn look(&self, viewer: Viewer, rooms: &impl OwnRooms) -> Sight {
        let Viewer { local, session, upto, .. } = viewer;
        let (inner, tick, now) = (&mut *local.inner.lock(), self.ticks(), self.clock.now());
        let mut viewing = inner.device(session).viewing.take().unwrap_or_default();
        if tick - tick.min(viewing.last_look) > ticks(10) {
            (viewing.incomplete_since, viewing.arrived_at) = (None, None);
        }
        (viewing.last_look, viewing.alarm) = (tick, Some(now));
        let mut sight = Sight::default();
        if let born @ 1.. = self.born.load(SeqCst) {
            let place = viewer.mark.map(|mark| Place::read(mark, viewer.since));
            let is_stuck = viewing.incomplete_since.is_some_and(|it| it + STUCK_AFTER <= now);
            let foreign = place.filter(|it| it.process != self.process);
            viewing.arrived_at = foreign.and(viewing.arrived_at.or(Some(now)));
            let fresh = foreign.filter(|_| viewing.arrived_at > now.checked_sub(STUCK_AFTER));
            let may_draw = is_stuck || !inner.is_reading;
            let view = inner.view.get_or_insert_with(|| View::new(self, local));
            let mut is_whole = true;
            let mut picture_at = |at| {
                let drawn = view.kept_at(rooms, at, tick).map(Ok);
                let drawn = drawn.or_else(|| may_draw.then(|| view.draw(self, rooms, at)));
                is_whole &= matches!(drawn, Some(Ok(_)));
                drawn?.map_or_else(
                    |Sketch { picture, readings }| {
                        sight.readings.extend(readings);
                        is_stuck.then_some(picture)
                    },
                    Some,
                )
            };
            let former = place.map(|place| picture_at(place.position));
            if let Some(picture) = picture_at(upto)
                && let Some(former) = former.unwrap_or_else(|| is_whole.then(|| picture.clone()))
                && !fresh.is_some_and(|it| self.may_lack_messages(&picture, it.position))
            {
                view.watch(self, local, upto, &picture);
                let lack = self.lack(place, born as u32 ^ viewer.choice);
                let news = match place.filter(|_| !is_whole) {
                    // Only those who are in both pictures are told of, so the mark's position stays true.
                    Some(Place { position, .. }) => News {
                        lack: Lack { debt: Debt::Lost, ..lack },
                        picture: picture.shared_with(&former).into(),
                        position,
                        came: Vec::new(),
                        went: Vec::new(),
                    },
                    None => {
                        let (came, went) = (picture.without(&former), former.without(&picture));
                        let mut news = News { lack, picture, position: upto, came, went };
                        viewing.alarm = self.payday(lack, session, &mut viewing);
                        if viewing.alarm.take_if(|day| *day <= now).is_some() {
                            (news.lack.after, news.lack.mostly_upto) = (0, 0);
                        }
                        news
                    }
                };
                sight.is_due = self.is_due(local, &mut viewing, &news, place);
                sight.news = Some(news);
            }
            viewing.incomplete_since = viewing.incomplete_since.or(Some(now)).filter(|_| !is_whole);
            sight.waited = viewing.incomplete_since.map(|it| Duration::from_micros(now - it));
            if inner.is_reading {
                sight.readings.clear();
            }
            inner.is_reading |= !sight.readings.is_empty();
        }
        inner.device(session).viewing = Some(viewing);
        sight
    }

    fn is_due(
        &self,
        local: &Arc<Local>,
        viewing: &mut Viewing,
        News { lack: Lack { after, .. }, came, went, .. }: &News,
        place: Option<Place>,
    ) -> bool {
        if std::mem::replace(&mut viewing.after, *after) != *after {
            // Another worker may have told it all, so it is not answered at once.
            if place.is_some_and(|it| it.process != self.process) {
                viewing.due = 0;
            }
            let newest = local.newest.load(SeqCst);
            if newest > *after {
                self.table.write().news.push_back((self.ticks(), newest, Arc::downgrade(local)));
            }
        }
        viewing.due > *after
            || *after == 0
            || place.is_some_and(|it| it.is_paging)
            || !went.is_empty()
            || came.iter().any(|it| it.shown_at() > UNKNOWN_UPTO)
    }

    /// Well or badly. The user's polls are to be woken afterwards.
    pub fn end_readings(&self, local: &Local) {
        local.inner.lock().is_reading = false;
    }

    /// For an answer. It tells only of the `limit` users who have changed last.
    pub fn tell(
        &self,
        viewer: Viewer,
        sight: Sight,
        limit: usize,
        shows: impl Fn(&UserId) -> Showing,
    ) -> Told {
        let (Viewer { local, session, mark, since, .. }, mut events) = (viewer, Vec::new());
        let inner = &mut *local.inner.lock();
        // Before the viewer's own, which is written first.
        let (born, mut stamp) = (self.born.load(SeqCst), self.stamp.load(SeqCst));
        let news =
            sight.news.filter(|it| born != 0 && it.lack.terms == born as u32 ^ viewer.choice);
        let Some(News { mut lack, picture, position, came, went }) = news else {
            return Told { mark: mark.map(|mark| carried_over(mark, since)), events };
        };
        let (is_payday, mut is_paging, mut has_held_back) = (lack.after == 0, false, false);
        if viewer.wants_all {
            (lack.after, lack.mostly_upto) = (lack.after.min(UNKNOWN_UPTO), 0);
        }
        let is_watched = inner.view.as_ref().is_some_and(|it| Arc::ptr_eq(&it.watched.1, &picture));
        if local.newest.load(SeqCst) > lack.after
            || !(is_watched && came.is_empty() && went.is_empty())
        {
            let (table, now) = (self.table.read(), self.clock.now());
            let mut news = news_in(&picture, lack.after, &came, &shows);
            if lack.debt == Debt::Lost && !is_payday {
                // Only their message is known so far, and they may yet come back.
                news.retain(|(_, member, _)| table.get(&member.user).is_some());
            }
            let went = went.iter().filter(|it| shows(&it.user) != Showing::Nothing);
            let went = Vec::from_iter(went.take(limit));
            news.drain(..news.len().saturating_sub(limit - went.len()));
            stamp = table.stamp;
            if let Some(Moment(bound)) = sight.bound
                && news.last().is_some_and(|it| it.0 > bound)
            {
                (stamp, has_held_back) = (bound, true);
                news.retain(|it| it.0 <= bound);
            }
            // What may be repeats does not count, or a device that changes workers might never get further.
            let is_repeat = |stamp: Micros| lack.after < stamp && stamp <= lack.mostly_upto;
            let mut counted = news.iter().map(|it| it.0).filter(|stamp| !is_repeat(*stamp));
            if let Some(last) = counted.nth(MOST_EVENTS - 1).filter(|_| counted.next().is_some()) {
                (stamp, is_paging) = (last, true);
                news.retain(|it| it.0 <= last);
            }
            went.iter().for_each(|it| write_event(&mut events, &it.user, &Status::default(), now));
            for (_, member, showing) in news {
                let status = (showing == Showing::All).then(|| member.status(&table));
                write_event(&mut events, &member.user, &status.unwrap_or_default(), now);
            }
        }
        if let Some(viewing) = &mut inner.device(session).viewing {
            viewing.after = stamp;
            if has_held_back {
                viewing.due = viewing.due.max(stamp + 1);
            }
            if is_payday && viewing.moved_at.take().is_some() {
                let (now, (count, last)) = (self.clock.now(), viewing.paid);
                let earlier = if last + 2 * MOVES_PAID.1 > now { count } else { 0 };
                viewing.paid = (earlier.saturating_add(1), now);
            }
        }
        let lag_s = stamp.saturating_sub(self.complete.load(SeqCst)).div_ceil(SECOND);
        let place = Place {
            terms: self.terms_of(lack.terms, is_paging),
            process: self.process,
            stamp,
            position,
            lag_s: lag_s.min(Place::LONGEST_LAG_S.into()) as u16,
            debt: if is_payday { Debt::None } else { lack.debt },
            is_paging,
        };
        Told { mark: Some(place.write()), events }
    }

    /// Once in each tick. Returns the users whose polls are to look again.
    pub fn take_due(&self) -> Vec<Arc<Local>> {
        let (mut table, now) = (self.table.write(), self.ticks());
        let count = table.news.partition_point(|(tick, ..)| tick + WAIT <= now);
        let news = Vec::from_iter(table.news.drain(..count));
        drop(table);
        let is_due = |(_, stamp, viewer): (_, Micros, std::sync::Weak<Local>)| {
            let (viewer, mut is_due) = (viewer.upgrade()?, false);
            for viewing in viewer.inner.lock().devices.iter_mut().flat_map(|it| &mut it.viewing) {
                if viewing.after < stamp {
                    (viewing.due, is_due) = (viewing.due.max(stamp), true);
                }
            }
            is_due.then_some(viewer)
        };
        let mut due = std::mem::take(&mut *self.alarmed.lock());
        due.extend(news.into_iter().filter_map(is_due));
        due
    }
}

/// Oldest first, and each member once.
fn news_in<'p>(
    picture: &'p Picture,
    after: Micros,
    came: &'p [Arc<Member>],
    shows: impl Fn(&UserId) -> Showing,
) -> Vec<(Micros, &'p Member, Showing)> {
    let rolls =
        picture.rolls().filter(|roll| roll.newest.load(SeqCst) > after || after < UNKNOWN_UPTO);
    let all = rolls.flat_map(|roll| &roll.members).map(|member| (member, after));
    let all = all.chain(came.iter().map(|member| (member, UNKNOWN_UPTO)));
    let placed = all.filter(|(member, after)| member.shown_at() > *after || *after < UNKNOWN_UPTO);
    let mut news = Vec::from_iter(placed.filter_map(|(member, after)| {
        let showing = shows(&member.user);
        let stamp = match showing {
            Showing::All => member.shown_at(),
            Showing::Offline => Member::made_up_stamp(&member.user),
            Showing::Nothing => return None,
        };
        (stamp > after).then_some((stamp, &**member, showing))
    }));
    news.sort_unstable_by_key(|(stamp, member, _)| (*stamp, std::ptr::from_ref(*member)));
    news.dedup_by_key(|(_, member, _)| std::ptr::from_ref(*member));
    news
}

/// Events that call each of these users offline.
pub fn offline<'u>(users: impl IntoIterator<Item = &'u UserId>) -> Vec<u8> {
    let mut events = Vec::new();
    users.into_iter().for_each(|user| write_event(&mut events, user, &Status::default(), 0));
    events
}

fn write_event(out: &mut Vec<u8>, user: &UserId, status: &Status, now: Micros) {
    if !out.is_empty() {
        out.push(b',');
    }
    out.extend_from_slice(br#"{"type":"m.presence","sender":"#);
    serde_json::to_writer(&mut *out, user).expect("an id is text");
    out.extend_from_slice(br#","content":"#);
    status.write_content(out, now);
    out.push(b'}');
}
