//! Turns a seed into a cluster's shape and the faults that it suffers. No IO happens here.
//!
//! The seed fixes what is broken, in which order and for how long. It cannot fix how the
//! processes interleave.

use std::time::Duration;

use clap::ValueEnum;
use itertools::{Itertools, iproduct};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};

use crate::record::Severity;

const EPISODES: usize = 5;
/// Long enough for the map to give a node up and rebuild its replicas on a spare.
const UNTIL_REBUILT: Duration = Duration::from_secs(18);
/// Long enough for a detour to try its direct link again.
const A_WHILE: Duration = Duration::from_secs(6);
/// Round trips of 40 to 80 ms, about the most that a cluster should have.
const TOLERABLE_LAG_MS: u64 = 20;
/// Round trips of 300 to 600 ms, at which a node looks dead about half the time.
const HEAVY_LAG_MS: u64 = 150;
/// Twelve that the log's leader serves, and six below those, of which the stores use three.
const TREE: usize = 18;
pub const ZONES: usize = 3;
pub const ZONE_AWAY: Duration = Duration::from_secs(8);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Log,
    Store,
    Relay,
    Sync,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Kill,
    Pause,
    /// Cut off from every other node, in both directions.
    Isolate,
    /// Heard by the others, but hears nothing.
    Deafen,
    /// Hears the others, but is not heard.
    Mute,
    /// Cut off from the log's leader and the next node of its own role, but not from the rest.
    Sever,
    /// Cut off from every node of another role, but not from the rest. Only schedules of broken
    /// links have it.
    CutFrom(Role),
    /// Links between any nodes stall for moments, so that calls overtake each other. Only schedules
    /// of flickering links have it.
    Flicker,
    /// Its links hold bytes for this many milliseconds, each way. Only schedules of slow links
    /// have it.
    Lag(u64),
    /// The same for every link.
    LagAll(u64),
    /// Time and again it is cut off, and then reachable for this many milliseconds. Only schedules of
    /// sick leaders have it.
    Flap(u64),
    /// It befalls every node of the zone whose number is the fault's rank. Only schedules of zones have it.
    Zone(Loss),
    /// A worker suffers this, and then the next one dies, for half of whose shards it stands by. Only
    /// schedules of standbys have it.
    Takeover(Standby),
    OldDisk,
    EmptyDisk,
    CorruptDisk,
    FullDisk,
    /// Every node of the role has a full disk.
    AllDisksFull,
    /// Up to this many nodes of the role run out of space at once, so that their writes fail. Only
    /// schedules without space have it.
    NoSpace(usize),
    /// Every node of the cluster is killed at once.
    CrashAll,
    /// The case that plain Raft loses: one replica is cut off while the others take writes, then
    /// one of those is rolled back and the other is killed.
    RollBackQuorum,
    ClockJump,
}

/// How a zone is lost. Its workers are always killed, since a balancer would drop their connections.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Loss {
    Killed,
    /// Its nodes still reach each other.
    CutOff,
    Paused,
}

/// What a standby has just been through when its owner dies.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Standby {
    Well,
    /// It is starting again.
    Killed,
    /// It wakes at that moment, seconds behind the log.
    Paused,
    /// It runs for a tenth of the time, and goes on so.
    Starved,
    /// It has heard no other node until that moment.
    Deaf,
}

impl Kind {
    /// Clock jumps come last, since only they need a library that may not be installed.
    pub const ALL: [Self; 14] = {
        use Kind::*;
        [
            Kill,
            Pause,
            Isolate,
            Deafen,
            Mute,
            Sever,
            OldDisk,
            EmptyDisk,
            CorruptDisk,
            FullDisk,
            AllDisksFull,
            CrashAll,
            RollBackQuorum,
            ClockJump,
        ]
    };

    fn loses_disk(self) -> bool {
        matches!(self, Self::EmptyDisk | Self::CorruptDisk)
    }

    fn needs_disk(self) -> bool {
        use Kind::*;
        self.loses_disk() || matches!(self, OldDisk | FullDisk | AllDisksFull | RollBackQuorum)
    }

    fn restarts(self) -> bool {
        self.needs_disk() || matches!(self, Self::Kill | Self::CrashAll)
    }

    fn hits_many(self) -> bool {
        use Kind::*;
        matches!(self, AllDisksFull | CrashAll | RollBackQuorum | Flicker | NoSpace(2..))
    }
}

#[derive(Debug, Clone, Copy)]
pub struct Fault {
    pub kind: Kind,
    pub role: Role,
    /// Counts round the nodes of the role. For the log, zero is whichever leads at the time.
    pub rank: usize,
    /// Decides details, such as which bytes are corrupted.
    pub detail: u64,
}

