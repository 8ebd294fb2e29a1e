//! Redacts all that one user has sent to a room, from the newest event back.
//!
//! As in a [purge](crate::purging), a step is one commit, which holds its redactions, how far it has
//! come, and the job that asks for the next. They are ordinary redactions, which other servers get too.

use std::{collections::BTreeSet, io, ops::ControlFlow, sync::Arc, time::Duration};

use halyard_graph::{Graph, Server};
use halyard_history::Place;
use halyard_model::{Error, Event, Json, MEMBER, Result, StateKey, now_ms};
use halyard_partition::{
    Builder, Job, Rows, THIS_COMMIT, Table, TableNo, Txn,
    amending::{Later, UNREDACTED},
};
use halyard_protocol::{
    oversight::Reached,
    redacting::{Order, Outcome, ReadRedactions, RedactAll},
    request,
    rooms::Draft,
};
use ruma::{EventId, OwnedRoomId, RoomId};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use crate::{command, held, turn::Turn};

const TASKS: Table<(String, OwnedRoomId), Task> = Table::new(TableNo::RedactionTasks).undoable();

const REDACTION: &str = "m.room.redaction";
/// Other state makes the room work, and redacting it could open the room or lock everyone out.
const SHOWN_STATE: [&str; 3] = ["m.room.name", "m.room.topic", "m.room.avatar"];
const READ_BYTES_A_STEP: usize = 512 << 10;
const REDACTIONS_A_STEP: u64 = 32;
const FAILURES_KEPT: usize = 20;

