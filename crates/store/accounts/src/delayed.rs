//! Keeps each account's [delayed events](halyard_protocol::delayed).

use halyard_model::{Error, Format, Json, MEMBER, Result, agreed_ms, jumped_ahead_since_ms};
use halyard_partition::{Builder, Job, Migration, Rows, Table, TableNo, Txn, View};
use halyard_protocol::{
    delayed::{
        CancelDelayed, Claim, ClaimDelayed, DelayId, Delayed, FindDelayed, FinishDelayed,
        MAX_SCHEDULED, Outcome, Privileges, ReadDelayClaim, ReadDelayed, RestartDelayed,
        ScheduleDelayed, Scheduling, SetInviteAside, Stage, too_late, unknown_delay,
    },
    rooms::{Draft, SendEvent},
};
use ruma::{OwnedUserId, RoomId, UserId};
use serde::{Deserialize, Serialize};

use crate::{
    accounts::{active, require_asking},
    oversight::require_free,
};

const DELAYED: Table<(OwnedUserId, String), Delayed> =
    Table::new(TableNo::DelayedEvents).undoable();
/// None of an event that was sent, since a redaction would not reach this copy.
const CONTENTS: Table<(OwnedUserId, String), Json> =
    Table::new(TableNo::DelayedContents).undoable();
/// Those that are not final, all of a partition's together.
const PENDING: Table<(String, OwnedUserId), ()> = Table::new(TableNo::PendingDelays).undoable();
const PRIVILEGES: Table<(OwnedUserId, String), Privileges> = Table::new(TableNo::DelayPrivileges);
/// The names of final ones that are no longer kept. A retry may come at any time.
const SPENT: Table<(OwnedUserId, String), ()> = Table::new(TableNo::SpentDelays);
const INVITES_ASIDE: Table<(OwnedUserId, String), ()> = Table::new(TableNo::InvitesAside);
/// Those from before a loss, which a log that is lost in its turn would forget.
const DOUBTED: Table<(OwnedUserId, String), ()> = Table::new(TableNo::DoubtedDelays);

const CALL_MEMBERS: [&str; 4] = [
    "m.call.member",
    "m.rtc.member",
    "org.matrix.msc3401.call.member",
    "org.matrix.msc4143.rtc.member",
];
const FINAL_KEPT: usize = 100;
/// For one that waits behind another. It is [announced](announce_first) as soon as it is first, so this
/// only covers a clock that went back.
const ASK_AGAIN_MS: u64 = 60_000;

#[derive(Clone, Serialize, Deserialize)]
struct AnnounceDelayed(DelayId);

impl Job for AnnounceDelayed {
    const NAME: &'static str = "AnnounceDelayed";
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder) {
    builder
        .command(schedule)
        .command(restart)
        .command(cancel)
        .command(claim)
        .command(set_aside)
        .command(finish)
        .job(|cluster, AnnounceDelayed(id)| halyard_runner::announce(cluster, id))
        .migration(
            Migration::of_replies("claims-without-content", |it| matches!(it, Claim::Granted(_)))
                .in_background(Format(6)),
        )
        .quick_query(|view, ReadDelayClaim { id }| {
            let found = DELAYED.stamped(view, (&id.user, &id.name));
            let claimed = found.filter(|(_, delayed)| delayed.stage == Stage::Claimed);
            Ok(claimed.and_then(|(commit, _)| view.at((commit, ()))))
        })
        .query(read)
        .query(|view, FindDelayed { slots }| {
            let all =
                PENDING.scan(view, ()).map(|row| DelayId { name: row.key.0, user: row.key.1 });
            Ok(all.filter(|id| slots.contains(&id.own_slot())).collect())
        });
}

fn find(rows: &Rows, id: &DelayId) -> Result<Delayed> {
    DELAYED.get(rows, (&id.user, &id.name)).ok_or_else(unknown_delay)
}

