//! The key documents of other servers, which we repeat as a notary.

use halyard_model::Json;
use ruma::OwnedServerName;
use serde::{Deserialize, Serialize};

use crate::request;

/// What a server itself gave us at `/_matrix/key/v2/server`. Part of the disk format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyDocument {
    pub signed: Json,
    pub valid_until_ms: u64,
    /// The ids in its `verify_keys`.
    pub current: Vec<String>,
    /// The ids in its `old_verify_keys`.
    pub old: Vec<String>,
}

impl KeyDocument {
    pub fn lists(&self, key: &str) -> bool {
        self.current.iter().chain(&self.old).any(|id| id == key)
    }
}

/// Keeps a document, in place of each earlier one whose keys it lists too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SaveKeyDocument {
    pub server: OwnedServerName,
    pub document: KeyDocument,
}
request!(Command SaveKeyDocument by server -> () {
    fn is_effect(_: &()) -> bool {
        false
    }
});

/// Newest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadKeyDocuments {
    pub server: OwnedServerName,
}
request!(Query ReadKeyDocuments by server -> Vec<KeyDocument>);
