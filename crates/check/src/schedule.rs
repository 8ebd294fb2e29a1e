//! Turns a seed into a cluster's shape and the faults that it suffers. No IO happens here.
//!
//! The seed fixes what is broken, in which order and for how long. It cannot fix how the
//! processes interleave.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};

use crate::record::Severity;

const EPISODES: usize = 5;
/// Long enough for the map to give a node up and rebuild its replicas on a spare.
const UNTIL_REBUILT: Duration = Duration::from_secs(18);
/// Long enough for a detour to try its direct link again.
const LINK_BROKEN: Duration = Duration::from_secs(6);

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
    OldDisk,
    EmptyDisk,
    CorruptDisk,
    FullDisk,
    /// Every node of the role has a full disk.
    AllDisksFull,
    /// Every node of the cluster is killed at once.
    CrashAll,
    /// The case that plain Raft loses: one replica is cut off while the others take writes, then
    /// one of those is rolled back and the other is killed.
    RollBackQuorum,
    ClockJump,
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
        matches!(self, Self::AllDisksFull | Self::CrashAll | Self::RollBackQuorum | Self::Flicker)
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
    pub fn severity(&self) -> Severity {
        match self.faults[..] {
            [Fault { kind: Kind::Kill, .. }] => Severity::Death,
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

/// One of the runbook's procedures.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Drill {
    RollingRestart,
    Replace,
    Restore,
    ForceRecovery,
}

impl Drill {
    pub const ALL: [Self; 4] =
        [Self::RollingRestart, Self::Replace, Self::Restore, Self::ForceRecovery];
}

#[derive(Debug, Clone)]
pub struct Schedule {
    pub seed: u64,
    pub nodes: Vec<Role>,
    pub episodes: Vec<Episode>,
    pub drill: Option<Drill>,
}

impl Schedule {
    /// Consecutive seeds begin with each kind of fault in turn.
    pub fn new(seed: u64) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let counts = [
            (Role::Log, 3),
            (Role::Store, rng.random_range(3..=4)),
            (Role::Relay, rng.random_range(0..=2)),
            (Role::Sync, rng.random_range(2..=3)),
        ];
        let nodes = counts.iter().flat_map(|&(role, count)| vec![role; count]).collect();
        let mut schedule = Self { seed, nodes, episodes: Vec::new(), drill: None };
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

    /// The seed's cluster, with a drill in place of faults. Consecutive seeds take each in turn.
    pub fn drill(seed: u64) -> Self {
        let drill = Some(Drill::ALL[seed as usize % Drill::ALL.len()]);
        Self { episodes: Vec::new(), drill, ..Self::new(seed) }
    }

    /// The seed's cluster, with each way of breaking only some of a node's links in turn.
    pub fn broken_links(seed: u64) -> Self {
        use Role::*;
        let (schedule, rank) = (Self::new(seed), seed as usize % 12);
        let severed = [Store, Sync, Relay, Log].map(|role| (role, Kind::Sever));
        let cut = [(Store, Log), (Sync, Store), (Relay, Log), (Sync, Log)];
        let faults = severed.into_iter().chain(cut.map(|(role, from)| (role, Kind::CutFrom(from))));
        let episodes =
            faults.filter(|(role, _)| schedule.nodes.contains(role)).map(|(role, kind)| Episode {
                faults: vec![Fault { kind, role, rank, detail: 0 }],
                lasts: LINK_BROKEN,
            });
        Self { episodes: episodes.collect(), ..schedule }
    }

    /// The seed's cluster, with links that keep stalling.
    pub fn flickering(seed: u64) -> Self {
        let fault = Fault { kind: Kind::Flicker, role: Role::Store, rank: 0, detail: seed };
        let episode = Episode { faults: vec![fault], lasts: Duration::ZERO };
        Self { episodes: vec![episode], ..Self::new(seed) }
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

    /// A group waits for an operator if one member loses its disk and another restarts before
    /// it is replaced. No schedule goes there.
    fn can_recover_from(&self, episode: &Episode) -> bool {
        let lost = self.faults().filter(|fault| fault.kind.loses_disk());
        let restarts = |role| episode.faults.iter().filter(|fault| fault.restarts(role)).count();
        let losing = episode.faults.iter().filter(|fault| fault.kind.loses_disk());
        lost.into_iter().all(|fault| restarts(fault.role) == 0)
            && losing.into_iter().all(|fault| restarts(fault.role) == 1)
    }
}
