//! Runs the [errands](halyard_protocol::errands) of the partitions that fall to this node.
//!
//! Two nodes may run one at the same time while the map changes, so every task can be repeated.
//! An old one is only tried more seldom, except a tray of a room that we are out of.

use std::{collections::HashMap, sync::Arc, time::Duration};

use halyard_http::Ctx;
use halyard_model::{Error, Frontier, Json, PartitionId, Result};
use halyard_protocol::{
    errands::{AWAKE_FOR, Errand, Held, ListErrands, Load, ReadErrand, SettleErrand, Task},
    inbox::{Awaits, DropStale, Tray},
    tasks::Slot,
};
use halyard_runner::{Bounds, Places, Tasks, back_off, run_tasks};
use itertools::Itertools;
use parking_lot::Mutex;
use ruma::{ServerName, UserId};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use crate::{
    authors, backfill, fetch::emptied_state, following, handshake, inbox, outside, pending,
    room::member_event, unchecked, unsent, untold,
};

const OLD_AFTER: Duration = Duration::from_secs(7 * 24 * 3600);
const PAUSE_WHEN_OLD: Duration = Duration::from_secs(3600);
const SHORTEST_PAUSE: Duration = Duration::from_millis(200);
/// Each attempt parses all the items, so a large errand rests longer, however often it grows.
const BYTES_A_MS_OF_PAUSE: u64 = 512;
const LONGEST_REST: Duration = Duration::from_secs(60);
/// For each kind of task, so that none holds up another. A slow server cannot take them all.
const ATTEMPTS: Bounds = Bounds { all: 32, each: 2, spare: 0 };

/// Runs until the cluster's network closes.
pub fn run_errands(ctx: Ctx) {
    handshake::answer_other_workers(&ctx);
    crate::spool::start(&ctx);
    let (cluster, feed) = (ctx.cluster.clone(), ctx.feed.clone());
    run_tasks(cluster, feed, Arc::new(Errands { ctx, attempts: Mutex::default() }));
}

struct Errands {
    ctx: Ctx,
    attempts: Mutex<HashMap<Task, Places<String>>>,
}

impl Tasks for Errands {
    type Id = Errand;
    /// Finds those that have woken from their sleep.
    const LIST_EVERY: Duration = Duration::from_secs(60);

    async fn list(&self, log: &Frontier, on: PartitionId, slots: &[Slot]) -> Result<Vec<Errand>> {
        match slots.contains(&on.0) {
            true => self.ctx.cluster.read_partition(log, on, ListErrands).await,
            false => Ok(Vec::new()),
        }
    }

    async fn run(&self, errand: &Errand, grown: &Notify) {
        let new = || Places::new(ATTEMPTS);
        let attempts = self.attempts.lock().entry(errand.task).or_insert_with(new).clone();
        let mut started = Instant::now();
        let mut watch = Watch { last_added_ms: 0, since: started, began: started };
        loop {
            let place = attempts.take(share_of(errand).into()).await;
            let mut pace = Pace { rest: SHORTEST_PAUSE, pause: None };
            match Box::pin(attempt(&self.ctx, errand, &mut watch, &mut pace)).await {
                Ok(true) => return,
                Ok(false) => {}
                Err(error) => {
                    tracing::debug!(?errand, %error, "a federation task will be tried again")
                }
            }
            drop(place);
            sleep(pace.rest).await;
            let is_old = started.elapsed() > OLD_AFTER;
            let pause = if is_old { PAUSE_WHEN_OLD } else { back_off(started.elapsed()) };
            let pause = pace.pause.unwrap_or(pause).saturating_sub(pace.rest);
            if timeout(pause, grown.notified()).await.is_ok() {
                started = Instant::now();
            }
        }
    }
}

/// The server that the errand waits for, where its subject tells.
fn share_of(Errand { room, task, subject }: &Errand) -> &str {
    match task {
        Task::Judge | Task::Refetch | Task::Enter | Task::Devices | Task::Ask => subject,
        Task::Invite => subject.split_once(':').map_or(subject, |(_, server)| server),
        Task::AwaitKeys
        | Task::Leave
        | Task::Confirm
        | Task::Follow
        | Task::Backfill
        | Task::Refill => room.as_str(),
    }
}

/// What is due before the next attempt.
struct Pace {
    /// Even if the errand grows.
    rest: Duration,
    /// Unless it grows, for a task that does not back off as others do.
    pause: Option<Duration>,
}

/// Since when this node has seen nothing added to an errand. No jump of a clock can lengthen that.
struct Watch {
    last_added_ms: u64,
    since: Instant,
    /// When this node took the errand up.
    began: Instant,
}

impl Watch {
    fn unchanged_for(&mut self, Load { last_added_ms, .. }: Load) -> Duration {
        if self.last_added_ms != last_added_ms {
            *self = Self { last_added_ms, since: Instant::now(), ..*self };
        }
        self.since.elapsed()
    }
}

