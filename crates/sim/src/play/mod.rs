//! Conducts a run: sets the world up, plays the schedule while the devices poll, and collects.

mod ageing;
mod barrier;
mod dealing;
mod forks;
mod founding;
mod guests;
mod meter;
mod owed;
mod peers;
mod poller;
mod presence;
mod pushes;
mod refusals;
mod saved;
mod side;
mod slices;
mod stalls;
mod stats;
mod survival;
mod target;
mod threads;
mod world;
mod writer;

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use barrier::Barrier;
use forks::{Actor, SavedRoom};
use futures::{TryFutureExt, future::try_join_all};
use itertools::Itertools;
pub use meter::Meter;
use nix::sys::resource::{Resource, getrlimit};
use parking_lot::Mutex;
use poller::{Poller, Seat};
use rand::seq::SliceRandom;
use saved::{Bookmarks, SavedWorld};
use side::Side;
use target::Target;
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::sleep,
};
use world::{World, each_within};

use crate::{
    Homeserver,
    balancer::{MapFollower, check_health},
    checks::{Carries, Role},
    cli::{RunArgs, unless_stopped},
    clock::{self, Micros, micros, seconds},
    fronts::Fronts,
    homeserver::MAX_IDLE,
    report::{Breaches, Counter, Outcome, Second, ServerUsage},
    roll::Roll,
    workload::{Plan, Slice},
};

/// Open files for the listeners, the remote servers' connections and the process itself.
const SPARE_FILES: usize = 1000;
/// How far a forked room may fall behind its schedule before it holds the whole schedule up.
const FORK_BACKLOG: usize = 100_000;
/// Typing notices go on expiring for minutes. What is later than this comes with the last sync.
const STRAGGLERS_WAIT: Micros = 10_000_000;
/// Over all slices. A huge room's stores set the pace, and any more would only be refused there and return.
const FIRST_SYNCS_AT_ONCE: usize = 2048;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const SAMPLES_PER_PROGRESS_LINE: u64 = 5;

/// Makes the accounts and the rooms, and notes them in a file for later runs.
pub async fn save_world(plan: Plan, args: &RunArgs, file: &Path) -> Result<()> {
    SavedWorld::check_possible(&plan, args)?;
    let (name, began) = (name_of_run(args), clock::now());
    let side = Side::start(&plan, None).await?;
    let target = Target::open(&plan.workload, &side).await?;
    let homeserver = with_admin(&target, args).await?;
    let (meeting, roll) = (format!("{name}-world"), Roll::new(plan.slice));
    let checked = [Some(&homeserver), homeserver.admin_listeners()].into_iter().flatten();
    let _checking = JoinSet::from_iter(checked.map(|it| check_health(it.clone(), roll.clone())));
    let barrier = Barrier::new(&homeserver, &meeting, plan.slice, roll).await?;
    say(began, "Making accounts");
    let world = Arc::new(World::register(plan, &name, homeserver).await?);
    let actors = side.make_rooms(&world, &barrier, |progress| say(began, progress)).await?;
    let mut bookmarks = Bookmarks::new();
    if world.plan.workload.age_s.0 > 0.0 {
        say(began, "Giving the devices their tokens");
        bookmarks = ageing::sync_devices(&world).await?;
        barrier.meet("synced").await?;
    }
    say(began, "Saving the world");
    let forked = actors.into_iter().map(Actor::saved).collect::<Result<_>>()?;
    SavedWorld { bookmarks, ..world.saved(side.keys.clone(), forked) }.write(file)
}

async fn with_admin(target: &Target, args: &RunArgs) -> Result<Homeserver> {
    let mut homeserver = target.homeserver.clone();
    if !args.admin_urls.is_empty() {
        let password = std::env::var("HALYARD_ADMIN_PASSWORD");
        let advice = "--admin needs HALYARD_ADMIN_PASSWORD, which `halyard admin page` prints";
        homeserver.use_admin(&args.admin_urls, &password.context(advice)?).await?;
    }
    Ok(homeserver)
}

fn say(began: Micros, progress: &str) {
    eprintln!("{:>6.1} s  {progress}", seconds(clock::now() - began));
}

fn name_of_run(args: &RunArgs) -> String {
    args.name.clone().unwrap_or_else(|| format!("sim{:06x}", rand::random_range(0..1 << 24)))
}

