//! Holds back a room's incoming events while any node is joining it.
//!
//! Other servers send us a room's events from the moment that they have our join, which is before
//! we have its state. The mark that says so is a short lease, so that a node which dies while
//! joining holds nobody up for long. That node may only be paused or have a slow clock, so for a while
//! after a lease has lapsed such events are [parked](crate::parking), and not dropped. So they are after
//! a join that failed here, since the host may have it, and it may yet be finished or made again.
//!
//! A leave that is sent late takes a mark too, so that it and its user's next handshake do not cross.

use std::time::Duration;

use halyard_http::Services;
use halyard_model::{Error, Hint, Result};
use halyard_peers::now_ms;
use halyard_protocol::outgoing::{MarkJoining, ReadJoining};
use ruma::{RoomId, UserId};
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

/// The marks of late leaves come first, then those of failed joins. Both are named after their users.
const FIRST_FAILED_JOIN: u64 = 1 << u32::BITS;
const FIRST_HANDSHAKE: u64 = 2 << u32::BITS;

fn late_leave(user: &UserId) -> u64 {
    Hint::of(user.as_str()).0.into()
}

/// Leaves a mark that has lapsed from the start.
pub async fn mark_failed_join(services: &Services, room: &RoomId, user: &UserId) -> Result<()> {
    let (attempt, until_ms) = (FIRST_FAILED_JOIN + late_leave(user), Some(now_ms() - LEASE_MS));
    services.cluster.write(MarkJoining { room: room.into(), attempt, until_ms }).await
}

/// Runs a handshake of `user`'s.
pub async fn while_marked(
    services: &Services,
    room: &RoomId,
    user: &UserId,
    handshake: impl Future<Output = Result<()>>,
) -> Result<()> {
    let leave_ends = async {
        while deadline(services, room, |mark| mark == late_leave(user)).await? > Some(now_ms()) {
            sleep(POLL).await;
        }
        Ok(())
    };
    let in_turn = async {
        timeout(WAIT, leave_ends)
            .await
            .map_err(|_| Error::unavailable("a leave is on its way"))??;
        handshake.await
    };
    with_mark(services, room, rand::random_range(FIRST_HANDSHAKE..=u64::MAX), in_turn).await
}

/// Runs `leave` unless a handshake is under way. Each marks before it looks, so one sees the other.
pub async fn between_handshakes(
    services: &Services,
    room: &RoomId,
    user: &UserId,
    leave: impl Future<Output = Result<()>>,
) -> Result<()> {
    let alone = async {
        if deadline(services, room, is_handshake).await? > Some(now_ms()) {
            return Err(Error::unavailable("a handshake is under way"));
        }
        leave.await
    };
    with_mark(services, room, late_leave(user), alone).await
}

fn is_handshake(mark: u64) -> bool {
    mark >= FIRST_HANDSHAKE
}

async fn deadline(
    services: &Services,
    room: &RoomId,
    of: impl Fn(u64) -> bool,
) -> Result<Option<u64>> {
    let marks = services.read(ReadJoining { room: room.into() }).await?;
    Ok(marks.into_iter().filter(|(mark, _)| of(*mark)).map(|(_, until_ms)| until_ms).max())
}

async fn with_mark(
    services: &Services,
    room: &RoomId,
    attempt: u64,
    join: impl Future<Output = Result<()>>,
) -> Result<()> {
    let ended = Notify::new();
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

/// Fails with [`stalled_join`] while we are not in the room, and a join may yet be committed.
pub async fn await_joins(services: &Services, room: &RoomId) -> Result<()> {
    await_marks(services, room, |mark| mark >= FIRST_FAILED_JOIN).await
}

/// Says whether one has stalled.
pub async fn await_handshakes(services: &Services, room: &RoomId) -> Result<bool> {
    has_stalled(await_marks(services, room, is_handshake).await)
}

pub fn has_stalled(awaited: Result<()>) -> Result<bool> {
    match awaited {
        Err(error) if error == stalled_join() => Ok(true),
        awaited => awaited.map(|()| false),
    }
}

async fn await_marks(services: &Services, room: &RoomId, of: fn(u64) -> bool) -> Result<()> {
    let ended = async {
        while let Some(until_ms) = deadline(services, room, of).await? {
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
