//! Reads request bodies within one memory budget for the whole process, and their sender's share of it.
//!
//! A body is charged for its bytes as they arrive, so a slow sender holds only what it has sent.
//! Before anything parses it, it is also charged for what its JSON could grow into. Ordinary
//! requests are free, and so go on working while large ones are being refused. Of one that is slow to
//! [arrive](Arrival), less is free and its head counts too, since a sender can leave thousands unfinished.

use std::{
    future::poll_fn,
    net::IpAddr,
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use halyard_budget::{Holding, Principal, parsed_size};
use halyard_model::{AccessToken, Error, Result};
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
/// `hyper` keeps the buffer that a head came in, and reads on into another of that size. Handlers decode a copy.
const COPIES_OF_A_HEAD: usize = 3;

/// The bytes of a request's line and headers as they came, among its extensions.
#[derive(Clone, Copy)]
pub struct HeadLength(pub usize);

/// What is known of a request's sender.
pub struct Source {
    pub token: Option<AccessToken>,
    pub address: IpAddr,
}

impl Source {
    fn of(services: &Services, head: &Parts) -> Self {
        let address = client_address(&services.settings, &head.headers, &head.extensions);
        Self { token: token_in(&head.headers, &head.uri).ok(), address }
    }

    /// The user whose token it is, or else the address. A server's signature covers the body, so its
    /// name proves nothing yet.
    async fn sender(self, services: &Services) -> Result<Principal> {
        if let Some(token) = self.token {
            match services.worker.authenticate_with(token, IfLocked::Admit).await {
                Ok(device) => return Ok(Principal::named(device.user.as_str())),
                Err(error) if !error.is_refusal() => return Err(error),
                Err(_) => {}
            }
        }
        Ok(Principal::named(client_of(self.address)))
    }
}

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

    async fn raise_to(
        &mut self,
        bytes: usize,
        services: &Services,
        source: impl FnOnce() -> Source,
    ) -> Result<()> {
        self.bytes = bytes;
        let free = if self.is_slow { FREE_BYTES_IF_SLOW } else { FREE_BYTES };
        if bytes <= free {
            return Ok(());
        }
        let share = match &mut self.share {
            Some(share) => share,
            none => {
                let bodies = services.cluster.network().resources().bodies();
                none.insert(bodies.take(Box::pin(source().sender(services)).await?, 0)?)
            }
        };
        share.raise_to(bytes - free)
    }
}

/// A head or a body that has begun to arrive. Every wait for more of one goes through this.
pub struct Arrival<'a> {
    services: &'a Services,
    began: Instant,
    charge: Charge,
}

impl<'a> Arrival<'a> {
    pub fn begin(services: &'a Services) -> Self {
        Self { services, began: Instant::now(), charge: Charge::default() }
    }

    /// Waits for `more`. Once the sender is slow, `held` says how many bytes wait with it, and whose they are.
    pub async fn wait<S, T>(
        &mut self,
        stream: &mut S,
        mut more: impl FnMut(&mut S, &mut Context<'_>) -> Poll<T>,
        held: impl FnOnce(&S) -> (usize, Source),
    ) -> Result<T> {
        if let Ok(more) = timeout_at(self.began + SLOW_AFTER, poll_fn(|cx| more(stream, cx))).await
        {
            return Ok(more);
        }
        let (bytes, source) = held(stream);
        self.charge.is_slow = true;
        let slowly = async {
            self.charge.raise_to(bytes, self.services, || source).await?;
            Ok(poll_fn(|cx| more(stream, cx)).await)
        };
        timeout_at(self.began + BODY_TIMEOUT, slowly).await.unwrap_or_else(|_| {
            Err(Error::refused(408, "M_UNKNOWN", "The request did not arrive within 30 s"))
        })
    }
}

pub async fn read(
    services: &Services,
    head: &Parts,
    mut body: Body,
    limit: usize,
) -> Result<(Bytes, Charge)> {
    let read = collect(services, head, &mut body, limit).await;
    if !matches!(read, Ok(_) | Err(Error::Refused { status: 408, .. })) {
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
    let (mut bytes, mut arrival) = (Vec::new(), Arrival::begin(services));
    let source = || Source::of(services, head);
    let head_length = head.extensions.get::<HeadLength>().map_or(0, |it| it.0);
    loop {
        let announced = body.size_hint().lower();
        if announced.saturating_add(bytes.len() as u64) > limit as u64 {
            return Err(Error::too_large(format!("The body is over {limit} bytes")));
        }
        let held = |_: &Body| (bytes.capacity() + COPIES_OF_A_HEAD * head_length, source());
        let frame = arrival.wait(body, |body, cx| Pin::new(body).poll_frame(cx), held).await?;
        let Some(frame) = frame else { break };
        let frame =
            frame.map_err(|_| Error::refused(400, "M_NOT_JSON", "The body is cut short"))?;
        if let Some(data) = frame.data_ref() {
            bytes.extend_from_slice(data);
            arrival.charge.raise_to(bytes.capacity(), services, source).await?;
        }
    }
    let mut charge = Charge { is_slow: false, ..arrival.charge };
    charge.raise_to(parsed_size(&bytes), services, source).await?;
    Ok((bytes.into(), charge))
}
