//! Establishes who sent a message, mostly without the fence.

use halyard_budget::Principal;
use halyard_model::{AccessToken, Error, Result};
use halyard_protocol::{Command, licences::Voucher};
use halyard_worker::Device;
use ruma::{RoomId, api::client::message::send_message_event::v3::Request};

use crate::{ApiResult, Client, Extract, Incoming, Services};

/// A [`Client`] whose token is known to be good only once its [`Proof`] has been accepted.
pub struct Speaker(pub Client<Request>, pub Proof);

/// Absent if the request has passed the fence.
#[must_use]
pub struct Proof(Option<(Voucher, AccessToken)>);

impl Extract for Speaker {
    type Request = Request;

    async fn extract(services: &Services, incoming: Incoming) -> ApiResult<Self> {
        let Ok(token) = incoming.access_token() else {
            return Ok(Self(Box::pin(Client::of_bridge(services, incoming)).await?, Proof(None)));
        };
        incoming.admit::<Request>(Principal::named(token.hash)).await?;
        let room = incoming.path_args.first().and_then(|room| <&RoomId>::try_from(&**room).ok());
        let vouched = room.and_then(|room| services.worker.vouch(&token, room));
        let Some((device, voucher)) = vouched else {
            metrics::counter!("halyard_messages_fenced_total").increment(1);
            let device = services.worker.authenticate(token).await?;
            let client: Client<Request> = Client::of(services, device, incoming).await?;
            services.worker.expect_messages(client.user.clone(), client.body.room_id.clone());
            return Ok(Self(client, Proof(None)));
        };
        match Client::of(services, device, incoming).await {
            Ok(client) => Ok(Self(client, Proof(Some((voucher, token))))),
            // A dead token gets 401, whatever else is wrong.
            Err(error) => Err(services.worker.authenticate(token).await.err().unwrap_or(error))?,
        }
    }
}

impl Proof {
    /// For a request that is not sent to its room now.
    pub async fn check(self, services: &Services) -> Result<()> {
        let Some((_, token)) = self.0 else { return Ok(()) };
        check_fenced(services, token).await
    }

    /// `command` must be for the room that the request named.
    pub async fn write<C: Command>(self, services: &Services, command: C) -> Result<C::Reply> {
        let Some((voucher, token)) = self.0 else { return services.cluster.write(command).await };
        services
            .cluster
            .write_vouched(command, voucher, async || check_fenced(services, token).await)
            .await
    }
}

async fn check_fenced(services: &Services, token: AccessToken) -> Result<()> {
    let Device { is_suspended, .. } = services.worker.authenticate(token).await?;
    if is_suspended { Err(Error::suspended()) } else { Ok(()) }
}
