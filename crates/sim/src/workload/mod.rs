//! The workload file. Unknown keys and bad values are refused with their line.

mod conversations;
mod plan;
mod scale;
mod schedule;

use std::{net::SocketAddr, num::NonZeroUsize, ops::Range, time::Duration};

use anyhow::{Result, bail};
pub use plan::{Plan, Pusher, Series, Slice};
pub use schedule::{Action, Write};
use serde::Deserialize;
use toml::Spanned;

use crate::{Dialect, Topology, homeserver::address_of};

/// A finite number from zero up to `MAX`.
#[derive(Debug, Clone, Copy, Default, Deserialize)]
#[serde(try_from = "f64")]
pub struct UpTo<const MAX: u32>(pub f64);

impl<const MAX: u32> TryFrom<f64> for UpTo<MAX> {
    type Error = String;

    fn try_from(value: f64) -> Result<Self, String> {
        let in_range = (0.0..=MAX.into()).contains(&value);
        in_range.then_some(Self(value)).ok_or(format!("expected a number from 0 to {MAX}"))
    }
}

pub type Share = UpTo<1>;
pub type Rate = UpTo<1_000_000>;
pub type Seconds = UpTo<86_400>;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub seed: u64,
    pub duration_s: Seconds,
    /// The world has had this long of the workload's messages and receipts before the run.
    #[serde(default)]
    pub age_s: UpTo<100_000_000>,
    /// Each account changes between online and idle this often. With 0, no device speaks of presence.
    #[serde(default)]
    pub presence_s: Seconds,
    #[serde(default = "promised_prompt")]
    pub prompt_s: Seconds,
    /// How long nothing must happen for polls to count as parked, or deliveries as over.
    #[serde(default = "half_a_second")]
    settle_s: Seconds,
    /// What one machine's network carries each way, to time bulk changes against.
    #[serde(default = "a_gigabit")]
    pub link_mb_s: UpTo<100_000>,
    pub target: Spanned<Target>,
    pub population: Spanned<Population>,
    #[serde(default)]
    pub remotes: RemoteSettings,
    pub rooms: Vec<Spanned<Group>>,
    #[serde(default)]
    pub faults: Vec<Spanned<Fault>>,
    #[serde(default)]
    pub phases: Vec<Spanned<Phase>>,
}

fn promised_prompt() -> Seconds {
    UpTo(2.0)
}

fn a_gigabit() -> UpTo<100_000> {
    UpTo(125.0)
}

fn half_a_second() -> Seconds {
    UpTo(0.5)
}

#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Target {
    pub start: Option<Start>,
    pub log: u32,
    pub store: u32,
    pub relay: u32,
    pub sync: u32,
    pub wrapper: Vec<String>,
    pub urls: Vec<String>,
    pub pids: Vec<u32>,
    pub server_name: String,
}

impl Default for Target {
    fn default() -> Self {
        Self {
            start: None,
            log: 3,
            store: 3,
            relay: 0,
            sync: 2,
            wrapper: Vec::new(),
            urls: Vec::new(),
            pids: Vec::new(),
            server_name: "halyard.test".into(),
        }
    }
}

