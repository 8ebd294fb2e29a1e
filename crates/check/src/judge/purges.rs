//! Judges that what was purged is not served, and gives the other judges the history without purges.

use std::collections::HashMap;

use itertools::{Itertools, iproduct};

use super::{Promise, Verdict};
use crate::record::{Micros, NEVER, Record};

pub fn judge(record: &Record, verdict: &mut Verdict) {
    let purged = iproduct!(&record.purges, &record.messages)
        .filter(|(purge, message)| purge.room == message.room && message.span.end < purge.up_to)
        .map(|(purge, message)| (&message.label, purge.span.end));
    let gone_at: HashMap<_, _> = purged.into_grouping_map().min();
    let mut served = |label: &String, to: &str, asked: Micros| {
        if gone_at.get(label).is_some_and(|&gone| gone < asked) {
            verdict
                .broken(Promise::Private, format!("{to} got {label} after its purge, at {asked}"));
        }
    };
    record.histories.values().flatten().for_each(|label| served(label, "/messages", NEVER));
    for purge in record.purges.iter().filter(|purge| purge.span.start != NEVER) {
        purge.doomed.iter().for_each(|label| served(label, "/messages", purge.up_to));
    }
    let polls = record
        .readers
        .iter()
        .flat_map(|reader| reader.polls.iter().map(|poll| (&reader.user, poll.span.start, poll)));
    // A transaction is sent only when the one before it has been taken.
    let transactions = record.bridges.iter().flat_map(|bridge| {
        bridge.polls.iter().tuple_windows().map(|(last, next)| (&bridge.user, last.span.end, next))
    });
    for (user, asked, poll) in polls.chain(transactions) {
        let rooms = poll.answer().into_iter().flat_map(|answer| &answer.rooms);
        rooms.flat_map(|part| &part.messages).for_each(|label| served(label, user, asked));
    }
}

/// The record with the start of each history put back, as far as purges can have taken it.
pub fn undone(mut record: Record) -> Record {
    for (room, history) in &mut record.histories {
        let purges = record.purges.iter().filter(|it| it.room == *room && it.span.start != NEVER);
        for purge in purges.rev() {
            let gone = purge.doomed.iter().take_while(|label| !history.contains(label));
            let gone = gone.cloned().collect_vec();
            history.splice(..0, gone);
        }
    }
    record
}
