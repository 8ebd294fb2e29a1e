//! Gives [alerts](Alert) to the events that disk formats 2 to 4 numbered.
//!
//! Those formats had a row only for a thread's reply, a redacted event and a few others. All else is
//! read from the events, which keep their numbers, so every mark stays right.

use std::ops::Bound::Excluded;

use halyard_model::{Alert, Alert4, CommitNo, Result, Tally, Traits, Urgency};
use halyard_partition::{Builder, Migration, Recent, Table, TableNo, Txn};
use ruma::{OwnedRoomId, OwnedUserId, RoomId, ServerName};
use serde::{Deserialize, Serialize};

use crate::{
    alerts, counter,
    events::{Place, Stored},
    marks, members, timeline, totals,
};

/// With whether the event is redacted.
const EXCEPTIONS: Table<(OwnedRoomId, u64), (Alert4, bool)> = Table::new(TableNo::AlertExceptions);
const HIDDEN: Table<(OwnedRoomId, OwnedUserId, u64), ()> = Table::new(TableNo::HiddenAlerts);
const UNTALLIED: Table<(OwnedRoomId, u64), ()> = Table::new(TableNo::UntalliedAlerts);
const MENTIONS: Table<(OwnedUserId, OwnedRoomId, u64), ()> = Table::new(TableNo::Mentions);
/// It stays in use. Here its users are plain text, so that a range can end after them all.
const THREAD_MARKS: Recent<(OwnedRoomId, String, String), u64> = Recent::new(TableNo::ThreadMarks);

const ROWS_A_STEP: usize = 2048;

#[derive(Clone, Serialize, Deserialize)]
enum Progress {
    /// The last event that is done, and the room's tally after it.
    Events(Place, Tally),
    /// The user and the root of the last mark that is done.
    ThreadMarks((String, String)),
}

pub fn register(builder: &mut Builder, server_name: &ServerName) {
    let ours = server_name.to_owned();
    let step = move |txn: &mut Txn, room: &RoomId, progress| step(txn, &ours, room, progress);
    builder.migration(Migration::of_rooms("alerts", step));
}

fn step(
    txn: &mut Txn,
    ours: &ServerName,
    room: &RoomId,
    progress: Option<Progress>,
) -> Result<Option<Progress>> {
    let start = Progress::Events(Place { commit: CommitNo(0), index: 0 }, Tally::default());
    let marks_done = match progress.unwrap_or(start) {
        Progress::ThreadMarks(done) => done,
        Progress::Events(done, mut tally) => {
            let events = Vec::from_iter(timeline::after(txn, room, done).take(ROWS_A_STEP));
            for stored in events.iter().filter(|stored| !stored.shown.backfill) {
                if stored.tally.notifying > tally.notifying {
                    raise(txn, ours, room, stored, std::mem::replace(&mut tally, stored.tally));
                }
            }
            match events.get(ROWS_A_STEP - 1) {
                Some(last) => return Ok(Some(Progress::Events(last.place, tally))),
                None => Default::default(),
            }
        }
    };
    let (user, root) = (marks_done.0.as_str(), marks_done.1.as_str());
    // Every user's id begins with `@`, which `A` follows.
    let left = THREAD_MARKS.range(txn, (Excluded((room, user, root)), Excluded((room, "A", ""))));
    let marks =
        Vec::from_iter(left.take(ROWS_A_STEP).map(|row| ((row.key.1, row.key.2), row.value)));
    for ((user, root), upto) in &marks {
        if let (Ok(user), Ok(root)) = (user.as_str().try_into(), root.as_str().try_into()) {
            marks::label_read(txn, room, user, root, 1..=*upto);
        }
    }
    Ok(marks.into_iter().nth(ROWS_A_STEP - 1).map(|(last, _)| Progress::ThreadMarks(last)))
}

fn raise(txn: &mut Txn, ours: &ServerName, room: &RoomId, stored: &Stored, before: Tally) {
    let (event, number) = (&stored.shown.event, stored.tally.notifying);
    let joined = totals::joined_at(txn, room, stored.place.commit);
    let (traits, mut named) = halyard_rules::traits_of(event, joined, &|_| None);
    named.retain(|user| user.server_name() == ours && members::has_standing(txn, room, user));
    let old = EXCEPTIONS.get(txn, (room, number)).map(|(old, _)| old);
    let highlights_all =
        old.as_ref().map_or(stored.tally.room_mentions > before.room_mentions, |old| {
            old.everyone == Urgency::Highlight
        });
    let traits =
        traits | Traits::ROOM_MENTION.only_if(highlights_all && !traits.has(Traits::TOMBSTONE));
    let exceptions = stored.shown.audience.exceptions.iter().map(|(user, _)| user.clone());
    let hidden_from =
        exceptions.filter(|user| HIDDEN.contains(txn, (room, user, number))).collect();
    let root = old.as_ref().and_then(|old| old.thread.clone());
    let thread = root.map(|root| counter::thread(txn, room, root, number));
    let (sender, watches) = (event.sender.clone(), [].into());
    let alert = Alert { number, sender, thread, traits, named, hidden_from, watches };
    alerts::raise(txn, room, &alert, Alert::plain(number, event, joined).as_ref() == Some(&alert));
    alert.named.iter().for_each(|user| MENTIONS.delete(txn, (user, room, number)));
    if old.is_some() {
        EXCEPTIONS.delete(txn, (room, number));
        UNTALLIED.delete(txn, (room, number));
        alert.hidden_from.iter().for_each(|user| HIDDEN.delete(txn, (room, user, number)));
    }
}
