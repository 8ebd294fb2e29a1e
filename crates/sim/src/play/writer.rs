//! Plays the schedule: starts each write at its time, and notes it in the record for the checks.

use std::{collections::HashMap, sync::Arc};

use anyhow::Result;
use serde_json::{Value, json};
use tokio::{
    runtime::Handle,
    sync::{Semaphore, mpsc},
    task::JoinSet,
};

use super::{
    forks::Job,
    guests,
    poller::{INITIAL_LIMIT, sync_path},
    refusals::WriteWatcher,
    threads,
    world::{Room, World},
};
use crate::{
    Device, Refusal,
    checks::{SignalKind, TYPING_TIMEOUT_MS},
    client::connection::Connection,
    clock::{self, Micros},
    escape,
    report::Counter,
    roll::Roll,
    stamp::{Mark, Stamp},
    workload::{Action, Series, Write},
};

/// Each takes a connection. Further writes queue, and the wait counts as latency.
pub const MAX_WRITES_IN_FLIGHT: usize = 1024;
/// With this many waiting, the schedule itself is held up, which shows as lateness.
const MAX_WRITES_WAITING: usize = 1_000_000;

/// Returns once every write of this slice is acknowledged or handed to its forked room.
pub async fn play(
    world: Arc<World>,
    roll: Arc<Roll>,
    start: Micros,
    forked: HashMap<usize, mpsc::Sender<Job>>,
) -> Result<()> {
    let runtime = Handle::current();
    // Held only to learn when the caller has gone away.
    let (caller, _present) = tokio::sync::oneshot::channel::<()>();
    // A thread of its own sleeps to the microsecond; the runtime's timers only to the millisecond.
    let pace = move || {
        let slots = Semaphore::new(MAX_WRITES_IN_FLIGHT);
        let watcher = Arc::new(WriteWatcher { world: world.clone(), slots });
        let mut writes: JoinSet<Result<()>> = JoinSet::new();
        let mut sent_elsewhere = HashMap::new();
        for (nth, write) in world.plan.schedule().take_while(|_| !caller.is_closed()).enumerate() {
            let mut stamp = Stamp {
                mark: number(&world, &write, &mut sent_elsewhere),
                scheduled: start + write.at,
            };
            let actor = forked.get(&write.room);
            let is_forking =
                matches!(write.action, Action::Message | Action::Fork | Action::Bulk(_))
                    && world.plan.group_of(write.room).forks.is_some();
            let is_ours = if is_forking { actor.is_some() } else { world.plan.owns(write.sender) };
            if !is_ours {
                continue;
            }
            std::thread::sleep(clock::until(stamp.scheduled));
            if let Some(actor) = actor.filter(|_| is_forking) {
                // An actor that has gone reports its own error.
                actor.blocking_send(Job { write, stamp }).unwrap_or(());
                continue;
            }
            let (watcher, roll) = (watcher.clone(), roll.clone());
            roll.sending((write.at, nth));
            let task = async move {
                let WriteWatcher { world, slots } = &*watcher;
                world.stats.local().time_since(Series::Lateness, stamp.scheduled);
                if world.stalls.excuse(&(stamp.scheduled..clock::now())) {
                    world.stats.local().count(Counter::LateWrites, 1);
                    stamp.scheduled = clock::now();
                }
                if slots.available_permits() == 0 {
                    world.stats.local().count(Counter::QueuedWrites, 1);
                }
                let _slot = slots.acquire().await?;
                let mut device = world.session(write.sender).expect("it is this slice's").clone();
                device.homeserver.watcher = Some(watcher.clone());
                device.homeserver.gives_up =
                    matches!(write.action, Action::Signal(kind) if kind != SignalKind::Keys);
                let performed = perform(world, &device, write, stamp).await;
                performed
                    .map(|()| roll.acked((write.at, nth)))
                    .or_else(|it| world.stats.give_up(it))
            };
            writes.spawn_on(task, &runtime);
            while let Some(done) = match writes.len() {
                ..MAX_WRITES_WAITING => writes.try_join_next(),
                _ => runtime.block_on(writes.join_next()),
            } {
                done??;
            }
        }
        anyhow::Ok(writes)
    };
    let mut writes = tokio::task::spawn_blocking(pace).await??;
    while let Some(done) = writes.join_next().await {
        done??;
    }
    Ok(())
}

/// Every slice numbers every write, so each knows how many messages its devices are owed.
fn number(world: &World, write: &Write, sent_elsewhere: &mut HashMap<usize, u32>) -> Mark {
    match write.action {
        Action::Bulk(index) => Mark::Bulk(index as u32),
        Action::Message => Mark::Number(match world.rooms.get(write.room) {
            Some(room) => {
                let (plan, number) = (&world.plan, room.record.messages.lock().plan());
                let is_by_sender = plan.group_of(write.room).forks.is_none();
                if plan.has_gateway() && is_by_sender && plan.is_pushed(write.room, write.sender) {
                    room.sent_by_pushers.lock().entry(write.sender).or_default().push(number);
                }
                number
            }
            // Then it is not this slice's to send.
            None => 0,
        }),
        Action::ToDevice => Mark::Number(match world.account(write.recipient) {
            Some(account) => account.inbox.lock().plan(),
            None => {
                let count = sent_elsewhere.entry(write.recipient).or_default();
                std::mem::replace(count, *count + 1)
            }
        }),
        _ => Mark::Number(0),
    }
}

