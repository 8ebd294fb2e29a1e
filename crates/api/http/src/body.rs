//! Reads request bodies within one memory budget for the whole process, and their sender's share of it.
//!
//! A body is charged for its bytes as they arrive, so a slow sender holds only what it has sent.
//! Before anything parses it, it is also charged for what its JSON could grow into. Ordinary
//! requests are free, and so go on working while large ones are being refused. Of one that is slow to
//! arrive, less is free, since a sender can leave thousands unfinished.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use halyard_budget::{Holding, Principal, parsed_size};
use halyard_model::{Error, Result};
use halyard_worker::IfLocked;
use http::request::Parts;
use http_body_util::BodyExt;
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout, timeout_at},
};

use crate::{
    Services,
    extract::{client_address, token_in},
    limiter::client_of,
};

const BODY_TIMEOUT: Duration = Duration::from_secs(30);
const FREE_BYTES: usize = 256 << 10;
const SLOW_AFTER: Duration = Duration::from_millis(250);
const FREE_BYTES_IF_SLOW: usize = 16 << 10;

/// A request's share of the budget, to be held until it is answered.
#[derive(Default)]
pub struct Charge {
    share: Option<Holding>,
    is_slow: bool,
    pub bytes: usize,
}

impl Charge {
    /// `None` unless the body is free.
    pub(crate) fn for_ordinary(body: &[u8]) -> Option<Self> {
        let bytes = parsed_size(body);
        (bytes <= FREE_BYTES).then_some(Self { bytes, ..Self::default() })
    }

    async fn raise_to(&mut self, bytes: usize, services: &Services, head: &Parts) -> Result<()> {
        self.bytes = bytes;
        let free = if self.is_slow { FREE_BYTES_IF_SLOW } else { FREE_BYTES };
        if bytes <= free {
            return Ok(());
        }
        let share = match &mut self.share {
            Some(share) => share,
            none => {
                let bodies = services.cluster.network().resources().bodies();
                none.insert(bodies.take(Box::pin(sender(services, head)).await?, 0)?)
            }
        };
        share.raise_to(bytes - free)
    }
}

/// The user whose token it is, or else the address. A server's signature covers the body, so its
/// name proves nothing yet.
async fn sender(services: &Services, head: &Parts) -> Result<Principal> {
    if let Ok(token) = token_in(&head.headers, &head.uri) {
        match services.worker.authenticate_with(token, IfLocked::Admit).await {
            Ok(device) => return Ok(Principal::named(device.user.as_str())),
            Err(error) if !error.is_refusal() => return Err(error),
            Err(_) => {}
        }
    }
    Ok(Principal::named(client_of(client_address(
        &services.settings,
        &head.headers,
        &head.extensions,
    ))))
}

pub async fn read(
    services: &Services,
    head: &Parts,
    mut body: Body,
    limit: usize,
) -> Result<(Bytes, Charge)> {
    let Ok(read) = timeout(BODY_TIMEOUT, collect(services, head, &mut body, limit)).await else {
        return Err(Error::refused(408, "M_UNKNOWN", "The body did not arrive within 30 s"));
    };
    if read.is_err() {
        discard(body);
    }
    read
}

/// Closing on unread bytes would reset the connection before the client read our answer. Each connection
/// keeps its buffers meanwhile, so beyond some number they are closed all the same.
pub fn discard(mut body: Body) {
    static UNDER_WAY: Semaphore = Semaphore::const_new(512);
    let Ok(place) = UNDER_WAY.try_acquire() else { return };
    tokio::spawn(timeout(BODY_TIMEOUT, async move {
        let _place = place;
        while let Some(Ok(_)) = body.frame().await {}
    }));
}

async fn collect(
    services: &Services,
    head: &Parts,
    body: &mut Body,
    limit: usize,
) -> Result<(Bytes, Charge)> {
    let (mut bytes, mut charge) = (Vec::new(), Charge::default());
    let slow_at = Instant::now() + SLOW_AFTER;
    loop {
        let announced = body.size_hint().lower();
        if announced.saturating_add(bytes.len() as u64) > limit as u64 {
            return Err(Error::too_large(format!("The body is over {limit} bytes")));
        }
        let frame = match timeout_at(slow_at, body.frame()).await {
            Ok(frame) => frame,
            Err(_) => {
                charge.is_slow = true;
                charge.raise_to(bytes.capacity(), services, head).await?;
                body.frame().await
            }
        };
        let Some(frame) = frame else { break };
        let frame =
            frame.map_err(|_| Error::refused(400, "M_NOT_JSON", "The body is cut short"))?;
        if let Some(data) = frame.data_ref() {
            bytes.extend_from_slice(data);
            charge.raise_to(bytes.capacity(), services, head).await?;
        }
    }
    charge.is_slow = false;
    charge.raise_to(parsed_size(&bytes), services, head).await?;
    Ok((bytes.into(), charge))
}
