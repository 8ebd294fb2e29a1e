//! An account's *backing* is the word of the provider or directory through which it last logged in.
//!
//! Workers keep asking whether that still holds. When it ends, all the account's sessions expire. Its
//! devices keep their keys, so a mistake at the provider costs only a login.

use ruma::OwnedUserId;
use serde::{Deserialize, Serialize};

use crate::{accounts::CheckedPassword, ordered, request, sign_on::ExternalId};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Backing {
    pub id: ExternalId,
    pub inquiry: Inquiry,
    /// When to ask next.
    pub due_ts: u64,
}

/// How to learn that someone has been removed.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub enum Inquiry {
    #[default]
    Impossible,
    Directory,
    /// By using its refresh token, which is sealed for that provider.
    Provider {
        token: String,
        /// Otherwise it may end with a browser's session there.
        surely_lasts: bool,
    },
}

impl Inquiry {
    /// A login that brings a worse way to ask about the same person leaves it as a spare.
    pub fn worth(&self) -> u8 {
        match self {
            Self::Impossible => 0,
            Self::Provider { surely_lasts: false, .. } => 1,
            Self::Provider { surely_lasts: true, .. } | Self::Directory => 2,
        }
    }
}

/// For a login.
#[derive(Clone, Serialize, Deserialize)]
pub struct NoteBacking {
    pub user: OwnedUserId,
    pub backing: Backing,
    /// It replaces no other, and the reply is as of the account's creation.
    pub is_first: bool,
}
request!(Command NoteBacking by user -> CheckedPassword);

/// Does nothing, and says so, unless the backing is as expected.
#[derive(Clone, Serialize, Deserialize)]
pub struct SwapBacking {
    pub user: OwnedUserId,
    pub expected: Option<Backing>,
    /// `None` ends it.
    pub next: Option<Backing>,
}
request!(Command SwapBacking by user -> bool {
    fn ends_sessions(&self) -> bool {
        self.next.is_none()
    }
});

/// For when an operator takes a link away.
#[derive(Clone, Serialize, Deserialize)]
pub struct EndBacking {
    pub user: OwnedUserId,
}
request!(Command EndBacking by user -> () {
    fn ends_sessions(&self) -> bool {
        true
    }
});

/// Does nothing if `id` leads to another account.
#[derive(Clone, Serialize, Deserialize)]
pub struct RemoveLink {
    pub id: ExternalId,
    pub user: OwnedUserId,
}
request!(Command RemoveLink by id -> ());

ordered!(ByKey: EndBacking, RemoveLink);
ordered!(ByState: NoteBacking, SwapBacking);

/// Looks at a partition's next accounts.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListBacked {
    pub after: Option<OwnedUserId>,
}
request!(Query ListBacked -> Backed);

#[derive(Clone, Serialize, Deserialize)]
pub struct Backed {
    /// Those with a backing, or with an open session and no password.
    pub accounts: Vec<(OwnedUserId, Option<Backing>)>,
    /// The last that was looked at, if more may follow.
    pub next: Option<OwnedUserId>,
}