impl Target {
    pub fn topology(&self) -> Option<Topology> {
        let Self { log, store, relay, sync, .. } = *self;
        self.start.map(|start| match start {
            Start::Serve => Topology::Serve,
            Start::Cluster => Topology::Cluster { log, store, relay, sync },
        })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Start {
    Serve,
    Cluster,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Population {
    pub accounts: NonZeroUsize,
    pub devices: usize,
    pub audited: Share,
    /// The share of the accounts with devices that have a pusher.
    #[serde(default)]
    pub pushers: Share,
    /// Dealt to the devices in turn.
    pub clients: Vec<ClientKind>,
    /// How many simulator processes share the devices on this machine.
    #[serde(default = "one")]
    pub processes: NonZeroUsize,
    /// If false, an account that never logs in again gets no password, which saves hashing one.
    #[serde(default = "yes")]
    pub passwords: bool,
    /// Each worker then answers one or two slices. It is off because it needs Halyard's admin API,
    /// and gains nothing on one machine. See `journal/making-a-world.md`.
    #[serde(default)]
    pub polls_by_shard: bool,
}

fn yes() -> bool {
    true
}

fn one() -> NonZeroUsize {
    NonZeroUsize::MIN
}

#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientKind {
    pub dialect: Dialect,
    #[serde(default)]
    pub lazy: bool,
    /// Filters one event type out of its timelines.
    #[serde(default)]
    pub filtered: bool,
    #[serde(default)]
    pub gzip: bool,
    pub element_x: Option<ElementX>,
}

/// Slides as that app does, on two connections.
#[derive(Debug, Clone, Copy, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ElementX {
    /// To the account's busiest rooms.
    pub subscriptions: usize,
    pub pusher: Option<AppPusher>,
}

/// It asks only for the ids of events, as the app's does.
#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AppPusher {
    /// Its account's rooms of more members notify only of mentions.
    pub most_members: usize,
}

#[derive(Debug, Default, Clone, Copy, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RemoteSettings {
    pub servers: u16,
    /// The first server's address; the others take the following ports, and then the gateway.
    pub listen: Option<SocketAddr>,
}

/// Rooms of one kind. Room `k`, from 1, has `1/k^skew` of the first's members and traffic.
#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Group {
    pub name: String,
    pub count: NonZeroUsize,
    /// Scaling changes the number of `regulars`, and not that of the rooms.
    pub fixed_count: bool,
    pub members: NonZeroUsize,
    pub min_members: NonZeroUsize,
    pub skew: UpTo<10>,
    /// For the traffic alone.
    pub traffic_skew: Option<UpTo<10>>,
    /// How many of each room's members are the same few accounts.
    pub regulars: usize,
    /// Every member has a device that polls. None is audited, which spares each slice the state.
    pub online: bool,
    /// Members are dealt from the accounts that have devices.
    pub connected: bool,
    pub versions: Vec<RoomVersion>,
    pub encrypted: bool,
    /// Messages are `m.room.encrypted`.
    pub megolm: bool,
    /// Typing, receipts, markers and thread replies follow messages.
    pub conversations: bool,
    /// The share of messages that are replies in threads.
    pub threads: Share,
    /// Evenly spaced writes, instead of random arrivals.
    pub even: bool,
    pub message_bytes: UpTo<30_000>,
    pub messages_per_s: Rate,
    /// Further messages, in the group's first room.
    pub messages_at_s: Vec<Seconds>,
    pub typing_per_s: Rate,
    pub receipts_per_s: Rate,
    pub markers_per_s: Rate,
    pub to_device_per_s: Rate,
    pub key_changes_per_s: Rate,
    pub initial_syncs_per_s: Rate,
    /// Of each room's guest, who then joins again.
    pub leaves_per_s: Rate,
    pub bans_per_s: Rate,
    /// A remote server listens in each room for every so many members.
    pub members_per_peer: Option<NonZeroUsize>,
    pub forks: Option<Forks>,
}

impl Group {
    pub fn traffic_skew(&self) -> f64 {
        self.traffic_skew.unwrap_or(self.skew).0
    }

    pub fn has_guests(&self) -> bool {
        self.leaves_per_s.0 + self.bans_per_s.0 > 0.0
    }
}

