//! Says what is missing from a gap in a room's timeline, and what a gap has left unsettled.

pub mod survey;

use std::collections::{BTreeMap, HashMap};

use halyard_graph::Server;
use halyard_history::{read_event, read_timeline};
use halyard_model::{Cursor, Position, Result};
use halyard_partition::{Rows, Txn, View};
use halyard_protocol::{
    history::{ReadEvent, ReadTimeline},
    rooms::{
        FindStripped, PassKeyless, Question, ReadEarlierGaps, ReadGap, ReadKeyless, ReadQuestions,
        ReceiveEvents,
    },
};
use ruma::{OwnedEventId, RoomId};

use crate::{
    queries::read,
    tables::{KEYLESS, MISSING},
    turn::Turn,
};

const MAX_ROWS_READ: usize = 10_000;
/// Disk format 2 has no trace of missing parents, so a commit's oldest events are looked at too.
const OLDEST_EXAMINED: u32 = 20;

pub fn read_gap(
    server: &Server,
    view: &View,
    ReadGap { room, position }: ReadGap,
) -> Result<HashMap<OwnedEventId, OwnedEventId>> {
    let recorded = MISSING.scan(view, (&room,)).map(|row| (row.key.1, row.value));
    let unrecorded =
        read(server, view, &room, |graph| Ok(survey::unrecorded_parents(view, &room, graph)))?;
    let mut open = in_gap(view, &room, position, recorded.chain(unrecorded.unwrap_or_default()))?;
    let oldest = ReadTimeline {
        room: room.clone(),
        after: Cursor::start_of(position),
        before: Cursor::end_of(position),
        backwards: false,
        limit: OLDEST_EXAMINED,
    };
    let oldest = read_timeline(view, oldest)?.entries;
    read(server, view, &room, |graph| {
        for id in oldest.iter().map(|entry| &entry.event.event.id) {
            let parents = graph.missing_parents(id).into_iter();
            let unrecorded = parents.filter(|parent| !MISSING.contains(view, (&room, parent)));
            open.extend(unrecorded.map(|parent| (parent, id.clone())));
        }
        open.retain(|id, _| !graph.holds(id, true) && !KEYLESS.contains(view, (&room, id)));
        Ok(())
    })?;
    Ok(open)
}

pub fn read_keyless(
    server: &Server,
    view: &View,
    ReadKeyless { room, position }: ReadKeyless,
) -> Result<HashMap<OwnedEventId, OwnedEventId>> {
    let keyless = KEYLESS.scan(view, (&room,)).map(|row| (row.key.1, row.value));
    let mut open = in_gap(view, &room, position, keyless)?;
    read(server, view, &room, |graph| {
        open.retain(|id, _| !graph.holds(id, true));
        Ok(())
    })?;
    Ok(open)
}

fn in_gap(
    view: &View,
    room: &RoomId,
    position: Position,
    missing: impl Iterator<Item = (OwnedEventId, OwnedEventId)>,
) -> Result<HashMap<OwnedEventId, OwnedEventId>> {
    let mut open = HashMap::new();
    for (parent, child) in missing.take(MAX_ROWS_READ) {
        let listed = read_event(view, ReadEvent { room: room.into(), event: child.clone() })?;
        if listed.is_some_and(|listed| listed.cursor.position == position) {
            open.insert(parent, child);
        }
    }
    Ok(open)
}

pub fn pass_keyless(server: &Server, txn: &mut Txn, command: PassKeyless) -> Result<()> {
    let PassKeyless { room, listed, mut keyless, mut behind, is_retry } = command;
    Turn::new(server, txn, &room).run(|graph| {
        for ids in [&mut keyless, &mut behind] {
            ids.retain(|id| id.as_str().len() <= ruma::ID_MAX_BYTES && !graph.holds(id, true));
        }
        Ok(())
    })?;
    keyless.retain(|id| !KEYLESS.contains(txn, (&room, id)));
    for id in &keyless {
        KEYLESS.put(txn, (&room, id), &listed);
        MISSING.delete(txn, (&room, id));
    }
    let table = if is_retry { KEYLESS } else { MISSING };
    for id in &behind {
        if !KEYLESS.contains(txn, (&room, id)) && !MISSING.contains(txn, (&room, id)) {
            table.put(txn, (&room, id), &listed);
        }
    }
    Ok(())
}

/// Whether older history has been fetched since backfill first met one of these events.
pub fn was_passed_over(rows: &Rows, request: &ReceiveEvents) -> bool {
    request.events.iter().any(|event| KEYLESS.contains(rows, (&request.room, &event.id)))
}

pub fn read_earlier_gaps(
    server: &Server,
    view: &View,
    ReadEarlierGaps { room, position, depth }: ReadEarlierGaps,
) -> Result<Vec<HashMap<OwnedEventId, OwnedEventId>>> {
    let mut gaps = BTreeMap::<_, HashMap<_, _>>::new();
    read(server, view, &room, |graph| {
        let rows = MISSING.scan(view, (&room,)).take(MAX_ROWS_READ);
        for row in rows.filter(|row| graph.depth(&row.value) > Some(depth)) {
            let query = ReadEvent { room: room.clone(), event: row.value.clone() };
            let listed = read_event(view, query)?.map(|it| it.cursor.position);
            if let Some(gap) = listed.filter(|gap| *gap < position) {
                gaps.entry(gap).or_default().insert(row.key.1, row.value);
            }
        }
        Ok(())
    })?;
    Ok(gaps.into_values().collect())
}

pub fn read_questions(
    server: &Server,
    view: &View,
    ReadQuestions { room, user, events }: ReadQuestions,
) -> Result<Vec<Question>> {
    let questions = read(server, view, &room, |graph| {
        let events = events.iter().take_while(|_| view.has_time());
        Ok(events.filter_map(|event| graph.questions_about(event, &user)).flatten().collect())
    });
    Ok(questions?.unwrap_or_default())
}

pub fn find_stripped(
    server: &Server,
    view: &View,
    FindStripped { room, mut events }: FindStripped,
) -> Result<Vec<OwnedEventId>> {
    let stripped = read(server, view, &room, |graph| {
        events.retain(|id| graph.is_restorable(id));
        Ok(events)
    });
    Ok(stripped?.unwrap_or_default())
}
