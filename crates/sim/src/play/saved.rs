//! The accounts and rooms of a finished set-up, so that a server that is slow to set up need be
//! set up only once. Each run then plays on a fresh copy of that server's data.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::{Device, Homeserver, workload::Plan};

#[derive(Serialize, Deserialize)]
pub struct SavedWorld {
    pub name: String,
    /// By account.
    pub sessions: Vec<Vec<Session>>,
    pub room_ids: Vec<String>,
}

#[derive(Serialize, Deserialize)]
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
    /// Remote servers and other slices hold state of their own, which the file would lack.
    pub fn check_possible(plan: &Plan) -> Result<()> {
        let is_simple = plan.slice.count == 1 && plan.workload.remotes.servers == 0;
        ensure!(is_simple, "a saved world needs one simulator process and no remote servers");
        Ok(())
    }

    pub fn read(path: &Path, plan: &Plan) -> Result<Self> {
        Self::check_possible(plan)?;
        let read = || anyhow::Ok(serde_json::from_slice::<Self>(&fs::read(path)?)?);
        let saved = read().with_context(|| format!("cannot read the world {}", path.display()))?;
        let planned = plan.own_accounts().map(|account| plan.devices(account).len().max(1));
        let fits = saved.sessions.iter().map(Vec::len).eq(planned)
            && saved.room_ids.len() == plan.rooms.len();
        ensure!(fits, "{} was saved for other accounts, devices or rooms", path.display());
        Ok(saved)
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let written = fs::write(path, serde_json::to_vec(self)?);
        written.with_context(|| format!("cannot write {}", path.display()))
    }
}
