//! Holds back a room's incoming events while any node is joining it.
//!
//! Other servers send us a room's events from the moment that they have our join, which is before
//! we have its state. The mark that says so is a short lease, so that a node which dies while
//! joining holds nobody up for long. That node may only be paused or have a slow clock, so for a while
//! after a lease has lapsed such events are [parked](crate::parking), and not dropped.

use std::time::Duration;

use halyard_http::Services;
use halyard_model::{Error, Result};
use halyard_peers::now_ms;
use halyard_protocol::outgoing::{MarkJoining, ReadJoining};
use ruma::RoomId;
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use crate::room::is_resident;

const LEASE_MS: u64 = 20_000;
/// A join that takes longer than this must not be committed, since its lapsed mark is then ignored.
pub const LONGEST_JOIN: Duration = Duration::from_secs(600);
const RENEW_EVERY: Duration = Duration::from_secs(3);
/// How long a transaction waits before it is put off.
const WAIT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(50);

pub async fn while_marked(
    services: &Services,
    room: &RoomId,
    join: impl Future<Output = Result<()>>,
) -> Result<()> {
    let (attempt, ended) = (rand::random(), Notify::new());
    let mark =
        |until_ms| services.cluster.write(MarkJoining { room: room.into(), attempt, until_ms });
    mark(Some(now_ms() + LEASE_MS)).await?;
    let join = async {
        let joined = join.await;
        ended.notify_one();
        joined
    };
    // If either write fails, the lease runs out by itself.
    let renew = async {
        while timeout(RENEW_EVERY, ended.notified()).await.is_err() {
            let _ = mark(Some(now_ms() + LEASE_MS)).await;
        }
        let _ = mark(None).await;
    };
    tokio::join!(join, renew).0
}

pub fn stalled_join() -> Error {
    Error::unavailable("a join of the room has stalled")
}

pub async fn await_joins(services: &Services, room: &RoomId) -> Result<()> {
    let ended = async {
        while let Some(until_ms) = services.read(ReadJoining { room: room.into() }).await? {
            match now_ms().checked_sub(until_ms).map(Duration::from_millis) {
                None => sleep(POLL).await,
                Some(lapsed) if lapsed > LONGEST_JOIN || is_resident(services, room).await? => {
                    break;
                }
                Some(_) => return Err(stalled_join()),
            }
        }
        Ok(())
    };
    timeout(WAIT, ended).await.map_err(|_| Error::unavailable(format!("still joining {room}")))?
}
