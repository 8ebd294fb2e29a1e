//! A forked room as its set-up left it, so that a saved world need not join its crowd again.

use std::{collections::HashMap, sync::Arc};

use anyhow::{Result, ensure};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{Actor, Cast, bulk::Prepared};
use crate::{
    Homeserver, RemoteServer,
    play::{saved::Session, world::World},
    remote::SavedGraph,
};

#[derive(Serialize, Deserialize)]
pub struct SavedRoom {
    pub index: usize,
    admin: Session,
    exposed: Vec<Session>,
    graph: SavedGraph,
    members: Vec<String>,
    prepared: HashMap<usize, Prepared>,
    serial: usize,
    head: String,
}

impl SavedRoom {
    pub fn cast(&self, homeserver: &Homeserver) -> Cast {
        let resume = |session: &Session| session.clone().resume(homeserver);
        Cast { admin: resume(&self.admin), exposed: self.exposed.iter().map(resume).collect() }
    }
}

impl Actor {
    /// Before it has been [made ready](Self::get_ready).
    pub fn saved(self) -> Result<SavedRoom> {
        let (graph, head) = (self.graph.lock().saved(), self.tips().into_iter().exactly_one()?);
        let Self { index, cast, members, prepared, serial, .. } = self;
        let (admin, exposed) =
            (Session::of(&cast.admin), cast.exposed.iter().map(Session::of).collect());
        Ok(SavedRoom { index, admin, exposed, graph, members, prepared, serial, head })
    }

    pub fn resume(
        world: Arc<World>,
        cast: Cast,
        remotes: &[RemoteServer],
        saved: SavedRoom,
    ) -> Result<Self> {
        let SavedRoom { index, graph, members, prepared, serial, head, .. } = saved;
        remotes[0].restore(graph)?;
        let actor =
            Self { members, prepared, serial, ..Self::at(world, index, cast, remotes, &head)? };
        let wanted =
            if actor.world.plan.rooms[index].rank == 0 { actor.settings().bulk.len() } else { 0 };
        ensure!(wanted <= actor.prepared.len(), "the world was saved with fewer bulk changes");
        Ok(actor)
    }
}
