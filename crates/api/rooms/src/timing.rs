//! When an event is to be sent, and for how long it is to be sticky.

use halyard_http::{ApiResult, Extract, Incoming, Services, parameters};
use halyard_model::{Error, Result};
use halyard_protocol::rooms::Draft;

const DELAY: [&str; 1] = ["org.matrix.msc4140.delay"];
const STICKY: [&str; 2] = ["sticky_duration_ms", "org.matrix.msc4354.sticky_duration_ms"];

/// A request to send an event, with what its query asks for.
pub struct Timed<E> {
    pub delay_ms: Option<u64>,
    pub sticky_ms: Option<u64>,
    pub request: E,
}

impl<E: Extract> Extract for Timed<E> {
    type Request = E::Request;
    const BODY_LIMIT: usize = E::BODY_LIMIT;
    const IS_ORDERED: bool = E::IS_ORDERED;

    async fn extract(services: &Services, incoming: Incoming) -> ApiResult<Self> {
        let uri = incoming.request.uri();
        let (delay_ms, sticky_ms) = (number(uri, &DELAY)?, number(uri, &STICKY)?);
        Ok(Self { delay_ms, sticky_ms, request: E::extract(services, incoming).await? })
    }
}

pub fn number(uri: &http::Uri, names: &[&str]) -> Result<Option<u64>> {
    let given = names.iter().find_map(|name| Some((name, parameters(uri, name).next()?)));
    let parse = |(name, text): (_, String)| {
        text.parse().map_err(|error| Error::invalid_param(format!("{name}: {error}")))
    };
    given.map(parse).transpose()
}

pub fn checked_stickiness(asked_ms: Option<u64>, draft: &Draft) -> Result<Option<u32>> {
    match asked_ms {
        None => Ok(None),
        Some(_) if draft.state_key.is_some() => {
            Err(Error::invalid_param("A state event cannot be sticky"))
        }
        Some(0) => Err(Error::invalid_param("sticky_duration_ms is at least 1")),
        // It ends after an hour anyway.
        Some(ms) => Ok(Some(ms.try_into().unwrap_or(u32::MAX))),
    }
}
