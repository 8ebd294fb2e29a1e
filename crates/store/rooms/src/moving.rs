//! A room's steps in a [move from another homeserver](halyard_protocol::moving).

use halyard_graph::{EventNo, Head, Server, Surroundings};
use halyard_model::{Cursor, Error, Result};
use halyard_partition::{Table, TableNo, Txn, View};
use halyard_protocol::{
    At,
    erased_users::{BEFORE_THE_MOVE, EraseUser},
    finding::SetListed,
    history::{Forget, ReadEvent},
    moving::{
        EVENTS_HELD, FindMoved, KEYS_RESOLVED_ANEW, MemberChanges, ReadMemberChanges, RoomStep,
    },
};
use ruma::{OwnedRoomId, RoomId};

use crate::{tables::RoomRows, turn::Turn, unsent};

/// The listed events of one step by their orderings, under the highest of those.
const ORDERINGS: Table<(OwnedRoomId, i64), Vec<(i64, EventNo)>> =
    Table::new(TableNo::MovedOrderings);
pub const MEMBER_CHANGES: Table<OwnedRoomId, MemberChanges> =
    Table::new(TableNo::MovedMemberChanges);
/// Steps go by depth, so the orderings of neighbours overlap where the room was forked.
const RUNS_SEARCHED: usize = 8;
/// The room's last event after its last step.
const LAST_EVENT: &str = "last event";

pub fn take(server: &Server, txn: &mut Txn, room: &str, step: RoomStep) -> Result<()> {
    let room = <&RoomId>::try_from(room).map_err(Error::invalid_param)?;
    let mut turn = Turn::new(server, txn, room);
    if turn.head().map(|head| head.last_event().into()) != turn.txn.note(LAST_EVENT) {
        return Err(Error::forbidden("the room has events here that no import brought"));
    }
    let room = room.to_owned();
    match step {
        RoomStep::Events(version, events) => {
            let mut turn = turn.with_version(&version)?;
            let (new, mut listed) = turn.run_quietly(|graph| graph.move_in(&events))?;
            listed.sort_unstable();
            if let Some((highest, _)) = listed.last() {
                ORDERINGS.put(turn.txn, (&room, *highest), &listed);
            }
            let (held, last) = (turn.txn.note(EVENTS_HELD), turn.head().map(Head::last_event));
            turn.txn.leave_note(EVENTS_HELD, Some(held.unwrap_or(0) + new));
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
    }
}

pub fn find(view: &View, FindMoved { room, ordering }: FindMoved) -> Result<Option<Cursor>> {
    let runs = ORDERINGS.range(view, (&room, ordering.saturating_add(1))..=(&room, i64::MAX));
    let later = runs.take(RUNS_SEARCHED).flat_map(|run| run.value).filter(|it| it.0 > ordering);
    let Some((_, no)) = later.min() else { return Ok(None) };
    let event = RoomRows { rows: view, room: &room }.id_of(no);
    let entry = halyard_history::read_event(view, ReadEvent { room, event })?;
    // If it has been purged, so has all before it.
    Ok(Some(entry.map_or(Cursor::START, |entry| entry.cursor)))
}

pub fn member_changes(view: &View, query: ReadMemberChanges) -> Result<Option<At<MemberChanges>>> {
    Ok(MEMBER_CHANGES.stamped(view, &query.room).and_then(|changes| view.at(changes)))
}
