//! The people whom [anyone may find][spec]: the joined members of *open* rooms, which are public or
//! world-readable and have one of our users in them.
//!
//! Each is indexed by the *phrases* of their names, which are what follows the start of each word. So
//! `@ann.b:here`, called "Ann Lee", has `ann.b:here`, `b:here`, `ann lee` and `lee`, and a search reads
//! only the rows that begin with its longest word.
//!
//! A member's delta updates their rows. When a room opens or closes, or one commit changes hundreds of members,
//! a *sweep* visits them all, in several commits if they are many. The index is behind meanwhile, so each
//! hit is checked against state.
//!
//! [spec]: https://spec.matrix.org/v1.16/client-server-api/#post_matrixclientv3user_directorysearch

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use halyard_model::{Delta, Event, Format, HISTORY_VISIBILITY, Membership, StateKey};
use halyard_partition::{Builder, Job, Migration, Rows, Table, TableNo, Txn, View};
use halyard_protocol::{
    finding::{SearchPublicMembers, folded, words_of},
    request,
};
use ruma::{OwnedRoomId, OwnedUserId, RoomId, ServerName, UserId};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{
    finding::setting,
    members::{self, Move},
    state,
};

const BY_PHRASE: Table<(String, OwnedUserId, OwnedRoomId), ()> =
    Table::new(TableNo::PeopleByPhrase);
/// Each member's keys in `BY_PHRASE`.
const PHRASES: Table<(OwnedRoomId, OwnedUserId), BTreeSet<String>> =
    Table::new(TableNo::PhrasesOfPeople);
/// A room that was never open has no row.
const ROOMS: Table<OwnedRoomId, Indexed> = Table::new(TableNo::OpenRooms);

const JOIN_RULES: &str = "m.room.join_rules";
/// Of a display name, and of a localpart.
const MOST_WORDS: usize = 6;
const PHRASE_CHARACTERS: usize = 32;
const SWEPT_AT_ONCE: usize = 32;
const SWEPT_A_COMMIT: usize = 500;
const MOST_ROWS_SCANNED: usize = 20_000;

#[derive(Default, Serialize, Deserialize)]
struct Indexed {
    is_open: bool,
    /// The arrival from which members are still to be visited. While it is set, the room has a job.
    sweep: Option<u64>,
}

/// As a command, it goes on with the room's sweep and replies whether that is done.
#[derive(Clone, Serialize, Deserialize)]
pub struct SweepPeople {
    room: OwnedRoomId,
}
halyard_protocol::ordered!(ByState: SweepPeople);
request!(Command SweepPeople by room -> bool {
    const CLASS: halyard_protocol::Class = halyard_protocol::Class::Background;
});

impl Job for SweepPeople {
    const NAME: &'static str = "SweepPeople";
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder, ours: &ServerName) {
    let (ours, migrating) = (ours.to_owned(), ours.to_owned());
    let index_old = move |txn: &mut Txn, room: &RoomId, _: Option<()>| {
        begin_sweep_if_due(txn, &migrating, room, false);
        Ok(None)
    };
    builder
        .migration(Migration::of_rooms("index-people", index_old).in_background(Format(5)))
        .query(move |view, query| Ok(search(view, &ours, query)))
        .slow_command(|txn: &mut Txn, SweepPeople { room }| {
            let Some(Indexed { is_open, sweep: Some(from) }) = ROOMS.get(txn, &room) else {
                return Ok(true);
            };
            Ok(sweep(txn, &room, is_open, from, SWEPT_A_COMMIT))
        })
        .job(|cluster, job: SweepPeople| async move {
            while !cluster.write(job.clone()).await? {}
            Ok(())
        });
}

/// For each commit, once its `deltas` are in state.
pub fn follow(txn: &mut Txn, ours: &ServerName, room: &RoomId, deltas: &[Delta]) {
    let matters =
        |key: &StateKey| key.is_member() || [JOIN_RULES, HISTORY_VISIBILITY].contains(&&*key.kind);
    if !deltas.iter().any(|delta| matters(&delta.key)) {
        return;
    }
    let is_large = deltas.len() > SWEPT_A_COMMIT;
    let (before, is_open) = begin_sweep_if_due(txn, ours, room, is_large);
    // Otherwise nobody had rows, and a sweep that has just begun covers all who need any.
    if before.is_open || before.sweep.is_some() {
        let moves = deltas.iter().filter_map(Move::of);
        let unswept = moves.filter(|it| !is_large || !members::is_present(it.to));
        unswept.for_each(|it| index(txn, room, &it.user, is_open));
    }
}