impl Fault {
    fn restarts(&self, role: Role) -> bool {
        self.kind.restarts() && (self.role == role || self.kind == Kind::CrashAll)
    }
}

/// Faults that begin together and end together.
#[derive(Debug, Clone)]
pub struct Episode {
    pub faults: Vec<Fault>,
    pub lasts: Duration,
}

impl Episode {
    pub fn of(kind: Kind, role: Role, rank: usize, lasts: Duration) -> Self {
        Self { faults: vec![Fault { kind, role, rank, detail: 0 }], lasts }
    }

    /// A load balancer routes round a worker that hangs.
    pub fn severity(&self, is_balanced: bool) -> Severity {
        match self.faults[..] {
            [Fault { kind: Kind::Pause, .. }] if is_balanced => Severity::Single,
            [Fault { kind: Kind::Kill, .. }] => Severity::Death,
            [Fault { kind: Kind::Lag(..=TOLERABLE_LAG_MS), .. }] => Severity::Single,
            [Fault { kind: Kind::Lag(..HEAVY_LAG_MS), role: Role::Log | Role::Store, .. }] => {
                Severity::Single
            }
            [Fault { kind: Kind::LagAll(..=TOLERABLE_LAG_MS), .. }] => Severity::Single,
            [Fault { kind: Kind::Lag(_) | Kind::LagAll(_), .. }] => Severity::Beyond,
            [Fault { kind: Kind::ClockJump | Kind::Sever | Kind::CutFrom(Role::Store), .. }] => {
                Severity::Single
            }
            [Fault { kind, role, .. }] if role != Role::Sync && !kind.hits_many() => {
                Severity::Single
            }
            _ => Severity::Beyond,
        }
    }
}

/// What happens to a seed's cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Ordeal {
    /// Five episodes of faults
    Faults,
    /// Only some of a node's links break, in each way in turn
    BrokenLinks,
    /// Links between any nodes keep stalling for moments
    Flicker,
    /// One node's links are slow, and then all, so that nodes take each other for congested
    SlowLinks,
    /// The log's leader, or a store, has slow links or keeps failing. The seed picks delays and periods
    SickLeaders,
    /// A running cluster is spread over three zones, and then each is lost in another way
    Zones,
    /// Each of a tree of relays fails in turn, then nodes lose all their relays, and then all die
    Relays,
    /// Each message of one room wakes 5,000 polls, while a node of each role fails
    Crowd,
    /// Disks fill up until writes to them fail. Needs root
    NoSpace,
    /// Workers fail and restart behind HAProxy
    Balanced,
    /// Behind HAProxy, a worker dies just after its standby has been killed, paused, starved or deaf
    Standbys,
    /// One of the runbook's four main procedures
    Drill,
    /// The same, with faults in the middle of it
    Meddled,
    /// Log nodes and stores stop, start and change disks in a seeded order, under running sync nodes
    Staggered,
    /// One machine is dead, and the others restart, in turn or all at once, some on old disks
    OneDead,
    /// Each node in turn is restarted with a newer build
    Upgrade,
    /// A single process grows into a cluster
    Grow,
    /// The same, into twelve stores, and on to 64 partitions while nodes are killed
    Outgrow,
    /// Five episodes of faults, each while partitions are being split
    Split,
    /// A backup is restored onto other nodes
    Move,
    /// Recovery is forced with an old disk
    ForceOld,
    /// Recovery is forced, and then the lost node returns
    Return,
    /// Thousands of clients write to one room at once
    Overload,
    /// A worker sleeps until the logs have been trimmed, and then disks are rebuilt from snapshots
    Trimmed,
    /// Two of six stores fail
    NoQuorum,
    /// Each worker hangs in turn, twice, with a store's failure in between
    Hangs,
    /// The log's leader and a store die. Then every disk is lost, and the archive is restored
    Archive,
}

#[derive(Debug, Clone)]
pub struct Schedule {
    pub seed: u64,
    pub ordeal: Ordeal,
    pub nodes: Vec<Role>,
    pub episodes: Vec<Episode>,
    /// Whether the load is that of bridges, `/v4/sync`, purges, delayed events and sign-on.
    pub has_side_load: bool,
}

