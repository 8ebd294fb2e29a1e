//! Takes in what another server says about its users' devices.

use halyard_http::Services;
use halyard_model::{Error, Result};
use halyard_protocol::accounts::NoteRemoteKeys;
use ruma::{ServerName, UserId, api::federation::transactions::edu::Edu};

use crate::to_device;

/// Handles a to-device, device-list or signing-key EDU, and ignores any other kind.
///
/// It returns only once the effect is committed. An EDU that is refused is dropped, since sending
/// it again would not help. So after an error the transaction must fail, for `origin` to retry.
pub async fn receive_edu(services: &Services, origin: &ServerName, edu: Edu) -> Result<()> {
    match apply(services, origin, edu).await {
        Err(error) if error.is_refusal() => {
            tracing::debug!(%origin, %error, "dropped an EDU");
            Ok(())
        }
        outcome => outcome,
    }
}

async fn apply(services: &Services, origin: &ServerName, edu: Edu) -> Result<()> {
    let check_origin = |user: &UserId| {
        let own_user = user.server_name() == origin;
        own_user
            .then_some(())
            .ok_or_else(|| Error::forbidden("It speaks for another server's user"))
    };
    // We keep no copy of remote keys, so an update's content and its place in the stream don't matter.
    let user = match edu {
        Edu::DirectToDevice(batch) => {
            check_origin(&batch.sender)?;
            return to_device::deliver(services, batch).await;
        }
        Edu::DeviceListUpdate(update) => update.user_id,
        Edu::SigningKeyUpdate(update) => update.user_id,
        _ => return Ok(()),
    };
    check_origin(&user)?;
    services.cluster.write(NoteRemoteKeys { user }).await
}