impl Default for Group {
    fn default() -> Self {
        let two = one().saturating_add(1);
        Self {
            name: "rooms".into(),
            count: one(),
            fixed_count: false,
            traffic_skew: None,
            connected: false,
            megolm: false,
            conversations: false,
            threads: UpTo(0.0),
            members: two,
            min_members: two,
            skew: UpTo(0.0),
            regulars: 0,
            online: false,
            versions: vec![RoomVersion::V10, RoomVersion::V11, RoomVersion::V12],
            encrypted: false,
            even: false,
            message_bytes: UpTo(700.0),
            messages_per_s: UpTo(0.0),
            messages_at_s: Vec::new(),
            typing_per_s: UpTo(0.0),
            receipts_per_s: UpTo(0.0),
            markers_per_s: UpTo(0.0),
            to_device_per_s: UpTo(0.0),
            key_changes_per_s: UpTo(0.0),
            initial_syncs_per_s: UpTo(0.0),
            leaves_per_s: UpTo(0.0),
            bans_per_s: UpTo(0.0),
            members_per_peer: None,
            forks: None,
        }
    }
}

#[derive(Debug, Clone, Copy, Deserialize, serde::Serialize)]
pub enum RoomVersion {
    #[serde(rename = "10")]
    V10,
    #[serde(rename = "11")]
    V11,
    #[serde(rename = "12")]
    V12,
}

#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Forks {
    pub per_s: Rate,
    pub shapes: Vec<Shape>,
    /// Remote servers in each room.
    pub servers: NonZeroUsize,
    pub remote_members: usize,
    /// Further local users in each room, whose own membership the forks change.
    pub exposed: usize,
    /// The share of messages sent locally, which merges tips. The rest extend one tip.
    pub local_messages: Share,
    /// The share of rooms whose history visibility is `joined`.
    pub private_history: Share,
    /// How many unmerged tips, each with different state, a room starts with.
    pub tips: usize,
    pub bulk: Vec<Bulk>,
}

impl Default for Forks {
    fn default() -> Self {
        use Shape::*;
        Self {
            per_s: UpTo(0.0),
            shapes: vec![
                SideBranch,
                Merge,
                Reversion,
                Deletion,
                ManyTips,
                Withheld,
                SoftFailure,
                Local,
                State,
            ],
            servers: one().saturating_add(1),
            remote_members: 4,
            exposed: 2,
            local_messages: UpTo(0.5),
            private_history: UpTo(0.25),
            tips: 0,
            bulk: Vec::new(),
        }
    }
}

#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Shape {
    SideBranch,
    Merge,
    Reversion,
    Deletion,
    ManyTips,
    Withheld,
    SoftFailure,
    Local,
    State,
}

/// One large change, played in the group's first room.
#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bulk {
    pub at_s: Seconds,
    pub shape: BulkShape,
    pub size: NonZeroUsize,
}

#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BulkShape {
    /// A side branch of joins arrives whole.
    Netsplit,
    /// One event makes resolution delete this many joins.
    Wipe,
}

#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: Seconds,
    pub kill: Victim,
    /// Of the role's nodes, rounded up. One is killed in any case.
    #[serde(default)]
    pub share: Share,
}

/// A stretch of the run with its own load and its own part of the report. It lasts until the next.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub name: String,
    pub at_s: Seconds,
    /// Multiplies every rate.
    #[serde(default = "usual_load")]
    pub load: UpTo<100>,
}

fn usual_load() -> UpTo<100> {
    UpTo(1.0)
}

/// Every process, or nodes of one role.
#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Victim {
    All,
    Log,
    Store,
    Relay,
    Sync,
}

