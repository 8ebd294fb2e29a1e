//! What an operator sees of accounts and does to them, and what they have uploaded.

use ruma::OwnedUserId;
use serde::{Deserialize, Serialize};

use super::Profile;
use crate::{
    files::Upload,
    listing::{Ranked, Window},
    request,
};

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
    pub suspended: bool,
    pub admin: bool,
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

/// A suspended account can read, look after its devices and leave, and says nothing to anyone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetSuspended {
    pub user: OwnedUserId,
    pub is_suspended: bool,
}
request!(Command SetSuspended by user -> () {
    fn ends_sessions(&self) -> bool {
        self.is_suspended
    }
});

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetAdmin {
    pub user: OwnedUserId,
    pub is_admin: bool,
}
request!(Command SetAdmin by user -> ());

/// In the order asked for. All must be on one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DescribeAccounts(pub Vec<OwnedUserId>);
request!(Query DescribeAccounts -> Vec<Option<AccountFacts>>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AccountFacts {
    pub user: OwnedUserId,
    pub profile: Profile,
    pub status: AccountStatus,
    pub is_suspended: bool,
    pub is_admin: bool,
    /// Formats 2 to 4 did not record it.
    pub created_ts: Option<u64>,
}

impl AccountFacts {
    pub fn is_locked(&self) -> bool {
        self.status == AccountStatus::Locked
    }

    pub fn is_deactivated(&self) -> bool {
        matches!(self.status, AccountStatus::Deactivated | AccountStatus::Erased)
    }
}

/// Whether the account is an admin, and neither locked nor suspended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MayAdminister {
    pub user: OwnedUserId,
}
request!(Query MayAdminister by user -> bool);

/// One partition's accounts that meet each condition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RankAccounts {
    /// Both are [folded](crate::finding::folded). A name is the id's local part, or the display name.
    pub in_name: String,
    pub in_id: String,
    pub is_admin: Option<bool>,
    pub is_locked: Option<bool>,
    pub is_deactivated: Option<bool>,
    pub order: AccountOrder,
    pub window: Window,
}
request!(Query RankAccounts -> Ranked<OwnedUserId> {
    fn is_long(&self) -> bool {
        true
    }
});

/// Named as in the admin API.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccountOrder {
    #[default]
    Name,
    Admin,
    Deactivated,
    Locked,
    Displayname,
    AvatarUrl,
    CreationTs,
}

/// As [`Deactivate`](super::Deactivate), with no password. Repeating it changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeactivateAsOperator {
    pub user: OwnedUserId,
    pub erases: bool,
}
request!(Command DeactivateAsOperator by user -> () {
    fn ends_sessions(&self) -> bool {
        true
    }
});

/// Lists the file as the account's, and adds to its total of uploads, unless that would pass `quota_bytes`.
/// An id that is listed already counts once, with the larger size.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountUpload {
    pub user: OwnedUserId,
    pub bytes: u64,
    pub quota_bytes: u64,
    pub upload: Upload,
    pub by: super::AskingSession,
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
    pub id: String,
    pub bytes: u64,
}
request!(Command RefundUpload by user -> ());

/// Adds to what the payer has lately stored, and says whether that is within its quota. A deposit
/// is added only if it fits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountBytes {
    pub payer: crate::Payer,
    /// Negative for what has been deleted.
    pub bytes: i64,
    /// Of the disks that take the bytes. If it is unknown, that of the store which counts will do.
    pub space: Option<Space>,
}
request!(Command CountBytes by payer -> bool {
    fn is_effect(_: &bool) -> bool {
        false
    }
});

/// Of a store's disk, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    pub spare: u64,
    pub taken: u64,
}

impl Space {
    /// What is spare, less a reserve for our own users' writes.
    pub fn open_to_others(self) -> u64 {
        /// A disk fills in steps of nearly this, which would pass over a smaller reserve.
        const STEP: u64 = 40 << 20;
        let size = self.spare + self.taken;
        let least = if size > 4 * STEP { STEP } else { 0 };
        self.spare.saturating_sub((size / 12).clamp(least, 256 << 20))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSpace;

impl halyard_wire::Message for GetSpace {
    const NAME: &'static str = "store.GetSpace";
    type Reply = Space;
}

/// Tells a worker whom [`CountBytes`] has refused, and by the disks of which partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OverQuota(pub crate::Payer, pub halyard_model::PartitionId);

impl halyard_wire::Message for OverQuota {
    const NAME: &'static str = "worker.OverQuota";
    type Reply = ();
}

/// Asks a worker whether it has seen one of the user's tokens come from that address.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsFamiliar {
    pub user: OwnedUserId,
    pub address: std::net::IpAddr,
}

impl halyard_wire::Message for IsFamiliar {
    const NAME: &'static str = "worker.IsFamiliar";
    type Reply = bool;
}

/// Whether the account exists, and is not deactivated, locked or suspended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MayAct {
    pub user: OwnedUserId,
}
request!(Query MayAct by user -> bool);
