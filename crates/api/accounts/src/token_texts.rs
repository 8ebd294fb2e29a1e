//! The text of a registration token that admins can read back. It is stored under the founding
//! secret, so that no disk, backup or archive admits anyone.

use halyard_http::sign_on::opened_lasting_seal;
use halyard_protocol::accounts::RegistrationToken;

/// No token has a colon.
const SEALED: &str = "sealed:";
const PURPOSE: &str = "registration token";

/// As it is to be stored.
pub fn seal(text: String) -> String {
    format!("{SEALED}{}", opened_lasting_seal().close(PURPOSE, &text))
}

pub fn is_sealed(stored: &RegistrationToken) -> bool {
    stored.token.starts_with(SEALED)
}

pub fn open(stored: RegistrationToken) -> RegistrationToken {
    let sealed = stored.token.strip_prefix(SEALED);
    let token = sealed.and_then(|it| opened_lasting_seal().open(PURPOSE, it));
    RegistrationToken { token: token.unwrap_or(stored.token), ..stored }
}
