//! A room as it stood when Synapse stopped: its state, its tips, and its users who are outside it.

use std::{collections::HashSet, sync::Arc};

use anyhow::Result;
use halyard_model::{Event, Json, MEMBER};
use halyard_protocol::{
    history::ReadState,
    moving::{
        EVENTS_HELD, EVENTS_PLACED, KEYS_RESOLVED_ANEW, MemberChanges, Notes, ReadNotes, RoomStep,
        WRITER,
    },
    purging::{Block, SetBlock},
};
use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId, UserId};
use serde_json::Value;

use super::{Common, Room, purged};
use crate::{
    Pass,
    database::Parameter,
    entries::{self, Entry},
    target::{NewNotes, digest, unless_refused},
};

/// Holds a digest of the cut that the room has got, until it gets more events.
pub const NOTE: &str = "cut";
/// Starts the note on a user who was in the state that the room has lost.
const TO_FORGET: &str = "to be forgotten by ";

const STATE: &str =
    "SELECT event_id FROM current_state_events WHERE room_id = $1 ORDER BY type, state_key";
const TIPS: &str =
    "SELECT event_id FROM event_forward_extremities WHERE room_id = $1 ORDER BY event_id";
/// A ban does not give back a room that was forgotten.
const MEMBERS: &str = "SELECT c.user_id, c.event_id, c.membership,
        m.forgotten = 1 OR (c.membership = 'ban' AND 1 = (SELECT min(forgotten) FROM room_memberships f
            WHERE f.user_id = c.user_id AND f.room_id = c.room_id AND f.membership NOT IN ('leave', 'ban'))),
        CASE WHEN c.membership IN ('invite', 'knock')
            THEN (SELECT json FROM event_json j WHERE j.event_id = c.event_id) END
    FROM local_current_membership c LEFT JOIN room_memberships m ON m.event_id = c.event_id
    WHERE c.room_id = $1 ORDER BY c.user_id";
const MEMBER_CHANGES: &str = "SELECT stream_id, state_key FROM current_state_delta_stream
    WHERE room_id = $1 AND type = 'm.room.member' ORDER BY room_id DESC, stream_id DESC LIMIT $2";
const COUNTS: &str =
    "SELECT count(*), count(*) FILTER (WHERE NOT outlier AND rejection_reason IS NULL)
    FROM events WHERE room_id = $1";
const LAST_WRITER: &str = "SELECT instance_id FROM instance_map WHERE instance_name =
    (SELECT instance_name FROM events WHERE room_id = $1 ORDER BY room_id DESC, stream_ordering DESC LIMIT 1)";

pub struct Cut {
    /// Synapse keeps none for a room that it is not in.
    state: Vec<OwnedEventId>,
    tips: Vec<OwnedEventId>,
    /// Local users with their event, their membership, whether they forgot the room, and an invite's text.
    members: Vec<(OwnedUserId, OwnedEventId, String, bool, Option<Value>)>,
    member_changes: Option<MemberChanges>,
    events: i64,
    /// How many of them are neither outliers nor rejected.
    pub placed: i64,
    writer: Option<i64>,
}

impl Cut {
    pub async fn read(pass: &Pass, room: &Room) -> Result<Self> {
        let (database, id) = (&pass.database, &[Parameter::text(&room.id)]);
        let ids = |rows: Vec<(OwnedEventId,)>| rows.into_iter().map(|(id,)| id).collect();
        let state: Vec<_> = ids(database.rows(STATE, id).await?);
        let newest = [id[0].clone(), Parameter::Number(MemberChanges::MOST_KEPT as i64)];
        let member_changes = match state.len() > MemberChanges::SMALL_ROOM {
            true => Some(MemberChanges(database.rows(MEMBER_CHANGES, &newest).await?)),
            false => None,
        };
        let (events, placed) = database.rows(COUNTS, id).await?.pop().unwrap_or_default();
        let writer = match database.may_have_workers() {
            true => database.rows(LAST_WRITER, id).await?.pop().map(|(number,)| number),
            false => None,
        };
        let cut = Self {
            state,
            member_changes,
            tips: ids(database.rows(TIPS, id).await?),
            members: database.rows(MEMBERS, id).await?,
            events,
            placed,
            writer,
        };
        if cut.tips.is_empty() && !cut.state.is_empty() {
            pass.report.damaged(&room.id, "it has no forward extremity, so nobody can write to it");
        }
        Ok(cut)
    }

