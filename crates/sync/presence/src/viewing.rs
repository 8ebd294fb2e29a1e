//! What a device is told of others' presence, and when.
//!
//! News goes along with any answer. Only when it has waited does it end a poll by itself, so a device gets one
//! such answer in each wait at most, however many people come and go.

use std::sync::{Arc, atomic::Ordering::SeqCst};

use halyard_model::Position;
use ruma::{OwnedUserId, RoomId, UserId};

use crate::{
    Local, Presence, Status, Ticks,
    clock::{Micros, SECOND},
    entry::RoomKey,
    gossip::SLACK,
    leaving::Leaves,
    local::Inner,
    table::{Entry, Table},
    ticks,
};

/// With the way to the top of the tree and down again, a change then shows within 5 s.
const WAIT: Ticks = ticks(5) / 2;
/// The rest follows in the next answer.
const MOST_EVENTS: usize = 500;
/// By then most users have come back to a table that began empty.
const SQUARED_AFTER: Micros = 30 * SECOND;

/// The rooms through which a user's devices see others.
pub struct View {
    edition: (u64, Position),
    /// In order, each with when the user joined it.
    rooms: Box<[(RoomKey, Position)]>,
    last_join: Position,
    last_leave: Position,
    pub leaves: Leaves,
    is_unsquared: bool,
}

impl View {
    /// After a device's last look. A poll may be parked for ten minutes.
    pub const KEPT: Ticks = ticks(660);

    pub fn sees(&self, entry: &Entry) -> bool {
        entry.rooms.keys.iter().any(|key| self.rooms.binary_search_by_key(key, |it| it.0).is_ok())
    }
}

/// The part of a sync token that says how far its device has been told.
pub type Mark = [u8; 26];

struct Place {
    /// Names the table's history.
    born: u32,
    process: u32,
    stamp: Micros,
    /// By how many seconds that worker's table may have been behind.
    lag_s: u16,
    /// It has not been told of the user's leaves after this, though its token is past them.
    leaves_upto: Position,
}

impl Place {
    const ALL_LEAVES: Position = Position(u64::MAX);

    fn read(mark: &Mark) -> Self {
        let (born, rest) = mark.split_first_chunk().expect("a mark is longer");
        let (process, rest) = rest.split_first_chunk().expect("a mark is longer");
        let (stamp, rest) = rest.split_first_chunk().expect("a mark is longer");
        let (leaves_upto, lag_s) = rest.split_first_chunk().expect("a mark is longer");
        Self {
            born: u32::from_le_bytes(*born),
            process: u32::from_le_bytes(*process),
            stamp: u64::from_le_bytes(*stamp),
            lag_s: u16::from_le_bytes([lag_s[0], lag_s[1]]),
            leaves_upto: Position(u64::from_le_bytes(*leaves_upto)),
        }
    }

    fn write(&self) -> Mark {
        let mut mark = Mark::default();
        mark[..4].copy_from_slice(&self.born.to_le_bytes());
        mark[4..8].copy_from_slice(&self.process.to_le_bytes());
        mark[8..16].copy_from_slice(&self.stamp.to_le_bytes());
        mark[16..24].copy_from_slice(&self.leaves_upto.0.to_le_bytes());
        mark[24..].copy_from_slice(&self.lag_s.to_le_bytes());
        mark
    }
}

/// One poll of a device that wants presence.
#[derive(Clone, Copy)]
pub struct Viewer<'a> {
    pub local: &'a Arc<Local>,
    pub session: u64,
    pub mark: Option<&'a Mark>,
    /// That of its token. It is told all of a room that the user has joined since.
    pub since: Position,
}

impl Viewer<'_> {
    /// It has been told of the user's leaves up to this.
    fn leaves_upto(self) -> Position {
        self.mark.map_or(Place::ALL_LEAVES, |mark| Place::read(mark).leaves_upto.min(self.since))
    }
}

/// A device's range of stamps at this worker.
#[derive(Clone, Copy)]
struct Lack {
    /// It may lack what came after this.
    after: Micros,
    /// It has had most of what came up to this.
    mostly_upto: Micros,
    is_from_here: bool,
}

