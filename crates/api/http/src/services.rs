//! Everything that a handler may use.

use std::{net::IpAddr, sync::Arc};

use ruma::{OwnedServerName, UserId};

use crate::Limiter;

pub type Ctx = Arc<Services>;

pub struct Services {
    pub server_name: OwnedServerName,
    pub settings: Settings,
    /// Paces each user's writes.
    pub write_limiter: Limiter,
    /// Paces logins and registrations, by account and by client address.
    pub login_limiter: Limiter,
}

#[derive(Clone, Debug, Default)]
pub struct Settings {
    pub open_registration: bool,
    /// Proxies whose `X-Forwarded-For` is believed.
    pub trusted_proxies: Vec<IpAddr>,
}

impl Services {
    pub fn is_local(&self, user: &UserId) -> bool {
        user.server_name() == self.server_name
    }
}
