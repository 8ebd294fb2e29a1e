//! Who has reacted to what, so that [nobody reacts twice alike][spec], at a cost that does not grow
//! with the number of reactions.
//!
//! [spec]: https://spec.matrix.org/v1.16/client-server-api/#avoiding-duplicate-annotations

use halyard_model::{Event, Format, Json, Result};
use halyard_partition::{Builder, Migration, Rows, Table, TableNo, Txn};
use ruma::{OwnedEventId, OwnedRoomId, RoomId, UserId};
use serde_json::{Value, json};

use crate::{
    events,
    timeline::{self, RelationKey},
};

/// The timeline's annotations that are not redacted, by their [`digest`].
const ANNOTATIONS: Table<(OwnedRoomId, [u8; 16], OwnedEventId), ()> =
    Table::new(TableNo::Annotations);

pub const ANNOTATION: &str = "m.annotation";
const RELATIONS_A_STEP: usize = 2000;

pub fn register(builder: &mut Builder) {
    builder.migration(Migration::of_rooms("index-annotations", index_old).in_background(Format(5)));
}

pub fn add(txn: &mut Txn, room: &RoomId, event: &Event) {
    if let Some(digest) = digest_of(event) {
        ANNOTATIONS.put(txn, (room, digest, &event.id), &());
    }
}

pub fn remove(txn: &mut Txn, room: &RoomId, event: &Event) {
    if let Some(digest) = digest_of(event) {
        ANNOTATIONS.delete(txn, (room, digest, &event.id));
    }
}

pub fn is_duplicate(
    rows: &Rows,
    room: &RoomId,
    sender: &UserId,
    kind: &str,
    content: &Json,
) -> bool {
    digest(sender, kind, content)
        .is_some_and(|it| ANNOTATIONS.scan(rows, (room, it)).next().is_some())
}

fn digest_of(Event { sender, kind, content, .. }: &Event) -> Option<[u8; 16]> {
    content.as_str().contains(ANNOTATION).then(|| digest(sender, kind, content))?
}

/// Of all that two annotations share if they are the same. A key can be too long for a row's.
fn digest(sender: &UserId, kind: &str, content: &Json) -> Option<[u8; 16]> {
    let content: Value = content.parse().ok()?;
    let relation = Some(&content["m.relates_to"]).filter(|it| it["rel_type"] == ANNOTATION)?;
    let fields = json!([sender, kind, relation["event_id"], relation["key"]]);
    blake3::hash(fields.to_string().as_bytes()).as_bytes().first_chunk().copied()
}

/// Up to disk format 4 there was only the index of relations.
fn index_old(
    txn: &mut Txn,
    room: &RoomId,
    from: Option<RelationKey>,
) -> Result<Option<RelationKey>> {
    let mut rows = timeline::relations_from(txn, room, from);
    let step = rows.by_ref().take(RELATIONS_A_STEP).filter(|(key, _)| key.1 == ANNOTATION);
    let (step, next) = (Vec::from_iter(step), rows.next());
    drop(rows);
    for (_, id) in step {
        if let Some(stored) = events::find(txn, room, &id) {
            add(txn, room, &stored.shown.event);
        }
    }
    Ok(next.map(|(key, _)| key))
}
