//! Checks every order of events around one logout, and that each safeguard is needed.
//!
//! There is one worker, which may be paused for any time, and one process that has taken its name.
//! The user is in a room of partition 0, which may move to that partition's child, and may join one
//! of partition 1. Heartbeats and commands may be delayed for any time. The log and each partition
//! may have a deposed leader that has not heard of it, and the log may go back to an earlier state.
//! Timeouts are left out: a logout or a retirement may begin to bar at any moment.
//!
//! A second search leaves out the partitions' changes, and lets the first licence's scope lose and
//! regain the user's shard. It has that at even versions.

use stateright::{Checker, Model, Property};

/// Of licences, partitions or rooms, with one to a bit. A room has the number of its first partition.
type Set = u8;

const LICENCES: u8 = 2;
const CHILD: u8 = 2;
const SCOPES: u8 = 4;

fn covers(scope: u8) -> bool {
    scope.is_multiple_of(2)
}

fn has(set: Set, member: u8) -> bool {
    set >> member & 1 == 1
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Safeguard {
    /// A worker vouches only once it has read that its licence is listed.
    Listing,
    /// It vouches only for rooms in which it knows the sender to be.
    Seat,
    /// A holder passes the fence before it answers.
    CatchUp,
    /// No other process answers for it.
    Process,
    /// A deposed leader of the log answers nobody.
    Quorum,
    /// A bar is a commit, which a new leader has too.
    Replication,
    /// What a partition's deposed leader decides is never applied.
    Succession,
    /// A child has its parent's bars.
    Inheritance,
    /// Barring goes round again after a split.
    Recount,
    /// A licence that is in use is retired only once every partition has barred it.
    Retirement,
    /// A logout that is retried, and finds the token gone, waits too.
    Retry,
    /// A partition refuses a voucher from a history that the log has lost.
    Era,
    /// A worker stops vouching for a shard before it asks to lose it.
    Narrowing,
    /// It begins again only once it has read that it may.
    Widening,
    /// And not by a scope that it read before it asked to lose the shard.
    Recency,
    /// The log takes no request for a scope after a later one.
    Order,
}

use Safeguard::*;

/// The log's state at one position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    listed: Set,
    scope: u8,
    is_logged_out: bool,
    has_second_room: bool,
    has_child: bool,
    /// Only in a copy: the log has gone back to before it.
    is_lost: bool,
}

impl Log {
    fn partitions(self) -> Set {
        0b011 | u8::from(self.has_child) << CHILD
    }

    fn rooms(self) -> Set {
        0b01 | u8::from(self.has_second_room) << 1
    }

    fn partitions_of_user(self) -> Set {
        self.partitions() & (0b100 | self.rooms())
    }
}

