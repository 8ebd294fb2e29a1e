//! Accounts, their passwords, profiles and devices, and the tokens that allow registration.

use halyard_model::{Error, Life, Position, Session};
use ruma::{OwnedDeviceId, OwnedUserId, UserId};
use serde::{Deserialize, Serialize};

use crate::{At, request};

/// Refused with `M_USER_IN_USE` if the name was ever taken.
#[derive(Clone, Serialize, Deserialize)]
pub struct CreateAccount {
    pub user: OwnedUserId,
    pub password_hash: Option<String>,
    pub login: Option<Login>,
}
request!(Command CreateAccount by user -> ());

pub fn name_in_use(user: &UserId) -> Error {
    Error::refused(400, "M_USER_IN_USE", format!("{user} is taken"))
}

/// As [`CreateAccount`], but succeeds without a change if the account already has this password
/// hash and these sessions, and is locked, deactivated or erased if it is to be.
#[derive(Clone, Serialize, Deserialize)]
pub struct ImportAccount {
    pub user: OwnedUserId,
    pub password_hash: Option<String>,
    pub logins: Vec<Login>,
    pub status: super::AccountStatus,
}
request!(Import ImportAccount by user);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Login {
    pub session: Session,
    /// Ignored if the device exists.
    pub display_name: Option<String>,
    pub ts: u64,
    /// As the session's token has it.
    pub life: Life,
}

/// `None` if there is no such device.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLife {
    pub user: OwnedUserId,
    pub device: OwnedDeviceId,
}
request!(Query ReadLife by user -> Option<Life>);

/// `None` if there is no such account.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadCredentials {
    pub user: OwnedUserId,
}
request!(Query ReadCredentials by user -> Option<Credentials>);

#[derive(Clone, Serialize, Deserialize)]
pub struct Credentials {
    pub password_hash: Option<String>,
    pub deactivated: bool,
}

/// The hash that a password was checked against. Checking takes a while, so a command that
/// carries this is refused if the password has changed since. It is empty for an account without
/// a password, whose owner has logged in another way.
#[derive(Clone, Serialize, Deserialize)]
pub struct CheckedPassword(pub String);

impl CheckedPassword {
    /// For someone whom a provider or the directory has vouched for. It is also refused once the
    /// account's [backing](crate::backing) has ended more than so many times.
    pub fn backed(hash: &str, ends: u32) -> Self {
        Self(format!("{hash}\n{ends}"))
    }

    pub fn has_password(&self) -> bool {
        self.0.lines().next().is_some_and(|hash| !hash.is_empty())
    }
}

/// The session that asks for a command, which is refused once that has ended. It ends each command whose
/// effect would otherwise outlast a logout of all devices. A bridge has none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AskingSession(pub halyard_model::Added<halyard_model::Session, 8>);

