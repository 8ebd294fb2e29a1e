//! A room's steps in a [move from another homeserver](halyard_protocol::moving).

use std::cell::Cell;

use halyard_graph::{EventNo, Head, Server, Surroundings};
use halyard_history::PurgeStep;
use halyard_model::{CommitNo, Cursor, Error, Result};
use halyard_partition::{Rows, Table, TableNo, Txn, View};
use halyard_protocol::{
    At,
    erased_users::{BEFORE_THE_MOVE, EraseUser},
    finding::SetListed,
    history::{Forget, ReadEvent},
    moving::{
        Bearing, EVENTS_HELD, EVENTS_PLACED, FindMoved, HeldEvent, KEYS_RESOLVED_ANEW, ListHeld,
        MemberChanges, ReadMemberChanges, RoomStep, WRITER,
    },
};
use ruma::{OwnedRoomId, RoomId};

use crate::{nodes, tables::RoomRows, transactions::Request, turn::Turn, unsent};

/// The listed events of one step by their orderings, under the highest of those.
const ORDERINGS: Table<(OwnedRoomId, i64), Vec<(i64, EventNo)>> =
    Table::new(TableNo::MovedOrderings);
pub const MEMBER_CHANGES: Table<OwnedRoomId, MemberChanges> =
    Table::new(TableNo::MovedMemberChanges);
/// Steps go by depth, so the orderings of neighbours overlap where the room was forked.
const RUNS_SEARCHED: usize = 32;
const LISTED_AT_ONCE: usize = 500;
/// The room's last event after its last step.
const LAST_EVENT: &str = "last event";

pub fn take(server: &Server, txn: &mut Txn, room: &str, step: RoomStep) -> Result<()> {
    let room = <&RoomId>::try_from(room).map_err(Error::invalid_param)?;
    let mut turn = Turn::new(server, txn, room);
    if turn.head().map(|head| head.last_event().into()) != turn.txn.note(LAST_EVENT) {
        return Err(Error::forbidden("the room has events here that did not come from Synapse"));
    }
    let room = room.to_owned();
    match step {
        RoomStep::Events(version, events) => {
            let mut turn = turn.with_version(&version)?;
            let (counts, mut listed) = turn.run_quietly(|graph| graph.move_in(&events))?;
            listed.sort_unstable();
            if let Some((highest, _)) = listed.last() {
                ORDERINGS.put(turn.txn, (&room, *highest), &listed);
            }
            for (name, more) in [EVENTS_HELD, EVENTS_PLACED].into_iter().zip(counts) {
                turn.txn.leave_note(name, Some(turn.txn.note(name).unwrap_or(0) + more));
            }
            let last = turn.head().map(Head::last_event);
            turn.txn.leave_note(LAST_EVENT, last.map(Into::into));
            Ok(())
        }
        RoomStep::Receipt(receipt) => halyard_history::set_moved_receipt(
            turn.txn,
            &server.identity.server_name,
            room,
            receipt,
        ),
        RoomStep::Show(state) => turn.run_quietly(|graph| {
            graph.show_moved(&state);
            Ok(())
        }),
        RoomStep::MemberChanges(changes) => {
            MEMBER_CHANGES.put(turn.txn, &room, &changes);
            Ok(())
        }
        RoomStep::Erase(user) => halyard_history::erase_user(
            turn.txn,
            EraseUser { room, user, position: BEFORE_THE_MOVE },
        ),
        RoomStep::Settle { tips, is_listed, watchers } => {
            let changed = turn.run_quietly(|graph| graph.settle_moved(&tips))?;
            turn.txn.leave_note(KEYS_RESOLVED_ANEW, Some(changed as i64));
            halyard_accounts::note_returned(turn.txn, &room, watchers);
            halyard_history::set_listed(turn.txn, SetListed { room, is_listed })
        }
        RoomStep::Outside { event, stripped_state } => {
            turn.run_quietly(|graph| graph.show_outside(&event, stripped_state))
        }
        RoomStep::Forget(user) => halyard_history::forget(turn.txn, Forget { room, user }),
        RoomStep::Owe(event, servers) => {
            let event = turn.run(|graph| graph.as_sent(&event))?;
            for server in servers {
                unsent::pass_on(turn.txn, &room, server, vec![event.clone()]);
            }
            Ok(())
        }
        RoomStep::Prune { events, cause } => {
            turn.run_quietly(|graph| graph.prune_moved(&events, cause.as_deref()))
        }
        RoomStep::CutDown(events) => turn.run_quietly(|graph| {
            events.iter().for_each(|(id, bytes)| graph.cut_down_moved(id, *bytes));
            Ok(())
        }),
        RoomStep::Unlist(count) => {
            let met = &Cell::new(0);
            PurgeStep::next(turn.txn, &room, |_, _| Some(met.replace(met.get() + 1) < count))
                .commit(turn.txn, &room, None);
            Ok(())
        }
        RoomStep::Sent(requests) => {
            for (draft, transaction, event) in requests {
                Request::new(&room, &draft, &transaction).remember(turn.txn, &event);
            }
            Ok(())
        }
    }
}