/// By the clock as it is now set.
fn due_ts(delayed: &Delayed) -> u64 {
    delayed.due_ts() + jumped_ahead_since_ms(delayed.since_ts)
}

fn schedule(txn: &mut Txn, command: ScheduleDelayed) -> Result<Scheduling> {
    let ScheduleDelayed {
        id,
        room,
        draft: Draft { kind, state_key, content, .. },
        delay_ms,
        sticky_ms,
        privileges,
        by,
    } = command;
    let (key, now) = ((&id.user, &id.name), agreed_ms());
    active(txn, &id.user)?;
    require_asking(txn, &id.user, &by)?;
    if DELAYED.contains(txn, key) || SPENT.contains(txn, key) {
        return Ok(Scheduling::Done);
    }
    let (mut waits_ms, mut finals) = (Vec::new(), Vec::new());
    for row in DELAYED.scan(txn, (&id.user,)) {
        match row.value.stage {
            Stage::Final { ts, .. } => finals.push((ts, row.key.1)),
            _ => waits_ms.push(due_ts(&row.value).saturating_sub(now)),
        }
    }
    if let Some(&next_due_in_ms) = waits_ms.iter().min().filter(|_| waits_ms.len() >= MAX_SCHEDULED)
    {
        return Ok(Scheduling::Full { next_due_in_ms });
    }
    finals.sort_unstable();
    for (_, name) in finals.iter().rev().skip(FINAL_KEPT) {
        DELAYED.delete(txn, (&id.user, name));
        CONTENTS.delete(txn, (&id.user, name));
        SPENT.put(txn, (&id.user, name), &());
    }
    if let Some(privileges) = privileges.get().filter(|it| **it != Privileges::default()) {
        PRIVILEGES.put(txn, key, privileges);
    }
    let stage = Stage::Scheduled;
    DELAYED.put(
        txn,
        key,
        &Delayed { room, kind, state_key, delay_ms, sticky_ms, since_ts: now, stage },
    );
    CONTENTS.put(txn, key, &content);
    PENDING.put(txn, (&id.name, &id.user), &());
    txn.enqueue(&AnnounceDelayed(id));
    Ok(Scheduling::Done)
}

/// Orders its user's actions on an event that is still scheduled.
fn in_order(txn: &mut Txn, id: &DelayId) -> Result<()> {
    txn.in_order(&["delayed", &id.name])
}

/// The worker's claim comes early, and it waits again. It is told only of one that was due, for which
/// it may be waiting in line.
fn restart(txn: &mut Txn, RestartDelayed { id }: RestartDelayed) -> Result<()> {
    let delayed = find(txn, &id)?;
    if delayed.stage != Stage::Scheduled {
        return Err(too_late());
    }
    in_order(txn, &id)?;
    unmark(txn, &id);
    let was_due = due_ts(&delayed) <= agreed_ms();
    let restarted = Delayed { since_ts: agreed_ms().max(delayed.since_ts), ..delayed };
    DELAYED.without_undo().put(txn, (&id.user, &id.name), &restarted);
    if was_due {
        announce_first(txn, &id.user, &restarted.room);
        txn.enqueue(&AnnounceDelayed(id));
    }
    Ok(())
}

fn cancel(txn: &mut Txn, CancelDelayed { id }: CancelDelayed) -> Result<()> {
    let delayed = find(txn, &id)?;
    match delayed.stage {
        Stage::Scheduled => {
            in_order(txn, &id)?;
            finalise(txn, id, delayed, Outcome::Cancelled);
        }
        Stage::Claimed | Stage::Final { outcome: Outcome::Sent(_), .. } => return Err(too_late()),
        Stage::Final { .. } => {}
    }
    Ok(())
}