pub async fn run(mut plan: Plan, args: &RunArgs) -> Result<Outcome> {
    let (slice, name) = (plan.slice, name_of_run(args));
    let read = |file: &PathBuf| {
        SavedWorld::check_possible(&plan, args)?;
        SavedWorld::read(file, &mut plan)
    };
    let mut saved = args.world.as_ref().map(read).transpose()?;
    let most_passed = check_open_files(&plan, args)?;

    let keys = saved.as_mut().map(|saved| std::mem::take(&mut saved.remote_keys));
    let forked = saved.as_mut().map(|saved| std::mem::take(&mut saved.forked));
    let bookmarks = saved.as_mut().map(|saved| std::mem::take(&mut saved.bookmarks));
    let side = Side::start(&plan, keys).await?;
    let mut target = Target::open(&plan.workload, &side).await?;

    let homeserver = with_admin(&target, args).await?;
    let roll = Roll::new(slice);
    homeserver.balancer.write().health.is_constant = args.health_checks;
    args.roll.iter().try_for_each(|address| roll.call(address, &homeserver))?;
    args.without.iter().for_each(|lost| roll.go_without(*lost));
    let _checking = JoinSet::from_iter([check_health(homeserver.clone(), roll.clone())]);
    let (mut fronted, mut _passing_on) = (homeserver.clone(), None);
    if !args.fronts.is_empty() {
        let (fronts, tasks) =
            Fronts::start(&args.fronts, slice, &homeserver, roll.clone(), most_passed).await?;
        (fronted, _passing_on) = (homeserver.behind(fronts), Some(tasks));
    }
    let children = (1..slice.count).filter(|_| args.slice.is_none());
    let children = children
        .map(|index| slices::play_in_child(args, &name, &homeserver, Slice { index, ..slice }));
    let own = async {
        let began = clock::now();
        let world = Arc::new(match saved {
            Some(saved) => World::resume(plan, fronted, saved),
            None => {
                eprintln!("Registering accounts at {}", homeserver.urls().join(" "));
                World::register(plan, &name, fronted).await?
            }
        });
        world.stats.goes_on.store(args.roll.is_some(), Relaxed);
        let watched = Arc::downgrade(&world);
        roll.watch(move || watched.upgrade().is_some_and(|world| world.stats.has_failed()));
        let barrier = Barrier::new(&homeserver, &name, slice, roll.clone()).await?;
        let (played, target) = (world.clone(), &mut target);
        let bookmarks = bookmarks.unwrap_or_default();
        let conductor = Conductor {
            world,
            forked,
            bookmarks,
            barrier,
            roll,
            target,
            side: &side,
            nodes: &args.nodes,
            began,
        };
        if args.slice.is_none() {
            return conductor.conduct().await;
        }
        Ok(unless_stopped(conductor.conduct()).await.unwrap_or_else(|error| {
            let cause = format!("slice {slice}: {error:#}");
            eprintln!("Ended early: {cause}");
            Outcome { unfinished: Breaches::one(cause), ..played.outcome() }
        }))
    };
    let played = tokio::try_join!(own, try_join_all(children));
    let (own, mut outcomes) = played.inspect_err(|error| {
        let unsaid = target.log_tail().filter(|tail| !error.to_string().contains(tail));
        unsaid.inspect(|tail| eprintln!("The end of the server's log:\n{tail}"));
    })?;
    if let Err(error) = target.close().await {
        eprintln!("After the run: {error:#}");
    }
    if args.slice.is_some() {
        return Ok(own);
    }
    outcomes.insert(0, own);
    Outcome::merge(outcomes)
}

/// Returns how many connections a front can pass on with the files that are left, at two for each.
fn check_open_files(plan: &Plan, args: &RunArgs) -> Result<usize> {
    let devices = plan.population().devices.div_ceil(plan.slice.count);
    let polls: usize = (0..devices).map(|it| Carries::of(plan.client_kind(it)).len()).sum();
    let (limit, _) = getrlimit(Resource::RLIMIT_NOFILE)?;
    let writes = devices.min(writer::MAX_WRITES_IN_FLIGHT);
    let (mut own, mut passed) = (polls + writes + devices.min(SPARE_FILES), 0);
    if args.fronts.len() > 1 {
        own += args.urls.len() + devices.min(MAX_IDLE);
        passed = (0..devices).filter(|&it| plan.is_audited(it)).count() + writes;
    }
    let needed = own + 2 * passed;
    ensure!(
        needed as u64 <= limit,
        "{devices} devices need {needed} open files, but a process may have {limit}; \
         raise `population.processes` or the limit"
    );
    Ok((limit.min(u32::MAX.into()) as usize - own) / 2)
}

struct Conductor<'a> {
    world: Arc<World>,
    /// `None` unless the world was saved.
    forked: Option<Vec<SavedRoom>>,
    bookmarks: Bookmarks,
    barrier: Barrier,
    roll: Arc<Roll>,
    target: &'a mut Target,
    side: &'a Side,
    /// The workers' names, if they were given.
    nodes: &'a [String],
    began: Micros,
}

