//! Why a request failed, in the terms that a client is told.

use ruma::RoomVersionId;
use serde::{Deserialize, Serialize};

const MOVED: &str = "ORG_HALYARD_MOVED";

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The request is wrong or not allowed. It had no effect, and a retry would fare no better.
    #[error("{code}: {message}")]
    Refused { status: u16, code: String, message: String },
    /// No answer can be given yet. A write may or may not have taken effect.
    #[error("unavailable: {0}")]
    Unavailable(String),
    /// A queue is full or a rate limit was reached. The request had no effect.
    #[error("too many requests; retry in {retry_after_ms} ms")]
    Overloaded { retry_after_ms: u64 },
    /// A refusal of a room that has this version, which one of two servers does not support.
    #[error("Both servers must support room version {0}")]
    IncompatibleVersion(RoomVersionId),
}

impl Error {
    pub fn refused(status: u16, code: &str, message: impl ToString) -> Self {
        Self::Refused { status, code: code.to_owned(), message: message.to_string() }
    }

    pub fn forbidden(message: impl ToString) -> Self {
        Self::refused(403, "M_FORBIDDEN", message)
    }

    pub fn locked() -> Self {
        Self::refused(401, "M_USER_LOCKED", "The server's operator has locked this account")
    }

    pub fn suspended() -> Self {
        Self::refused(403, "M_USER_SUSPENDED", "The server's operator has suspended this account")
    }

    /// Whether the client is to keep its encryption keys, which it deletes on any other 401.
    /// <https://spec.matrix.org/latest/client-server-api/#soft-logout>
    pub fn is_soft_logout(&self) -> bool {
        matches!(self, Self::Refused { status: 401, .. })
            && [Self::locked(), crate::AccessToken::foreign(), crate::AccessToken::expired()]
                .contains(self)
    }

    /// From a partition that has been split, for a command whose owner it no longer has. No earlier
    /// attempt can take effect there from now on, and the child remembers any that has.
    pub fn moved() -> Self {
        Self::refused(503, MOVED, "The owner has moved to another partition")
    }

    pub fn is_moved(&self) -> bool {
        matches!(self, Self::Refused { code, .. } if code == MOVED)
    }

    pub fn not_found(message: impl ToString) -> Self {
        Self::refused(404, "M_NOT_FOUND", message)
    }

    pub fn invalid_param(message: impl ToString) -> Self {
        Self::refused(400, "M_INVALID_PARAM", message)
    }

    pub fn bad_json(message: impl ToString) -> Self {
        Self::refused(400, "M_BAD_JSON", message)
    }

    pub fn too_large(message: impl ToString) -> Self {
        Self::refused(413, "M_TOO_LARGE", message)
    }

    pub fn unavailable(cause: impl ToString) -> Self {
        Self::Unavailable(cause.to_string())
    }

    /// For a request that may have taken effect in part, and so must not be called `Overloaded`.
    pub fn in_doubt(self) -> Self {
        match self {
            Self::Overloaded { .. } => Self::unavailable(self),
            error => error,
        }
    }

    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Refused { .. } | Self::IncompatibleVersion(_))
    }
}
