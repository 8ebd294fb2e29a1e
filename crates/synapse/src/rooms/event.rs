//! An event as Synapse holds it, with what Synapse made of it.

use anyhow::{Context, Result, ensure};
use halyard_identity::{Object, cited_ids, defused, nests_too_deeply, pruned};
use halyard_model::{MEMBER, Membership, SignedEvent, StateKey};
use halyard_protocol::moving::{Fate, MovedEvent, StateBefore};
use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId, UserId, room_version_rules::RoomVersionRules};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::{Place, Room};
use crate::{Pass, database::Parameter};

/// Synapse shows these to no client.
const UNSHOWN: [&str; 2] = ["org.matrix.dummy_event", "m.room.aliases"];

const EVENTS: &str =
    "SELECT e.event_id, e.room_id, e.topological_ordering, e.stream_ordering, e.outlier,
        r.event_id IS NOT NULL, g.state_group,
        CASE WHEN e.state_key IS NOT NULL THEN (SELECT prev_state_group FROM state_group_edges x
            WHERE x.state_group = g.state_group AND NOT EXISTS (SELECT 1 FROM state_groups_state s
                WHERE s.state_group = g.state_group AND s.event_id <> e.event_id) LIMIT 1) END,
        j.internal_metadata, j.json
    FROM events e LEFT JOIN event_json j ON j.event_id = e.event_id
    LEFT JOIN rejections r ON r.event_id = e.event_id
    LEFT JOIN event_to_state_groups g ON g.event_id = e.event_id";

type Text = Option<Vec<u8>>;
type Row = (OwnedEventId, String, i64, i64, bool, bool, Option<i64>, Option<i64>, Text, Text);

pub struct Event {
    pub signed: SignedEvent,
    pub fields: Fields,
    pub place: Place,
    /// Where in the stream it got its place. An outlier keeps its own number when it does.
    pub ordering: i64,
    pub fate: Fate,
    pub membership: Option<Membership>,
    /// The state group after it. An outlier has none.
    pub group: Option<i64>,
    /// The one before it, if that is plain to see.
    pub group_before: Option<i64>,
    /// What held its key in the state before it.
    pub replaces: Option<OwnedEventId>,
    has_power: bool,
}

/// All that a room's graph must be able to read.
#[derive(Deserialize)]
pub struct Fields {
    #[serde(rename = "sender")]
    _sender: OwnedUserId,
    #[serde(rename = "type")]
    pub kind: String,
    pub state_key: Option<String>,
    #[serde(deserialize_with = "cited_ids")]
    pub prev_events: Vec<OwnedEventId>,
    #[serde(deserialize_with = "cited_ids")]
    pub auth_events: Vec<OwnedEventId>,
    #[serde(rename = "room_id")]
    _room: Option<OwnedRoomId>,
    #[serde(rename = "depth")]
    _depth: u64,
    #[serde(rename = "origin_server_ts")]
    _written: i64,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Metadata {
    soft_failed: bool,
    out_of_band_membership: bool,
    /// Its sender lacked the power, so it erases only what their own server sent.
    recheck_redaction: bool,
}

/// The room's events that have one of `values` in `column`. Damaged ones are reported and left out.
pub async fn read(pass: &Pass, room: &Room, column: &str, values: Parameter) -> Result<Vec<Event>> {
    let rows: Vec<Row> =
        pass.database.rows(&format!("{EVENTS} WHERE e.{column} = ANY($1)"), &[values]).await?;
    let sound = rows.into_iter().filter(|row| row.1 == room.id).filter_map(|row| {
        pass.report.sound(format_args!("{} in {}", row.0, room.id), Event::of(&row, &room.rules))
    });
    Ok(sound.collect())
}

impl Event {
    fn of(row: &Row, rules: &RoomVersionRules) -> Result<Self> {
        let &(
            ref id,
            _,
            depth,
            ordering,
            is_outlier,
            is_rejected,
            group,
            previous,
            ref metadata,
            ref json,
        ) = row;
        let (metadata, json) =
            metadata.as_ref().zip(json.as_ref()).context("it is not in event_json")?;
        let metadata: Metadata =
            serde_json::from_slice(metadata).context("its internal_metadata is malformed")?;
        ensure!(group.is_some() || is_outlier || is_rejected, "it is not in event_to_state_groups");
        let mut object = Object::parse(str::from_utf8(&defused(json))?)?;
        let unsigned = object.child("unsigned");
        object.remove("unsigned");
        let content = object.get::<&RawValue>("content").map_or("", RawValue::get);
        ensure!(content.starts_with('{'), "its content is not an object");
        // As when another server sends it.
        if nests_too_deeply(content.as_bytes()) {
            object = pruned(&object, rules).context("it has no type")?;
        }
        let signed = SignedEvent { id: id.clone(), pdu: object.to_json() };
        let fields: Fields = signed.pdu.parse()?;
        let fate = if is_rejected {
            Fate::Rejected
        } else if is_outlier && metadata.out_of_band_membership {
            Fate::OutOfBand
        } else if metadata.soft_failed {
            Fate::SoftFailed
        } else if UNSHOWN.contains(&fields.kind.as_str()) {
            Fate::Unshown
        } else {
            Fate::Accepted
        };
        let group = group.filter(|_| !is_outlier);
        let content = || (fields.kind == MEMBER).then(|| object.child("content")).flatten();
        Ok(Self {
            signed,
            place: (depth, ordering),
            ordering,
            fate,
            membership: content().and_then(|content| content.get("membership")),
            group,
            group_before: if fields.state_key.is_some() && !is_rejected { previous } else { group },
            replaces: unsigned.and_then(|unsigned| unsigned.get("replaces_state")),
            has_power: !metadata.recheck_redaction,
            fields,
        })
    }

    pub fn id(&self) -> &OwnedEventId {
        &self.signed.id
    }

    /// The key that it fills in the state after it.
    pub fn key(&self) -> Option<StateKey> {
        let key = self.fields.state_key.as_ref().filter(|_| self.fate != Fate::Rejected)?;
        Some(StateKey::new(&self.fields.kind, key))
    }

    /// Whether it still asks to lose its content at some time, as MSC2228 has it.
    pub fn destroys_itself(&self) -> bool {
        self.fields.state_key.is_none()
            && self.signed.pdu.as_str().contains(r#""org.matrix.self_destruct_after":"#)
    }

    pub fn member(&self) -> Option<&UserId> {
        self.membership.and(self.fields.state_key.as_deref()?.try_into().ok())
    }

    pub fn moved(&self, state_before: Option<StateBefore>) -> MovedEvent {
        let (event, fate, has_power) = (self.signed.clone(), self.fate, self.has_power);
        MovedEvent { event, fate, state_before, ordering: self.ordering, has_power }
    }
}
