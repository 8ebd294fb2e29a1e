//! Rooms: their new events and receipts in each pass, and in the last their [cut](cut).
//!
//! Synapse numbers events in one stream, upwards as they come and downwards as it backfills. It
//! stores one room's in that order. So what a room has got is a span of the stream, and what is new
//! lies outside it. Only an outlier keeps its number when it gets its place, and that is listed apart.

mod batches;
mod cut;
mod ending;
mod event;
mod history;
mod purged;
mod state_groups;

use std::{collections::HashSet, ops::RangeInclusive, sync::Arc};

use anyhow::{Result, ensure};
use halyard_model::Receipt;
use halyard_protocol::moving::{EVENTS_PLACED, Notes, RoomStep};
use itertools::Itertools;
use ruma::{
    OwnedEventId, OwnedRoomId, OwnedUserId, RoomVersionId, room_version_rules::RoomVersionRules,
};
use serde_json::Value;

pub use self::ending::{Ending, end};
use self::{history::History, state_groups::StateGroups};
use crate::{
    Pass,
    database::Parameter::{self, Number},
    target::{NewNotes, Steps, unless_refused},
};

const ROOMS_AT_ONCE: usize = 128;
/// The names of a room's notes.
const LOWEST: &str = "lowest ordering";
const HIGHEST: &str = "highest ordering";
const LAST_RECEIPT: &str = "last receipt";

const ROOMS: &str = "SELECT r.room_id, r.room_version, r.is_public,
        EXISTS (SELECT 1 FROM partial_state_rooms p WHERE p.room_id = r.room_id),
        (SELECT stream_ordering FROM events e WHERE e.room_id = r.room_id AND stream_ordering >= $2
            ORDER BY e.room_id, stream_ordering LIMIT 1),
        (SELECT stream_ordering FROM events e WHERE e.room_id = r.room_id AND stream_ordering <= $3
            ORDER BY e.room_id DESC, stream_ordering DESC LIMIT 1),
        (SELECT max(stream_id) FROM receipts_linearized l WHERE l.room_id = r.room_id AND stream_id <= $4)
    FROM rooms r WHERE r.room_id > $1 ORDER BY r.room_id LIMIT 1000";
const FORMER_OUTLIERS: &str = "SELECT e.room_id, x.event_stream_ordering, e.topological_ordering, e.stream_ordering
    FROM ex_outlier_stream x JOIN events e USING (event_id) WHERE x.event_stream_ordering BETWEEN $1 AND $2";
/// The rooms in which a whole stay of one of our users is purged, and another server could give it back.
const WITH_PURGED_STAYS: &str = "SELECT DISTINCT l.room_id FROM room_memberships l
    JOIN events e ON e.event_id = l.event_id AND e.outlier
    JOIN users u ON u.name = l.user_id AND u.deactivated = 0
    WHERE l.membership IN ('leave', 'ban') AND l.forgotten = 0
    AND EXISTS (SELECT 1 FROM room_memberships j JOIN events f ON f.event_id = j.event_id AND f.outlier
        WHERE j.user_id = l.user_id AND j.room_id = l.room_id AND j.membership = 'join')
    AND EXISTS (SELECT 1 FROM current_state_events c WHERE c.room_id = l.room_id AND c.membership = 'join'
        AND NOT EXISTS (SELECT 1 FROM users WHERE name = c.state_key))";
const RECEIPTS: &str =
    "SELECT stream_id, user_id, receipt_type = 'm.read.private', thread_id, event_id, data
    FROM receipts_linearized WHERE room_id = $1 AND stream_id > $2 AND stream_id <= $3
    AND receipt_type IN ('m.read', 'm.read.private') ORDER BY stream_id";

/// An event's depth and ordering. Synapse pages through history in this order.
type Place = (i64, i64);

/// What all rooms of a pass need.
struct Common {
    erased: HashSet<OwnedUserId>,
    /// The users who have push rules of their own.
    watchers: HashSet<OwnedUserId>,
    state_groups: StateGroups,
}

struct Room {
    id: OwnedRoomId,
    version: RoomVersionId,
    rules: RoomVersionRules,
    is_listed: bool,
    notes: Notes,
    /// What it is to have of the stream after this pass.
    span: RangeInclusive<i64>,
    /// Each with where in the stream it got its place.
    former_outliers: Vec<(i64, Place)>,
    last_receipt: i64,
}

