//! Who is in which room and owns which device. Every slice works out the same plan alone.

use std::{fmt, ops::Range, str::FromStr};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{AppPusher, ClientKind, Group, Phase, Population, Workload};

/// Long blocks keep a small room within one slice, where its writes and its polls can be compared.
/// Many blocks spread the busy rooms over the slices.
const MAX_BLOCK: usize = 512;
const MIN_BLOCKS_PER_SLICE: usize = 8;

/// One process's part of a workload: some of its accounts, with their devices and their writes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    pub index: usize,
    pub count: usize,
}

impl Slice {
    /// The first slice also plays the remote servers and the forks.
    pub fn is_first(self) -> bool {
        self.index == 0
    }
}

impl FromStr for Slice {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (number, count) = text.split_once('/')?;
            let (index, count) =
                (number.parse::<usize>().ok()?.checked_sub(1)?, count.parse().ok()?);
            (index < count).then_some(Self { index, count })
        };
        parse().ok_or("expected a slice from 1/N to N/N")
    }
}

impl fmt::Display for Slice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.index + 1, self.count)
    }
}

/// One row of latencies in the report.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Series {
    Delivery { group: usize },
    Bulk { group: usize, index: usize },
    BulkSinceCommit { group: usize, index: usize },
    Accept { group: usize },
    AcceptState { group: usize },
    Federated,
    Pushed,
    ToDevice,
    Signal,
    Membership,
    FirstSync,
    WarmInitialSync,
    Refusal,
    Reconnect,
    Lateness,
    Presence,
}

#[derive(Debug, Clone, Copy)]
pub struct RoomPlan {
    pub group: usize,
    /// Its place in the group, from 0.
    pub rank: usize,
    pub size: usize,
    /// Where its run of consecutive accounts starts.
    offset: usize,
}

pub struct Plan {
    pub workload: Workload,
    pub rooms: Vec<RoomPlan>,
    pub slice: Slice,
    /// How many consecutive accounts are dealt to a slice at a time.
    pub block: usize,
    /// The accounts that `online` rooms draw on. Empty if there is no such room.
    online: Vec<usize>,
}

#[derive(Clone, Copy)]
pub enum Pusher {
    /// With the default rules.
    OfWholeEvents,
    OfApp(AppPusher),
}

impl Plan {
    /// Accounts are dealt to the rooms in turn, so groups share members only once all are dealt.
    pub fn new(workload: Workload, slice: Slice) -> Self {
        let mut rooms = Vec::new();
        // Among all accounts, and among those that have devices.
        let mut offsets = [0; 2];
        for (index, group) in workload.rooms.iter().map(AsRef::<Group>::as_ref).enumerate() {
            for rank in 0..group.count.get() {
                let size = group.members.get() as f64 / (rank as f64 + 1.0).powf(group.skew.0);
                let size = (size as usize).max(group.min_members.get());
                let offset = &mut offsets[usize::from(group.connected)];
                rooms.push(RoomPlan { group: index, rank, size, offset: *offset });
                *offset += if group.online { 0 } else { size - group.regulars };
            }
        }
        let population = workload.population.get_ref();
        let block = population.accounts.get() / slice.count / MIN_BLOCKS_PER_SLICE;
        // A few slices would take seconds to read a bulk change for all their devices.
        let groups = workload.rooms.iter().map(AsRef::<Group>::as_ref);
        let with_bulk = groups.filter(|it| it.forks.iter().any(|forks| !forks.bulk.is_empty()));
        let block = with_bulk.map(|it| it.members.get() / slice.count).fold(block, usize::min);
        let is_wanted = workload.rooms.iter().any(|group| group.get_ref().online);
        let online = if is_wanted { population.online_accounts().collect() } else { Vec::new() };
        Self { workload, rooms, slice, block: block.clamp(1, MAX_BLOCK), online }
    }

    /// The account's place among this slice's, if it is one of them.
    pub fn own_index(&self, account: usize) -> Option<usize> {
        let (block, within) = (account / self.block, account % self.block);
        let Slice { index, count } = self.slice;
        (block % count == index).then_some(block / count * self.block + within)
    }