/// Says whether the errand is over.
async fn attempt(ctx: &Ctx, errand: &Errand, watch: &mut Watch, pace: &mut Pace) -> Result<bool> {
    let Some(held) = ctx.read(ReadErrand { errand: errand.clone() }).await? else {
        return Ok(true);
    };
    if held.is_stale {
        pace.pause = Some(SHORTEST_PAUSE);
        return ctx.cluster.write(DropStale { errand: errand.clone() }).await.map(|()| false);
    }
    pace.rest += Duration::from_millis(held.load.bytes / BYTES_A_MS_OF_PAUSE).min(LONGEST_REST);
    let Errand { room, task, subject } = errand;
    let (age, open) = (Duration::from_millis(held.age_ms), Open { ctx, errand, held: &held });
    let user = || UserId::parse(subject).map_err(Error::invalid_param);
    // It is asleep by the next attempt, and a sweep finds it when it wakes.
    let until_asleep = task.period_at(age).map(|_| AWAKE_FOR);
    match task {
        Task::Judge => open.judge_again(Awaits::Answer, pace).await?,
        Task::Refetch => open.judge_again(Awaits::History, pace).await?,
        Task::Enter => open.judge_again(Awaits::Entry, pace).await?,
        Task::AwaitKeys => {
            let usual = pace.rest;
            pace.rest += unchecked::rest(watch.began.elapsed());
            if unchecked::check_again(ctx, room).await? {
                *pace = Pace { rest: usual, pause: Some(SHORTEST_PAUSE) };
            }
        }
        Task::Invite => open.run(|items| unsent::invite_again(ctx, room, items)).await?,
        Task::Leave => {
            let (user, age) = (user()?, watch.unchanged_for(held.load));
            open.run(|items| unsent::leave_again(ctx, room, &user, items, age)).await?
        }
        Task::Confirm => {
            let user = user()?;
            let shown = member_event(ctx, room, &user).await?.and_then(|it| it.membership);
            pace.pause = Some(pending::pause(age, shown));
            open.run(|items| pending::confirm(ctx, room, user, items, age)).await?
        }
        Task::Follow => {
            pace.pause = until_asleep.or(Some(following::pause(age)));
            open.run(|items| outside::follow_or_settle(ctx, room, items, age)).await?
        }
        Task::Refill => {
            let is_over = emptied_state::refill(ctx, room).await?;
            open.settle(Ok(if is_over { Vec::new() } else { held.items.clone() })).await?
        }
        Task::Devices => {
            pace.pause = until_asleep;
            let server = ServerName::parse(subject).map_err(Error::invalid_param)?;
            open.run(|items| untold::refresh_devices(ctx, room, server, items)).await?
        }
        // From then on, only a reader's page asks.
        Task::Ask if age > OLD_AFTER => open.settle(Ok(Vec::new())).await?,
        Task::Ask => open.run(|items| authors::ask_for_members(ctx, room, items)).await?,
        Task::Backfill => {
            pace.pause = until_asleep.or(Some(backfill::errand::pause(age)));
            open.run(|items| backfill::errand::fill_holes(ctx, room, items)).await?
        }
    }
    Ok(false)
}

/// An errand as one attempt has read it.
struct Open<'a> {
    ctx: &'a Ctx,
    errand: &'a Errand,
    held: &'a Held,
}

impl Open<'_> {
    async fn judge_again(&self, awaits: Awaits, pace: &mut Pace) -> Result<()> {
        let origin = ServerName::parse(&self.errand.subject).map_err(Error::invalid_param)?;
        let tray = Tray::new(&self.errand.room, &origin, awaits);
        let pass = inbox::judge_again(self.ctx, tray, self.held.load.items).await?;
        if pass == inbox::Pass::BehindHandshake {
            pace.rest = SHORTEST_PAUSE;
        }
        Ok(())
    }

    /// `task` returns the items that are left.
    async fn run<T: Serialize + DeserializeOwned, Left: Future<Output = Result<Vec<T>>>>(
        &self,
        task: impl FnOnce(Vec<T>) -> Left,
    ) -> Result<()> {
        let items = self.held.items.iter().map(Json::parse).try_collect();
        let left = task(items.map_err(Error::bad_json)?).await;
        self.settle(left.map(|left| left.iter().map(Json::of).collect())).await
    }

    /// A refusal ends the errand.
    async fn settle(&self, left: Result<Vec<Json>>) -> Result<()> {
        let (errand, read) = (self.errand.clone(), self.held.load);
        let left = match left {
            Err(error) if error.is_refusal() => {
                tracing::info!(?errand, %error, "gave up a federation task");
                Vec::new()
            }
            left => left?,
        };
        if left.len() < self.held.items.len() || left.is_empty() {
            self.ctx.cluster.write(SettleErrand { errand, read, left }).await?;
        }
        Ok(())
    }
}
