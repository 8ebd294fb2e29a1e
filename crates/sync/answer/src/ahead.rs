//! Starts together the reads that a joined room would otherwise make one after another.
//!
//! They all go to one store, where a burst costs little more than one read. The source remembers
//! the replies, so the room's update finds them there.

use std::{pin::Pin, task::Poll};

use futures::{future::select, join, poll};
use halyard_model::{Membership, Position};
use halyard_protocol::history::HEROES_KEPT;

use crate::{Question, RoomSource, Since};

/// `update` has begun on the timeline by the time that it first waits.
pub(crate) async fn reading_ahead<T>(
    question: &Question<'_>,
    room: &impl RoomSource,
    mut update: Pin<&mut impl Future<Output = T>>,
) -> T {
    if let Poll::Ready(done) = poll!(&mut update) {
        return done;
    }
    let ahead = async {
        read_rest(question, room).await;
        std::future::pending().await
    };
    select(update, Box::pin(ahead)).await.factor_first().0
}

/// A failure is left for the update to meet.
async fn read_rest(question: &Question<'_>, room: &impl RoomSource) {
    let Question { upto, filter, .. } = *question;
    let was_joined =
        |at: &Position| question.viewer(room).membership_at(*at) == Some(Membership::Join);
    let continues = question.since.position().filter(was_joined);
    let receipts = async {
        if filter.wants_receipts && filter.ephemeral.allows_room(room.id()) {
            _ = room.receipts(continues.unwrap_or_default(), upto).await;
        }
    };
    let state = async {
        let is_lazy = filter.is_lazy() && question.since != Since::LostEpoch;
        match continues {
            _ if room.is_paged() => {}
            Some(since) => _ = room.steps(since, upto).await,
            None if question.synapse_ordering.is_some() => {}
            None => _ = room.state(upto, filter.selection(!is_lazy)).await,
        }
    };
    // A small room's heroes are all its members.
    let members = async {
        if continues.is_none()
            && filter.is_lazy()
            && let Ok(totals) = room.totals(upto).await
            && (totals.joined + totals.invited) as usize <= HEROES_KEPT
        {
            _ = room.heroes(upto).await;
        }
    };
    join!(receipts, state, members);
}
