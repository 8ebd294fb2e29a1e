//! What a request claims of the node, once its sender is known.

use std::any::TypeId;

use halyard_budget::{Access, Claim, Party, overloaded, work_of};
use halyard_model::Result;
use http::Method;
use ruma::api::{
    IncomingRequest,
    client::{read_marker::set_read_marker, receipt::create_receipt, typing::create_typing_event},
};

use crate::{Connection, Incoming, Limiter};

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
    /// Waits for the request's turn. A write also counts against `rate`, by its size.
    pub(crate) async fn admit<R: IncomingRequest + 'static>(
        &self,
        sender: &str,
        rate: Option<&Limiter>,
    ) -> Result<()> {
        if self.is_repeat {
            return Ok(());
        }
        let work = work_of(self.parsed_bytes);
        let access = if R::METHOD == Method::GET { Access::Read } else { Access::Write };
        if let (Access::Write, Some(rate)) = (access, rate) {
            rate.check_many(sender, work / WORK_PER_REQUEST)?;
        }
        let claim = Claim { party: Party::named(sender), work, gives_way: is_signal::<R>() };
        let has_waited = halyard_budget::admit(claim, access).await?;
        let connection = self.request.extensions().get::<Connection>();
        if has_waited && connection.is_some_and(|connection| connection.has_ended()) {
            return Err(overloaded());
        }
        Ok(())
    }
}
