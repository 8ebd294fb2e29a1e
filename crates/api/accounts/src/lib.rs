//! The endpoints about accounts: logging in, devices, encryption keys, private data, profiles and
//! aliases, for our clients and for other homeservers.
//!
//! Handlers check who may ask and translate. Whatever must be atomic is one command, decided by
//! the account's partition.

mod account_data;
mod address_logins;
pub mod addresses;
pub mod admin;
mod aliases;
mod backup;
mod bridges;
mod cross_signing;
mod dehydrated;
mod devices;
mod edus;
pub mod external;
pub mod import;
mod key_claims;
mod key_queries;
pub mod mailed;
mod password_changes;
mod passwords;
mod profiles;
pub mod proofs;
mod push_rules;
mod reauthentication;
pub mod refreshing;
mod registration;
mod remote;
mod sessions;
mod switched_off;
mod to_device;
pub mod token_texts;
pub mod unanswered;

pub use aliases::{claim_alias, moderates, resolve_alias, resolve_or_provide_alias};
pub use devices::{check_name as check_device_name, with_last_use as devices_with_last_use};
pub use edus::receive_edus;
use futures::{StreamExt, TryStreamExt, stream};
use halyard_http::{Routes, Services};
use halyard_model::{Error, Result};
use halyard_protocol::Command;
pub use passwords::{hash as hash_password, peppered};
pub use profiles::{checked as checked_profile_field, of_invitee as profile_of_invitee};
pub use reauthentication::require_password;
pub use registration::{
    check_registration_possible, create_person, free_user_id, has_ever_joined, sign_up,
    token_hash as registration_token_hash,
};
pub use remote::ask as ask_server;
use ruma::UserId;
pub use sessions::{Warrant, prove_by_password, start_session};

/// How many commands one request may have under way at once.
const FAN_OUT: usize = 256;

pub fn routes() -> Routes {
    [
        account_data::routes(),
        aliases::routes(),
        backup::routes(),
        bridges::routes(),
        cross_signing::routes(),
        dehydrated::routes(),
        devices::routes(),
        key_claims::routes(),
        key_queries::routes(),
        password_changes::routes(),
        profiles::routes(),
        push_rules::routes(),
        refreshing::routes(),
        registration::routes(),
        sessions::routes(),
        switched_off::routes(),
        to_device::routes(),
    ]
    .into_iter()
    .fold(Routes::new(), Routes::merge)
}

/// For the endpoints whose path repeats the caller's id.
fn check_own(caller: &UserId, named: &UserId) -> Result<()> {
    if caller == named {
        Ok(())
    } else {
        Err(Error::forbidden("You can only do this for your own account"))
    }
}

/// The replies, in the order of the commands.
async fn write_all<C: Command>(services: &Services, commands: Vec<C>) -> Result<Vec<C::Reply>> {
    let writes: Vec<_> = commands.into_iter().map(|each| services.cluster.write(each)).collect();
    stream::iter(writes).buffered(FAN_OUT).try_collect().await
}