pub async fn copy(pass: &Arc<Pass>) -> Result<()> {
    let users = async |sql| {
        anyhow::Ok(pass.database.rows(sql, &[]).await?.into_iter().map(|(user,)| user).collect())
    };
    let common = Arc::new(Common {
        erased: users("SELECT user_id FROM erased_users").await?,
        watchers: users(
            "SELECT user_name FROM push_rules UNION SELECT user_name FROM push_rules_enable",
        )
        .await?,
        state_groups: StateGroups::default(),
    });
    let mut gone = HashSet::from_iter(pass.target.moved("!").await?);
    let mut rooms = list(pass, &mut gone).await?;
    // A room's events go one after another, so those that are likely to have many begin first.
    rooms.sort_by_key(|room| room.span.start() - room.span.end());
    pass.report.advance("rooms", 0, rooms.len());
    pass.for_each(ROOMS_AT_ONCE, rooms, |pass, room| {
        let common = common.clone();
        async move {
            let copied = room.copy(&pass, &common).await;
            pass.report.advance("rooms", 1, 0);
            unless_refused(&pass, &room.id, copied)
        }
    })
    .await?;
    if pass.is_last {
        pass.for_each(ROOMS_AT_ONCE, gone, cut::close).await?;
        cut::copy_blocks(pass).await?;
        pass.ending.add_hidden(pass).await?;
        pass.ending.add_requests(pass).await?;
    }
    Ok(())
}

/// Takes each of Synapse's rooms out of `gone`.
async fn list(pass: &Pass, gone: &mut HashSet<String>) -> Result<Vec<Room>> {
    type Row = (OwnedRoomId, Option<String>, bool, bool, Option<i64>, Option<i64>, Option<i64>);
    let Pass { database, report, .. } = pass;
    // First, so that no receipt of our users' is for a later event.
    let receipts =
        Number(database.number("SELECT max(stream_id) FROM receipts_linearized", &[]).await?);
    let mut ends = Vec::new();
    for (column, table) in
        [("stream_ordering", "events"), ("event_stream_ordering", "ex_outlier_stream")]
    {
        for end in ["min", "max"] {
            ends.push(database.number(&format!("SELECT {end}({column}) FROM {table}"), &[]).await?);
        }
    }
    ends.sort_unstable();
    let stream = [Number(ends[0]), Number(ends[3])];
    let placed: Vec<(OwnedRoomId, _, _, _)> = database.rows(FORMER_OUTLIERS, &stream).await?;
    let mut placed =
        placed.into_iter().map(|(room, at, depth, no)| (room, (at, (depth, no)))).into_group_map();

    let with_purged_stays: Vec<(OwnedRoomId,)> =
        if pass.is_last { Vec::new() } else { database.rows(WITH_PURGED_STAYS, &[]).await? };
    let with_purged_stays = HashSet::<_>::from_iter(with_purged_stays.into_iter().map(|(id,)| id));

    let (mut rooms, mut after) = (Vec::new(), String::new());
    loop {
        let page = [Parameter::Text(after), stream[0].clone(), stream[1].clone(), receipts.clone()];
        let rows: Vec<Row> = database.rows(ROOMS, &page).await?;
        let Some(last) = rows.last() else { return Ok(rooms) };
        after = last.0.to_string();
        let notes = pass.target.notes(rows.iter().map(|row| row.0.to_string()).collect()).await?;
        for ((id, version, is_listed, is_partial, lowest, highest, receipt), notes) in
            rows.into_iter().zip(notes)
        {
            let former_outliers = placed.remove(&id).unwrap_or_default();
            let orderings = former_outliers.iter().map(|it| it.0).chain(lowest).chain(highest);
            let Some((lowest, highest)) = lowest.and(highest).and(orderings.minmax().into_option())
            else {
                continue;
            };
            gone.remove(id.as_str());
            // Its events' states will yet change, so it waits for a later pass.
            if is_partial && !pass.is_last {
                continue;
            }
            // Stays are recorded in the order of commits, so none can be added before what is copied.
            if notes.is_empty() && with_purged_stays.contains(&id) {
                continue;
            }
            let Some((version, rules)) = report.sound(&id, readable(version, is_partial)) else {
                continue;
            };
            let (span, last_receipt) = (lowest..=highest, receipt.unwrap_or(0));
            rooms.push(Room {
                id,
                version,
                rules,
                is_listed,
                notes,
                span,
                former_outliers,
                last_receipt,
            });
        }
    }
}