    /// The index of the slice that makes the account's writes.
    pub fn owner(&self, account: usize) -> usize {
        account / self.block % self.slice.count
    }

    /// In all slices.
    pub fn polling_devices(&self) -> usize {
        let exposed =
            |group: &Group| group.count.get() * group.forks.as_ref().map_or(0, |it| it.exposed);
        self.population().devices
            + self.workload.rooms.iter().map(|it| exposed(it.get_ref())).sum::<usize>()
    }

    pub fn owns(&self, account: usize) -> bool {
        self.own_index(account).is_some()
    }

    pub fn own_accounts(&self) -> impl Iterator<Item = usize> {
        (0..self.population().accounts.get()).filter(|&account| self.owns(account))
    }

    pub fn population(&self) -> &Population {
        self.workload.population.get_ref()
    }

    pub fn group(&self, index: usize) -> &Group {
        self.workload.rooms[index].get_ref()
    }

    pub fn group_of(&self, room: usize) -> &Group {
        self.group(self.rooms[room].group)
    }

    /// The account of a room's `nth` member.
    pub fn member(&self, room: usize, nth: usize) -> usize {
        let Group { regulars, online, connected, .. } = self.group_of(room);
        let RoomPlan { size, offset, .. } = self.rooms[room];
        if *online {
            return self.online[nth * self.online.len() / size];
        }
        let accounts = self.population().accounts.get();
        let drawn_on = if *connected { self.population().connected() } else { accounts };
        let place = match nth.checked_sub(*regulars) {
            Some(nth) => regulars + (offset + nth) % (drawn_on - regulars),
            None => nth,
        };
        place * accounts / drawn_on
    }

    /// Every room with each of its members.
    pub fn memberships(&self) -> impl Iterator<Item = (usize, usize)> {
        let members = |room| self.members(room).map(move |account| (room, account));
        (0..self.rooms.len()).flat_map(members)
    }

    /// An account has one at most.
    pub fn pusher(&self, account: usize) -> Option<Pusher> {
        let (population, mut devices) = (self.population(), self.devices(account));
        let place = || (account * population.connected()).div_ceil(population.accounts.get());
        if population.pushers.0 > 0.0 && !devices.is_empty() && every(population.pushers.0, place())
        {
            return Some(Pusher::OfWholeEvents);
        }
        devices.find_map(|device| self.client_kind(device).element_x?.pusher).map(Pusher::OfApp)
    }

    /// Whether a member has a pusher, which is owed every message of the room.
    pub fn is_pushed(&self, room: usize, account: usize) -> bool {
        self.pusher(account).is_some_and(|pusher| match pusher {
            Pusher::OfWholeEvents => true,
            Pusher::OfApp(app) => self.rooms[room].size <= app.most_members,
        })
    }

    pub fn app_pushers(&self) -> impl Iterator<Item = AppPusher> {
        self.population().clients.iter().filter_map(|kind| kind.element_x?.pusher)
    }

    fn has_pushers(&self) -> bool {
        self.population().pushers.0 > 0.0 || self.app_pushers().next().is_some()
    }

    /// Whether this slice plays the push gateway.
    pub fn has_gateway(&self) -> bool {
        self.slice.is_first() && self.has_pushers()
    }

    /// Whether any slice has pushers, or remote servers that only listen.
    pub fn has_listeners(&self) -> bool {
        self.has_pushers() || (0..self.rooms.len()).any(|room| self.peers(room) > 0)
    }

    /// Those whose pushes this slice gets.
    pub fn pushed_memberships(&self) -> impl Iterator<Item = (usize, usize)> {
        let all = self.has_gateway().then(|| self.memberships()).into_iter().flatten();
        all.filter(|&(room, account)| self.is_pushed(room, account))
    }

    /// A room's messages a second, near enough to tell an account's busiest rooms.
    pub fn busyness(&self, room: usize) -> f64 {
        let group = self.group_of(room);
        let (count, rank) = (group.count.get() as f64, self.rooms[room].rank as f64 + 1.0);
        group.messages_per_s.0 / count * (count / rank).powf(group.traffic_skew().min(1.0))
    }

