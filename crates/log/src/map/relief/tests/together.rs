//! Admission, handovers, dealing and relays together, in paused time, under a steady load.
//!
//! The intake, gates, meters, planners, limits and the dealer are the real ones. The machines are modelled, and
//! so are the few lines in which a group's leader and a relay's reader ask their planner. What the gates admit is
//! the work of the relays and the workers, and the log's leader changes every half minute.

use halyard_budget::{Census, Claim, Class, Fill, Gate, Intake, Principal};
use halyard_health::Meter;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::time::{Instant, sleep, sleep_until};

use super::*;

const MS: Duration = Duration::from_millis(1);
const NAMES: [&str; 3] = ["a", "b", "c"];
/// Commands come in batches, and each partition has so many in a tick.
const BATCHES: u32 = 15;
const COMMANDS_IN_A_BATCH: u32 = 8;
/// A store's units: three copies, and each lead.
const COPIES: u32 = 3;
const LEAD: u32 = 4;
const READERS: usize = 12;
const OWN_UNITS_OF_A_RELAY: u32 = 2;
/// How busy a machine of speed 1 is with its own part of the work.
const USUAL: f32 = 0.62;

/// It does its work in order.
struct Machine {
    speed: f32,
    meter: Arc<Meter>,
    /// When it will have done all that it has, and how long that all takes.
    work: Mutex<(Instant, Duration)>,
}

impl Machine {
    /// Only the `visible` part of its work shows as time busy.
    fn start(speed: f32, visible: f32) -> Arc<Self> {
        let work = Mutex::new((Instant::now(), Duration::ZERO));
        let machine = Arc::new(Self { speed, meter: Arc::default(), work });
        let own = machine.clone();
        tokio::spawn(async move {
            while Arc::strong_count(&own) > 1 {
                sleep(23 * MS).await;
                let (due, (free_at, worked)) = (Instant::now(), *own.work.lock());
                sleep_until(free_at).await;
                own.meter.note_probe(due.elapsed(), worked.mul_f32(visible));
            }
        });
        machine
    }

    /// Returns when the work begins.
    fn spend(&self, work: Duration) -> Instant {
        let (free_at, worked) = &mut *self.work.lock();
        let (begins, takes) = (Instant::now().max(*free_at), work.div_f32(self.speed));
        (*free_at, *worked) = (begins + takes, *worked + takes);
        begins
    }
}

struct Store {
    machine: Arc<Machine>,
    /// One for each partition.
    gates: [Gate; 3],
    planner: Planner,
    limit: Limit,
}

/// The moves of some time.
#[derive(Debug, Default)]
struct Moves {
    leads: usize,
    shards: usize,
    readers: usize,
}

struct Cluster {
    dice: StdRng,
    ticks: u32,
    /// It stands for those of all workers.
    intake: Intake,
    stores: [Store; 3],
    /// By partition. Each belongs on the store of its number.
    leaders: [usize; 3],
    /// Batches, since the last tick.
    admitted: Arc<Mutex<u32>>,
    /// The same over some seconds, against what is offered.
    load: f32,
    relays: [Arc<Machine>; 3],
    sources: [usize; READERS],
    lines: Planner,
    workers: World,
    speeds: [f32; WORKERS],
    moves: Moves,
}

/// One is too slow for its part, or nearly so, and the others are about as quick as is usual.
fn speeds<const N: usize>(dice: &mut StdRng) -> [f32; N] {
    let slow = dice.random_range(0..N);
    std::array::from_fn(|nth| dice.random_range(if nth == slow { 0.45..0.7 } else { 0.85..1.3 }))
}

impl Cluster {
    fn new(seed: u64) -> Self {
        let mut dice = StdRng::seed_from_u64(seed);
        let visible = [1.0, 0.4][seed as usize % 2];
        let stores = speeds(&mut dice).map(|speed| {
            let machine = Machine::start(speed, visible);
            let gates = [(); 3].map(|()| Gate::new(seed, Some(machine.meter.clone())));
            Store { machine, gates, planner: Planner::default(), limit: Limit::default() }
        });
        Self {
            ticks: 0,
            intake: Intake::new(Instant::now(), 1, seed),
            stores,
            leaders: [0, 1, 2],
            admitted: Arc::default(),
            load: 1.0,
            relays: speeds(&mut dice).map(|speed| Machine::start(speed, 1.0)),
            sources: std::array::from_fn(|reader| reader % 3),
            lines: Planner::hasty(),
            workers: World { visible, ..World::settled([1.0; WORKERS]) },
            speeds: speeds(&mut dice),
            moves: Moves::default(),
            dice,
        }
    }

    async fn play(&mut self, minutes: u32) -> Moves {
        for _ in 0..minutes * 240 {
            self.ticks += 1;
            let admitted = std::mem::take(&mut *self.admitted.lock());
            self.load += (admitted as f32 / (3 * BATCHES) as f32 - self.load) / 8.0;
            let load = (self.load * 10.0).round() / 10.0;
            for _ in 0..BATCHES {
                self.offer_commands();
                sleep(TICK / BATCHES).await;
            }
            self.take_census();
            self.feed_readers(load);
            self.hand_over();
            self.move_readers();
            self.deal(load);
        }
        std::mem::take(&mut self.moves)
    }

