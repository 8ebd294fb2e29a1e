//! Reads request bodies within one memory budget for the whole process.
//!
//! A body is charged for its bytes as they arrive, so a slow sender holds only what it has sent.
//! Before anything parses it, it is also charged for what its JSON could grow into. Ordinary
//! requests are free, and so go on working while large ones are being refused.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use halyard_budget::parsed_size;
use halyard_model::{Error, Result};
use http_body_util::BodyExt;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::timeout,
};

const BODY_TIMEOUT: Duration = Duration::from_secs(30);
const BUDGET_BYTES: usize = 512 << 20;
const FREE_BYTES: usize = 256 << 10;
/// The densest body that a limit allows must still be let in, and leave room for others.
const LARGEST_CHARGE_BYTES: usize = BUDGET_BYTES / 4 * 3;

static BUDGET: Semaphore = Semaphore::const_new(BUDGET_BYTES);

/// A request's share of the budget, to be held until it is answered.
#[derive(Default)]
pub struct Charge {
    permit: Option<SemaphorePermit<'static>>,
    pub bytes: usize,
}

impl Charge {
    pub(crate) fn for_whole(body: &[u8]) -> Result<Self> {
        let mut charge = Self::default();
        charge.raise_to(parsed_size(body)).map(|()| charge)
    }

    fn raise_to(&mut self, bytes: usize) -> Result<()> {
        self.bytes = bytes;
        let held = self.permit.as_ref().map_or(0, SemaphorePermit::num_permits);
        let owed = bytes.min(LARGEST_CHARGE_BYTES).saturating_sub(FREE_BYTES + held);
        if owed == 0 {
            return Ok(());
        }
        let more = BUDGET.try_acquire_many(owed as u32);
        let more = more.map_err(|_| Error::Overloaded { retry_after_ms: 1000 })?;
        match &mut self.permit {
            Some(permit) => permit.merge(more),
            None => self.permit = Some(more),
        }
        Ok(())
    }
}

pub async fn read(mut body: Body, limit: usize) -> Result<(Bytes, Charge)> {
    let Ok(read) = timeout(BODY_TIMEOUT, collect(&mut body, limit)).await else {
        return Err(Error::refused(408, "M_UNKNOWN", "The body did not arrive within 30 s"));
    };
    if read.is_err() {
        // Closing on unread bytes would reset the connection before the client read our answer.
        let discard = async move { while let Some(Ok(_)) = body.frame().await {} };
        tokio::spawn(timeout(BODY_TIMEOUT, discard));
    }
    read
}

async fn collect(body: &mut Body, limit: usize) -> Result<(Bytes, Charge)> {
    let (mut bytes, mut charge) = (Vec::new(), Charge::default());
    loop {
        let announced = body.size_hint().lower();
        if announced.saturating_add(bytes.len() as u64) > limit as u64 {
            return Err(Error::too_large(format!("The body is over {limit} bytes")));
        }
        let Some(frame) = body.frame().await else { break };
        let frame =
            frame.map_err(|_| Error::refused(400, "M_NOT_JSON", "The body is cut short"))?;
        if let Some(data) = frame.data_ref() {
            bytes.extend_from_slice(data);
            charge.raise_to(bytes.capacity())?;
        }
    }
    charge.raise_to(parsed_size(&bytes))?;
    Ok((bytes.into(), charge))
}