impl Schedule {
    pub fn new(ordeal: Ordeal, seed: u64) -> Self {
        use Role::*;
        let Self { mut nodes, episodes, .. } = Self::of_faults(seed);
        let episode = |(kind, role)| Episode::of(kind, role, seed as usize % 12, A_WHILE);
        let episodes = match ordeal {
            Ordeal::Faults | Ordeal::Split => episodes,
            Ordeal::BrokenLinks => {
                let severed = [Store, Sync, Relay, Log].map(|role| (Kind::Sever, role));
                let cut = [(Store, Log), (Sync, Store), (Relay, Log), (Sync, Log)];
                let faults =
                    severed.into_iter().chain(cut.map(|(role, from)| (Kind::CutFrom(from), role)));
                faults.filter(|(_, role)| nodes.contains(role)).map(episode).collect()
            }
            Ordeal::Flicker => {
                let fault = Fault { kind: Kind::Flicker, role: Store, rank: 0, detail: seed };
                vec![Episode { faults: vec![fault], lasts: Duration::ZERO }]
            }
            Ordeal::SlowLinks => {
                let lags = [TOLERABLE_LAG_MS, HEAVY_LAG_MS];
                let one = iproduct!(lags.map(Kind::Lag), [Store, Sync, Relay, Log]);
                let faults = one.chain(lags.map(|ms| (Kind::LagAll(ms), Log)));
                let mut slow =
                    faults.filter(|(_, role)| nodes.contains(role)).map(episode).collect_vec();
                // A congested peer is given longer, also when it has hung.
                slow.extend([Log, Store].map(|role| {
                    let mut both = Episode::of(Kind::Pause, role, 0, A_WHILE);
                    both.faults.extend(episode((Kind::LagAll(TOLERABLE_LAG_MS), role)).faults);
                    both
                }));
                slow
            }
            Ordeal::SickLeaders => {
                let kinds = [Kind::Lag(30 + seed * 13 % 120), Kind::Flap(200 + seed * 370 % 3000)];
                // Each fault meets a node that leads, since the last one's victim is on probation.
                let faults = iproduct!([Log, Store], kinds.into_iter().enumerate());
                let sick = |(role, (nth, kind))| {
                    let lasts = if nth == 0 { A_WHILE } else { Duration::ZERO };
                    Episode::of(kind, role, if role == Log { 0 } else { nth }, lasts)
                };
                faults.map(sick).collect()
            }
            Ordeal::Zones => {
                let losses =
                    [Loss::Killed, Loss::CutOff, Loss::Paused].into_iter().zip(seed as usize..);
                losses
                    .map(|(loss, zone)| Episode::of(Kind::Zone(loss), Log, zone % ZONES, ZONE_AWAY))
                    .collect()
            }
            Ordeal::Relays => {
                let kinds = [Kind::CutFrom(Log)].iter().chain(&Kind::ALL[..6]).cycle();
                let kinds = kinds.skip(seed as usize % TREE).zip(0..TREE);
                let each = kinds.map(|(&kind, rank)| Episode::of(kind, Relay, rank, A_WHILE));
                let cut = [Sync, Store, Log].map(|role| episode((Kind::CutFrom(Relay), role)));
                let kill = |rank| Episode::of(Kind::Kill, Relay, rank, UNTIL_REBUILT).faults;
                let all =
                    Episode { faults: (0..TREE).flat_map(kill).collect(), lasts: UNTIL_REBUILT };
                each.chain(cut).chain([all]).collect()
            }
            Ordeal::Crowd => {
                let faults = iproduct!([Kind::Kill, Kind::Pause], [Log, Store, Relay, Sync]);
                let faults = faults.filter(|(_, role)| nodes.contains(role));
                faults.map(|(kind, role)| Episode::of(kind, role, 0, A_WHILE / 2)).collect()
            }
            Ordeal::NoSpace => {
                iproduct!([1, 4].map(Kind::NoSpace), [Store, Log]).map(episode).collect()
            }
            Ordeal::Balanced => {
                [Kind::Kill, Kind::Pause, Kind::Isolate].map(|kind| episode((kind, Sync))).into()
            }
            Ordeal::Standbys => {
                use Standby::*;
                let states = [Well, Killed, Paused, Starved, Deaf].into_iter().zip(seed as usize..);
                states
                    .map(|(it, rank)| Episode::of(Kind::Takeover(it), Sync, rank, A_WHILE / 2))
                    .collect()
            }
            Ordeal::Hangs => {
                let hangs = [0, 1].map(|rank| Episode::of(Kind::Pause, Sync, rank, A_WHILE));
                hangs
                    .iter()
                    .cloned()
                    .chain([episode((Kind::Kill, Store))])
                    .chain(hangs.clone())
                    .collect()
            }
            Ordeal::Archive => {
                [Log, Store].map(|it| Episode::of(Kind::Kill, it, 0, A_WHILE / 3)).into()
            }
            _ => Vec::new(),
        };
        let mut resize = |role, count| {
            nodes.retain(|&other| other != role);
            nodes.extend(vec![role; count]);
        };
        match ordeal {
            // As many as `deploy/haproxy.cfg` names.
            Ordeal::Balanced => resize(Sync, 2),
            Ordeal::Standbys => resize(Sync, 3),
            Ordeal::Relays => resize(Relay, TREE),
            Ordeal::Zones => {
                resize(Store, 2 * ZONES);
                resize(Relay, ZONES);
                resize(Sync, ZONES);
            }
            // Every store holds every partition, and no relay paces the writes.
            Ordeal::Trimmed => {
                resize(Store, 3);
                resize(Relay, 0);
            }
            Ordeal::OneDead if seed % 2 == 1 => resize(Log, 5),
            Ordeal::Staggered if seed / 8 % 2 == 1 => resize(Log, 5),
            Ordeal::NoQuorum => resize(Store, 6),
            Ordeal::Hangs => resize(Sync, 2),
            Ordeal::Grow | Ordeal::Outgrow => nodes = vec![Sync],
            _ => {}
        }
        Self { seed, ordeal, nodes, episodes, has_side_load: false }
    }

