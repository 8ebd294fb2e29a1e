//! Keeps a cluster that is not the server from acting as it.
//!
//! A rehearsal has the server's keys and tokens, so nobody outside could tell the two apart. Whatever
//! reaches the outside asks the [`Outlet`] first, and all background work runs only while it is open.

use std::time::Duration;

use halyard_model::{Error, Result};
use halyard_protocol::Declined;
use halyard_wire::Message;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{Cluster, route::Repeatable};

/// For the first answer after a start, which may wait for an archive that hangs.
const KNOWN_WITHIN: Duration = Duration::from_secs(8);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Acting {
    #[default]
    AsServer,
    Undecided,
    /// With the reason, for an operator.
    HeldBack(String),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct GetActing;

impl Message for GetActing {
    const NAME: &'static str = "log.GetActing";
    type Reply = Result<Acting, Declined>;
}

#[derive(Clone, Default)]
pub struct Outlet(watch::Sender<Acting>);

impl Acting {
    pub fn require_server(&self) -> Result<()> {
        match self {
            Self::AsServer => Ok(()),
            Self::Undecided => Err(Error::unavailable("the cluster is starting")),
            Self::HeldBack(_) => Err(Error::unavailable(
                "this cluster does not act as the server. `halyard admin status` says why",
            )),
        }
    }
}

impl Outlet {
    pub async fn require_open(&self) -> Result<()> {
        drop(timeout(KNOWN_WITHIN, self.until(|it| *it != Acting::Undecided)).await);
        self.0.borrow().require_server()
    }

    /// Runs `work` to its end. It is dropped when the outlet closes, and begun anew when it opens.
    pub async fn while_open<Work: Future<Output = ()>>(&self, work: impl Fn() -> Work) {
        loop {
            self.until(|it| *it == Acting::AsServer).await;
            tokio::select! {
                () = work() => return,
                () = self.until(|it| *it != Acting::AsServer) => {}
            }
        }
    }

    async fn until(&self, test: fn(&Acting) -> bool) {
        drop(self.0.subscribe().wait_for(test).await);
    }
}

impl Cluster {
    /// It is open, unless this node [follows the log's word](Self::guard_outlet).
    pub fn outlet(&self) -> &Outlet {
        &self.links().outlet
    }

    pub fn guard_outlet(&self) {
        self.outlet().0.send_replace(Acting::Undecided);
        let cluster = self.clone();
        self.network().spawn(async move {
            let known = &cluster.outlet().0;
            loop {
                // The last word holds while the log has no other.
                if let Ok(new) = cluster.acting_through_relays().await
                    && new != Acting::Undecided
                    && new != *known.borrow()
                {
                    if let Acting::HeldBack(why) = &new {
                        tracing::warn!("{why}");
                    }
                    known.send_replace(new);
                }
                let pause_ms = match *known.borrow() {
                    Acting::AsServer => 5000,
                    Acting::HeldBack(_) => 500,
                    Acting::Undecided => 100,
                };
                sleep(Duration::from_millis(pause_ms)).await;
            }
        });
    }

    pub async fn ask_log_leader<T: Send + 'static>(
        &self,
        message: impl Repeatable<T>,
    ) -> Result<T> {
        self.links().ask_log_leader(message).await
    }

    /// Asks the log's leader.
    pub async fn acting(&self) -> Result<Acting> {
        self.ask_log_leader(GetActing).await
    }

    /// Every worker keeps asking, ten times a second while the cluster starts.
    pub async fn acting_through_relays(&self) -> Result<Acting> {
        self.links().ask_log(GetActing).await
    }

    /// Returns once a majority of the log's nodes has it.
    pub async fn decide(&self, decision: Decision) -> Result<()> {
        self.ask_log_leader(decision).await
    }
}

/// What only an operator knows.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Decision {
    /// This cluster is the server, and no other is.
    TakeOver,
    /// Whatever is in the archive's place, even nothing, is meant to be there.
    AcceptArchive,
}

impl Message for Decision {
    const NAME: &'static str = "log.Decision";
    type Reply = Result<(), Declined>;
}