impl AskingSession {
    /// It is sent at any format, since an end of access must not wait. It is never stored, and the
    /// release before passes over what follows a command's last field.
    pub fn new(device: OwnedDeviceId, token_hash: [u8; 32]) -> Self {
        let session = halyard_model::Session { device, token_hash };
        Self(halyard_model::Added::if_allowed(halyard_model::Format::NEWEST, session))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct StartSession {
    pub user: OwnedUserId,
    pub checked: CheckedPassword,
    pub login: Login,
}
request!(Command StartSession by user -> ());

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Devices {
    These(Vec<OwnedDeviceId>),
    All,
    AllBut(OwnedDeviceId),
}

/// Ends the devices' sessions and deletes their keys and inboxes.
#[derive(Clone, Serialize, Deserialize)]
pub struct DeleteDevices {
    pub user: OwnedUserId,
    /// `None` for a logout.
    pub checked: Option<CheckedPassword>,
    pub devices: Devices,
}
request!(Command DeleteDevices by user -> () {
    const AWAITS_JOBS: bool = true;

    fn ends_sessions(&self) -> bool {
        true
    }
});

#[derive(Clone, Serialize, Deserialize)]
pub struct SetPassword {
    pub user: OwnedUserId,
    /// `None` for an operator.
    pub checked: Option<CheckedPassword>,
    pub password_hash: String,
    pub log_out: Devices,
}
request!(Command SetPassword by user -> () {
    const AWAITS_JOBS: bool = true;

    fn ends_sessions(&self) -> bool {
        true
    }
});

/// Deletes the account's devices and profile, and makes it leave its rooms. The name stays taken.
#[derive(Clone, Serialize, Deserialize)]
pub struct Deactivate {
    pub user: OwnedUserId,
    pub checked: CheckedPassword,
    /// Also deletes its private data, and has its rooms [erase it](crate::erased_users).
    pub erases: bool,
}
request!(Command Deactivate by user -> () {
    const AWAITS_JOBS: bool = true;

    fn ends_sessions(&self) -> bool {
        true
    }
});

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDevices {
    pub user: OwnedUserId,
}
request!(Query ListDevices by user -> Vec<DeviceInfo>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceInfo {
    pub device: OwnedDeviceId,
    pub display_name: Option<String>,
    pub last_login_ts: u64,
}

/// A worker's occasional note of when it last saw a device.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteUse {
    pub user: OwnedUserId,
    pub device: OwnedDeviceId,
    pub ms: u64,
}
request!(Command NoteUse by user -> ());
crate::ordered!(ByState: NoteUse);

/// Each device's latest [`NoteUse`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListUses {
    pub user: OwnedUserId,
}
request!(Query ListUses by user -> Vec<(OwnedDeviceId, u64)>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenameDevice {
    pub user: OwnedUserId,
    pub device: OwnedDeviceId,
    /// `None` keeps the name.
    pub display_name: Option<String>,
}
request!(Command RenameDevice by user -> () {
    const AWAITS_JOBS: bool = true;
});

/// `None` if there is no such account.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadProfile {
    pub user: OwnedUserId,
}
request!(Query ReadProfile by user -> Option<Profile>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    pub displayname: Option<String>,
    pub avatar_url: Option<String>,
}

/// For each user in turn, what their rooms should show. All must be on one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLikenesses {
    pub users: Vec<OwnedUserId>,
}
request!(Query ReadLikenesses -> Vec<Option<Likeness>>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Likeness {
    Profile(At<Profile>),
    Deactivated { erased: Option<Position> },
}

/// The change reaches each joined room afterwards, as a new member event.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetProfile {
    pub user: OwnedUserId,
    pub field: ProfileField,
}
request!(Command SetProfile by user -> ());

/// Changes nothing but the profile's stamp, so that no [`SetProfile`] with an earlier one lands after it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StampProfile {
    pub user: OwnedUserId,
}
request!(Command StampProfile by user -> ());

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ProfileField {
    DisplayName(Option<String>),
    AvatarUrl(Option<String>),
}

/// As the admin API shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegistrationToken {
    /// Of one that `halyard admin` made, only the hash is stored, which then stands here.
    pub token: String,
    pub uses_allowed: Option<u32>,
    pub completed: u32,
    pub expiry_time: Option<u64>,
}

/// A token's owner is its hash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateRegistrationToken {
    pub token_hash: String,
    pub token: RegistrationToken,
    /// Otherwise it is refused if the token exists.
    pub replaces: bool,
}
request!(Command CreateRegistrationToken by token_hash -> ());

/// The outer `None` keeps a limit, and the inner one lifts it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LimitRegistrationToken {
    pub token_hash: String,
    pub uses_allowed: Option<Option<u32>>,
    pub expiry_time: Option<Option<u64>>,
}
request!(Command LimitRegistrationToken by token_hash -> Option<RegistrationToken>);

/// Replaces the stored text of a token, if it exists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SealRegistrationToken {
    pub token_hash: String,
    pub sealed: String,
}
request!(Command SealRegistrationToken by token_hash -> ());
crate::ordered!(ByState: SealRegistrationToken);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteRegistrationToken {
    pub token_hash: String,
}
request!(Command DeleteRegistrationToken by token_hash -> ());

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRegistrationToken {
    pub token_hash: String,
}
request!(Query ReadRegistrationToken by token_hash -> Option<RegistrationToken>);

/// One partition's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListRegistrationTokens;
request!(Query ListRegistrationTokens in Bulk -> Vec<RegistrationToken>);

/// Replies whether the token admits `user`. Spending it twice on one user costs one use.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SpendRegistrationToken {
    pub token_hash: String,
    pub user: OwnedUserId,
    pub now_ts: u64,
}
request!(Command SpendRegistrationToken by token_hash -> bool);

/// Takes back one [`SpendRegistrationToken`] that admitted `user` and made no account.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefundRegistrationToken {
    pub token_hash: String,
    pub user: OwnedUserId,
}
request!(Command RefundRegistrationToken by token_hash -> ());

/// Whether one partition holds a usable token: this one, or any if none is named.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindRegistrationToken {
    pub token_hash: Option<String>,
    pub now_ts: u64,
}
request!(Query FindRegistrationToken -> bool);

/// Whether one of the token's uses has been spent on this name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsAdmitted {
    pub token_hash: String,
    pub user: OwnedUserId,
}
request!(Query IsAdmitted by token_hash -> bool);