fn readable(
    version: Option<String>,
    is_partial: bool,
) -> Result<(RoomVersionId, RoomVersionRules)> {
    ensure!(!is_partial, "Synapse has not finished joining it. Let it run until it has");
    let version = RoomVersionId::try_from(version.as_deref().unwrap_or("1"))?;
    let rules = halyard_identity::rules_of(&version)?;
    Ok((version, rules))
}

impl Room {
    /// What earlier passes brought of the stream.
    fn span_held(&self) -> Option<RangeInclusive<i64>> {
        Some(*self.notes.get(LOWEST)?..=*self.notes.get(HIGHEST)?)
    }

    async fn copy(&self, pass: &Pass, common: &Common) -> Result<()> {
        let (mut steps, mut unsent) = (pass.target.steps_for(&self.id), Vec::new());
        let held = self.span_held().unwrap_or(self.span.clone());
        let span = *held.start().min(self.span.start())..=*held.end().max(self.span.end());
        if self.span_held() != Some(span.clone()) {
            let mut history = History::open(pass, common, self).await?;
            while !history.has_ended() {
                (unsent, ()) =
                    tokio::try_join!(history.next_page(), send(pass, &mut steps, unsent))?;
            }
            let notes =
                vec![(LOWEST.into(), Some(*span.start())), (HIGHEST.into(), Some(*span.end()))];
            match unsent.last_mut() {
                // The next pass reads the same span again, in case it has been mended.
                _ if history.lacks_events => {}
                Some(last) => last.1.extend(notes),
                None => unsent.push((RoomStep::Events(self.version.clone(), Vec::new()), notes)),
            }
            pass.report.brought("rooms", self.notes.is_empty().into());
        }
        unsent.extend(self.new_receipts(pass).await?);
        if !pass.is_last {
            return send(pass, &mut steps, unsent).await;
        }
        let cut = cut::Cut::read(pass, self).await?;
        // Synapse has deleted it, and was then invited again.
        let is_hollow = cut.placed == 0 && self.notes.get(EVENTS_PLACED).is_some_and(|it| *it > 0);
        if is_hollow {
            unsent.extend(cut::emptying(pass, &self.id).await?);
        }
        unsent.extend(cut.steps(common, self, is_hollow || self.span_held() != Some(span)));
        pass.ending.add(&self.id, cut.erasures(common));
        pass.ending.add(&self.id, purged::expired(pass, self).await?);
        send(pass, &mut steps, unsent).await?;
        cut.compare(pass, self).await
    }

    async fn new_receipts(&self, pass: &Pass) -> Result<Vec<(RoomStep, NewNotes)>> {
        let held = self.notes.get(LAST_RECEIPT).copied().unwrap_or(0);
        if held >= self.last_receipt {
            return Ok(Vec::new());
        }
        let range = [Parameter::text(&self.id), Number(held), Number(self.last_receipt)];
        let rows: Vec<(i64, _, _, _, OwnedEventId, Value)> =
            pass.database.rows(RECEIPTS, &range).await?;
        pass.report.brought("receipts", rows.len());
        let steps = rows.into_iter().map(|(number, user, private, thread, event, data)| {
            let receipt =
                Receipt { user, private, thread, event, ts: data["ts"].as_u64().unwrap_or(0) };
            (RoomStep::Receipt(receipt), vec![(LAST_RECEIPT.into(), Some(number))])
        });
        Ok(steps.collect())
    }
}

/// Only a receipt may be refused without ending the room's pass.
async fn send(pass: &Pass, steps: &mut Steps<'_>, unsent: Vec<(RoomStep, NewNotes)>) -> Result<()> {
    let mut rest = &unsent[..];
    while let Some((nth, refusal)) = steps.send(rest).await? {
        let is_forbidden = matches!(refusal, halyard_model::Error::Refused { status: 403, .. });
        ensure!(matches!(rest[nth].0, RoomStep::Receipt(_)) && !is_forbidden, refusal);
        pass.report.left_behind("receipts for events that Synapse has purged or hidden", 1);
        rest = &rest[nth + 1..];
    }
    Ok(())
}
