//! Lists the gaps of disk formats 2 to 4 by depth. Those numbered a gap down from -1, in the order in
//! which its events came, and put each page in the gap that it was fetched for.

use std::collections::HashMap;

use halyard_model::{CommitNo, Cursor, LateEvent};
use halyard_partition::{Rows, THIS_COMMIT, Txn};
use halyard_protocol::rooms::Moment;
use ruma::{EventId, OwnedEventId, RoomId, ServerName};
use serde::{Deserialize, Serialize};

use super::{holes, list, listing, readers::Rebase, slot::Slot};
use crate::{
    events,
    timeline::{self, TIMELINE},
};

const RUNS_READ_A_STEP: usize = 10_000;
const EVENTS_MOVED_A_STEP: usize = 200;

fn is_outdated(index: i64) -> bool {
    (Cursor::END_OF_GAP..0).contains(&index)
}

/// Records a missing parent. `nearest` begins with its child, which has this depth, and goes on with
/// events that stand for that if it is hidden.
pub fn record_hole(
    txn: &mut Txn,
    room: &RoomId,
    parent: &EventId,
    depth: u64,
    nearest: &[OwnedEventId],
) {
    if let Some(place) = nearest.iter().find_map(|id| listing(txn, room, id)) {
        let end = Slot::end_of_gap(place.commit);
        let slot = Slot::between(None, end, Moment { depth, origin_server_ts: 0 });
        holes::open(txn, room, parent, slot, depth);
    }
}

/// Our first join, or the create event of a room that began here.
pub fn first_live_event(rows: &Rows, room: &RoomId) -> Option<OwnedEventId> {
    let commit = TIMELINE.scan(rows, (room,)).next()?.key.1;
    TIMELINE.get(rows, (room, commit, 0_i64))?.ids.into_iter().next()
}

/// How far one room has come, from its oldest commit on.
#[derive(Default, Serialize, Deserialize)]
pub struct Refiling {
    next: (CommitNo, i64),
    /// The end of each gap so far, with the depth of the event that follows it.
    gaps: Vec<(Slot, u64)>,
}

impl Refiling {
    /// Moves some events. Returns `None` when there are no more.
    pub fn step(
        mut self,
        txn: &mut Txn,
        server_name: &ServerName,
        room: &RoomId,
        describe: impl Fn(&Rows, &EventId) -> Option<LateEvent>,
    ) -> Option<Self> {
        let rest = (room, self.next.0, self.next.1)..(room, THIS_COMMIT, 0);
        let runs = Vec::from_iter(TIMELINE.range(txn, rest).take(RUNS_READ_A_STEP));
        let open = runs.first().map(|_| holes::deepest_of_each_gap(txn, room))?;
        let (mut moved, mut rebases) = (0, HashMap::new());
        for run in runs {
            let (_, commit, index) = run.key;
            self.next = (commit, index + 1);
            if index == 0
                && self.gaps.len() < holes::MAX_GAPS_COMPARED
                && events::find(txn, room, &run.value.ids[0]).is_some_and(|first| first.gap)
                && let Some(first) = describe(txn, &run.value.ids[0])
            {
                self.gaps.push((Slot::end_of_gap(commit), first.depth));
            }
            if !is_outdated(index) {
                continue;
            }
            TIMELINE.delete(txn, (room, commit, index));
            for id in &run.value.ids {
                let (depth, parents) =
                    describe(txn, id).map(|it| (it.depth, it.parents)).unwrap_or_default();
                let places = parents.iter().filter_map(|parent| listing(txn, room, parent));
                let floor = places.filter(|it| !is_outdated(it.index)).map(Slot::after).max();
                let gaps =
                    self.gaps.iter().copied().chain(open.iter().map(|it| (it.slot, it.depth)));
                let deeper = gaps.filter(|it| it.1 > depth && Some(it.0) > floor);
                let gap = deeper.map(|(slot, _)| slot.commit).fold(commit, CommitNo::min);
                let slot = Slot::between(
                    floor,
                    Slot::end_of_gap(gap),
                    Moment { depth, origin_server_ts: 0 },
                );

                let mut stored = events::indexed(txn, room, id);
                timeline::drop_relation(txn, room, &stored);
                timeline::REPLIES.delete(txn, (room, commit, stored.place.index));
                if gap != commit {
                    let rebase = rebases.entry((commit, gap));
                    let rebase = rebase.or_insert_with(|| {
                        let [old, new] =
                            [commit, gap].map(|it| Rebase::onto(txn, server_name, room, it));
                        new.instead_of(&old)
                    });
                    stored.shown.audience = rebase.apply(stored.shown.audience);
                }
                list(txn, room, slot, stored.shown);
                holes::bound_unlisted(txn, room, &parents, slot);
            }
            moved += run.value.ids.len();
            if moved >= EVENTS_MOVED_A_STEP {
                break;
            }
        }
        Some(self)
    }
}
