//! Asks other homeservers about their users, on a client's behalf and within its patience.

use std::{collections::BTreeMap, net::IpAddr, time::Duration};

use futures::{StreamExt, stream};
use halyard_http::Services;
use halyard_model::{Error, Result};
use ruma::{
    OwnedServerName, OwnedUserId, ServerName,
    api::{OutgoingRequest, path_builder::SinglePath},
};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};

use crate::FAN_OUT;

const DEFAULT_PATIENCE: Duration = Duration::from_secs(10);
const MAX_PATIENCE: Duration = Duration::from_secs(60);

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
    services.write_limiter.check(&address.to_string())
}

pub fn deadline(patience: Option<Duration>) -> Instant {
    Instant::now() + patience.unwrap_or(DEFAULT_PATIENCE).min(MAX_PATIENCE)
}

/// Another server's status is passed on only if it is 404: its 401 would log our client out.
pub async fn ask<R: OutgoingRequest<PathBuilder = SinglePath, IncomingResponse: Send + 'static>>(
    services: &Services,
    server: &ServerName,
    request: R,
    deadline: Instant,
) -> Result<R::IncomingResponse> {
    match timeout_at(deadline, services.peers.send(server, request)).await {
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
    let deadline = deadline(patience);
    let mut asking = stream::iter(requests)
        .map(|(server, request)| async move {
            (ask(services, &server, request, deadline).await, server)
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
