//! Has the devices' judges read a bridge's transactions.
//!
//! They come in the order of the log, so one that shows a message completes all that was
//! acknowledged before that was sent. Notes and device lists need be complete only at the end.
//!
//! No reset tells a bridge of a restore. It may be sent again what the backup held, and from there
//! it is judged on all messages, and on the keys and the senders of notes that are new.

use std::collections::HashSet;

use super::{
    Verdict,
    device_lists::{self, Fetched},
    notes::{Inbox, Notes},
    polls::Case,
    timelines::{Cursors, Timelines},
    values::{Held, Values},
};
use crate::record::{Key, MEMBER, Record};

pub fn judge(record: &Record, verdict: &mut Verdict) {
    let (values, notes) = (Values::new(record), Notes::new(record));
    let timelines = Timelines::for_bridges(record);
    let restored_at = record.restore.as_ref().map_or(0, |restore| restore.at);
    let earlier = record.restore.iter().flat_map(|restore| &restore.before.versions);
    let in_doubt: HashSet<_> = earlier.map(|version| &version.key).collect();
    for reader in &record.bridges {
        let (mut held, mut cursors) = (Held::default(), Cursors::default());
        let (mut inbox, mut fetched) = (Inbox::default(), Fetched::default());
        let earlier = record.restore.iter().flat_map(|restore| &restore.before.notes);
        let earlier = earlier.filter(|note| note.id.recipient == reader.user);
        let doubted = Inbox::doubting(earlier.map(|note| &*note.id.sender));
        // It is not sent the state of a room that it enters.
        let is_owed = |key: &Key| {
            let is_own = key.kind == MEMBER && key.name == reader.user;
            (is_own || reader.rooms.contains(&key.owner)) && !in_doubt.contains(key)
        };
        for (index, poll) in reader.polls.iter().enumerate() {
            let Some(answer) = poll.answer().filter(|_| poll.span.end >= restored_at) else {
                continue;
            };
            let complete_until = timelines.starts(answer).fold(poll.span.start, Ord::max);
            let what = "transaction";
            let case = &mut Case { reader, poll, answer, complete_until, what, index, verdict };
            held.apply(answer);
            values.judge_keys(case, &mut held, is_owed);
            timelines.judge(case, &values, &mut cursors);
            case.complete_until = poll.span.start;
            device_lists::judge(case, &record.key_changes, &mut fetched);
            notes.judge(case, &mut inbox, &doubted);
        }
    }
}