/// Its request began after the logout was acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Command {
    licence: u8,
    room: u8,
    is_lost: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Barring {
    licences: Set,
    left: Set,
    knew_child: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Logout {
    #[default]
    NotBegun,
    Committed,
    Waiting {
        silent: Set,
        barring: Option<Barring>,
    },
    Acknowledged,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    log: Log,
    /// What a deposed leader of the log holds, or an old copy of its disks.
    old_log: Option<Log>,
    /// As far as the worker has read.
    read: Log,
    wanted: u8,
    wanted_scope: u8,
    command: Option<Command>,
    barred: [Set; 3],
    /// A partition, and what its deposed leader holds.
    deposed: Option<(u8, Set)>,
    /// The child exists from its parent's commit, which the log orders later.
    is_forked: bool,
    logout: Logout,
    retiring: Option<Barring>,
    /// A heartbeat that says so may be under way.
    retired: Set,
    has_late_write: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    List(u8),
    Unlist(u8),
    AskForScope,
    SetScope(u8),
    Join,
    Fork,
    OrderFork,
    ElectInLog,
    RollBack,
    Elect(u8),
    Read,
    /// As when an earlier command is refused, which is all that one can change.
    GiveUp,
    Vouch {
        room: u8,
    },
    Decide {
        by_deposed: bool,
    },
    LogOut,
    RetryLogout,
    CallRoll {
        by_deposed: bool,
    },
    Answer {
        licence: u8,
        by_successor: bool,
        by_deposed: bool,
    },
    Acknowledge,
    /// The next step of the logout's barring, at this partition.
    BarForLogout(u8),
    BeginRetiring(u8),
    BarForRetirement(u8),
}

struct Protocol {
    without: Option<Safeguard>,
    has_scopes: bool,
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Protocol {
    fn lacks(&self, safeguard: Safeguard) -> bool {
        self.without == Some(safeguard)
    }

    fn fence(&self, world: &World, by_deposed: bool) -> Option<Log> {
        if by_deposed { world.old_log.filter(|_| self.lacks(Quorum)) } else { Some(world.log) }
    }

    /// Bars at one partition, or after the last looks for a split. Gives `None` inside when done.
    fn bar(
        &self,
        world: &mut World,
        barring: Barring,
        partition: u8,
        choose: fn(Log) -> Set,
    ) -> Option<Option<Barring>> {
        if barring.left == 0 {
            let (log, licences) = (world.log, barring.licences);
            let again = Barring { licences, left: choose(log), knew_child: log.has_child };
            let has_split = log.has_child != barring.knew_child && !self.lacks(Recount);
            return Some(has_split.then_some(again));
        }
        // A reply waits until the partition's earlier commits have positions.
        let is_ordered = partition != 0 || world.is_forked == world.log.has_child;
        require(has(barring.left, partition) && is_ordered)?;
        // A bar holds for the process's earlier licences too.
        world.barred[usize::from(partition)] |= barring.licences | barring.licences >> 1;
        Some(Some(Barring { left: barring.left & !(1 << partition), ..barring }))
    }

    fn play(&self, world: &mut World, event: Event) -> Option<()> {
        let log = world.log;
        let begin = |licences, left| Barring { licences, left, knew_child: log.has_child };
        match event {
            Event::List(licence) => {
                require(licence <= world.wanted)?;
                world.log.listed |= 1 << licence;
            }
            Event::Unlist(licence) => {
                require(licence < world.wanted || has(world.retired, licence))?;
                world.log.listed &= !(1 << licence);
                world.log.scope = if licence == 0 { 0 } else { log.scope };
            }
            Event::AskForScope => {
                require(world.wanted_scope + 1 < SCOPES)?;
                world.wanted_scope += 1;
            }
            Event::SetScope(scope) => {
                require(has(log.listed, 0) && scope <= world.wanted_scope)?;
                require(scope > log.scope || self.lacks(Order))?;
                world.log.scope = scope;
            }
            Event::Join => world.log.has_second_room = true,
            Event::Fork => {
                require(!world.is_forked)?;
                world.is_forked = true;
                world.barred[2] = if self.lacks(Inheritance) { 0 } else { world.barred[0] };
            }
            Event::OrderFork => world.log.has_child = world.is_forked,
            Event::ElectInLog => {
                require(world.old_log.is_none())?;
                world.old_log = Some(log);
            }
            // The partitions have their commits ordered again, so only changes of the map are lost.
            Event::RollBack => {
                let Log { listed, scope, .. } = world.old_log.take()?;
                require(
                    world.logout == Logout::NotBegun && (listed, scope) != (log.listed, log.scope),
                )?;
                (world.log.listed, world.log.scope) = (listed, scope);
                world.read.is_lost |= (world.read.listed, world.read.scope) != (listed, scope);
            }
            Event::Elect(partition) => {
                require(world.deposed.is_none() && (partition != CHILD || world.is_forked))?;
                let barred = &mut world.barred[usize::from(partition)];
                world.deposed = Some((partition, *barred));
                if self.lacks(Replication) {
                    *barred = 0;
                }
            }
            Event::Read => world.read = log,
            Event::GiveUp => {
                require(world.wanted + 1 < LICENCES)?;
                world.wanted += 1;
            }
            Event::Vouch { room } => {
                let (read, licence) = (world.read, world.wanted);
                require(world.command.is_none() && !read.is_logged_out)?;
                require(has(read.listed, licence) || self.lacks(Listing))?;
                if licence == 0 {
                    require(covers(world.wanted_scope) || self.lacks(Narrowing))?;
                    require(covers(read.scope) || self.lacks(Widening))?;
                    require(read.scope + 1 >= world.wanted_scope || self.lacks(Recency))?;
                }
                require(has(read.rooms(), room) || self.lacks(Seat))?;
                require(world.logout == Logout::Acknowledged)?;
                world.command = Some(Command { licence, room, is_lost: read.is_lost });
            }
            Event::Decide { by_deposed } => {
                let Command { licence, room, is_lost } = world.command.take()?;
                let partition = if room == 0 && world.is_forked { CHILD } else { room };
                let deposed =
                    world.deposed.filter(|it| it.0 == partition && self.lacks(Succession));
                let barred =
                    if by_deposed { deposed?.1 } else { world.barred[usize::from(partition)] };
                if has(barred, licence) || (is_lost && !self.lacks(Era)) {
                    world.wanted = world.wanted.max(licence + 1).min(LICENCES - 1);
                } else {
                    world.has_late_write |= has(log.rooms(), room);
                }
            }
            Event::LogOut => {
                require(world.logout == Logout::NotBegun)?;
                (world.log.is_logged_out, world.logout) = (true, Logout::Committed);
            }
            Event::RetryLogout => {
                require(log.is_logged_out && world.logout != Logout::Acknowledged)?;
                world.logout =
                    if self.lacks(Retry) { Logout::Acknowledged } else { Logout::Committed };
            }
            Event::CallRoll { by_deposed } => {
                require(world.logout == Logout::Committed)?;
                let Log { listed, scope, .. } = self.fence(world, by_deposed)?;
                let silent = listed & !u8::from(!covers(scope));
                world.logout = Logout::Waiting { silent, barring: None };
            }
            Event::Answer { licence, by_successor, by_deposed } => {
                let fenced = self.fence(world, by_deposed)?;
                let Logout::Waiting { silent, .. } = &mut world.logout else { return None };
                require(has(*silent, licence) && (!by_successor || self.lacks(Process)))?;
                *silent &= !(1 << licence);
                if !by_successor && !self.lacks(CatchUp) && !world.read.is_logged_out {
                    world.read = fenced;
                }
            }
            Event::Acknowledge => {
                require(matches!(world.logout, Logout::Waiting { silent: 0, .. }))?;
                world.logout = Logout::Acknowledged;
            }
            Event::BarForLogout(partition) => {
                let Logout::Waiting { silent, barring } = world.logout else { return None };
                let barring = barring.unwrap_or(begin(silent, log.partitions_of_user()));
                world.logout = match self.bar(world, barring, partition, Log::partitions_of_user)? {
                    None => Logout::Acknowledged,
                    barring => Logout::Waiting { silent, barring },
                };
            }
            Event::BeginRetiring(licence) => {
                require(world.retiring.is_none() && has(log.listed & !world.retired, licence))?;
                let left = if self.lacks(Retirement) { 0 } else { log.partitions() };
                world.retiring = Some(begin(1 << licence, left));
            }
            Event::BarForRetirement(partition) => {
                let barring = world.retiring?;
                world.retiring = self.bar(world, barring, partition, Log::partitions)?;
                if world.retiring.is_none() {
                    world.retired |= barring.licences;
                }
            }
        }
        Some(())
    }
}

const SAFE: &str = "no request that began after the logout's acknowledgement writes";

impl Model for Protocol {
    type State = World;
    type Action = Event;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, events: &mut Vec<Event>) {
        use Event::*;
        match self.has_scopes {
            true => events.extend((1..SCOPES).map(SetScope).chain([AskForScope])),
            false => events.extend([Join, Fork, OrderFork, Elect(0)]),
        }
        events.extend([ElectInLog, RollBack, Read, GiveUp]);
        events.extend([LogOut, RetryLogout, Acknowledge, Vouch { room: 0 }, Vouch { room: 1 }]);
        events.extend((0..=CHILD).flat_map(|at| [BarForLogout(at), BarForRetirement(at)]));
        events.extend((0..LICENCES).flat_map(|it| [List(it), Unlist(it), BeginRetiring(it)]));
        for by_deposed in [false, true] {
            events.extend([Decide { by_deposed }, CallRoll { by_deposed }]);
            events.extend((0..LICENCES).flat_map(|licence| {
                [false, true].map(|by_successor| Answer { licence, by_successor, by_deposed })
            }));
        }
    }

    fn next_state(&self, before: &World, event: Event) -> Option<World> {
        let mut world = *before;
        self.play(&mut world, event)?;
        // What no later event reads would only multiply the states.
        if !self.lacks(Quorum) {
            let old_log = world.old_log.filter(|_| world.logout == Logout::NotBegun);
            world.old_log =
                old_log.map(|old| Log { listed: old.listed, scope: old.scope, ..Log::default() });
        }
        world.deposed = world.deposed.filter(|_| self.lacks(Succession));
        world.read = match world.read.is_logged_out {
            true => Log { is_logged_out: true, ..Log::default() },
            false => Log { has_child: false, ..world.read },
        };
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![Property::<Self>::always(SAFE, |_, it| !it.has_late_write)];
        // The search ends once it has found something for each property.
        if self.without.is_none() {
            properties.extend([
                Property::<Self>::sometimes("a late request is vouched for", |_, world| {
                    world.command.is_some()
                }),
                Property::sometimes("a logout needs no other partition", |_, world: &World| {
                    let is_listed = has(world.log.listed, world.wanted);
                    world.logout == Logout::Acknowledged && is_listed && world.barred == [0; 3]
                }),
                Property::sometimes(
                    "a worker vouches with its next licence",
                    |_, world: &World| world.command.is_some_and(|command| command.licence == 1),
                ),
            ]);
        }
        properties
    }
}

#[test]
fn no_token_writes_after_its_logout() {
    for has_scopes in [false, true] {
        let checked =
            Protocol { without: None, has_scopes }.checker().threads(2).spawn_bfs().join();
        checked.assert_properties();
        println!("{} states", checked.unique_state_count());
    }
}

#[test]
fn without_any_one_safeguard_a_token_does() {
    let of_workers = [Listing, Seat, CatchUp, Process, Retirement, Retry, Recount];
    let of_groups = [Quorum, Replication, Succession, Inheritance, Era];
    let of_scopes = [Narrowing, Widening, Recency, Order];
    for safeguard in of_workers.into_iter().chain(of_groups).chain(of_scopes) {
        let protocol =
            Protocol { without: Some(safeguard), has_scopes: of_scopes.contains(&safeguard) };
        let checked = protocol.checker().spawn_bfs().join();
        let found =
            checked.discovery(SAFE).unwrap_or_else(|| panic!("{safeguard:?} is not needed"));
        println!("{safeguard:?}: {:?}", found.into_actions());
    }
}
