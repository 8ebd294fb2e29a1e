//! A person's new account, and the rooms that the operator has every newcomer join.

use halyard_model::Format;
use ruma::{OwnedRoomOrAliasId, UserId};
use serde::{Deserialize, Serialize};

use super::CreateAccount;
use crate::{Owned, ordered, request, sign_on::CreateAccountFor};

#[derive(Clone, Serialize, Deserialize)]
pub enum NewAccount {
    Own(CreateAccount),
    ForProvider(CreateAccountFor),
    /// See [`CreateForOwner`](super::CreateForOwner).
    ForOwner(CreateAccount),
}

impl NewAccount {
    pub const FOR_OWNER_SINCE: Format = Format(8);

    pub fn user(&self) -> &UserId {
        let (Self::Own(CreateAccount { user, .. })
        | Self::ForOwner(CreateAccount { user, .. })
        | Self::ForProvider(CreateAccountFor { user, .. })) = self;
        user
    }

    /// The format from which a [`CreateNewcomer`] may hold it.
    pub fn since(&self) -> Format {
        match self {
            Self::Own(_) | Self::ForProvider(_) => Format::OLDEST_WRITTEN,
            Self::ForOwner(_) => Self::FOR_OWNER_SINCE,
        }
    }
}

/// The account's commit leaves a job for each room, so no crash and no room that is down loses a join.
#[derive(Clone, Serialize, Deserialize)]
pub struct CreateNewcomer {
    pub account: NewAccount,
    /// An alias must be one of ours.
    pub rooms: Vec<OwnedRoomOrAliasId>,
}
request!(Command CreateNewcomer -> ());
ordered!(Adds: CreateNewcomer);

impl Owned for CreateNewcomer {
    fn owner(&self) -> &str {
        self.account.user().as_str()
    }
}