    pub fn members(&self, room: usize) -> impl Iterator<Item = usize> {
        (0..self.rooms[room].size).map(move |nth| self.member(room, nth))
    }

    /// The polling devices of an account: none, one or several.
    pub fn devices(&self, account: usize) -> Range<usize> {
        self.population().devices_of(account)
    }

    pub fn client_kind(&self, device: usize) -> ClientKind {
        let kinds = &self.population().clients;
        kinds[device % kinds.len()]
    }

    pub fn is_audited(&self, device: usize) -> bool {
        self.population().is_audited(device)
    }

    /// Each phase with its length in seconds.
    pub fn phases(&self) -> impl Iterator<Item = (&Phase, f64)> {
        let phases = self.workload.phases.iter().map(AsRef::<Phase>::as_ref);
        let ends = phases.clone().skip(1).map(|next| next.at_s).chain([self.workload.duration_s]);
        phases.zip(ends).map(|(phase, end)| (phase, end.0 - phase.at_s.0))
    }

    pub fn has_private_history(&self, room: usize) -> bool {
        let forks = self.group_of(room).forks.as_ref();
        forks.is_some_and(|forks| every(forks.private_history.0, self.rooms[room].rank + 1))
    }

    /// How many remote servers listen in a room.
    pub fn peers(&self, room: usize) -> usize {
        let wanted =
            self.group_of(room).members_per_peer.map_or(0, |each| self.rooms[room].size / each);
        wanted.min(self.workload.remotes.servers.into())
    }

    /// How many this slice plays.
    pub fn remote_servers(&self) -> usize {
        if self.slice.is_first() { self.workload.remotes.servers.into() } else { 0 }
    }

    /// Those that this slice plays.
    pub fn forked_rooms(&self) -> Vec<usize> {
        let is_played =
            |&room: &usize| self.slice.is_first() && self.group_of(room).forks.is_some();
        (0..self.rooms.len()).filter(is_played).collect_vec()
    }

    pub fn label(&self, series: Series) -> String {
        let name = |group| &self.group(group).name;
        match series {
            Series::Delivery { group } => format!("{}: message delivered", name(group)),
            Series::Accept { group } => format!("{}: message accepted", name(group)),
            Series::AcceptState { group } => format!("{}: state accepted", name(group)),
            Series::Bulk { group, index } => format!("{}: bulk change {}", name(group), index + 1),
            Series::BulkSinceCommit { group, index } => {
                format!("{}, from its commit", self.label(Series::Bulk { group, index }))
            }
            Series::Federated => "message sent to a remote server".into(),
            Series::Pushed => "message pushed".into(),
            Series::ToDevice => "to-device delivered".into(),
            Series::Signal => "typing, receipt, marker or keys".into(),
            Series::Presence => "change of presence shown".into(),
            Series::Membership => "join, leave or ban delivered".into(),
            Series::FirstSync => "initial sync, cold".into(),
            Series::WarmInitialSync => "initial sync, warm".into(),
            Series::Refusal => "refused with 429".into(),
            Series::Reconnect => "polling again after a fault".into(),
            Series::Lateness => "the simulator's own lateness".into(),
        }
    }
}

impl Population {
    /// How many accounts have devices.
    pub(super) fn connected(&self) -> usize {
        self.devices.min(self.accounts.get())
    }

    fn devices_of(&self, account: usize) -> Range<usize> {
        let first = |account: usize| (account * self.devices).div_ceil(self.accounts.get());
        first(account)..first(account + 1)
    }

    /// Picks whole rounds of devices, so that every client kind is audited alike.
    fn is_audited(&self, device: usize) -> bool {
        every(self.audited.0, device / self.clients.len())
    }

    /// The accounts that have devices, but no audited one.
    pub(super) fn online_accounts(&self) -> impl Iterator<Item = usize> {
        (0..self.accounts.get()).filter(|&account| {
            let mut devices = self.devices_of(account);
            !devices.is_empty() && !devices.any(|device| self.is_audited(device))
        })
    }
}

/// Spreads a share evenly over 0, 1, 2, …, starting with 0.
fn every(share: f64, index: usize) -> bool {
    (index as f64 * share).ceil() < ((index + 1) as f64 * share).ceil()
}
