//! Asks other homeservers about their users, on a client's behalf and within its patience.

use std::{collections::BTreeMap, net::IpAddr, time::Duration};

use futures::{StreamExt, stream};
use halyard_http::Services;
use halyard_model::{Error, Result};
use halyard_peers::Limits;
use ruma::{
    OwnedServerName, OwnedUserId, ServerName,
    api::{OutgoingRequest, path_builder::SinglePath},
};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};

use crate::FAN_OUT;

const DEFAULT_PATIENCE: Duration = Duration::from_secs(10);
const MAX_PATIENCE: Duration = Duration::from_secs(60);
const SHORT_ANSWER_BYTES: usize = 256 << 10;

pub type ByUser<T> = BTreeMap<OwnedUserId, T>;
/// The servers that gave no answer, as a client is told of them.
pub type Failures = BTreeMap<String, Value>;

/// Our own users' entries, and each other server's.
pub fn split_by_server<T>(
    services: &Services,
    entries: ByUser<T>,
) -> (ByUser<T>, BTreeMap<OwnedServerName, ByUser<T>>) {
    let mut by_server = BTreeMap::<OwnedServerName, ByUser<T>>::new();
    for (user, entry) in entries {
        by_server.entry(user.server_name().to_owned()).or_default().insert(user, entry);
    }
    (by_server.remove(&services.server_name).unwrap_or_default(), by_server)
}

/// Profiles and aliases need no login, so the requests that they cause are paced by address.
pub fn pace_stranger(services: &Services, address: IpAddr, about: &ServerName) -> Result<()> {
    if about == services.server_name {
        return Ok(());
    }
    services.write_limiter.check_address(address)
}

/// For a profile or an alias, which anyone can make us fetch from any server, many at once.
pub async fn ask<R: OutgoingRequest<PathBuilder = SinglePath, IncomingResponse: Send + 'static>>(
    services: &Services,
    server: &ServerName,
    request: R,
) -> Result<R::IncomingResponse> {
    let limits = Limits { response_bytes: SHORT_ANSWER_BYTES, ..Limits::USUAL };
    let asking = services.peers.send_within(server, request, limits);
    answer_by(Instant::now() + DEFAULT_PATIENCE, server, asking).await
}

/// Another server's status is passed on only if it is 404: its 401 would log our client out.
async fn answer_by<T>(
    deadline: Instant,
    server: &ServerName,
    asking: impl Future<Output = Result<T>>,
) -> Result<T> {
    match timeout_at(deadline, asking).await {
        Ok(Ok(response)) => Ok(response),
        Ok(Err(Error::Refused { status: 404, .. })) => {
            Err(Error::not_found(format!("{server} does not know it")))
        }
        _ => Err(Error::refused(502, "M_UNKNOWN", format!("{server} gave no answer"))),
    }
}

pub async fn ask_each<
    R: OutgoingRequest<PathBuilder = SinglePath, IncomingResponse: Send + 'static>,
>(
    services: &Services,
    requests: Vec<(OwnedServerName, R)>,
    patience: Option<Duration>,
) -> (Vec<(OwnedServerName, R::IncomingResponse)>, Failures) {
    let deadline = Instant::now() + patience.unwrap_or(DEFAULT_PATIENCE).min(MAX_PATIENCE);
    let mut asking = stream::iter(requests)
        .map(|(server, request)| async move {
            let answer = answer_by(deadline, &server, services.peers.send(&server, request)).await;
            (answer, server)
        })
        .buffer_unordered(FAN_OUT);
    let (mut answers, mut failures) = (Vec::new(), Failures::new());
    while let Some((outcome, server)) = asking.next().await {
        match outcome {
            Ok(answer) => answers.push((server, answer)),
            Err(error) => {
                failures.insert(server.into(), json!({ "message": error.to_string() }));
            }
        }
    }
    (answers, failures)
}

/// Drops whatever `server` said about users who are not its own.
pub fn own_users<T>(
    server: &ServerName,
    entries: ByUser<T>,
) -> impl Iterator<Item = (OwnedUserId, T)> {
    entries.into_iter().filter(move |(user, _)| user.server_name() == server)
}
