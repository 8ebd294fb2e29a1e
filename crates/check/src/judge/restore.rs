//! Works out which writes a restore had to keep, so that the other judges can hold it to that.
//!
//! A backup is one position, reached while the command ran. The messages that survived narrow that
//! down: it is after each of them began, and before any lost one was acknowledged.

use std::{collections::HashSet, iter::once};

use super::{Promise, Verdict};
use crate::record::{ARCHIVE_LAG, Message, NEVER, Record, Restore, Span};

const UNSENT: Span = Span { start: NEVER, end: NEVER };

/// The earlier messages that no purge can have taken, and whether each is still there.
fn witnesses<'a>(
    record: &'a Record,
    restore: &'a Restore,
) -> impl Iterator<Item = (&'a Message, bool)> {
    let kept: HashSet<_> = record.histories.values().flatten().collect();
    let purged: HashSet<_> = record.purges.iter().flat_map(|purge| &purge.doomed).collect();
    let messages = restore.before.messages.iter().filter(move |it| !purged.contains(&it.label));
    messages.map(move |message| (message, kept.contains(&message.label)))
}

pub fn judge_archive(record: &Record, restore: &Restore, verdict: &mut Verdict) {
    let Some(lost_at) = record.disks_lost_at else { return };
    for (message, is_kept) in witnesses(record, restore) {
        if !is_kept && message.span.end < lost_at.saturating_sub(ARCHIVE_LAG) {
            verdict
                .broken(Promise::Archived, format!("at {lost_at}, the archive lacked {message:?}"));
        }
    }
}

/// The record as if writes after the backup had never been sent, and those round its position
/// never answered.
pub fn survivors(record: &Record, restore: &Restore) -> Record {
    let Span { start: mut earliest, end: mut latest } = restore.backup;
    for (message, is_kept) in witnesses(record, restore).filter(|_| restore.is_one_position) {
        if is_kept {
            earliest = earliest.max(message.span.start.min(restore.backup.end));
        } else {
            latest = latest.min(message.span.end.max(restore.backup.start));
        }
    }
    let mut record = record.clone();
    let messages = record.messages.iter_mut().map(|message| &mut message.span);
    let versions = record.versions.iter_mut().map(|version| &mut version.span);
    let notes = record.notes.iter_mut().map(|note| &mut note.span);
    let key_changes = record.key_changes.iter_mut().map(|change| &mut change.span);
    let logins = record.logins.iter_mut().flat_map(|l| once(&mut l.import).chain(&mut l.logout));
    let purges = record.purges.iter_mut().map(|purge| &mut purge.span);
    let keys = &mut record.one_time_keys;
    // No claim is undone. A new epoch takes every earlier key for claimed, acknowledged or not.
    let earlier = &restore.before.one_time_keys;
    keys.doubtful_claims.drain(..earlier.doubtful_claims.len());
    let claimed: HashSet<_> = earlier.claimed.iter().map(|(key, _)| key).collect();
    let dropped = earlier.uploaded.iter().filter(|(key, _)| !claimed.contains(key));
    keys.claimed.extend(dropped.cloned());
    let spans =
        messages.chain(versions).chain(notes).chain(key_changes).chain(logins).chain(purges);
    for span in spans.filter(|span| span.start < restore.at && span.end >= earliest) {
        *span = if span.start > latest { UNSENT } else { Span { end: NEVER, ..*span } };
    }
    record.messages.retain(|message| message.span != UNSENT);
    record
}
