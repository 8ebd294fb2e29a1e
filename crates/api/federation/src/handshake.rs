//! Runs one of our users' [handshakes](halyard_protocol::handshakes), or looks at those of a room.
//!
//! No wall clock is read here. A worker that is wrongly taken for dead loses its handshake, which an
//! errand then [finishes or undoes](crate::unsent), so a wrong guess costs only time.

use std::{collections::BTreeSet, sync::Mutex, time::Duration};

use futures::future::try_join_all;
use halyard_http::Services;
use halyard_model::{Error, Result};
use halyard_protocol::{
    Command,
    handshakes::{
        BeginHandshake, Begun, Cause, EndHandshake, Fence, Fenced, HandshakeId, HandshakeState,
        IsRunning, ReadHandshakes, TakeOverHandshake,
    },
};
use ruma::{OwnedUserId, RoomId, UserId};
use tokio::time::{Instant, sleep, timeout};

/// How long a request waits for an errand's leave.
const WAIT: Duration = Duration::from_secs(10);
/// A worker that does not answer for this long has its handshake taken over.
const PATIENCE: Duration = Duration::from_secs(8);
const POLL: Duration = Duration::from_millis(50);

/// The numbers of the handshakes that this process is running.
static RUNNING: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());

fn running() -> std::sync::MutexGuard<'static, BTreeSet<u64>> {
    RUNNING.lock().expect("nothing panics while it holds the lock")
}

pub fn answer_other_workers(services: &Services) {
    let network = services.cluster.network();
    network.on::<IsRunning>(|IsRunning(number)| async move { running().contains(&number) });
}

/// This worker owns up to the handshake for as long as the value lives.
pub struct Handshake<'a> {
    services: &'a Services,
    id: HandshakeId,
}

impl<'a> Handshake<'a> {
    /// A request waits a while for an errand's leave. An errand must decide afresh after a request.
    pub async fn begin(
        services: &'a Services,
        room: &RoomId,
        user: &UserId,
        cause: Cause,
    ) -> Result<Self> {
        let id = HandshakeId { room: room.into(), user: user.into(), number: rand::random() };
        running().insert(id.number);
        let begin =
            BeginHandshake { id: id.clone(), cause, worker: services.cluster.name().into() };
        let (handshake, started) = (Self { services, id }, Instant::now());
        while let Begun::Behind { id, worker } = services.cluster.write(begin.clone()).await? {
            if !take_over_if_dropped(services, id, worker).await? {
                sleep(POLL).await;
            }
            if cause == Cause::Errand || started.elapsed() > WAIT {
                return Err(Error::unavailable("another change of membership is on its way"));
            }
        }
        Ok(handshake)
    }

    pub async fn commit<C>(&self, command: C) -> Result<()>
    where
        Fenced<C>: Command<Reply = Fence>,
    {
        match self.services.cluster.write(Fenced { id: self.id.clone(), command }).await? {
            Fence::Passed => Ok(()),
            Fence::TakenOver => Err(Error::unavailable("another node has taken this change over")),
        }
    }

    /// Passes `outcome` on. Without this, the row stays until someone looks at it.
    pub async fn end<T>(self, outcome: T) -> T {
        let _ = self.services.cluster.write(EndHandshake { id: self.id.clone() }).await;
        outcome
    }
}

impl Drop for Handshake<'_> {
    fn drop(&mut self) {
        running().remove(&self.id.number);
    }
}

/// Says whether it did.
async fn take_over_if_dropped(
    services: &Services,
    id: HandshakeId,
    worker: String,
) -> Result<bool> {
    let is_running = async {
        while let Some(node) = services.cluster.map().nodes.get(&worker) {
            match services.cluster.call_node(&node.address, IsRunning(id.number)).await {
                Ok(is_running) => return is_running,
                Err(_) => sleep(POLL).await,
            }
        }
        false
    };
    if timeout(PATIENCE, is_running).await.unwrap_or(false) {
        return Ok(false);
    }
    services.cluster.write(TakeOverHandshake { id }).await.map(|()| true)
}

pub enum Handshakes {
    /// These users' handshakes were abandoned after their hosts may have had them.
    Ended {
        abandoned: Vec<OwnedUserId>,
    },
    StillRunning,
}

/// Whether one of the room's users has asked for a handshake, and nobody has seen that end.
pub async fn is_any_asked_for(services: &Services, room: &RoomId) -> Result<bool> {
    let all = services.read(ReadHandshakes { room: room.into() }).await?;
    Ok(all.iter().any(|it| matches!(it.1, HandshakeState::Running { cause: Cause::Request, .. })))
}

/// Takes over those of them that their workers have dropped. It does not wait for the others.
pub async fn take_over_dropped(services: &Services, room: &RoomId) -> Result<Handshakes> {
    loop {
        let (mut looks, mut abandoned) = (Vec::new(), Vec::new());
        for (id, state) in services.read(ReadHandshakes { room: room.into() }).await? {
            match state {
                HandshakeState::Running { cause: Cause::Request, worker } => {
                    looks.push(take_over_if_dropped(services, id, worker));
                }
                HandshakeState::Running { cause: Cause::Errand, .. } => {}
                HandshakeState::Abandoned => abandoned.push(id.user),
            }
        }
        if looks.is_empty() {
            return Ok(Handshakes::Ended { abandoned });
        }
        if try_join_all(looks).await?.contains(&false) {
            return Ok(Handshakes::StillRunning);
        }
    }
}
