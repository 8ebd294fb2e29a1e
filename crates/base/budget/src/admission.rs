//! A request's way into this node: the node's gate, and then its sender's window.
//!
//! The gate comes before the fence and the check of the token, so that a refusal costs little.

use std::sync::LazyLock;

use halyard_model::Result;
use tokio::sync::OwnedSemaphorePermit;

use crate::{Claim, Gate, Party, Pass, party::Present, returning::Returning, tab};

/// An ordinary message, as [parsed](crate::parsed_size).
const BYTES_PER_WORK: usize = 4 << 10;

static READS: LazyLock<Gate> = LazyLock::new(Gate::for_reads);
static WRITES: LazyLock<Gate> = LazyLock::new(Gate::for_writes);
static RETURNING: Returning = Returning::new();

pub(crate) struct Admitted {
    pass: Pass<'static>,
    _window: Option<(Option<OwnedSemaphorePermit>, Present)>,
}

impl Admitted {
    pub fn discount(&mut self) {
        self.pass.is_done = false;
    }

    pub fn step_aside(&mut self) {
        self.pass.step_aside();
    }

    pub fn end(self, charged_bytes: usize) {
        if charged_bytes >= BYTES_PER_WORK {
            self.pass.charge(work_of(charged_bytes));
        }
    }
}

/// The work of a request or an answer that takes this much memory.
pub fn work_of(bytes: usize) -> u32 {
    (bytes / BYTES_PER_WORK).clamp(1, u32::MAX as usize) as u32
}

#[derive(Clone, Copy)]
pub enum Access {
    Read,
    Write,
}

impl Access {
    async fn enter(self, claim: Claim) -> Result<Pass<'static>> {
        let gate = match self {
            Self::Read => &READS,
            Self::Write => &WRITES,
        };
        gate.enter(claim).await
    }
}

/// Counts a device that has come with an old token, until the result is dropped.
pub fn device_returns(is_handover: bool) -> impl Drop {
    RETURNING.add(&WRITES, is_handover)
}

/// Whether a crowd of [devices is returning](device_returns), or may have left a backlog of writes.
pub fn writes_are_patient() -> bool {
    WRITES.patience().is_some()
}

/// This task is about to wait for a group that is down, and any request may be waiting for this task.
pub fn note_outage() {
    tab::step_aside();
    READS.note_outage();
    WRITES.note_outage();
}

/// Whether writes are being held back, so that other work should slow down.
pub fn writes_are_waiting() -> bool {
    WRITES.has_waiters()
}

/// Lets the request go on until [`leave_gate`](crate::leave_gate), and returns whether it had to wait.
/// The claim's party must be one that nobody else can name, or they could spend its share.
pub async fn admit(claim: Claim, access: Access) -> Result<bool> {
    let pass = access.enter(claim).await?;
    if matches!(access, Access::Read) {
        tab::give_way();
    }
    let has_waited = pass.has_waited;
    tab::hold(Box::new(Admitted { pass, _window: None }));
    Ok(has_waited)
}

/// Counts an admitted request against its authenticated sender, and returns whether it had to wait.
pub async fn take_share(sender: Party, access: Access) -> Result<bool> {
    tab::answer_for(sender);
    let Some(mut admitted) = tab::take_admitted() else { return Ok(false) };
    let (claim, party) = (admitted.pass.claim, Present::new(sender));
    let window = match access {
        Access::Read => &party.allotment().reads,
        Access::Write => &party.allotment().writes,
    };
    let mut room = window.try_enter(claim.work);
    let must_wait = room.is_none();
    if must_wait {
        // Waiting for one's own requests keeps nobody else out.
        admitted.discount();
        drop(admitted);
        room = Box::pin(window.enter(claim.work)).await?;
        admitted = Box::new(Admitted { pass: access.enter(claim).await?, _window: None });
    }
    admitted._window = Some((room, party));
    tab::hold(admitted);
    Ok(must_wait)
}
