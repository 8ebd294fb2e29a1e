//! The two mails that Halyard sends: one confirms an address, and one resets a password.
//!
//! Anyone may ask for either, so no answer may show whether an address has an account.
//!
//! - The mail that confirms an address goes out without a look at any account.
//! - A request for a reset is answered before the address is looked up.
//! - The limits count requests, and not the mails that follow.

mod endpoints;
mod letters;
mod pacing;
mod resets;
mod settings;
mod smtp;

use std::{net::IpAddr, sync::Arc, time::Duration};

pub use endpoints::routes;
use halyard_account_api::mailed::{Grant, Leave, Validation};
use halyard_cluster::Cluster;
use halyard_http::{Ctx, Services};
use halyard_model::{Error, Result};
use halyard_protocol::email::{Address, spent_link};
use ruma::ServerName;
use serde::{Deserialize, Serialize};
pub use settings::Settings;
use tokio::{sync::Semaphore, time::timeout};

use crate::{letters::Letter, pacing::Pacer, smtp::Smtp};

/// Below `public_url`. Proxies pass everything under `/_matrix`.
pub const LINK_PATH: &str = "/_matrix/sign-on/mail";
/// For each purpose, so that the time of one shows nothing of the other.
const CONNECTIONS: usize = 8;
/// Of hundreds of partitions, some keep no confirmations.
const SIDS_TRIED: u128 = 2048;
const CLIENT_WAITS_FOR: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Purpose {
    Add,
    Reset,
}

/// Somebody asks for a mail.
pub struct Request {
    pub purpose: Purpose,
    pub address: Address,
    pub from: IpAddr,
    /// The client that waits for the link to be confirmed, and its `send_attempt`.
    pub client: Option<(Validation, u64)>,
}

impl Request {
    /// The same for each of one client's attempts, unless a partition is split in between. It is chosen so that the
    /// confirmation is kept on the address's partition, which the user needs anyway.
    pub fn sid(services: &Services, purpose: Purpose, address: &Address, secret: &str) -> String {
        let first = services.brief_seal().digest(&format!("sid {purpose:?} {address} {secret}"));
        let sid = |nth| format!("{:032x}", first.wrapping_add(nth));
        let own = services.cluster.partition_of(address.id().as_ref());
        let is_beside =
            |sid: &String| Validation::new(services, sid, secret).partition(services) == own;
        (0..SIDS_TRIED).map(sid).find(is_beside).unwrap_or_else(|| sid(0))
    }
}

/// What a mail's link holds.
#[derive(Serialize, Deserialize)]
pub struct Link {
    pub grant: Grant,
    pub client: Option<Validation>,
}

impl Link {
    const PURPOSE: &str = "mailed link";

    pub async fn open(services: &Services, text: &str) -> Result<Self> {
        let link: Self = services.brief_seal().open(Self::PURPOSE, text).ok_or_else(spent_link)?;
        link.grant.check_age(&*services.feed.fresh().await?).map(|()| link)
    }
}

/// A worker's way to send mail.
pub struct Post {
    smtp: Smtp,
    public_url: String,
    pacer: Arc<Pacer>,
    turns: [Semaphore; 2],
}

impl Post {
    /// `public_url` has no last slash. It lives as long as the process, so that handlers can be `Copy`.
    pub fn open(
        settings: &Settings,
        password: Option<String>,
        server_name: &ServerName,
        public_url: String,
        cluster: &Cluster,
        has_rate_limits: bool,
    ) -> anyhow::Result<&'static Self> {
        Ok(Box::leak(Box::new(Self {
            smtp: Smtp::new(settings, password, server_name)?,
            public_url,
            pacer: Pacer::start(cluster, has_rate_limits),
            turns: [CONNECTIONS; 2].map(Semaphore::new),
        })))
    }

    pub async fn ask(&'static self, ctx: &Ctx, request: Request) -> Result<()> {
        smtp::recipient(&request.address)?;
        ctx.cluster.outlet().require_open().await?;
        if !self.pacer.admit(ctx, &request).await? {
            return Ok(());
        }
        let client = request.client.map(|it| it.0);
        match request.purpose {
            Purpose::Add => {
                let url = self.url(ctx, client, Leave::ToAdd(request.address.clone()));
                let letter = letters::to_add(&ctx.server_name, &url);
                let sending = self.send(ctx, Purpose::Add, &request.address, &letter, || ());
                let late = |_| Err(smtp::unreachable());
                timeout(CLIENT_WAITS_FOR, sending).await.unwrap_or_else(late)?;
            }
            Purpose::Reset => self.take_reset(ctx, (request.address.clone(), client)).await?,
        }
        // Whether or not a reset's mail follows, or a repeat would show that by meeting the limit.
        self.pacer.note_sent(ctx, &request).await;
        Ok(())
    }

    fn url(&self, services: &Services, client: Option<Validation>, leave: Leave) -> String {
        let link = Link { grant: Grant::new(services, leave), client };
        let sealed = services.brief_seal().close(Link::PURPOSE, &link);
        format!("{}{LINK_PATH}?link={sealed}", self.public_url)
    }

    /// A mail whose confirmation is `overdue` holds up no other.
    async fn send(
        &self,
        services: &Services,
        purpose: Purpose,
        to: &Address,
        letter: &Letter,
        overdue: impl FnOnce(),
    ) -> Result<()> {
        let turn = self.turns[purpose as usize].acquire().await.map_err(Error::unavailable)?;
        services.cluster.outlet().require_open().await?;
        self.smtp.send(to, letter, || (drop(turn), overdue()).0).await
    }
}
