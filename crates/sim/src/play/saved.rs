//! The accounts and rooms of a finished set-up, so that a server that is slow to set up need be
//! set up only once. Each run then plays on a fresh copy of that server's data.
//! The remote servers' keys and their record of the forked rooms are saved too.

use std::{collections::HashMap, fs, num::NonZeroUsize, path::Path};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{forks::SavedRoom, poller::Bookmark};
use crate::{Device, Homeserver, cli::RunArgs, remote::SigningKey, workload::Plan};

#[derive(Serialize, Deserialize)]
pub struct SavedWorld {
    pub name: String,
    /// By account.
    pub sessions: Vec<Vec<Session>>,
    /// `None` for a room in which this slice has no member.
    pub room_ids: Vec<Option<String>>,
    pub visitors: Vec<usize>,
    pub polls_by_shard: bool,
    pub block: NonZeroUsize,
    /// Both are empty, except in the first slice.
    pub remote_keys: Vec<SigningKey>,
    pub forked: Vec<SavedRoom>,
    #[serde(default)]
    pub bookmarks: Bookmarks,
}

/// By access token.
pub type Bookmarks = HashMap<String, Vec<Bookmark>>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Session {
    user_id: String,
    device_id: String,
    access_token: String,
    route: usize,
}

impl Session {
    pub fn of(device: &Device) -> Self {
        let Device { user_id, device_id, access_token, route, .. } = device.clone();
        Self { user_id, device_id, access_token, route }
    }

    pub fn resume(self, homeserver: &Homeserver) -> Device {
        let Self { user_id, device_id, access_token, route } = self;
        Device { user_id, device_id, access_token, route, homeserver: homeserver.clone() }
    }
}

impl SavedWorld {
    pub fn check_possible(plan: &Plan, args: &RunArgs) -> Result<()> {
        let is_alone = plan.slice.count == 1 || args.slice.is_some();
        ensure!(is_alone, "each process has its own part of a saved world, so give `--slice`");
        Ok(())
    }

    /// Also makes the plan deal the accounts as they were dealt then.
    pub fn read(path: &Path, plan: &mut Plan) -> Result<Self> {
        let read = || anyhow::Ok(serde_json::from_slice::<Self>(&fs::read(path)?)?);
        let saved = read().with_context(|| format!("cannot read the world {}", path.display()))?;
        plan.block = saved.block.get();
        let planned = plan
            .own_accounts()
            .chain(saved.visitors.iter().copied())
            .map(|account| plan.devices(account).len().max(1));
        let fits = saved.sessions.iter().map(Vec::len).eq(planned)
            && saved.polls_by_shard == plan.population().polls_by_shard
            && saved.remote_keys.len() == plan.remote_servers()
            && saved.forked.iter().map(|room| room.index).eq(plan.forked_rooms())
            && saved.room_ids.len() == plan.rooms.len();
        ensure!(fits, "{} was saved for other accounts, devices or rooms", path.display());
        Ok(saved)
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let written = fs::write(path, serde_json::to_vec(self)?);
        written.with_context(|| format!("cannot write {}", path.display()))
    }
}