impl Conductor<'_> {
    fn say(&self, progress: &str) {
        say(self.began, progress);
    }

    async fn conduct(mut self) -> Result<Outcome> {
        let world = self.world.clone();
        let mut following = JoinSet::new();
        if let Some(follower) =
            MapFollower::start(&world.homeserver, world.plan.slice.index, self.nodes).await
        {
            let world = world.clone();
            // Every slice sees the same moves.
            let counts = usize::from(world.plan.slice.is_first());
            let count = move |moved| world.stats.local().count(Counter::ShardMoves, moved * counts);
            following.spawn(follower.run(count));
        }
        let actors = self.build_rooms().await?;
        let mut server = Meter::default();
        let idle_bytes = server.sample(self.target.processes())?;
        self.barrier.meet("measured").await?;

        self.say("Making initial syncs");
        let (mut polling, stops) = self.start_devices(&actors).await?;
        sleep(world.plan.workload.settling()).await;
        let start = self.barrier.meet("polling").await?.at;
        let parked_bytes = server.sample(self.target.processes())?.saturating_sub(idle_bytes);
        let start = start.max(clock::now());
        self.note_incidents();
        world.stats.start_phases(&world.plan, start);
        let (length, unix_s) = (world.plan.workload.duration_s.0, seconds(start));
        self.say(&format!("Playing for {length} s from Unix time {unix_s:.3}"));
        sleep(clock::until(start)).await;

        let (mut own, own_pid) = (Meter::default(), || vec![(std::process::id(), None)]);
        own.sample(own_pid())?;
        server.sample(self.target.processes())?;
        own.restart_cpu();
        server.restart_cpu();
        let (ended, failed) = (self.play(start, actors, &mut server), first_error(&mut polling));
        let ended = tokio::select! { ended = ended => ended?, error = failed => return Err(error) };
        server.sample(self.target.processes())?;
        own.sample(own_pid())?;

        self.barrier.hand_in(&world.sent_ids.all()).await?;
        let shortfalls = self.barrier.meet("written").await?.shortfalls;
        tokio::task::block_in_place(|| survival::excuse(&world, &shortfalls));
        self.say("Checking that every device has everything");
        peers::check_durable(&world, self.side.remotes.servers()).await;
        if let Some(gateway) = &self.side.gateway {
            gateway.check(&world, &self.barrier).await?;
        }
        threads::check(&world).await.or_else(|error| world.stats.give_up(error))?;
        drop(stops);
        while let Some(done) = polling.join_next().await {
            done??;
        }
        if world.homeserver.fronts.is_some() {
            // Others' last syncs pass through this slice.
            self.barrier.meet("compared").await?;
        }

        self.note_incidents();
        let (elapsed, simulator_cpu_s) = (seconds(ended - start), own.cpu_s());
        let cores = std::thread::available_parallelism()?.get() as f64;
        let usage = ServerUsage {
            cpu_s: server.cpu_s(),
            roles: server.by_role(elapsed),
            peak_bytes: server.peak_bytes,
            parked_bytes,
        };
        let digests =
            world.rooms.iter().map(|(nth, room)| (nth, room.record.messages.lock().digest));
        Ok(Outcome {
            seconds: elapsed,
            server: (server.peak_bytes > 0).then_some(usage),
            simulator_cpu_s,
            simulator_load: simulator_cpu_s / elapsed / cores,
            digests: digests.filter_map(|(room, digest)| Some((room, digest?))).collect(),
            failed_slices: self.roll.failed(),
            ..world.outcome()
        })
    }

    /// Returns the forked rooms' actors.
    async fn build_rooms(&mut self) -> Result<Vec<Actor>> {
        let (saved, Self { world, side, barrier, .. }) = (self.forked.take(), &*self);
        let actors = match saved {
            Some(saved) => {
                self.say("Restoring the forked rooms");
                side.restore(world, saved).await?
            }
            None => side.make_rooms(world, barrier, |progress| self.say(progress)).await?,
        };
        let actors = side.each(world, actors.into_iter().map(Actor::get_ready));
        let plain = async {
            guests::welcome(world).await?;
            peers::listen(world, side.remotes.servers());
            world.record_plain_state().await
        };
        Ok(tokio::try_join!(actors, plain)?.0)
    }

    /// Each device polls until its sender, of those returned, is dropped.
    async fn start_devices(
        &self,
        actors: &[Actor],
    ) -> Result<(JoinSet<Result<()>>, Vec<oneshot::Sender<()>>)> {
        let world = &self.world;
        let mut seats = world.seats();
        for seat in seats.iter_mut().filter(|seat| seat.role == Role::Counted) {
            seat.bookmarks =
                self.bookmarks.get(&seat.device.access_token).cloned().unwrap_or_default();
        }
        for Actor { index: room, cast, .. } in actors {
            for (nth, device) in cast.exposed.iter().enumerate() {
                let (device, kind) = (device.clone(), world.plan.client_kind(room + nth));
                let (role, inbox, rooms) = (Role::Exposed, Arc::default(), vec![*room]);
                seats.push(Seat { device, kind, role, inbox, rooms, bookmarks: Vec::new() });
            }
        }
        // Neighbours share rooms, and would all wait for the same stores.
        seats.shuffle(&mut rand::rng());
        let started = Mutex::new((JoinSet::new(), Vec::new()));
        // Each polls at once, or the server would close its idle connection while the rest begin.
        let first_syncs = seats.into_iter().map(async |seat| {
            for poller in tokio::spawn(Poller::start_all(world.clone(), seat)).await?? {
                let ((stop, stopped), (polling, stops)) =
                    (oneshot::channel(), &mut *started.lock());
                let world = world.clone();
                let give_up = async move |error| world.stats.give_up(error);
                polling.spawn(poller.follow(stopped).or_else(give_up));
                stops.push(stop);
            }
            Ok(())
        });
        each_within(FIRST_SYNCS_AT_ONCE, &world.plan, first_syncs).await?;
        Ok(started.into_inner())
    }

    /// Plays the schedule and waits for its deliveries. Returns when the last write was answered.
    async fn play(
        &mut self,
        start: Micros,
        actors: Vec<Actor>,
        server: &mut Meter,
    ) -> Result<Micros> {
        let world = self.world.clone();
        let (mut writing, mut forked) = (JoinSet::new(), HashMap::new());
        for actor in actors {
            let (jobs, queue) = mpsc::channel(FORK_BACKLOG);
            forked.insert(actor.index, jobs);
            let (world, roll, room) = (world.clone(), self.roll.clone(), actor.index);
            let give_up = async move |error| {
                roll.abandon(room);
                world.stats.give_up(error)
            };
            writing.spawn_on(actor.play(queue).or_else(give_up), self.side.handle());
        }
        writing.spawn(writer::play(world.clone(), self.roll.clone(), start, forked));
        writing
            .spawn(stalls::probe(world.clone(), start + micros(world.plan.workload.duration_s.0)));

        let mut faults: Vec<_> =
            world.plan.workload.faults.iter().map(|fault| *fault.get_ref()).collect();
        faults.sort_by_key(|fault| std::cmp::Reverse(micros(fault.at_s.0)));
        let mut samples = tokio::time::interval(SAMPLE_INTERVAL);
        samples.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        for nth in 1.. {
            let next_fault = faults.last().map_or(0, |fault| start + micros(fault.at_s.0));
            tokio::select! {
                () = sleep(clock::until(next_fault)), if !faults.is_empty() => {
                    let fault = faults.pop().expect("there is a fault");
                    server.sample(self.target.processes())?;
                    self.say(&format!("Killing: {:?}", fault.kill));
                    self.target.strike(fault).await?;
                    world.stats.local().count(Counter::Faults, 1);
                }
                done = async { while let Some(done) = writing.join_next().await { done??; } anyhow::Ok(()) } => {
                    done?;
                    break;
                }
                _ = samples.tick() => {
                    server.sample(self.target.processes())?;
                    self.note_incidents();
                    if nth % SAMPLES_PER_PROGRESS_LINE == 1 && nth > 1 {
                        self.say_progress();
                    }
                }
            }
        }
        let ended = clock::now();
        let (mut delivered, limit) = (None, ended + STRAGGLERS_WAIT);
        while delivered.replace(world.stats.total(Counter::Deliveries)) != delivered
            && clock::now() < limit
        {
            sleep(world.plan.workload.settling()).await;
        }
        Ok(ended)
    }

    fn note_incidents(&self) {
        let incidents = std::mem::take(&mut *self.world.homeserver.incidents.lock());
        for (&counter, &count) in &incidents {
            self.world.stats.local().count(counter, count as usize);
        }
        if !incidents.is_empty() {
            self.say(&incidents.iter().map(|(counter, count)| counter.phrase(*count)).join(", "));
        }
    }

    fn say_progress(&self) {
        let stats = &self.world.stats;
        let [writes, deliveries] =
            [Counter::Writes, Counter::Deliveries].map(|counter| stats.total(counter));
        let Second { deliveries: count, total_us, max_us } =
            stats.lately(SAMPLES_PER_PROGRESS_LINE);
        self.say(&format!(
            "{writes} writes, {deliveries} deliveries, {} violations; lately {} ms on average, {} at most",
            stats.violation_count(),
            total_us / count.max(1) / 1000,
            max_us / 1000,
        ));
    }
}

/// Waits for a device to fail, which may be never.
async fn first_error(polling: &mut JoinSet<Result<()>>) -> anyhow::Error {
    while let Some(done) = polling.join_next().await {
        if let Err(error) = done.map_err(Into::into).flatten() {
            return error;
        }
    }
    std::future::pending().await
}