impl Workload {
    pub fn parse(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text)?;
        if let Some((span, problem)) = workload.problems().into_iter().next() {
            bail!("line {}: {problem}", text[..span.start].matches('\n').count() + 1);
        }
        Ok(workload)
    }

    pub fn settling(&self) -> Duration {
        Duration::from_secs_f64(self.settle_s.0)
    }

    /// Contradictions between values that are each fine alone.
    fn problems(&self) -> Vec<(Range<usize>, &'static str)> {
        let mut problems = Vec::new();
        let mut require =
            |span, holds: bool, rule| problems.extend((!holds).then_some((span, rule)));
        let in_run = |at: Seconds| at.0 < self.duration_s.0;

        let (at, target) = (|| self.target.span(), self.target.get_ref());
        require(at(), target.start.is_some() == target.urls.is_empty(), "give `start` or `urls`");
        let urls_parse = target.urls.iter().all(|url| address_of(url).is_ok());
        require(at(), urls_parse, "`urls` must look like http://127.0.0.1:8008");

        let (at, population) = (|| self.population.span(), self.population.get_ref());
        require(at(), !population.clients.is_empty(), "`clients` is empty");
        let cannot = |kind: &ClientKind| kind.filtered && kind.dialect.slides();
        require(at(), !population.clients.iter().any(cannot), "`sliding` cannot be `filtered`");
        let can = |kind: &ClientKind| kind.lazy && kind.dialect == Dialect::Sliding;
        let apps_can = population.clients.iter().all(|kind| kind.element_x.is_none() || can(kind));
        require(at(), apps_can, "`element_x` needs `sliding` and `lazy`");

        for group in &self.rooms {
            let (at, group) = (|| group.span(), group.get_ref());
            let fits = group.members.max(group.min_members) <= population.accounts;
            require(at(), fits, "a room has more members than there are `accounts`");
            let few = group.regulars < group.min_members.get();
            require(at(), few, "`regulars` must be below `min_members`");
            let largest = group.members.max(group.min_members).get();
            let can_tell = group.online && !population.clients.is_empty();
            let found = !can_tell || largest <= population.online_accounts().count();
            require(at(), found, "an `online` room has more members than have unaudited devices");
            let found = !group.connected || largest <= population.connected();
            require(at(), found, "a `connected` room has more members than have devices");
            require(at(), !(group.connected && group.online), "give `connected` or `online`");
            require(at(), group.encrypted || !group.megolm, "`megolm` needs `encrypted = true`");
            let have_roots = group.conversations || group.threads.0 == 0.0;
            require(at(), have_roots, "`threads` needs `conversations = true`");
            let timely = group.messages_at_s.iter().copied().all(in_run);
            require(at(), timely, "`messages_at_s` has a time after the run's end");
            require(at(), !group.versions.is_empty(), "`versions` is empty");
            let tracked = group.encrypted || group.key_changes_per_s.0 == 0.0;
            require(at(), tracked, "`key_changes_per_s` needs `encrypted = true`");
            let can_listen = self.remotes.servers > 0 && group.forks.is_none();
            let rule = "`members_per_peer` needs `remotes.servers`, and no `forks`";
            require(at(), can_listen || group.members_per_peer.is_none(), rule);
            let Some(forks) = &group.forks else { continue };
            let is_plain = !group.megolm && group.threads.0 == 0.0;
            require(at(), is_plain, "a room with `forks` has no `megolm` and no `threads`");
            require(at(), !group.has_guests(), "a room with `forks` has no guest to leave or ban");
            let enough = forks.servers.get() <= self.remotes.servers.into();
            require(at(), enough, "`forks.servers` is more than `remotes.servers`");
            require(at(), !forks.shapes.is_empty(), "`forks.shapes` is empty");
            let timely = forks.bulk.iter().all(|bulk| in_run(bulk.at_s));
            require(at(), timely, "a bulk change's `at_s` is after the run's end");
        }
        for fault in &self.faults {
            let (at, fault) = (|| fault.span(), fault.get_ref());
            require(at(), in_run(fault.at_s), "`at_s` is after the run's end");
            let ours = target.start == Some(Start::Cluster)
                || (target.start.is_some() && fault.kill == Victim::All);
            require(at(), ours, "this fault needs `start = \"cluster\"`");
        }
        let mut previous = None;
        for phase in &self.phases {
            let (at, phase) = (|| phase.span(), phase.get_ref());
            require(at(), in_run(phase.at_s), "`at_s` is after the run's end");
            let start = phase.at_s.0;
            let follows = previous.replace(start).map_or(start == 0.0, |previous| previous < start);
            require(at(), follows, "phases must be in order, and the first must have `at_s = 0`");
        }
        problems
    }
}

#[cfg(test)]
mod tests;