    pub fn steps(
        &self,
        common: &Common,
        room: &Room,
        has_new_events: bool,
    ) -> Vec<(RoomStep, NewNotes)> {
        let mut steps =
            Vec::from_iter((!self.state.is_empty()).then(|| RoomStep::Show(self.state.clone())));
        steps.extend(self.member_changes.clone().map(RoomStep::MemberChanges));
        let watchers =
            self.members.iter().filter(|it| it.2 == "join" && common.watchers.contains(&it.0));
        let watchers = watchers.map(|it| it.0.clone()).collect();
        steps.push(RoomStep::Settle {
            tips: self.tips.clone(),
            is_listed: room.is_listed,
            watchers,
        });
        let state = HashSet::<_>::from_iter(&self.state);
        for (user, event, membership, has_forgotten, json) in &self.members {
            if !state.contains(event) {
                let stripped =
                    json.as_ref().map(|it| &it["unsigned"][format!("{membership}_room_state")]);
                let stripped_state = stripped.map(|events| Json::of(&stripped_state(events)));
                steps.push(RoomStep::Outside { event: event.clone(), stripped_state });
            }
            if *has_forgotten && ["leave", "ban"].contains(&membership.as_str()) {
                steps.push(RoomStep::Forget(user.clone()));
            }
        }
        let digest = digest(&steps);
        if !has_new_events && room.notes.get(NOTE) == Some(&digest) {
            return Vec::new();
        }
        let mut steps = Vec::from_iter(steps.into_iter().map(|step| (step, NewNotes::new())));
        let notes = [(NOTE.into(), Some(digest)), (WRITER.into(), self.writer)];
        steps.last_mut().expect("one settles the room").1.extend(notes);
        steps
    }

    pub fn erasures(&self, common: &Common) -> impl Iterator<Item = RoomStep> {
        let users = self.members.iter().map(|member| &member.0);
        users.filter(|user| common.erased.contains(*user)).cloned().map(RoomStep::Erase)
    }

    /// Reads the room's state back as a worker would.
    pub async fn compare(&self, pass: &Pass, room: &Room) -> Result<()> {
        let Some((state, notes)) = read_back(pass, &room.id).await? else { return Ok(()) };
        let [held, placed, resolved_anew] = [EVENTS_HELD, EVENTS_PLACED, KEYS_RESOLVED_ANEW]
            .map(|it| notes.get(it).copied().unwrap_or(0));
        let ours = HashSet::<_>::from_iter(state.iter().map(|event| &event.id));
        let own = HashSet::<_>::from_iter(self.members.iter().map(|member| &member.1));
        let theirs = HashSet::<_>::from_iter(&self.state);
        // A membership from outside may lie over one key of Synapse's state.
        let is_same = own.is_subset(&ours)
            && theirs.difference(&ours).count() <= own.difference(&theirs).count()
            && (theirs.is_empty() || ours.difference(&theirs).all(|id| own.contains(id)));
        let (id, events, report) = (&room.id, self.events, &pass.report);
        let purging = purged::steps(pass, room, placed - self.placed).await?;
        let is_purged = !purging.is_empty();
        pass.ending.add(id, purging);
        if held < events {
            report.damaged(id, format!("it has {held} of Synapse's {events} events"));
        } else if !is_same && resolved_anew > 0 {
            report.changed(format!(
                "{id}: its forward extremities resolve to another state here, in {resolved_anew} \
                 keys"
            ));
        } else if !is_same {
            report.damaged(id, "its state differs from Synapse's");
        } else if is_purged {
            report.changed(format!(
                "{id}: history was purged after it was copied. It is purged here too"
            ));
        } else {
            report.agrees();
        }
        Ok(())
    }
}