pub fn find(view: &View, query: FindMoved) -> Result<Option<Cursor>> {
    let FindMoved { room, ordering, bearing } = query;
    let Bearing { writers, depth, is_upper_bound } = bearing.into_inner().unwrap_or_default();
    let own = view.note_of(room.as_str(), WRITER).and_then(|writer| writers.get(&writer));
    let ordering = *own.unwrap_or(&ordering);
    let (rows, next) = (RoomRows { rows: view, room: &room }, ordering.saturating_add(1));
    let earlier = ORDERINGS.range(view, (&room, i64::MIN)..(&room, next)).rev().take(RUNS_SEARCHED);
    let later = ORDERINGS.range(view, (&room, next)..=(&room, i64::MAX)).take(RUNS_SEARCHED);
    let runs = Vec::from_iter(earlier.chain(later).map(|run| run.value));
    let before = |no| {
        let read = ReadEvent { room: room.clone(), event: rows.id_of(no) };
        // If it has been purged, so has all before it.
        Ok(halyard_history::read_event(view, read)?.map_or(Cursor::START, |entry| entry.cursor))
    };
    let after = |no| before(no).map(|at: Cursor| Cursor { index: at.index + 1, ..at });

    // A token with a depth lies next to the event that ended a page.
    let named = |wanted| {
        let (_, no) = runs.iter().flatten().find(|event| event.0 == wanted)?;
        nodes::get(&rows, *no, &rows).has_depth(depth?).then_some(*no)
    };
    if let Some(place) = named(next).map(before).or_else(|| named(ordering).map(after)) {
        return place.map(Some);
    }
    // An event's number tells its place in a run, unless it went ahead as state.
    let (mut first_later, mut last_earlier) = (Vec::new(), Vec::new());
    for run in &runs {
        let (earlier, later) = run.split_at(run.partition_point(|event| event.0 < next));
        let firsts = later.first().into_iter().chain(later.iter().min_by_key(|event| event.1));
        first_later.extend(firsts.map(|event| before(event.1)));
        let lasts = earlier.last().into_iter().chain(earlier.iter().max_by_key(|event| event.1));
        last_earlier.extend(lasts.map(|event| after(event.1)));
    }
    let early = Result::<Vec<_>>::from_iter(first_later)?.into_iter().min();
    let late = Result::<Vec<_>>::from_iter(last_earlier)?.into_iter().max();
    Ok(if is_upper_bound { early.max(late) } else { early.or(late) })
}

pub fn list_held(view: &View, ListHeld { room, skipped }: ListHeld) -> Result<Vec<HeldEvent>> {
    let rows = RoomRows { rows: view, room: &room };
    Ok(nodes::from(&rows, skipped + 1).take(LISTED_AT_ONCE).map(|node| node.as_held()).collect())
}

/// The commit that brought the newest of the room's moved events.
pub fn last_commit(rows: &Rows, room: &RoomId) -> Option<CommitNo> {
    Some(ORDERINGS.scan(rows, (room,)).next_back()?.commit)
}

pub fn member_changes(view: &View, query: ReadMemberChanges) -> Result<Option<At<MemberChanges>>> {
    Ok(MEMBER_CHANGES.stamped(view, &query.room).and_then(|changes| view.at(changes)))
}
