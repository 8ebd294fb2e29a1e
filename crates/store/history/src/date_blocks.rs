//! Finds the events closest to a date, in whatever order the timeline has them.
//!
//! A *block* holds the dates of a stretch of the timeline, in ten bytes for each event. A search reads all of a room's
//! blocks, and the events that none covers. Only a search that meets too many of those has blocks made, so a message
//! costs no row. A change within a stretch deletes its block.

use std::collections::BinaryHeap;

use halyard_model::{CommitNo, Error, Result, Visibility};
use halyard_partition::{Rows, THIS_COMMIT, Table, TableNo, Txn, View};
use halyard_protocol::history::{IndexDates, Page, ReadByDate};
use ruma::{OwnedRoomId, RoomId};
use serde::{Deserialize, Serialize};

use crate::{
    events::{Place, Stored},
    purging, timeline,
};

/// By the place of each one's last event.
const BLOCKS: Table<(OwnedRoomId, CommitNo, i64), Block> = Table::new(TableNo::DateBlocks);

const EVENTS_A_BLOCK: usize = 1024;
/// As many as a search reads by itself, and as one command puts into blocks.
const EVENTS_AT_ONCE: usize = 4 * EVENTS_A_BLOCK;
const LEAST_BYTES_A_DATE: usize = 8;
const START: Place = Place { commit: CommitNo(0), index: i64::MIN };
const END: Place = Place { commit: CommitNo(THIS_COMMIT.0 - 1), index: i64::MAX };

#[derive(Serialize, Deserialize)]
struct Block {
    /// Its stretch begins after this place.
    after: Place,
    dates: Vec<Dated>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Dated {
    ts: u64,
    place: Place,
    /// Nobody who first comes after its commit may see it.
    is_closed: bool,
}

impl Dated {
    fn of(Stored { shown, place, .. }: &Stored) -> Self {
        let (audience, event) = (&shown.audience, &shown.event);
        let is_closed = audience.visibility > Visibility::Shared
            && audience.exceptions.is_empty()
            && event.sticky().is_none();
        Self { ts: event.origin_server_ts, place: *place, is_closed }
    }
}

/// Each of a room's blocks in order, and last an empty one, with the place after which no block covers what precedes it.
fn blocks(rows: &Rows, room: &RoomId) -> impl Iterator<Item = (Place, Block)> {
    let mut covered = purging::floor(rows, room).map_or(START, |floor| floor.place);
    let stored = BLOCKS.scan(rows, (room,)).map(|row| row.value);
    stored.chain([Block { after: END, dates: Vec::new() }]).map(move |block| {
        rows.let_go(block.dates.len() * LEAST_BYTES_A_DATE);
        let last = block.dates.last().map_or(END, |it| it.place);
        (std::mem::replace(&mut covered, last), block)
    })
}

/// From the events themselves.
fn dates_between(
    rows: &Rows,
    room: &RoomId,
    after: Place,
    upto: Place,
) -> impl Iterator<Item = Dated> {
    let events =
        (after < upto && after.commit <= rows.upto()).then(|| timeline::after(rows, room, after));
    events.into_iter().flatten().take_while(move |it| it.place <= upto).map(|stored| {
        rows.let_go(stored.shown.event.content.as_str().len());
        Dated::of(&stored)
    })
}

pub fn index(txn: &mut Txn, IndexDates { room }: IndexDates) -> Result<bool> {
    if txn.format() < ReadByDate::SINCE {
        return Err(Error::unavailable("the partition has yet to reach the cluster's format"));
    }
    let (mut new, mut left) = (Vec::new(), EVENTS_AT_ONCE);
    for (mut after, next) in blocks(txn, &room) {
        let dates = Vec::from_iter(dates_between(txn, &room, after, next.after).take(left));
        for dates in dates.chunks(EVENTS_A_BLOCK) {
            let last = dates[dates.len() - 1].place;
            new.push((
                last,
                Block { after: std::mem::replace(&mut after, last), dates: dates.into() },
            ));
        }
        left -= dates.len();
        if left == 0 {
            break;
        }
    }
    for (last, block) in &new {
        BLOCKS.put(txn, (&room, last.commit, last.index), block);
    }
    Ok(left > 0)
}

/// For each event that is written.
pub fn outdate(txn: &mut Txn, room: &RoomId, stored @ &Stored { place, in_timeline, .. }: &Stored) {
    if in_timeline && place.commit != THIS_COMMIT {
        let later = (room, place.commit, place.index)..=(room, END.commit, END.index);
        let block = BLOCKS.range(txn, later).next().filter(|row| row.value.after < place);
        // A redaction changes nothing that a block holds.
        if let Some(row) = block.filter(|row| !row.value.dates.contains(&Dated::of(stored))) {
            BLOCKS.delete(txn, row.key);
        }
    }
}

/// For the events between two places, both included. The block that goes on beyond them is deleted too.
pub fn purge(txn: &mut Txn, room: &RoomId, from: Place, upto: Place) {
    let later = BLOCKS.range(txn, (room, from.commit, from.index)..=(room, END.commit, END.index));
    for key in Vec::from_iter(later.take_while(|row| row.value.after < upto).map(|row| row.key)) {
        BLOCKS.delete(txn, key);
    }
}

pub fn read(view: &View, query: ReadByDate) -> Result<Option<Page>> {
    let ReadByDate { room, ts, backwards, past, member_since, upto, limit } = query;
    // The closer an event is, the lower.
    let distance = |ts: u64, Place { commit, index }| match backwards {
        true => (!ts, !commit.0, !index),
        false => (ts, commit.0, index),
    };
    let edge = if backwards { END } else { START };
    let passed = distance(ts, past.map_or(edge, |it| timeline::place_of(view, it)));
    let (first_commit, last_commit) = (view.commit_at(member_since), view.commit_at(upto));
    let (mut closest, mut left) = (BinaryHeap::new(), EVENTS_AT_ONCE);
    for (after, block) in blocks(view, &room) {
        let uncovered = Vec::from_iter(dates_between(view, &room, after, block.after).take(left));
        left -= uncovered.len();
        if left == 0 {
            return Ok(None);
        }
        for Dated { ts, place, is_closed } in uncovered.into_iter().chain(block.dates) {
            let is_hidden = place.commit > last_commit || is_closed && place.commit < first_commit;
            let distance = distance(ts, place);
            let is_close = closest.len() <= limit as usize
                || closest.peek().is_some_and(|it| (distance, place) < *it);
            if !is_hidden && distance > passed && is_close {
                closest.push((distance, place));
                if closest.len() > limit as usize + 1 {
                    closest.pop();
                }
            }
        }
    }
    let places = closest.into_sorted_vec().into_iter();
    let ids = places.filter_map(|(_, place)| timeline::id_at(view, &room, place));
    Ok(Some(timeline::page(view, &room, ids, false, limit)))
}
