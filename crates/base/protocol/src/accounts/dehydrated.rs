//! An account's dehydrated device (MSC3814), which collects room keys while no other is logged in.

use halyard_model::Json;
use ruma::{OwnedDeviceId, OwnedUserId};
use serde::{Deserialize, Serialize};

use super::{Login, UploadKeys};
use crate::{Owned, ordered, request};

/// Makes the device with its keys, and deletes the one that it replaces.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dehydrate {
    /// Its session has no token.
    pub login: Login,
    /// The device's private keys, which the client has encrypted.
    pub data: Json,
    pub keys: UploadKeys,
    pub by: super::AskingSession,
}
request!(Command Dehydrate -> () {
    const AWAITS_JOBS: bool = true;

    fn ends_sessions(&self) -> bool {
        true
    }
});

impl Owned for Dehydrate {
    fn owner(&self) -> &str {
        self.keys.user.as_str()
    }
}

/// Replies with the device that there was.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteDehydrated {
    pub user: OwnedUserId,
}
request!(Command DeleteDehydrated by user -> Option<OwnedDeviceId> {
    const AWAITS_JOBS: bool = true;

    fn ends_sessions(&self) -> bool {
        true
    }
});
ordered!(ByKey: Dehydrate, DeleteDehydrated);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadDehydrated {
    pub user: OwnedUserId,
}
request!(Query ReadDehydrated by user -> Option<(OwnedDeviceId, Json)>);
