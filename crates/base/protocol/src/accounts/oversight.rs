//! What an operator sees of accounts and does to them, and what they have uploaded.

use ruma::OwnedUserId;
use serde::{Deserialize, Serialize};

use crate::request;

/// The next few of one partition's accounts, in order. The list ends with an empty reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListAccounts {
    pub after: Option<OwnedUserId>,
}
request!(Query ListAccounts -> Vec<ListedAccount> {
    fn is_long(&self) -> bool {
        true
    }
});

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedAccount {
    pub user: OwnedUserId,
    pub status: AccountStatus,
    pub devices: usize,
    pub uploaded_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum AccountStatus {
    #[default]
    Active,
    Locked,
    Deactivated,
    /// Deactivated, and [erased](crate::erased_users).
    Erased,
}

/// A locked account keeps its sessions and rooms, and can only log out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetLocked {
    pub user: OwnedUserId,
    pub is_locked: bool,
}
request!(Command SetLocked by user -> () {
    fn ends_sessions(&self) -> bool {
        self.is_locked
    }
});

/// As [`Deactivate`](super::Deactivate), with no password. Repeating it changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeactivateAsOperator {
    pub user: OwnedUserId,
}
request!(Command DeactivateAsOperator by user -> () {
    fn ends_sessions(&self) -> bool {
        true
    }
});

/// Adds to the account's total of uploads, unless that would pass `quota_bytes`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountUpload {
    pub user: OwnedUserId,
    pub bytes: u64,
    pub quota_bytes: u64,
}
request!(Command CountUpload by user -> ());

/// Whether any of one partition's accounts has stored a file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HasUploads;
request!(Query HasUploads -> bool {
    fn is_long(&self) -> bool {
        true
    }
});

/// Takes back a [`CountUpload`] whose file could not be stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefundUpload {
    pub user: OwnedUserId,
    pub bytes: u64,
}
request!(Command RefundUpload by user -> ());

/// Adds to what the account has lately written, and says whether that is within its quota.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountWrites {
    pub user: OwnedUserId,
    pub bytes: u32,
}
request!(Command CountWrites by user -> bool);

/// Whether the account exists, and is neither deactivated nor locked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MayAct {
    pub user: OwnedUserId,
}
request!(Query MayAct by user -> bool);