    /// Without clock jumps, which rightly end logins and change what a purge takes.
    pub fn with_side_load(mut self) -> Self {
        self.episodes.retain(|it| it.faults.iter().all(|fault| fault.kind != Kind::ClockJump));
        Self { has_side_load: true, ..self }
    }

    /// Adds relays until there are enough for some to hang below others.
    pub fn grow_tree(&mut self) {
        let relays = self.nodes.iter().filter(|&&role| role == Role::Relay).count();
        self.nodes.extend(vec![Role::Relay; TREE - relays]);
    }

    /// Consecutive seeds begin with each kind of fault in turn.
    fn of_faults(seed: u64) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let counts = [
            (Role::Log, 3),
            (Role::Store, rng.random_range(3..=4)),
            (Role::Relay, rng.random_range(0..=2)),
            (Role::Sync, rng.random_range(2..=3)),
        ];
        let nodes = counts.iter().flat_map(|&(role, count)| vec![role; count]).collect();
        let mut schedule = Self {
            seed,
            ordeal: Ordeal::Faults,
            nodes,
            episodes: Vec::new(),
            has_side_load: false,
        };
        let first = Kind::ALL[seed as usize % Kind::ALL.len()];
        let kinds = &Kind::ALL[..Kind::ALL.len() - usize::from(first != Kind::ClockJump)];
        while schedule.episodes.len() < EPISODES {
            let drawn = *kinds.choose(&mut rng).expect("there are kinds");
            let kind = if schedule.episodes.is_empty() { first } else { drawn };
            let episode = schedule.draw(kind, &mut rng);
            if schedule.can_recover_from(&episode) {
                schedule.episodes.push(episode);
            }
        }
        schedule
    }

    pub fn faults(&self) -> impl Iterator<Item = &Fault> {
        self.episodes.iter().flat_map(|episode| &episode.faults)
    }

    fn draw(&self, kind: Kind, rng: &mut Xoshiro256PlusPlus) -> Episode {
        let mut faults = vec![self.aim(kind, rng)];
        if !kind.hits_many() && rng.random_bool(0.25) {
            let second = *Kind::ALL[..6].choose(rng).expect("there are kinds");
            faults.push(self.aim(second, rng));
        }
        let brief = Duration::from_millis(rng.random_range(200..4500));
        Episode { faults, lasts: if rng.random_bool(0.05) { UNTIL_REBUILT } else { brief } }
    }

    fn aim(&self, kind: Kind, rng: &mut Xoshiro256PlusPlus) -> Fault {
        let has_disk = |role: &&Role| matches!(role, Role::Log | Role::Store);
        let roles = self.nodes.iter().filter(|role| has_disk(role) || !kind.needs_disk());
        let role = **roles.collect::<Vec<_>>().choose(rng).expect("there are nodes");
        let rank = if rng.random_bool(0.5) { 0 } else { rng.random_range(0..12) };
        Fault { kind, role, rank, detail: rng.random() }
    }

    /// The log waits for an operator if one member loses its disk and another restarts before
    /// it is replaced. No schedule goes there.
    fn can_recover_from(&self, episode: &Episode) -> bool {
        let lost = self.faults().filter(|fault| fault.kind.loses_disk());
        let restarts = |role| episode.faults.iter().filter(|fault| fault.restarts(role)).count();
        let losing = episode.faults.iter().filter(|fault| fault.kind.loses_disk());
        lost.into_iter().all(|fault| restarts(fault.role) == 0)
            && losing.into_iter().all(|fault| restarts(fault.role) == 1)
    }
}