fn claim(txn: &mut Txn, ClaimDelayed { id, even_if_early }: ClaimDelayed) -> Result<Claim> {
    let (key, mut delayed) = ((&id.user, &id.name), find(txn, &id)?);
    let by_ms = due_ts(&delayed).saturating_sub(agreed_ms());
    match delayed.stage {
        Stage::Final { outcome, .. } => return Ok(Claim::Over(outcome)),
        Stage::Scheduled if by_ms > 0 && !even_if_early => {
            let is_news = !DOUBTED.contains(txn, key) && require_no_loss(txn, &id).is_err();
            if is_news {
                DOUBTED.put(txn, key, &());
            }
            return Ok(Claim::Early { by_ms });
        }
        Stage::Scheduled if even_if_early => {
            require_free(txn, &id.user)?;
            in_order(txn, &id)?;
        }
        _ if let Err(refusal) = require_free(txn, &id.user).and(require_no_loss(txn, &id)) => {
            let outcome = Outcome::Failed(refusal);
            finalise(txn, id, delayed, outcome.clone());
            return Ok(Claim::Over(outcome));
        }
        Stage::Scheduled
            if is_plainly_behind(txn, &id.user, &delayed)
                || first_in_line(txn, &id.user, &delayed.room).is_none_or(|it| it != id) =>
        {
            return Ok(Claim::Early { by_ms: ASK_AGAIN_MS });
        }
        Stage::Scheduled | Stage::Claimed => {}
    }
    if delayed.stage == Stage::Scheduled {
        delayed.stage = Stage::Claimed;
        DELAYED.put(txn, key, &delayed);
    }
    let Privileges { timestamp, is_unlimited } = PRIVILEGES.get(txn, key).unwrap_or_default();
    let content = CONTENTS.get(txn, key).ok_or_else(unknown_delay)?;
    let Delayed { room, kind, state_key, sticky_ms, .. } = delayed;
    let draft = Draft { sender: id.user, kind, state_key, content };
    let event = SendEvent { sticky_ms, timestamp, ..SendEvent::new(room, draft) }.into();
    Ok(if is_unlimited { Claim::GrantedFreely(event) } else { Claim::Granted(event) })
}

/// A restart since the loss shows that its user still wants it.
fn require_no_loss(txn: &Txn, id: &DelayId) -> Result<()> {
    let key = (&id.user, &id.name);
    match DELAYED.stamped(txn, key) {
        Some((written, _)) if txn.has_sign_of_loss_after(written) || DOUBTED.contains(txn, key) => {
            let message = "The server lost history in which this may have been sent or cancelled";
            Err(Error::refused(409, "M_UNKNOWN", message))
        }
        _ => Ok(()),
    }
}

/// Of a user's events for a room that are due and not final, the one that fell due first. An invite
/// that is set aside holds up only those that could decide whether it is allowed.
fn first_in_line(rows: &Rows, user: &UserId, room: &RoomId) -> Option<DelayId> {
    let now = agreed_ms();
    let waits = |it: &Delayed| {
        it.room == room && due_ts(it) <= now && !matches!(it.stage, Stage::Final { .. })
    };
    let line = Vec::from_iter(DELAYED.scan(rows, (user,)).filter(|row| waits(&row.value)));
    let is_one_aside = line.iter().any(|row| INVITES_ASIDE.contains(rows, (user, &row.key.1)));
    let (user, name) = line
        .into_iter()
        .filter(|row| !is_one_aside || !bears_on_invites(&row.value))
        .min_by_key(|row| (due_ts(&row.value), row.value.stage == Stage::Scheduled, row.commit))?
        .key;
    Some(DelayId { user, name })
}

fn bears_on_invites(delayed: &Delayed) -> bool {
    [MEMBER, "m.room.power_levels"].contains(&&*delayed.kind)
}

/// Spares most of a long line the reading of it all.
fn is_plainly_behind(rows: &Rows, user: &UserId, own: &Delayed) -> bool {
    DELAYED.scan(rows, (user,)).map(|row| row.value).any(|it| {
        it.room == own.room
            && due_ts(&it) < due_ts(own)
            && !matches!(it.stage, Stage::Final { .. })
            && !bears_on_invites(&it)
    })
}

