//! After a restore, any free name may be that of a lost account, whose rooms on other servers would
//! let in whoever took it. So names are *closed* until the operator reopens them.

use halyard_model::Error;
use ruma::UserId;
use serde::{Deserialize, Serialize};

use super::CreateAccount;
use crate::{Owned, PARTITION_ITSELF, ordered, request};

pub fn name_is_closed(user: &UserId) -> Error {
    let message = format!(
        "{user} may be somebody's. This server was restored from a backup, and gives out no name \
         until its operator runs `halyard admin reopen-names`"
    );
    Error::forbidden(message)
}

/// For a name that is known to go to its owner. It is sent only after [`name_is_closed`].
#[derive(Clone, Serialize, Deserialize)]
pub struct CreateForOwner(pub CreateAccount);
request!(Command CreateForOwner -> ());
ordered!(Adds: CreateForOwner);

impl Owned for CreateForOwner {
    fn owner(&self) -> &str {
        self.0.owner()
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ReopenNames;
request!(Command ReopenNames -> ());
ordered!(ByState: ReopenNames);

impl Owned for ReopenNames {
    fn owner(&self) -> &str {
        PARTITION_ITSELF
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct AreNamesClosed;
request!(Query AreNamesClosed -> bool);
