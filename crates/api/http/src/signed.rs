//! Requests that another homeserver has signed.

use std::borrow::Cow;

use halyard_budget::{Class, Principal};
use halyard_identity::defused;
use halyard_model::Result;
use ruma::{OwnedServerName, api::IncomingRequest};

use crate::{ApiResult, Extract, Incoming, Services};

pub struct Signed<R> {
    pub origin: OwnedServerName,
    pub body: R,
}

/// Its server was admitted as far as this worker has read the log. A worker that has been cut off or
/// frozen may not have heard of a denial, so until it is [confirmed](Self::confirm) only a write with a
/// [voucher](halyard_worker::Worker::vouch_for_policy) may follow from it.
pub struct Unconfirmed<R>(pub Signed<R>);

impl<R> Unconfirmed<R> {
    pub async fn confirm(self, services: &Services) -> Result<Signed<R>> {
        services.worker.pass_fence().await?;
        services.peers.admit(&self.0.origin).await?;
        Ok(self.0)
    }
}

impl<R: IncomingRequest + Send + 'static> Extract for Signed<R> {
    type Request = R;
    const BODY_LIMIT: usize = Unconfirmed::<R>::BODY_LIMIT;

    async fn extract(services: &Services, incoming: Incoming) -> ApiResult<Self> {
        Ok(Unconfirmed::extract(services, incoming).await?.confirm(services).await?)
    }
}

impl<R: IncomingRequest + Send + 'static> Extract for Unconfirmed<R> {
    type Request = R;
    /// A full transaction: 50 PDUs and 100 EDUs of 64 KiB each.
    const BODY_LIMIT: usize = 10 << 20;

    async fn extract(services: &Services, mut incoming: Incoming) -> ApiResult<Self> {
        let verify = || services.peers.verify_request(&incoming.request);
        let origin = match verify().await {
            // This worker may not have heard that the denial has ended.
            Err(halyard_model::Error::Refused { status: 403, .. }) => {
                services.worker.pass_fence().await?;
                verify().await?
            }
            verified => verified?,
        };
        // Only now, or anyone could spend another server's allowance.
        services.server_limiter.check(origin.as_str())?;
        services.quotas.admit_server(&services.cluster, &origin, &incoming)?;
        incoming.admit_as(Class::External, Principal::named(&origin)).await?;
        incoming.take_share(origin.as_str(), None).await?;
        if let Cow::Owned(renamed) = defused(incoming.request.body()) {
            *incoming.request.body_mut() = renamed.into();
        }
        Ok(Self(Signed { origin, body: incoming.decode()? }))
    }
}