    fn offer_commands(&mut self) {
        let unit = (TICK / BATCHES).mul_f32(USUAL / (COPIES + LEAD) as f32);
        for (partition, leader) in self.leaders.into_iter().enumerate() {
            for _ in 0..[0, 1, 1, 2][self.dice.random_range(0..4)] {
                let gate = self.stores[leader].gates[partition].clone();
                let machines = self.stores.each_ref().map(|it| it.machine.clone());
                let principal = Principal::named(self.dice.random::<u32>());
                let claim = Claim { principal, class: Class::Write, work: COMMANDS_IN_A_BATCH };
                let Ok(wait) = self.intake.take(Instant::now(), claim) else { continue };
                let admitted = self.admitted.clone();
                tokio::spawn(async move {
                    sleep(wait).await;
                    if gate.enter(claim).await.is_ok() {
                        let _in_line = gate.join_line();
                        sleep_until(machines[leader].spend(LEAD * unit)).await;
                        machines.iter().for_each(|it| _ = it.spend(unit));
                        *admitted.lock() += 1;
                    }
                });
            }
        }
    }

    fn take_census(&mut self) {
        let (mut census, mut map, now) = (Census::default(), ClusterMap::default(), Instant::now());
        let stores = self.stores.iter().map(|it| (Role::Store, it.machine.meter.read()));
        let relays = self.relays.iter().map(|it| (Role::Relay, it.meter.read()));
        let workers = self.workers.relief.workers.values().map(|it| (Role::Sync, it.reading));
        for (nth, (role, reading)) in stores.chain(relays).chain(workers).enumerate() {
            map.nodes.insert(nth.to_string(), Node::new("", [role]));
            census.hear(now, nth.to_string(), Fill::of(reading, role == Role::Sync));
        }
        self.intake.hear(now, census.room(now, &map));
    }

    fn hand_over(&mut self) {
        let loads = [0, 1, 2].map(|nth| {
            let Store { machine, limit, .. } = &mut self.stores[nth];
            let leads = self.leaders.iter().filter(|it| **it == nth).count() as u32;
            let load = Load { reading: machine.meter.read(), units: COPIES + LEAD * leads };
            limit.note(load, TICK);
            (NAMES[nth], limit.apply(load))
        });
        for (home, leader) in self.leaders.iter_mut().enumerate() {
            let mut plan = self.stores[*leader].planner.plan(loads, Instant::now().into_std());
            if let Some(to) = choose(&mut plan, home, *leader, LEAD) {
                (*leader, self.moves.leads) = (to, self.moves.leads + 1);
            }
        }
    }

    fn units_of_relay(&self, nth: usize) -> u32 {
        OWN_UNITS_OF_A_RELAY + self.sources.iter().filter(|it| **it == nth).count() as u32
    }

    /// A relay works in beats, and sheds what it cannot do.
    fn feed_readers(&self, load: f32) {
        for (nth, relay) in self.relays.iter().cloned().enumerate() {
            let busy = USUAL * load * self.units_of_relay(nth) as f32 / 6.0;
            tokio::spawn(async move {
                for _ in 0..4 {
                    relay.spend((TICK / 4).mul_f32(busy.min(relay.speed)));
                    sleep(TICK / 4).await;
                }
            });
        }
    }

    /// Each reader looks once a second.
    fn move_readers(&mut self) {
        let now = Instant::now().into_std();
        let loads = [0, 1, 2].map(|nth| {
            let booked = self.lines.booked(NAMES[nth], now);
            let units = self.units_of_relay(nth).saturating_add_signed(-booked);
            (NAMES[nth], Load { reading: self.relays[nth].meter.read(), units })
        });
        let mut plan = self.lines.plan(loads, now);
        for reader in (self.ticks as usize % 4..READERS).step_by(4) {
            if let Some(to) = choose(&mut plan, reader % 3, self.sources[reader], 1) {
                (self.sources[reader], self.moves.readers) = (to, self.moves.readers + 1);
            }
        }
    }

    fn deal(&mut self, load: f32) {
        if self.ticks.is_multiple_of(120) {
            self.workers.change_leader();
        }
        let before = self.workers.deal();
        self.workers.speeds = self.speeds.map(|speed| speed / load);
        self.workers.tick();
        self.moves.shards += away_from_home(&self.workers.deal(), &before);
    }
}

/// Where work goes from its `holder`, if anywhere. It books the move.
fn choose(plan: &mut Plan, home: usize, holder: usize, units: u32) -> Option<usize> {
    let is_due = |to: &usize| {
        plan.relieves(NAMES[holder], NAMES[*to], units)
            || *to == home && plan.may_return(NAMES[holder], NAMES[home], units)
    };
    let others = (0..3).filter(|to| *to != holder);
    let to = others.filter(is_due).min_by_key(|to| (*to != home, plan.rank(NAMES[*to], units)))?;
    plan.book(NAMES[holder], NAMES[to], units);
    Some(to)
}

/// The first two minutes are for finding out what each machine can do.
async fn comes_to_rest(seed: u64) {
    let mut cluster = Cluster::new(seed);
    cluster.play(2).await;
    let moves = cluster.play(4).await;
    println!("{seed} {moves:?}");
    assert!(moves.leads <= 20 && moves.shards <= 3000 && moves.readers <= 24, "{seed}: {moves:?}");
}

#[tokio::test(start_paused = true)]
async fn little_moves_while_readings_show_all_the_work() {
    for seed in [0, 2, 4, 6] {
        comes_to_rest(seed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn little_moves_while_readings_show_too_much_room() {
    for seed in [1, 3, 5, 7] {
        comes_to_rest(seed).await;
    }
}
