//! Judges `device_lists.changed`. A client fetches a user's keys at its initial sync and whenever
//! the user is listed, so one of those must follow each change.

use super::polls::Case;
use crate::record::{Micros, Notice};

/// When a client last had cause to fetch each user's keys.
#[derive(Clone, Default)]
pub struct Fetched<'a> {
    everyone: Micros,
    listed: imbl::HashMap<&'a str, Micros>,
}

pub fn judge<'a>(case: &mut Case<'a, '_>, changes: &[Notice], fetched: &mut Fetched<'a>) {
    let Case { reader, poll, answer, complete_until, .. } = *case;
    if poll.since.is_none() {
        fetched.everyone = poll.span.end;
    }
    fetched.listed.extend(answer.changed_users.iter().map(|user| (&**user, poll.span.end)));
    let is_missed = |change: &&Notice| {
        reader.rooms.contains(&change.room)
            && change.span.end < complete_until
            && *fetched.listed.get(&*change.user).unwrap_or(&fetched.everyone) < change.span.start
    };
    if let Some(change) = changes.iter().find(is_missed) {
        case.lacks(change.span.end, format!("was not told of new keys: {change:?}"));
    }
}
