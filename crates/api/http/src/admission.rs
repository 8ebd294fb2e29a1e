//! What a request claims of the node.

use std::any::TypeId;

use halyard_budget::{Access, Claim, Class, Principal, overloaded, work_of};
use halyard_model::Result;
use http::Method;
use ruma::api::client::{
    read_marker::set_read_marker, receipt::create_receipt, typing::create_typing_event,
};

use crate::{Connection, Incoming, Limiter, shortcuts::is_frequent};

/// Even the longest message counts against its sender's rate as only a few requests.
const WORK_PER_REQUEST: u32 = 4;

/// The next one makes up for one that was refused.
pub(crate) fn is_signal<R: 'static>() -> bool {
    let signals = [
        TypeId::of::<create_typing_event::v3::Request>(),
        TypeId::of::<create_receipt::v3::Request>(),
        TypeId::of::<set_read_marker::v3::Request>(),
    ];
    signals.contains(&TypeId::of::<R>())
}

impl Incoming {
    /// Waits to be let in at the node's gate.
    pub(crate) async fn admit<R: 'static>(&self, principal: Principal) -> Result<()> {
        if self.needs_room::<R>() {
            halyard_budget::check_room(self.class::<R>())?;
        }
        self.admit_as(self.class::<R>(), principal).await
    }

    /// Waits until the cluster has room for it.
    pub(crate) async fn take_room<R: 'static>(&self, sender: &str) -> Result<()> {
        if !self.needs_room::<R>() {
            return Ok(());
        }
        let (sender, class) = (Principal::named(sender), self.class::<R>());
        self.unless_abandoned(halyard_budget::take_room(sender, class).await?)
    }

    /// Logins, keys and state are few, and much else waits for them.
    fn needs_room<R: 'static>(&self) -> bool {
        is_frequent::<R>() && !self.is_repeat
    }

    fn class<R: 'static>(&self) -> Class {
        match self.access() {
            Access::Read => Class::Read,
            Access::Write if is_signal::<R>() => Class::Signal,
            Access::Write => Class::Write,
        }
    }

    pub(crate) async fn admit_as(&self, class: Class, principal: Principal) -> Result<()> {
        if self.is_repeat {
            return Ok(());
        }
        let claim = Claim { principal, class, work: work_of(self.parsed_bytes) };
        self.unless_abandoned(halyard_budget::admit(claim).await?)
    }

    /// Waits until its sender's share has room. A write also counts against `rate`, by its size.
    pub(crate) async fn take_share(&self, sender: &str, rate: Option<&Limiter>) -> Result<()> {
        if self.is_repeat {
            return Ok(());
        }
        let access = self.access();
        if let Some(rate) = rate.filter(|_| matches!(access, Access::Write)) {
            rate.check_many(sender, work_of(self.parsed_bytes) / WORK_PER_REQUEST)?;
        }
        self.unless_abandoned(halyard_budget::take_share(Principal::named(sender), access).await?)
    }

    pub(crate) fn access(&self) -> Access {
        let is_read = matches!(*self.request.method(), Method::GET | Method::HEAD);
        if is_read { Access::Read } else { Access::Write }
    }

    fn unless_abandoned(&self, has_waited: bool) -> Result<()> {
        match has_waited && self.connection.is_some_and(Connection::has_ended) {
            true => Err(overloaded()),
            false => Ok(()),
        }
    }
}
