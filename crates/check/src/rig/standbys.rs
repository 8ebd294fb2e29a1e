//! Has a standby take over at the worst moment.

use std::time::Duration;

use anyhow::Result;
use halyard_sim::{Homeserver, Method};
use nix::sys::signal::Signal;
use tokio::time::{Instant, sleep, timeout};

use super::{Rig, admin_url};
use crate::{SERVER_NAME, schedule::Standby, workload::PATIENCE};

/// Less than it takes for the map to call a node dead, so the deal still calls the standby warm.
const SUFFERS_FOR: Duration = Duration::from_secs(2);
/// Too short for a check of the balancer's to fail.
const STARVED_STALL: Duration = Duration::from_millis(270);
const STARVED_RUN: Duration = Duration::from_millis(30);

impl Rig {
    pub(super) async fn force_takeover(
        &mut self,
        state: Standby,
        standby: usize,
        owner: usize,
    ) -> Result<String> {
        self.until_in_order().await?;
        timeout(PATIENCE, self.until_it_has_copied_users(standby)).await??;
        match state {
            Standby::Well | Standby::Starved => {}
            Standby::Killed => self.nodes[standby].kill().await?,
            Standby::Paused => self.nodes[standby].signal(Signal::SIGSTOP),
            Standby::Deaf => self.cut((0..self.nodes.len()).map(|other| (other, standby))),
        }
        self.let_it_suffer(state, standby).await;
        self.repair().await?;
        self.nodes[owner].kill().await?;
        self.let_it_suffer(state, standby).await;
        Ok(format!(", as {} dies", self.nodes[owner].name))
    }

    async fn let_it_suffer(&self, state: Standby, standby: usize) {
        let end = Instant::now() + SUFFERS_FOR;
        while state == Standby::Starved && Instant::now() < end {
            self.nodes[standby].signal(Signal::SIGSTOP);
            sleep(STARVED_STALL).await;
            self.nodes[standby].signal(Signal::SIGCONT);
            sleep(STARVED_RUN).await;
        }
        sleep(end.saturating_duration_since(Instant::now())).await;
    }

    /// Otherwise the takeover would show nothing of a standby.
    async fn until_it_has_copied_users(&self, worker: usize) -> Result<()> {
        let admin = Homeserver::new(SERVER_NAME, &[admin_url(&self.nodes[worker])])?;
        loop {
            let page = admin.request(Method::GET, "/metrics", None).await?.ok()?;
            let mut lines = page.as_str().unwrap_or_default().lines();
            let copied = lines.find_map(|it| it.strip_prefix("halyard_sync_copied_users_total "));
            if copied.is_some_and(|count| count != "0") {
                return Ok(());
            }
            sleep(SUFFERS_FOR / 10).await;
        }
    }
}
