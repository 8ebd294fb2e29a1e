//! Push gateways. A client picks the URL, so it is held to the rule for other servers' addresses.

use std::time::{Duration, Instant};

use bytes::Bytes;
use halyard_model::{Error, Json, Result};
use reqwest::{Method, Request, Url};
use ruma::{OwnedServerName, ServerName};

use super::{Transport, read_body, unreached};
use crate::{Clearance, Dialer, Peers, address::permits, answers};

const PATH: &str = "/_matrix/push/v1/notify";
const PATIENCE: Duration = Duration::from_secs(15);
const ANSWER_BYTES: usize = 64 << 10;

impl Transport {
    /// A gateway whose host is a listed peer is reached at the operator's URL for it, with its own path and query.
    fn gateway(&self, url: &str) -> Result<(&Dialer, OwnedServerName, Url)> {
        let refusal = || {
            Error::invalid_param(format!("`url` must be https://HOST{PATH}, at a public address"))
        };
        let url = Url::parse(url).ok().filter(|url| url.scheme() == "https" && url.path() == PATH);
        let url = url.ok_or_else(refusal)?;
        let name = ServerName::parse(url.authority()).map_err(|_| refusal())?;
        match self.listed.get(&name) {
            Some(base) => {
                let base = base.as_str().trim_end_matches('/');
                let url = format!("{base}{}", &url[url::Position::BeforePath..]);
                Ok((&self.trusting, name, Url::parse(&url).map_err(|_| refusal())?))
            }
            None if permits(self.guard, &url) => Ok((&self.by_port, name, url)),
            None => Err(refusal()),
        }
    }
}

impl Peers {
    /// A host name passes here. Its addresses are checked at each connection.
    pub fn check_gateway(&self, url: &str) -> Result<()> {
        self.0.transport.gateway(url).map(drop)
    }

    /// The body of the gateway's answer. `None` if the notification was withdrawn.
    pub async fn notify_gateway(
        &self,
        url: &str,
        body: &Json,
        clearance: Clearance<'_>,
    ) -> Result<Option<Bytes>> {
        let (dialer, name, reached_at) = self.transport().await?.gateway(url)?;
        let (request, body) =
            (Request::new(Method::POST, reached_at), body.as_str().to_owned().into());
        let sent = clearance.send(request, body, |it| dialer.send("pushes", it, PATIENCE));
        let Some(response) = sent.await else { return Ok(None) };
        let response = response.map_err(|error| unreached(&name, &error))?;
        let answer = answers::of_gateway(&name, read_body(response, ANSWER_BYTES).await?)?;
        match self.0.gateways.confirm(url, &answer, Instant::now()) {
            true => Ok(Some(answer)),
            false => Err(Error::unavailable(format!("{name} answers in another form than usual"))),
        }
    }
}