/// Returns how the room stood, and whether it is open now.
fn begin_sweep_if_due(
    txn: &mut Txn,
    ours: &ServerName,
    room: &RoomId,
    has_many_changes: bool,
) -> (Indexed, bool) {
    let (before, is_open) = (ROOMS.get(txn, room).unwrap_or_default(), is_open(txn, ours, room));
    if is_open != before.is_open || (is_open && has_many_changes) {
        let is_done = sweep(txn, room, is_open, 0, SWEPT_AT_ONCE);
        if !is_done && before.sweep.is_none() {
            txn.enqueue(&SweepPeople { room: room.to_owned() });
        }
    }
    (before, is_open)
}

fn is_open(rows: &Rows, ours: &ServerName, room: &RoomId) -> bool {
    members::joined_from(rows, room, ours) > 0
        && (setting(rows, room, JOIN_RULES)["join_rule"] == "public"
            || setting(rows, room, HISTORY_VISIBILITY)["history_visibility"] == "world_readable")
}

/// Returns whether no member is left to visit.
fn sweep(txn: &mut Txn, room: &RoomId, is_open: bool, from: u64, most: usize) -> bool {
    let members = Vec::from_iter(members::present_from(txn, room, from).take(most + 1));
    members.iter().take(most).for_each(|(_, user)| index(txn, room, user, is_open));
    let sweep = members.get(most).map(|(arrival, _)| *arrival);
    ROOMS.put(txn, room, &Indexed { is_open, sweep });
    sweep.is_none()
}

fn index(txn: &mut Txn, room: &RoomId, user: &UserId, is_open: bool) {
    let held = PHRASES.get(txn, (room, user)).unwrap_or_default();
    let join = is_open.then(|| join_of(txn, room, user)).flatten();
    let all = BTreeSet::from_iter(join.iter().flat_map(|it| phrases(it)).map(|it| shorten(&it)));
    let is_covered = |it: &&String| all.iter().any(|other| other != *it && other.starts_with(*it));
    let wanted = BTreeSet::from_iter(all.iter().filter(|it| !is_covered(it)).cloned());
    held.difference(&wanted).for_each(|phrase| BY_PHRASE.delete(txn, (phrase, user, room)));
    wanted.difference(&held).for_each(|phrase| BY_PHRASE.put(txn, (phrase, user, room), &()));
    match wanted.is_empty() {
        _ if wanted == held => {}
        true => PHRASES.delete(txn, (room, user)),
        false => PHRASES.put(txn, (room, user), &wanted),
    }
}

fn join_of(rows: &Rows, room: &RoomId, user: &UserId) -> Option<Arc<Event>> {
    let member = state::event_at(rows, room, &StateKey::member(user), rows.upto());
    member.filter(|event| event.membership == Some(Membership::Join))
}

fn phrases(join: &Event) -> Vec<String> {
    fn word_starts(text: &str) -> impl Iterator<Item = usize> {
        let pairs = text.chars().zip(text.char_indices().skip(1));
        let starts =
            pairs.filter(|(before, (_, it))| !before.is_alphanumeric() && it.is_alphanumeric());
        [0].into_iter().chain(starts.map(|(_, (start, _))| start)).take(MOST_WORDS)
    }
    let content: Value = join.content.parse().unwrap_or_default();
    let name = folded(content["displayname"].as_str().unwrap_or_default());
    let id = folded(&join.sender.as_str()[1..]);
    let of_id = word_starts(id.split(':').next().unwrap_or_default()).map(|start| &id[start..]);
    of_id.chain(word_starts(&name).map(|start| &name[start..])).map(str::to_owned).collect()
}

fn shorten(phrase: &str) -> String {
    phrase.chars().take(PHRASE_CHARACTERS).collect()
}

fn search(view: &View, ours: &ServerName, query: SearchPublicMembers) -> (Vec<Arc<Event>>, bool) {
    let words = Vec::from_iter(words_of(&query.term).map(|word| word.trim_start_matches('@')));
    let first = shorten(words.iter().max_by_key(|word| word.len()).unwrap_or(&""));
    let end = format!("{first}{}", char::MAX);
    let (mut found, mut open) = (BTreeMap::new(), HashMap::new());
    for (scanned, row) in BY_PHRASE.range(view, (first,)..(end,)).enumerate() {
        if found.len() >= query.limit as usize || scanned == MOST_ROWS_SCANNED {
            return (found.into_values().collect(), true);
        }
        let (_, user, room) = row.key;
        if !found.contains_key(&user)
            && *open.entry(room.clone()).or_insert_with(|| is_open(view, ours, &room))
            && let Some(join) = join_of(view, &room, &user)
            && let own = phrases(&join)
            && words.iter().all(|word| own.iter().any(|phrase| phrase.starts_with(word)))
        {
            found.insert(user, join);
        }
    }
    (found.into_values().collect(), false)
}
