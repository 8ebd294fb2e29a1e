//! One slice's accounts and rooms on the server, and how they are set up.

use std::{
    ops::Index,
    sync::{Arc, OnceLock, atomic::AtomicBool},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{
    dealing::shard_of,
    forks::SavedRoom,
    poller::Seat,
    pushes::SentIds,
    saved::{SavedWorld, Session},
    stalls::Stalls,
    stats::Stats,
    threads::Threads,
};
use crate::{
    Device, Homeserver, MEMBER,
    checks::{Commit, Fact, Role, RoomRecord, Stream, is_guest},
    client::accounts::NewAccount,
    clock::Micros,
    remote::SigningKey,
    report::Outcome,
    text,
    workload::Plan,
};

/// How many set-up requests are under way at once, over all slices and in one.
const SETUP_CONCURRENCY: usize = 3072;
const SETUP_CONCURRENCY_PER_SLICE: usize = 128;
/// Hundreds of slices stand for a large cluster, and the first has all the forked rooms to see to.
const LEAST_PER_SLICE: usize = 24;
const ACCOUNTS_PER_IMPORT: usize = 500;
/// So many workers stand for so many partitions that an import costs its calls, and not its accounts.
const WORKERS_FOR_DOUBLE_IMPORTS: usize = 64;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

pub struct Account {
    /// The first also makes the account's writes, and is there even if the account never polls.
    pub sessions: Vec<Device>,
    pub inbox: Arc<Mutex<Stream>>,
}

#[derive(Default)]
pub struct Room {
    pub id: OnceLock<String>,
    pub members: usize,
    pub record: Arc<RoomRecord>,
    /// A message for receipts to point at, and when it was acknowledged.
    pub latest: Mutex<Option<(String, Micros)>>,
    pub thread_root: Mutex<Option<String>>,
    /// By account, its messages' numbers. Only the gateway's slice notes them.
    pub sent_by_pushers: Mutex<FxHashMap<usize, Vec<u32>>>,
    pub guest: OnceLock<Box<Device>>,
    pub is_guest_away: AtomicBool,
}

impl Room {
    pub fn id(&self) -> &str {
        self.id.get().expect("only rooms that were joined are played")
    }
}

/// Of the plan's rooms, those that this slice has to do with. There may be millions of others.
#[derive(Default)]
pub struct Rooms(Vec<Option<Box<Room>>>);

impl Rooms {
    pub fn get(&self, room: usize) -> Option<&Room> {
        self.0[room].as_deref()
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &Room)> {
        (0..self.0.len()).filter_map(|room| Some((room, self.get(room)?)))
    }
}

impl Index<usize> for Rooms {
    type Output = Room;

    fn index(&self, room: usize) -> &Room {
        self.get(room).expect("this slice has to do with the room")
    }
}

pub struct World {
    pub plan: Plan,
    pub name: String,
    pub homeserver: Homeserver,
    pub rooms: Rooms,
    pub threads: Threads,
    pub sent_ids: SentIds,
    pub stalls: Stalls,
    pub stats: Stats,
    /// This slice's own, and then the visitors.
    accounts: Vec<Account>,
    /// Other slices' accounts whose devices poll from this one, in order.
    visitors: Vec<usize>,
}

/// Runs set-up jobs a bounded number at a time, and gives their results in order.
pub async fn each<T>(
    plan: &Plan,
    jobs: impl IntoIterator<Item = impl Future<Output = Result<T>>>,
) -> Result<Vec<T>> {
    each_within(SETUP_CONCURRENCY.max(LEAST_PER_SLICE * plan.slice.count), plan, jobs).await
}

/// Over all slices. More workers stand for a larger cluster, and keep each import to about a second.
pub fn imports_at_once(homeserver: &Homeserver) -> usize {
    (homeserver.urls().len() * 3 / 2).max(12)
}

pub async fn each_within<T>(
    in_all_slices: usize,
    plan: &Plan,
    jobs: impl IntoIterator<Item = impl Future<Output = Result<T>>>,
) -> Result<Vec<T>> {
    let numbered = jobs
        .into_iter()
        .enumerate()
        .map(|(index, job)| async move { anyhow::Ok((index, job.await?)) });
    let concurrency =
        in_all_slices.div_ceil(plan.slice.count).clamp(1, SETUP_CONCURRENCY_PER_SLICE);
    let mut running = stream::iter(numbered).buffer_unordered(concurrency);
    let (mut done, mut reported) = (Vec::new(), Instant::now());
    while let Some(result) = running.try_next().await? {
        done.push(result);
        if reported.elapsed() > PROGRESS_INTERVAL {
            reported = Instant::now();
            eprintln!("{:>10}{} so far", "", done.len());
        }
    }
    Ok(done.into_iter().sorted_by_key(|(index, _)| *index).map(|(_, result)| result).collect())
}

fn user_id(run: &str, account: usize, homeserver: &Homeserver) -> String {
    format!("@{run}-{account}:{}", homeserver.name())
}

impl World {
    /// Registers this slice's accounts and logs their devices in.
    pub async fn register(plan: Plan, name: &str, homeserver: Homeserver) -> Result<Self> {
        let is_possible = homeserver.imports_rooms() || !plan.population().polls_by_shard;
        ensure!(is_possible, "`polls_by_shard` needs `--admin`, and a server that imports rooms");
        let is_possible =
            homeserver.imports_rooms() || plan.slice.count == 1 || !plan.has_listeners();
        ensure!(is_possible, "in slices, `pushers` and `members_per_peer` need `--admin`");
        // Importing an account again gives the same tokens.
        let user_id = |account| user_id(name, account, &homeserver);
        let visits = |&it: &usize| !plan.owns(it) && plan.polls(it, || user_id(it));
        let visitors = (0..plan.population().accounts.get()).filter(visits).collect_vec();
        let wanted =
            plan.own_accounts().chain(visitors.iter().copied()).map(|account| NewAccount {
                localpart: format!("{name}-{account}"),
                devices: plan.devices(account).len(),
                has_password: plan.population().passwords,
            });
        let (batch, at_once) = match homeserver.admin {
            Some(_) if homeserver.urls().len() >= WORKERS_FOR_DOUBLE_IMPORTS => {
                (2 * ACCOUNTS_PER_IMPORT, imports_at_once(&homeserver) / 2)
            }
            Some(_) => (ACCOUNTS_PER_IMPORT, imports_at_once(&homeserver)),
            None => (1, SETUP_CONCURRENCY),
        };
        let batches = wanted.batching(|wanted| {
            Some(wanted.take(batch).collect_vec()).filter(|batch| !batch.is_empty())
        });
        let creations = batches.map(|batch| homeserver.create_accounts(batch));
        let created = each_within(at_once, &plan, creations).await?;
        let sessions = created.into_iter().flatten().collect_vec();
        let is_foreseen = |device: &Device| shard_of(&device.user_id) == device.route;
        let mut of_visitors = sessions.iter().rev().take(visitors.len()).flatten();
        ensure!(of_visitors.all(is_foreseen), "the server deals users to other shards");
        Ok(Self::new(plan, name, homeserver, sessions, visitors))
    }

    pub fn resume(plan: Plan, homeserver: Homeserver, saved: SavedWorld) -> Self {
        let resume = |all: Vec<Session>| all.into_iter().map(|it| it.resume(&homeserver)).collect();
        let sessions = saved.sessions.into_iter().map(resume).collect();
        let mut world = Self::new(plan, &saved.name, homeserver, sessions, saved.visitors);
        for (room, id) in world.rooms.0.iter_mut().zip(saved.room_ids) {
            if let (Some(room), Some(id)) = (room, id) {
                room.id = id.into();
            }
        }
        world
    }

    pub fn saved(&self, remote_keys: Vec<SigningKey>, forked: Vec<SavedRoom>) -> SavedWorld {
        let sessions = |account: &Account| account.sessions.iter().map(Session::of).collect();
        SavedWorld {
            name: self.name.clone(),
            sessions: self.accounts.iter().map(sessions).collect(),
            room_ids: self.rooms.0.iter().map(|room| room.as_ref()?.id.get().cloned()).collect(),
            remote_keys,
            forked,
            bookmarks: Default::default(),
            visitors: self.visitors.clone(),
            polls_by_shard: self.plan.population().polls_by_shard,
            block: self.plan.block.try_into().expect("a block holds an account"),
        }
    }

    fn new(
        plan: Plan,
        name: &str,
        homeserver: Homeserver,
        sessions: Vec<Vec<Device>>,
        visitors: Vec<usize>,
    ) -> Self {
        let account = |sessions| Account { sessions, inbox: Arc::default() };
        let accounts = sessions.into_iter().map(account).collect();
        let (name, stats, (rooms, threads, sent_ids)) =
            (name.to_owned(), Stats::new(), Default::default());
        let stalls = Stalls::new(plan.slice);
        let mut world = Self {
            plan,
            name,
            homeserver,
            rooms,
            threads,
            sent_ids,
            stalls,
            stats,
            accounts,
            visitors,
        };
        let room = |room: usize| {
            let record = RoomRecord { group: world.plan.rooms[room].group, ..Default::default() };
            Box::new(Room {
                members: world.plan.rooms[room].size,
                record: Arc::new(record),
                ..Room::default()
            })
        };
        let rooms = (0..world.plan.rooms.len()).map(|it| world.concerns(it).then(|| room(it)));
        world.rooms = Rooms(rooms.collect());
        world
    }

    fn concerns(&self, room: usize) -> bool {
        let plan = &self.plan;
        let is_federated = plan.group_of(room).forks.is_some() || plan.peers(room) > 0;
        let is_pushed = |account| plan.has_gateway() && plan.is_pushed(room, account);
        (plan.slice.is_first() && is_federated)
            || plan.members(room).any(|it| self.account(it).is_some() || is_pushed(it))
    }

    /// Takes what has been measured so far.
    pub fn outcome(&self) -> Outcome {
        let (name, slices) = (self.name.clone(), vec![self.plan.slice]);
        Outcome { name, slices, ..self.stats.take(&self.plan) }
    }

    /// `None` if this slice neither writes nor polls for it.
    pub fn account(&self, account: usize) -> Option<&Account> {
        let first_visitor = self.accounts.len() - self.visitors.len();
        let of_visitor = || Some(first_visitor + self.visitors.binary_search(&account).ok()?);
        Some(&self.accounts[self.plan.own_index(account).or_else(of_visitor)?])
    }

    /// `None` if another slice makes its writes.
    pub fn session(&self, account: usize) -> Option<&Device> {
        Some(&self.accounts[self.plan.own_index(account)?].sessions[0])
    }

    pub fn user_id(&self, account: usize) -> String {
        user_id(&self.name, account, &self.homeserver)
    }

    /// The members of every room that this slice writes or polls for, as room and account.
    pub fn memberships(&self) -> impl Iterator<Item = (usize, usize)> {
        let members = |room| self.plan.members(room).map(move |account| (room, account));
        self.rooms
            .iter()
            .map(|(room, _)| room)
            .flat_map(members)
            .filter(|&(_, account)| self.account(account).is_some())
    }

    /// A plain room's state never changes, its guest apart, so its history is one version: what `/state` says.
    pub async fn record_plain_state(&self) -> Result<()> {
        let record = async |room: usize, device: &Device| {
            let mut deltas = Vec::new();
            for event in device.state(self.rooms[room].id()).await? {
                let key = (text(&event, "type")?, text(&event, "state_key")?);
                if is_guest(&key) {
                    continue;
                }
                let is_join = key.0 == MEMBER && event["content"]["membership"] == "join";
                deltas.push((
                    key,
                    Some(Fact { event_id: text(&event, "event_id")?.into(), is_join }),
                ));
            }
            self.rooms[room].record.history.write().push(Commit { deltas, ..Commit::default() });
            Ok(())
        };
        let is_audited = |account| self.plan.devices(account).any(|id| self.plan.is_audited(id));
        let watched = self
            .memberships()
            .filter(|&(room, account)| self.creator(room).is_some() && is_audited(account))
            .dedup_by(|a, b| a.0 == b.0)
            .filter_map(|(room, account)| Some(record(room, self.session(account)?)));
        each(&self.plan, watched).await.map(drop)
    }

    /// This slice's polling devices.
    pub fn seats(&self) -> Vec<Seat> {
        let mut rooms_of =
            self.memberships().map(|(room, account)| (account, room)).into_group_map();
        let mut seats = Vec::new();
        let accounts = self.plan.own_accounts().chain(self.visitors.iter().copied());
        for (account, Account { sessions, inbox }) in accounts.zip(&self.accounts) {
            if !self.plan.polls(account, || self.user_id(account)) {
                continue;
            }
            let rooms = rooms_of.remove(&account).unwrap_or_default();
            for (number, device) in self.plan.devices(account).zip(sessions) {
                let role = if self.plan.is_audited(number) { Role::Audited } else { Role::Counted };
                let (kind, device) = (self.plan.client_kind(number), device.clone());
                let (inbox, rooms, bookmarks) = (inbox.clone(), rooms.clone(), Vec::new());
                seats.push(Seat { device, kind, role, inbox, rooms, bookmarks });
            }
        }
        seats
    }
}