/// For every commit that may make another event the first in its line.
fn announce_first(txn: &mut Txn, user: &UserId, room: &RoomId) {
    if let Some(first) = first_in_line(txn, user, room) {
        txn.enqueue(&AnnounceDelayed(first));
    }
}

fn set_aside(txn: &mut Txn, SetInviteAside { id }: SetInviteAside) -> Result<()> {
    let (key, delayed) = ((&id.user, &id.name), find(txn, &id)?);
    let is_news = delayed.stage == Stage::Claimed && !INVITES_ASIDE.contains(txn, key);
    if is_news {
        INVITES_ASIDE.put(txn, key, &());
        announce_first(txn, &id.user, &delayed.room);
    }
    Ok(())
}

/// For when a user ends all their other sessions, one of which may have been stolen. A call is still left.
pub fn cancel_all(txn: &mut Txn, user: &UserId) {
    for row in Vec::from_iter(DELAYED.scan(txn, (user,))) {
        let ((user, name), delayed) = (row.key, row.value);
        if delayed.stage == Stage::Scheduled && !CALL_MEMBERS.contains(&&*delayed.kind) {
            finalise(txn, DelayId { user, name }, delayed, Outcome::Cancelled);
        }
    }
}

fn finish(txn: &mut Txn, FinishDelayed { id, outcome }: FinishDelayed) -> Result<()> {
    let Ok(delayed) = find(txn, &id) else { return Ok(()) };
    // The room may take one worker's attempt after it has refused another's.
    if let (Stage::Claimed, _)
    | (Stage::Final { outcome: Outcome::Failed(_), .. }, Outcome::Sent(_)) =
        (&delayed.stage, &outcome)
    {
        finalise(txn, id, delayed, outcome);
    }
    Ok(())
}

fn finalise(txn: &mut Txn, id: DelayId, delayed: Delayed, outcome: Outcome) {
    let key = (&id.user, &id.name);
    if matches!(outcome, Outcome::Sent(_)) {
        CONTENTS.delete(txn, key);
    }
    if PRIVILEGES.contains(txn, key) {
        PRIVILEGES.delete(txn, key);
    }
    unmark(txn, &id);
    let ended = Delayed { stage: Stage::Final { ts: agreed_ms(), outcome }, ..delayed };
    DELAYED.put(txn, key, &ended);
    announce_first(txn, &id.user, &ended.room);
    release(txn, id);
}

fn unmark(txn: &mut Txn, id: &DelayId) {
    for table in [INVITES_ASIDE, DOUBTED] {
        if table.contains(txn, (&id.user, &id.name)) {
            table.delete(txn, (&id.user, &id.name));
        }
    }
}

/// Ends the worker's wait.
fn release(txn: &mut Txn, id: DelayId) {
    if PENDING.contains(txn, (&id.name, &id.user)) {
        PENDING.delete(txn, (&id.name, &id.user));
        txn.enqueue(&AnnounceDelayed(id));
    }
}

pub fn clear(txn: &mut Txn, user: &UserId) {
    for (user, name) in Vec::from_iter(DELAYED.scan(txn, (user,)).map(|row| row.key)) {
        release(txn, DelayId { user, name });
    }
    DELAYED.clear(txn, (user,));
    CONTENTS.clear(txn, (user,));
    PRIVILEGES.clear(txn, (user,));
    INVITES_ASIDE.clear(txn, (user,));
    DOUBTED.clear(txn, (user,));
}

fn read(
    view: &View,
    ReadDelayed { user, name }: ReadDelayed,
) -> Result<Vec<(String, Delayed, Json)>> {
    let all = DELAYED.scan(view, (&user,)).map(|row| (row.key.1, row.value));
    let wanted = all.filter(|(it, _)| name.as_ref().is_none_or(|name| name == it));
    let with_content = |(name, delayed): (String, Delayed)| {
        let content = CONTENTS.get(view, (&user, &name)).unwrap_or_else(Json::empty_object);
        (name, delayed, content)
    };
    Ok(wanted.map(with_content).collect())
}