async fn perform(world: &World, device: &Device, write: Write, stamp: Stamp) -> Result<()> {
    let room = &world.rooms[write.room];
    match write.action {
        Action::Message => {
            let (kind, mut content) = content_of(world, &write, stamp);
            let root = threads::reply(world, &write, &mut content);
            let send = device.send(room.id(), kind, content);
            let sent = record_message(world, room, stamp, send).await;
            let sent = sent.inspect_err(|_| threads::given_up(world, &write, root.clone(), stamp));
            threads::sent(world, &write, root, sent?);
            Ok(())
        }
        Action::ToDevice => to_device(world, device, write, stamp).await,
        Action::Signal(kind) => signal(world, device, room, kind, stamp.scheduled).await,
        Action::Leave | Action::Ban => guests::depart(world, device, write, stamp.scheduled).await,
        Action::InitialSync => initial_sync(world, device, write.sender).await,
        Action::Fork | Action::Bulk(_) => unreachable!("these go to the room's actor"),
    }
}

/// A message's type and content.
pub fn content_of(world: &World, write: &Write, stamp: Stamp) -> (&'static str, Value) {
    match world.plan.group_of(write.room).megolm {
        true => ("m.room.encrypted", stamp.megolm(write.bytes)),
        false => ("m.room.message", stamp.message(write.bytes)),
    }
}

/// Runs `send`, which gives an event id, and notes when it began and ended.
pub async fn record_message(
    world: &World,
    room: &Room,
    stamp: Stamp,
    send: impl Future<Output = Result<String>>,
) -> Result<String> {
    let Mark::Number(number) = stamp.mark else { unreachable!("messages are numbered") };
    let sent = clock::now();
    room.record.messages.lock().sending(number);
    let event_id = send.await?;
    let acked = clock::now();
    room.record.messages.lock().acked(number, acked);
    world.sent_ids.note(&world.plan, room, &event_id, stamp);

    // Only a message certainly later than the last will do, since receipts must not move back.
    let mut latest = room.latest.lock();
    if latest.as_ref().is_none_or(|(_, previous)| *previous < sent) {
        *latest = Some((event_id.clone(), acked));
    }
    let mut stats = world.stats.local();
    stats.time(Series::Accept { group: room.record.group }, sent, acked, acked);
    stats.count(Counter::Writes, 1);
    Ok(event_id)
}

async fn to_device(world: &World, device: &Device, write: Write, stamp: Stamp) -> Result<()> {
    let Mark::Number(number) = stamp.mark else { unreachable!("messages are numbered") };
    let inbox = world.account(write.recipient).map(|account| &account.inbox);
    let body =
        json!({"messages": {world.user_id(write.recipient): {"*": stamp.message(write.bytes)}}});
    inbox.inspect(|inbox| inbox.lock().sending(number));
    device.put(&format!("/sendToDevice/org.halyard.sim/{:x}", rand::random::<u64>()), body).await?;
    inbox.inspect(|inbox| inbox.lock().acked(number, clock::now()));
    world.stats.local().count(Counter::Writes, 1);
    Ok(())
}

async fn signal(
    world: &World,
    device: &Device,
    room: &Room,
    kind: SignalKind,
    scheduled: Micros,
) -> Result<()> {
    let started = {
        let latest = room.latest.lock();
        let event_id = latest.as_ref().map(|(event_id, _)| event_id.clone());
        let register = (kind, device.user_id.clone());
        room.record.signals.lock().start(register, event_id, scheduled, clock::now())
    };
    let Some((index, value)) = started else {
        world.stats.local().count(Counter::SkippedWrites, 1);
        return Ok(());
    };
    let prefix = format!("/rooms/{}", escape(room.id()));
    let answer = match kind {
        SignalKind::Typing => {
            let body = json!({"typing": value.is_some(), "timeout": TYPING_TIMEOUT_MS});
            device.put(&format!("{prefix}/typing/{}", escape(&device.user_id)), body).await
        }
        SignalKind::Receipt => {
            let event_id = escape(&value.unwrap_or_default());
            device.post(&format!("{prefix}/receipt/m.read/{event_id}"), json!({})).await
        }
        SignalKind::Marker => {
            device.post(&format!("{prefix}/read_markers"), json!({"m.fully_read": value})).await
        }
        SignalKind::Membership => unreachable!("only guests change theirs"),
        SignalKind::Keys => {
            let Device { user_id, device_id, .. } = device;
            let keys = json!({
                "user_id": user_id,
                "device_id": device_id,
                "algorithms": [format!("org.halyard.sim.{scheduled}")],
                "keys": {format!("ed25519:{device_id}"): "A".repeat(43)},
                "signatures": {},
            });
            device.post("/keys/upload", json!({"device_keys": keys})).await
        }
    };
    if answer.as_ref().is_err_and(|error| Refusal::status_of(error) == Some(429))
        && device.homeserver.gives_up
    {
        room.record.signals.lock().dropped(index);
        world.stats.local().count(Counter::DroppedWrites, 1);
        return Ok(());
    }
    answer?;
    room.record.signals.lock().acked(index, clock::now());
    world.stats.local().count(Counter::Writes, 1);
    Ok(())
}

async fn initial_sync(world: &World, device: &Device, account: usize) -> Result<()> {
    let kind = world.plan.client_kind(world.plan.devices(account).start);
    let address = world.homeserver.address(device.route);
    let connection = Connection::open(&address, &device.authorization(), kind.gzip).await?;
    let asked = clock::now();
    let (answer, _) = match kind.dialect {
        dialect if dialect.slides() => {
            let (wait, limit) = (Default::default(), INITIAL_LIMIT.into());
            connection.post(crate::sliding::request(dialect, None, wait, limit, kind.lazy)).await?
        }
        _ => connection.get(&[&sync_path(device, kind, INITIAL_LIMIT)]).await?,
    };
    anyhow::ensure!(answer.status == 200, "an initial sync was refused with {}", answer.status);
    world.stats.local().time(Series::WarmInitialSync, asked, answer.head_at, answer.end_at);
    Ok(())
}
