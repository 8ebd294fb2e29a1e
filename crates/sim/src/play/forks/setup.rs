//! Gets a forked room ready: its own local users, its remote servers and its remote members.

use std::{collections::VecDeque, sync::Arc};

use anyhow::Result;
use itertools::Itertools;
use rand::{SeedableRng, rngs::StdRng};

use super::{Actor, CHEAP_STATE_KEYS, Oracle, oracle::deltas};
use crate::{
    Device, Draft, Homeserver, Pdu, RemoteServer, checks::Commit, play::world::World,
    remote::graph::State,
};

/// Only the last of these is sent, and the server fetches the rest. Transactions of 50 must go one
/// after another, and take minutes for a large room.
const EVENTS_PER_BRANCH: usize = 10_000;

/// The local users that belong to one forked room, apart from the workload's population.
#[derive(Clone)]
pub struct Cast {
    pub admin: Device,
    pub exposed: Vec<Device>,
}

impl Cast {
    /// Registers them and has the admin create the room.
    pub async fn open_room(world: &World, homeserver: &Homeserver, room: usize) -> Result<Self> {
        let admin = homeserver.register(&world.admin_of(room)).await?;
        world.create_forked_room(room, &admin).await?;
        let mut exposed = Vec::new();
        for nth in 0..world.plan.group_of(room).forks.as_ref().map_or(0, |forks| forks.exposed) {
            let device =
                homeserver.register(&format!("{}-exposed-{room}-{nth}", world.name)).await?;
            // The others join during the run, so that resolution can delete their membership.
            if nth % 2 == 1 {
                device.join(world.rooms[room].id()).await?;
            }
            exposed.push(device);
        }
        Ok(Self { admin, exposed })
    }
}

fn servers_of(world: &World, room: usize, remotes: &[RemoteServer]) -> Vec<RemoteServer> {
    let count = world.plan.group_of(room).forks.as_ref().map_or(1, |forks| forks.servers.get());
    remotes.iter().cycle().skip(room * count % remotes.len()).take(count).cloned().collect()
}

impl Actor {
    /// Joins the remote members. It runs once every local member has joined, so that no fork
    /// reaches back past their joins.
    pub async fn found(
        world: Arc<World>,
        index: usize,
        cast: Cast,
        remotes: Vec<RemoteServer>,
    ) -> Result<Self> {
        let (room, servers) = (world.rooms[index].id(), servers_of(&world, index, &remotes));
        // Each handshake carries the room's whole state, so in a large room only one is made.
        let is_large = world.plan.rooms[index].size > CHEAP_STATE_KEYS;
        let (shaking_hands, others) = servers.split_at(if is_large { 1 } else { servers.len() });
        let mut latest = String::new();
        for server in shaking_hands {
            latest = server.join(room, &server.user("boss")).await?;
        }
        for server in others {
            latest = server.send(room, Draft::join(&server.user("boss")).after([latest])).await?;
        }
        let head = cast.admin.set_power(room, &[(&servers[0].user("boss"), 100)]).await?;
        servers[0].pdu(room, &head).await?;

        let mut actor = Self::at(world, index, cast, &remotes, &head)?;
        let joins = actor.line_of_joins(&head, actor.settings().remote_members)?;
        actor.members = joins.iter().map(|join| join.sender.to_string()).collect();
        let head = actor.populate(head, &joins).await?;
        let head = actor.prepare_bulk(head).await?;
        actor.oracle = Oracle::new(&actor.graph.lock(), &head)?;
        Ok(actor)
    }

    /// For a room whose history so far is a line that ends at `head`.
    pub(super) fn at(
        world: Arc<World>,
        index: usize,
        cast: Cast,
        remotes: &[RemoteServer],
        head: &str,
    ) -> Result<Self> {
        let servers = servers_of(&world, index, remotes);
        let graph = servers[0].graph(world.rooms[index].id())?;
        let oracle = Oracle::new(&graph.lock(), head)?;
        Ok(Self {
            rng: StdRng::seed_from_u64(world.plan.workload.seed ^ ((index as u64) << 32)),
            boss: servers[0].user("boss"),
            members: Vec::new(),
            recent: VecDeque::new(),
            prepared: Default::default(),
            serial: 0,
            free_at: 0,
            dummy_events: servers[0].watch_dummy_events(world.rooms[index].id()),
            world,
            index,
            cast,
            servers,
            graph,
            oracle,
        })
    }

    /// Adds the room's tips, and starts its record.
    pub async fn get_ready(mut self) -> Result<Self> {
        let head = self.tips().into_iter().exactly_one()?;
        self.prepare_tips(&head).await?;
        self.recent.push_front(head);
        let deltas = deltas(&State::new(), &self.oracle.current);
        self.room().record.history.write().push(Commit { deltas, ..Commit::default() });
        Ok(self)
    }

    /// A user that the room has never seen.
    pub(super) fn newcomer(&mut self) -> String {
        self.serial += 1;
        self.servers[self.serial % self.servers.len()].user(&format!("u{}", self.serial))
    }

    /// Builds joins of new users, each on the one before.
    pub(super) fn line_of_joins(&mut self, base: &str, count: usize) -> Result<Vec<Arc<Pdu>>> {
        let mut joins: Vec<Arc<Pdu>> = Vec::new();
        for _ in 0..count {
            let user = self.newcomer();
            let parent = joins.last().map_or(base, |join| join.id.as_str());
            joins.push(self.build(Draft::join(&user).after([parent]))?);
        }
        Ok(joins)
    }

    /// Delivers a line of events before the run. Returns the new head.
    pub(super) async fn populate(&self, head: String, line: &[Arc<Pdu>]) -> Result<String> {
        for branch in line.chunks(EVENTS_PER_BRANCH) {
            self.transmit(&branch[branch.len() - 1..]).await?;
        }
        Ok(line.last().map_or(head, |last| last.id.to_string()))
    }
}
