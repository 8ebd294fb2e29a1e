//! Keeps each account's [delayed events](halyard_protocol::delayed).

use halyard_model::{Json, Result, now_ms};
use halyard_partition::{Builder, Job, Rows, Table, TableNo, Txn, View};
use halyard_protocol::{
    delayed::{
        CancelDelayed, Claim, ClaimDelayed, DelayId, Delayed, FindDelayed, FinishDelayed,
        MAX_SCHEDULED, Outcome, ReadDelayed, RestartDelayed, ScheduleDelayed, Scheduling, Stage,
        too_late, unknown_delay,
    },
    rooms::{Draft, SendEvent},
};
use ruma::{OwnedUserId, UserId};
use serde::{Deserialize, Serialize};

use crate::{accounts::active, oversight::require_free};

const DELAYED: Table<(OwnedUserId, String), Delayed> =
    Table::new(TableNo::DelayedEvents).undoable();
/// None of an event that was sent, since a redaction would not reach this copy.
const CONTENTS: Table<(OwnedUserId, String), Json> =
    Table::new(TableNo::DelayedContents).undoable();
/// Those that are not final, all of a partition's together.
const PENDING: Table<(String, OwnedUserId), ()> = Table::new(TableNo::PendingDelays).undoable();

const FINAL_KEPT: usize = 100;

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
        .command(finish)
        .job(|cluster, AnnounceDelayed(id)| halyard_runner::announce(cluster, id))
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

fn schedule(txn: &mut Txn, command: ScheduleDelayed) -> Result<Scheduling> {
    let ScheduleDelayed {
        id,
        room,
        draft: Draft { kind, state_key, content, .. },
        delay_ms,
        sticky_ms,
    } = command;
    let (key, now) = ((&id.user, &id.name), now_ms());
    active(txn, &id.user)?;
    if DELAYED.contains(txn, key) {
        return Ok(Scheduling::Done);
    }
    let (mut waits_ms, mut finals) = (Vec::new(), Vec::new());
    for row in DELAYED.scan(txn, (&id.user,)) {
        match row.value.stage {
            Stage::Final { ts, .. } => finals.push((ts, row.key.1)),
            _ => waits_ms.push(row.value.due_ts().saturating_sub(now)),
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

/// The worker is not told. Its claim comes early, and it waits again.
fn restart(txn: &mut Txn, RestartDelayed { id }: RestartDelayed) -> Result<()> {
    let delayed = find(txn, &id)?;
    if delayed.stage != Stage::Scheduled {
        return Err(too_late());
    }
    let restarted = Delayed { since_ts: now_ms().max(delayed.since_ts), ..delayed };
    DELAYED.without_undo().put(txn, (&id.user, &id.name), &restarted);
    Ok(())
}

fn cancel(txn: &mut Txn, CancelDelayed { id }: CancelDelayed) -> Result<()> {
    let delayed = find(txn, &id)?;
    match delayed.stage {
        Stage::Scheduled => finalise(txn, id, delayed, Outcome::Cancelled),
        Stage::Claimed | Stage::Final { outcome: Outcome::Sent(_), .. } => return Err(too_late()),
        Stage::Final { .. } => {}
    }
    Ok(())
}

fn claim(txn: &mut Txn, ClaimDelayed { id, even_if_early }: ClaimDelayed) -> Result<Claim> {
    let (key, mut delayed) = ((&id.user, &id.name), find(txn, &id)?);
    let by_ms = delayed.due_ts().saturating_sub(now_ms());
    match delayed.stage {
        Stage::Final { outcome, .. } => return Ok(Claim::Over(outcome)),
        Stage::Scheduled if by_ms > 0 && !even_if_early => return Ok(Claim::Early { by_ms }),
        _ if let Err(refusal) = require_free(txn, &id.user) => {
            let outcome = Outcome::Failed(refusal);
            finalise(txn, id, delayed, outcome.clone());
            return Ok(Claim::Over(outcome));
        }
        Stage::Scheduled => {
            delayed.stage = Stage::Claimed;
            DELAYED.put(txn, key, &delayed);
        }
        Stage::Claimed => {}
    }
    let content = CONTENTS.get(txn, key).ok_or_else(unknown_delay)?;
    let Delayed { room, kind, state_key, sticky_ms, .. } = delayed;
    let draft = Draft { sender: id.user, kind, state_key, content };
    Ok(Claim::Granted(SendEvent { sticky_ms, ..SendEvent::new(room, draft) }.into()))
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
    DELAYED.put(txn, key, &Delayed { stage: Stage::Final { ts: now_ms(), outcome }, ..delayed });
    release(txn, id);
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
