//! Judges `/members?at=` and `/messages?from=`.
//!
//! Where the reader was joined, the members are those that sync gave it at that token. A time that
//! it may not see stands for its next join.

use super::{
    Promise, Verdict,
    values::{Held, Values},
};
use crate::record::{ReadAtToken, Reader, Record, Severity, Span};

/// `issued` is the span of a poll that gave the token, and `held` what the reader held then.
pub fn judge(
    (record, values): (&Record, &Values),
    (reader, issued, held): (&Reader, Span, &Held),
    read: &ReadAtToken,
    verdict: &mut Verdict,
) {
    let ReadAtToken { user, room, joined, .. } = read;
    let since_issued = Span { start: issued.start, end: read.span.end };
    let mut epochs = record.outages.iter().filter(|outage| outage.severity == Severity::NewEpoch);
    if epochs.any(|outage| outage.span.overlaps(since_issued)) {
        return;
    }
    let synced = held.members(room);
    if synced.contains(user) && synced != *joined {
        verdict.broken(Promise::Exact, format!("sync gave {synced:?}, against {read:?}"));
    }
    if reader.rooms.contains(room) {
        return;
    }
    let messages = || record.messages.iter().filter(|message| message.room == *room);
    let was_away = |start, end| !values.may_be_member(user, room, Span { start, end });
    let is_hidden =
        messages().any(|m| m.span.end < issued.start && was_away(m.span.start, issued.end));
    let came_later =
        values.joined_within(user, room, Span { start: issued.end, end: read.span.start });
    if is_hidden && came_later && !joined.contains(user) {
        verdict.broken(Promise::Private, format!("not as of the next join: {read:?}"));
    }
    for message in messages().filter(|message| read.messages.contains(&message.label)) {
        if was_away(message.span.start, message.span.end) {
            verdict.broken(Promise::Private, format!("{user} paged to {message:?}"));
        }
    }
}