/// From room version 12 an invite brings whole events.
fn stripped_state(events: &Value) -> Vec<Value> {
    let events = events.as_array().into_iter().flatten().filter_map(Value::as_object);
    let is_kept = |name: &str| ["type", "state_key", "sender", "content"].contains(&name);
    events
        .map(|event| event.clone().into_iter().filter(|(name, _)| is_kept(name)).collect())
        .collect()
}

/// `None` in a dry run.
async fn read_back(pass: &Pass, room: &OwnedRoomId) -> Result<Option<(Vec<Arc<Event>>, Notes)>> {
    pass.target
        .call(|cluster| async move {
            let log = cluster.frontier().await?;
            let (at, keys) = (log.position, Vec::new());
            let all = ReadState {
                room: room.clone(),
                at,
                non_members: true,
                members: true,
                keys,
                deleted: false,
            };
            let notes =
                cluster.read_each(&log, vec![room.to_string()], |owners| ReadNotes { owners });
            let (state, mut notes) = tokio::try_join!(cluster.read(&log, all), notes)?;
            Ok(Some((state.events, notes.remove(0))))
        })
        .await
}

/// The room loses its state, and its users forget it.
pub async fn emptying(pass: &Pass, room: &OwnedRoomId) -> Result<Vec<(RoomStep, NewNotes)>> {
    let (state, notes) = read_back(pass, room).await?.unwrap_or_default();
    let members = state.iter().filter(|event| event.kind == MEMBER);
    let members = members.filter_map(|event| event.state_key.as_deref());
    let noted = notes.keys().filter_map(|name| name.strip_prefix(TO_FORGET));
    let users = members.chain(noted).filter_map(|user| UserId::parse(user).ok());
    let users = Vec::from_iter(users.filter(|user| pass.is_local(user)));
    let note = |user: &_, value| (format!("{TO_FORGET}{user}"), value);
    let notes = users.iter().map(|user| note(user, Some(1))).chain([(NOTE.into(), None)]).collect();
    let forgets = users.iter().map(|user| (RoomStep::Forget(user.clone()), vec![note(user, None)]));
    Ok([(RoomStep::Show(Vec::new()), notes)].into_iter().chain(forgets).collect())
}

/// For a room that Synapse has deleted since an earlier pass.
pub async fn close(pass: Arc<Pass>, room: String) -> Result<()> {
    let room = OwnedRoomId::try_from(room)?;
    if pass.target.notes_of(room.as_str()).await?.get(EVENTS_HELD).is_none_or(|held| *held == 0) {
        return Ok(());
    }
    pass.report.changed(format!("{room} was deleted after it was copied. It is purged here too"));
    let steps = emptying(&pass, &room).await?;
    let emptied = super::send(&pass, &mut pass.target.steps_for(&room), steps).await;
    pass.ending.deleted.lock().extend(emptied.is_ok().then(|| room.clone()));
    unless_refused(&pass, &room, emptied)
}

pub async fn copy_blocks(pass: &Arc<Pass>) -> Result<()> {
    let sql = "SELECT room_id, user_id FROM blocked_rooms";
    let rows: Vec<(OwnedRoomId, String)> = pass.database.rows(sql, &[]).await?;
    pass.report.brought("blocks on rooms", rows.len());
    let blocks = rows.into_iter().map(|(room, by)| {
        (
            Entry::Block(room.clone()),
            SetBlock { room, block: Some(Block { by: by.try_into().ok() }) },
        )
    });
    entries::write(pass, blocks.collect()).await
}
