//! A request's way into this node: its party's window, and then the node's gate.

use std::sync::LazyLock;

use halyard_model::Result;
use tokio::sync::OwnedSemaphorePermit;

use crate::{Claim, Gate, Pass, party::Present, tab};

/// An ordinary message, as [parsed](crate::parsed_size).
const BYTES_PER_WORK: usize = 4 << 10;

static REQUESTS: LazyLock<Gate> = LazyLock::new(Gate::default);

pub(crate) struct Admitted {
    pass: Pass<'static>,
    _room: Option<OwnedSemaphorePermit>,
    _party: Present,
}

impl Admitted {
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

/// Lets the request go on until [`end_turn`](crate::end_turn), and returns whether it had to wait.
/// Its party must be authenticated, or anyone could spend another's share.
pub async fn admit(claim: Claim, access: Access) -> Result<bool> {
    tab::answer_for(claim.party);
    let party = Present::new(claim.party);
    let window = match access {
        Access::Read => &party.allotment().reads,
        Access::Write => &party.allotment().writes,
    };
    let (room, has_waited) = window.enter(claim.work).await?;
    let pass = REQUESTS.enter(claim).await?;
    let has_waited = has_waited || pass.has_waited;
    tab::hold(Admitted { pass, _room: room, _party: party });
    Ok(has_waited)
}
