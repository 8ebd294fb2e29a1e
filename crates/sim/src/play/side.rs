//! The remote servers and the forked rooms' oracles, and the order in which rooms are made.
//!
//! Resolving a large room blocks a thread for seconds, so they get threads of their own, where they
//! delay no device.

use std::sync::Arc;

use anyhow::Result;
use tokio::runtime::{Handle, Runtime};

use super::{
    ageing::age,
    barrier::Barrier,
    forks::{Actor, Cast, SavedRoom},
    peers,
    pushes::{Gateway, set_pushers},
    target::{nth_address, start_remotes},
    world::{World, each, each_within},
};
use crate::{Remotes, remote::SigningKey, workload::Plan};

/// In the first slice, which has them all. Each takes some dozens of requests in a row.
const FORKED_ROOMS_AT_ONCE: usize = 64;

pub struct Side {
    pub remotes: Remotes,
    pub gateway: Option<Gateway>,
    pub keys: Vec<SigningKey>,
    runtime: Option<Runtime>,
}

impl Drop for Side {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

impl Side {
    pub async fn start(plan: &Plan, saved_keys: Option<Vec<SigningKey>>) -> Result<Self> {
        let new_keys = || (0..plan.remote_servers()).map(|_| SigningKey::generate()).collect();
        let keys: Vec<_> = saved_keys.unwrap_or_else(new_keys);
        let (settings, runtime) = (plan.workload.remotes, Some(Runtime::new()?));
        let mut side =
            Self { remotes: Remotes::default(), gateway: None, keys: keys.clone(), runtime };
        let starting = async move { start_remotes(&settings, &keys).await };
        side.remotes = side.handle().spawn(starting).await??;
        if plan.has_gateway() {
            let starting = Gateway::start(nth_address(&settings, settings.servers)?);
            side.gateway = Some(side.handle().spawn(starting).await??);
        }
        Ok(side)
    }

    pub fn handle(&self) -> &Handle {
        self.runtime.as_ref().expect("it is taken only at the end").handle()
    }

    /// As [`each`], on these threads.
    pub async fn each(
        &self,
        world: &World,
        jobs: impl Iterator<Item = impl Future<Output = Result<Actor>> + Send + 'static>,
    ) -> Result<Vec<Actor>> {
        each(&world.plan, jobs.map(async |job| self.handle().spawn(job).await?)).await
    }

    /// Makes every room of this slice, and returns once all slices have joined all their members.
    pub async fn make_rooms(
        &self,
        world: &Arc<World>,
        barrier: &Barrier,
        say: impl Fn(&str),
    ) -> Result<Vec<Actor>> {
        barrier.meet("registered").await?;
        say("Creating rooms");
        let (rooms, homeserver) =
            (world.plan.forked_rooms(), world.homeserver.with_own_connections());
        let open = |&room: &usize| Cast::open_room(world, &homeserver, room);
        let found = async |(&room, cast)| {
            let found = Actor::found(world.clone(), room, cast, self.remotes.servers().to_vec());
            self.handle().spawn(found).await?
        };
        // One slice makes all the remote members' joins, in turn, so the rest goes on meanwhile.
        let (actors, ()) = if world.homeserver.imports_rooms() {
            let forked = async {
                // A large room's joins do not wait until every other room has been opened.
                let make = async |room| found((room, open(room).await?)).await;
                let at_once = FORKED_ROOMS_AT_ONCE * world.plan.slice.count;
                let actors = each_within(at_once, &world.plan, rooms.iter().map(make)).await?;
                say("Creating rooms, the forked ones being ready");
                Ok(actors)
            };
            let made = tokio::try_join!(forked, world.create_plain_rooms())?;
            barrier.meet("created").await?;
            say("Finding the other slices' rooms");
            tokio::try_join!(world.join_rooms(true), world.join_rooms(false))?;
            made
        } else {
            let casts = each(&world.plan, rooms.iter().map(open));
            let (casts, ()) = tokio::try_join!(casts, world.create_plain_rooms())?;
            barrier.meet("created").await?;
            say("Joining rooms");
            world.join_rooms(true).await?;
            barrier.meet("forked").await?;
            let actors = each(&world.plan, rooms.iter().zip(casts).map(found));
            tokio::try_join!(actors, world.join_rooms(false))?
        };
        barrier.meet("joined").await?;
        if world.plan.workload.age_s.0 > 0.0 {
            say("Ageing the world");
            age(world).await?;
            barrier.meet("aged").await?;
        }
        // Neither is sent the past.
        if world.plan.has_listeners() {
            say("Adding remote listeners and pushers");
            tokio::try_join!(peers::join(world, self.remotes.servers()), set_pushers(world))?;
            barrier.meet("heard").await?;
        }
        Ok(actors)
    }

    pub async fn restore(&self, world: &Arc<World>, saved: Vec<SavedRoom>) -> Result<Vec<Actor>> {
        let homeserver = world.homeserver.with_own_connections();
        let resume = |saved: SavedRoom| {
            let (world, servers) = (world.clone(), self.remotes.servers().to_vec());
            let cast = saved.cast(&homeserver);
            async move { Actor::resume(world, cast, &servers, saved) }
        };
        self.each(world, saved.into_iter().map(resume)).await
    }
}
