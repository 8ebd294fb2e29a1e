//! Servers that are behind in one queue share their reads of it.
//!
//! A row names every server in its room, so reading it for each would cost the square of their
//! number. Each read starts where the server that has waited longest needs it to, and serves all
//! whose places it passes. Those then have the same place, and travel on together. No IO happens here.

use halyard_model::CommitNo;
use halyard_protocol::outgoing::{Addressees, QueuePage, ReadQueue};
use ruma::OwnedServerName;

use crate::pool::{Pool, Rows};

/// A server's wish for the rows that follow `after`. It has one at a time for a queue.
pub struct Want<Reply> {
    pub server: OwnedServerName,
    pub after: CommitNo,
    pub reply: Reply,
}

/// All of one server's rows from where it wanted them, up to a commit.
pub struct Page {
    pub rows: Rows,
    pub upto: CommitNo,
}

/// `waiting` is oldest first, and not empty.
pub fn next_read<Reply>(waiting: &[Want<Reply>]) -> ReadQueue {
    let after = waiting[0].after;
    let ahead = waiting.iter().filter(|want| want.after >= after);
    let servers = ahead.map(|want| (want.server.clone(), want.after)).collect();
    ReadQueue { after, addressed_to: Addressees::Behind(servers) }
}

/// Takes out those whom the answer to [`next_read`] serves, which include the oldest.
pub fn hand_out<Reply>(
    waiting: &mut Vec<Want<Reply>>,
    QueuePage { rows, upto }: QueuePage,
    pool: &Pool,
) -> Vec<(Reply, Page)> {
    let (after, mut rows) = (waiting[0].after, pool.by_destination(rows));
    let served =
        waiting.extract_if(.., |it| it.after == after || (after..upto).contains(&it.after));
    served
        .map(|want| {
            (want.reply, Page { rows: rows.remove(&want.server).unwrap_or_default(), upto })
        })
        .collect()
}