#[derive(Default)]
pub struct Told {
    /// For its next token.
    pub mark: Option<Mark>,
    /// Whole events, with commas between them.
    pub events: Vec<u8>,
}

impl Presence {
    /// `None` while the table is not to be used.
    fn lack(&self, mark: Option<&Mark>) -> Option<Lack> {
        let born = Some(self.born.load(SeqCst)).filter(|born| *born != 0)?;
        Some(match mark.map(Place::read).filter(|place| place.born == born as u32) {
            None => Lack { after: 0, mostly_upto: 0, is_from_here: false },
            Some(Place { process, stamp, .. }) if process == self.process => {
                Lack { after: stamp, mostly_upto: stamp, is_from_here: true }
            }
            // Each worker has its own stamps, but all go by one time.
            Some(Place { stamp, lag_s, .. }) => {
                let after = stamp.saturating_sub(u64::from(lag_s) * SECOND + SLACK);
                Lack { after, mostly_upto: stamp, is_from_here: false }
            }
        })
    }

    /// For each look at a poll. Returns whether presence alone is reason to answer it.
    ///
    /// `rooms` are the user's joined ones, each with when they joined. They are read only for a new `edition`.
    /// `ends` are all that they have ever left, each with when they last did.
    pub fn look<'r, Rooms, Ends>(
        &self,
        viewer @ Viewer { local, session, mark, .. }: Viewer,
        edition: (u64, Position),
        rooms: impl FnOnce() -> Rooms,
        ends: impl Fn() -> Ends,
    ) -> bool
    where
        Rooms: Iterator<Item = (&'r RoomId, Position)>,
        Ends: Iterator<Item = (&'r RoomId, Position)>,
    {
        let inner = &mut *local.inner.lock();
        if inner.view.as_ref().is_none_or(|view| view.edition != edition) {
            let own = (self.key_of(local.user.as_str()), Position(0));
            let keys = rooms().map(|(room, joined)| (self.key_of_room(room), joined));
            let last_leave = ends().map(|(_, position)| position).max().unwrap_or_default();
            self.view_through(local, inner, edition, keys.chain([own]).collect(), last_leave);
        }
        let (lack, now) = (self.lack(mark), self.ticks());
        let device = inner.device(session);
        let Some(Lack { after, is_from_here, .. }) = lack else {
            device.viewed = Some((0, now));
            return false;
        };
        if device.viewed.replace((after, now)).is_none_or(|(last, _)| last != after) {
            // Another worker may have told it all, so it is not answered at once.
            if !is_from_here {
                device.due = 0;
            }
            let newest = local.newest.load(SeqCst);
            if newest > after {
                self.table.write().news.push_back((now, newest, Arc::downgrade(local)));
            }
        }
        let (mut is_due, leaves_upto) = (device.due > after, viewer.leaves_upto());
        if let Some(view) = inner.view.as_mut().filter(|view| view.last_leave > leaves_upto) {
            self.note_leaves(local, view, ends().filter(|(_, position)| *position > leaves_upto));
            is_due |= view.leaves.has_news_after(leaves_upto);
        }
        if !is_from_here || after < self.forgotten_upto.load(SeqCst) {
            self.square_if_needed(local, inner, mark);
        }
        is_due
    }

    fn view_through(
        &self,
        local: &Arc<Local>,
        inner: &mut Inner,
        edition: (u64, Position),
        mut rooms: Box<[(RoomKey, Position)]>,
        last_leave: Position,
    ) {
        rooms.sort_unstable();
        let (former, leaves, is_unsquared) =
            inner.view.take().map(|it| (it.rooms, it.leaves, it.is_unsquared)).unwrap_or_default();
        let lacks =
            |rooms: &[(RoomKey, _)], key| rooms.binary_search_by_key(key, |it| it.0).is_err();
        let mut table = self.table.write();
        former.iter().filter(|it| lacks(&rooms, &it.0)).for_each(|it| table.unwatch(it.0, local));
        rooms.iter().filter(|it| lacks(&former, &it.0)).for_each(|it| table.watch(it.0, local));
        let last_join = rooms.iter().map(|it| it.1).max().unwrap_or_default();
        inner.view = Some(View { edition, rooms, last_join, last_leave, leaves, is_unsquared });
    }

    pub(crate) fn stop_viewing_if_idle(&self, local: &Arc<Local>, inner: &mut Inner) {
        inner.view.iter_mut().for_each(|view| view.leaves.forget_unneeded(self.ticks()));
        if let Some(view) =
            inner.view.take_if(|_| inner.devices.iter().all(|it| it.viewed.is_none()))
        {
            let mut table = self.table.write();
            view.rooms.iter().for_each(|(room, _)| table.unwatch(*room, local));
        }
    }

    /// For an answer, after its poll has been [looked at](Self::look). It tells only of users whom `shows` lets
    /// through, and of those only the `limit` that have changed last.
    pub fn tell(&self, viewer: Viewer, limit: usize, shows: impl Fn(&UserId) -> bool) -> Told {
        let (Viewer { local, session, mark, since }, mut events) = (viewer, Vec::new());
        let inner = &mut *local.inner.lock();
        // Before the viewer's own, which is written first.
        let (born, mut stamp) = (self.born.load(SeqCst), self.stamp.load(SeqCst));
        let Some((lack, view)) = self.lack(mark).zip(inner.view.as_ref()) else {
            let kept = |mark| Place { leaves_upto: viewer.leaves_upto(), ..Place::read(mark) };
            return Told { mark: mark.map(|mark| kept(mark).write()), events };
        };
        let (left_behind, upto) = view.leaves.news_after(viewer.leaves_upto(), MOST_EVENTS);
        let leaves_upto = if upto < view.last_leave { upto } else { Place::ALL_LEAVES };
        let mut rest_upto = 0;
        if local.newest.load(SeqCst) > lack.after
            || view.last_join > since
            || !left_behind.is_empty()
        {
            let (table, now) = (self.table.read(), self.clock.now());
            let since = mark.is_some().then_some(since);
            let mut news = news_for(&table, view, lack.after, since, left_behind);
            news.retain(|(_, user, _)| shows(user));
            news.drain(..news.len().saturating_sub(limit));
            stamp = table.stamp;
            // What may be repeats does not count, or a device that changes workers might never get further.
            let end = MOST_EVENTS + news.partition_point(|it| it.0 <= lack.mostly_upto);
            if let Some(last) = news.last().filter(|_| news.len() > end) {
                (stamp, rest_upto) = (news[end - 1].0, last.0);
                news.retain(|it| it.0 <= stamp);
            }
            news.into_iter()
                .for_each(|(_, user, status)| write_event(&mut events, user, status, now));
        }
        let device = inner.device(session);
        (device.viewed, device.due) = (Some((stamp, self.ticks())), device.due.max(rest_upto));
        let lag_s = stamp.saturating_sub(self.complete.load(SeqCst)).div_ceil(SECOND);
        let lag_s = lag_s.try_into().unwrap_or(u16::MAX);
        Told {
            mark: Some(
                Place { born: born as u32, process: self.process, stamp, lag_s, leaves_upto }
                    .write(),
            ),
            events,
        }
    }

    /// Once in each tick. Returns the users who have a device whose news has waited long enough.
    pub fn take_due(&self) -> Vec<Arc<Local>> {
        let (mut table, now) = (self.table.write(), self.ticks());
        let count = table.news.partition_point(|(tick, ..)| tick + WAIT <= now);
        let news = Vec::from_iter(table.news.drain(..count));
        drop(table);
        let is_due = |(_, stamp, viewer): (_, Micros, std::sync::Weak<Local>)| {
            let (viewer, mut is_due) = (viewer.upgrade()?, false);
            for device in &mut viewer.inner.lock().devices {
                if device.viewed.is_some_and(|(upto, _)| upto < stamp) {
                    (device.due, is_due) = (device.due.max(stamp), true);
                }
            }
            is_due.then_some(viewer)
        };
        news.into_iter().filter_map(is_due).collect()
    }

    /// For when the table has become usable, since viewers were told of nothing meanwhile.
    pub fn remind_viewers(&self) {
        let locals = Vec::from_iter(self.locals.lock().values().cloned());
        let notes =
            locals.iter().map(|it| (self.ticks(), it.newest.load(SeqCst), Arc::downgrade(it)));
        self.table.write().news.extend(notes);
    }

    /// A device may take users for online of whom the table knows nothing, if its token is older than the table's memory.
    fn square_if_needed(&self, local: &Arc<Local>, inner: &mut Inner, mark: Option<&Mark>) {
        let is_older = mark.map(Place::read).is_some_and(|place| {
            place.born != self.born.load(SeqCst) as u32
                || place.stamp < self.forgotten_upto.load(SeqCst)
        });
        if let Some(view) = inner.view.as_mut().filter(|view| is_older && !view.is_unsquared) {
            view.is_unsquared = true;
            self.unsquared.lock().push(local.clone());
        }
    }

    /// The user of such a device. Each of their small rooms is to be [squared](Self::square).
    pub fn next_to_square(&self) -> Option<Arc<Local>> {
        let is_time = self.is_ready() && self.clock.now() > self.born.load(SeqCst) + SQUARED_AFTER;
        let local = is_time.then(|| self.unsquared.lock().pop())??;
        local.inner.lock().view.iter_mut().for_each(|view| view.is_unsquared = false);
        Some(local)
    }

    pub fn needs_squaring(&self, room: &RoomId) -> bool {
        let (table, room) = (self.table.read(), self.key_of_room(room));
        table.watched.contains_key(&room) && !table.squared.contains_key(&room)
    }

    /// Tells the room's devices that those of its members are offline whom the table lacks.
    pub fn square(&self, room: &RoomId, members: Vec<OwnedUserId>) {
        let room = self.key_of_room(room);
        self.change(|table| {
            table.stamp += 1;
            table.squared.insert(room, table.stamp);
            for user in members {
                if table.get(&user).is_none() {
                    table.part(room, user, table.stamp);
                }
            }
        });
    }
}

/// Oldest first, and each user once. `since` is `None` for a device that has been told nothing so far.
fn news_for<'t>(
    table: &'t Table,
    view: &View,
    after: Micros,
    since: Option<Position>,
    left_behind: Vec<&'t UserId>,
) -> Vec<(Micros, &'t UserId, Option<&'t Status>)> {
    let mut news = Vec::new();
    let mut gone = Vec::from_iter(left_behind.into_iter().map(|user| (0, user)));
    for &(room, joined) in &view.rooms {
        let is_new = since.is_none_or(|since| joined > since);
        let members = table.shown_after(room, if is_new { 0 } else { after });
        news.extend(members.map(|(stamp, it)| (stamp, &*it.user, Some(&it.claim.status))));
        if !is_new {
            gone.extend(table.left_after(room, after).map(|(stamp, it)| (stamp, &*it.user)));
            let partings = table.watched.get(&room).into_iter().flat_map(|it| &it.partings);
            gone.extend(partings.filter(|it| it.1 > after).map(|(user, stamp)| (*stamp, &**user)));
        }
    }
    gone.sort_unstable_by_key(|(stamp, user)| (*user, *stamp));
    gone.dedup_by_key(|(_, user)| *user);
    gone.retain(|(_, user)| table.get(user).is_none_or(|it| !view.sees(it)));
    news.extend(gone.into_iter().map(|(stamp, user)| (stamp, user, None)));
    news.sort_unstable_by_key(|(stamp, user, _)| (*stamp, *user));
    news.dedup_by_key(|(stamp, user, _)| (*stamp, *user));
    news
}

fn write_event(out: &mut Vec<u8>, user: &UserId, status: Option<&Status>, now: Micros) {
    if !out.is_empty() {
        out.push(b',');
    }
    out.extend_from_slice(br#"{"type":"m.presence","sender":"#);
    serde_json::to_writer(&mut *out, user).expect("an id is text");
    out.extend_from_slice(br#","content":"#);
    status.unwrap_or(&Status::default()).write_content(out, now);
    out.push(b'}');
}