#[derive(Serialize, Deserialize)]
struct Task {
    order: Order,
    reached: Option<Reached>,
    outcome: Outcome,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct GoOnRedacting {
    room: OwnedRoomId,
    task: String,
}
halyard_protocol::ordered!(ByState: GoOnRedacting);
request!(Command GoOnRedacting by room -> () {
    const CLASS: halyard_protocol::Class = halyard_protocol::Class::Background;
});

impl Job for GoOnRedacting {
    const NAME: &'static str = "GoOnRedacting";
    const RUNS_APART: bool = true;
    const MERGES: bool = true;
    const DELAY: Duration = Duration::from_millis(20);
}

pub fn register(builder: &mut Builder, server: &Arc<Server>) {
    builder
        .command(|txn, command| begin(txn, command, None))
        .slow_command(command(server, step))
        .query(|view, ReadRedactions { task }| {
            Ok(TASKS.scan(view, (task,)).map(|row| row.value.outcome).collect())
        })
        // A job that is refused is dropped, and a full disk refuses.
        .job(|cluster, job: GoOnRedacting| async move {
            cluster.write(job).await.map_err(Error::unavailable)
        });
}

fn begin(
    txn: &mut Txn,
    RedactAll { room, task, order }: RedactAll,
    reached: Option<Reached>,
) -> Result<()> {
    txn.in_order(&["redact", order.user.as_str()])?;
    let outcome = Outcome { is_under_way: true, ..Outcome::default() };
    TASKS.put(txn, (&task, &room), &Task { order, reached, outcome });
    txn.enqueue(&GoOnRedacting { room, task });
    Ok(())
}

/// After a restore, each later order is carried out again, on no event that it had not taken.
pub fn amend(later: &Later) -> io::Result<()> {
    TASKS.scan(later, ()).try_for_each(|row| {
        let ((first_name, room), Task { order, outcome, .. }) = (row.key, row.value);
        let task = |nth: usize| format!("{}{first_name} {nth}", repeats_in(&room));
        later.amend("orders to redact", room.clone(), |txn| {
            // One that is under way is given again too, since its senders may be about to leave.
            let is_over =
                TASKS.get(txn, (&first_name, &room)).is_some_and(|it| !it.outcome.is_under_way);
            if outcome.redacted == 0 || is_over || TASKS.contains(txn, (&task(0), &room)) {
                return Ok(());
            }
            let mut all = repeats(later, &room, &order).into_iter().enumerate();
            all.try_for_each(|(nth, (order, from))| {
                begin(txn, RedactAll { room: room.clone(), task: task(nth), order }, Some(from))
            })
        })
    })
}

/// Orders whose dates and start admit only events that the later rows have redacted. A limit would
/// not do, since it reaches further back once someone else has taken an event.
fn repeats(later: &Later, room: &RoomId, order: &Order) -> Vec<(Order, Reached)> {
    let (restored, end) = (later.restored(), Place { commit: THIS_COMMIT, index: i64::MAX });
    let (mut taken, mut spared, mut missed) = (Vec::new(), BTreeSet::new(), 0);
    let all = halyard_history::events_before(&restored, room, end);
    for (place, event) in all.filter(|(place, it)| later.has(place.commit) && is_due(order, it)) {
        match halyard_history::event_if_held(later, room, &event.id) {
            Some(it) if it.unsigned.redacted_because.is_some() => {
                taken.push((event.origin_server_ts, (place.commit, place.index + 1)));
            }
            held => {
                missed += u64::from(held.is_none());
                spared.insert(event.origin_server_ts);
            }
        }
    }
    missed += taken.extract_if(.., |(date, _)| spared.contains(date)).count() as u64;
    later.count(UNREDACTED, missed);
    taken.sort_unstable();
    let runs = taken.chunk_by(|a, b| spared.range(a.0..=b.0).next().is_none());
    Vec::from_iter(runs.map(|run| {
        let (limit, dated) = (run.len() as u64, run[0].0..=run[run.len() - 1].0);
        let from = run.iter().map(|it| it.1).fold(run[0].1, Ord::max);
        (Order { limit, dated, ..order.clone() }, from)
    }))
}

/// How the names of the orders begin that a restore has given again.
fn repeats_in(room: &RoomId) -> String {
    format!("again in {room}: ")
}

pub fn being_repeated(rows: &Rows, room: &RoomId) -> impl Iterator<Item = Order> {
    let start = repeats_in(room);
    let repeats = TASKS.range(rows, (start.clone(),)..(format!("{start}{}", char::MAX),));
    repeats.filter(|row| row.value.outcome.is_under_way).map(|row| row.value.order)
}

/// A restore repeats departures too, and whoever has left can redact nothing.
pub fn let_leave(rows: &Rows, room: &RoomId, draft: &Draft) -> Result<()> {
    if draft.kind != MEMBER {
        return Ok(());
    }
    match being_repeated(rows, room).any(|order| order.senders.contains(&draft.sender)) {
        true => Err(Error::unavailable("the user's redactions are being sent")),
        false => Ok(()),
    }
}

fn is_due(order: &Order, event: &Event) -> bool {
    let fields = || event.content.parse::<Map<String, Value>>();
    // An earlier run of the same order sent such redactions itself.
    let is_as_ordered = |(name, value): (&String, &Value)| {
        name == "redacts" || name == "reason" && *value == json!(order.reason)
    };
    let says_something = || match &event.state_key {
        None if event.kind == REDACTION => !fields().is_ok_and(|it| it.iter().all(is_as_ordered)),
        None => true,
        Some(_) if event.kind == MEMBER => !fields().is_ok_and(|it| it.len() == 1),
        Some(_) => SHOWN_STATE.contains(&&*event.kind),
    };
    // An invite repeats its invitee's profile.
    let shows_profile = || {
        event.slot() == Some(StateKey::member(&order.user))
            && fields().is_ok_and(|it| {
                it.get("displayname")
                    .is_some_and(|name| name.is_string() && name != order.user.localpart())
                    || it.get("avatar_url").is_some_and(Value::is_string)
            })
    };
    event.unsigned.redacted_because.is_none()
        && order.dated.contains(&event.origin_server_ts)
        && if event.sender == order.user { says_something() } else { shows_profile() }
}

fn step(server: &Server, txn: &mut Txn, job: GoOnRedacting) -> Result<()> {
    let key = (&job.task, &job.room);
    let task = TASKS.get(txn, key).filter(|task| task.outcome.is_under_way);
    let Some(Task { order, reached: before, mut outcome }) = task else { return Ok(()) };

    let left = order.limit.saturating_sub(outcome.redacted + outcome.failed);
    let (mut due, most) = (Vec::new(), left.min(REDACTIONS_A_STEP) as usize);
    // Only the timeline was compared with the later rows.
    let is_repeat = job.task.starts_with(&repeats_in(&job.room));
    let may_take = |it: &Event| !is_repeat || halyard_history::is_listed(txn, &job.room, &it.id);
    let reached = held::walk(server, txn, &job.room, before, READ_BYTES_A_STEP, |event| {
        due.extend(
            (most > 0 && is_due(&order, &event) && may_take(&event)).then(|| event.id.clone()),
        );
        if due.len() < most { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    // We hold all that our own users have sent.
    if reached.is_none()
        && !server.identity.is_ours(order.user.server_name())
        && let Some(missing) = halyard_history::newest_missing(txn, &job.room)
    {
        let cause = "the history up to this event has not been fetched. Have a member page back, and redact again";
        outcome.failed += 1;
        outcome.failures.insert(0, (missing, format!("In {}: {cause}", job.room)));
    }
    let reached = reached.filter(|_| (due.len() as u64) < left);

    if !due.is_empty() {
        Turn::new(server, txn, &job.room).run(|graph| {
            for event in due {
                match allowed_redaction(graph, &order, &event) {
                    Ok(draft) => {
                        graph.send(&draft, &[], None, now_ms())?;
                        outcome.redacted += 1;
                    }
                    Err(_) if let Some(sender) = order.senders.last().filter(|_| is_repeat) => {
                        graph.erase_again(&event, sender, now_ms())?;
                        outcome.redacted += 1;
                    }
                    Err(error) => {
                        outcome.failed += 1;
                        outcome.failures.push((event, format!("In {}: {error}", job.room)));
                    }
                }
            }
            Ok(())
        })?;
    }
    outcome.failures.truncate(FAILURES_KEPT);
    outcome.is_under_way = reached.is_some();
    if outcome.is_under_way {
        txn.enqueue(&job);
    }
    TASKS.put(txn, key, &Task { order, reached, outcome });
    Ok(())
}

fn allowed_redaction(graph: &mut Graph, order: &Order, event: &EventId) -> Result<Draft> {
    let mut content = json!({ "redacts": event });
    if let Some(reason) = &order.reason {
        content["reason"] = json!(reason);
    }
    let mut refusal = Error::forbidden("no user of ours was named to send the redaction");
    for sender in order.senders.iter().cloned() {
        let content = Json::of(&content);
        let draft = Draft { sender, kind: REDACTION.into(), state_key: None, content };
        match graph.prepare(&draft, &[], now_ms()) {
            Ok(_) => return Ok(draft),
            Err(error) => refusal = error,
        }
    }
    Err(refusal)
}
