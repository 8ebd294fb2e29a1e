//! What users keep on the server for themselves, and what they send to each other's devices.

use halyard_model::{AccountData, Json};
use ruma::{OwnedDeviceId, OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::request;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetAccountData {
    pub user: OwnedUserId,
    pub data: AccountData,
}
request!(Command SetAccountData by user -> ());

/// Sets the data only if it still reads `expected`. Otherwise the reply has what it reads now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SwapAccountData {
    pub user: OwnedUserId,
    pub data: AccountData,
    pub expected: Option<Json>,
}
request!(Command SwapAccountData by user -> Result<(), Option<Json>> {
    const AWAITS_JOBS: bool = true;

    fn is_effect(reply: &Self::Reply) -> bool {
        reply.is_ok()
    }
});

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetAccountData {
    pub user: OwnedUserId,
    pub room: Option<OwnedRoomId>,
    pub kind: String,
}
request!(Query GetAccountData by user -> Option<Json>);

/// Replies with the filter's id. The same filter always gets the same id.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreFilter {
    pub user: OwnedUserId,
    pub filter: Json,
}
request!(Command StoreFilter by user -> String);

/// Adds messages to one user's inboxes, in order. Those for devices that don't exist are dropped.
///
/// Replies with how many of the deliveries it finished, which is fewer than all only if they would
/// make a large commit. The caller sends the rest again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeliverToDevice {
    pub user: OwnedUserId,
    pub deliveries: Vec<Delivery>,
}
request!(Command DeliverToDevice by user -> usize);

/// What one request or EDU has for one user.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delivery {
    /// A hash of the sender and their transaction or message id. A repeat has no effect.
    pub id: u128,
    /// Whole events, each for one device, or for all of them if it names none.
    pub messages: Vec<(Option<OwnedDeviceId>, Json)>,
}
