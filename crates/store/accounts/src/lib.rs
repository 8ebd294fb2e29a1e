//! Accounts as a partition keeps them: sessions, keys, inboxes, private data and profiles. Room
//! aliases, registration tokens, reports, marks on files, the policy on servers and the watch over room
//! upgrades are here too.
//!
//! An account's commands are decided in turn, and each is one commit. That alone is why a one-time
//! key goes out once and to-device messages keep their order. What must also reach the account's
//! rooms, which other partitions keep, goes through the durable jobs in `announcements`.
//!
//! Every query is answered as of its horizon.

mod absences;
mod account_data;
mod accounts;
mod aliases;
mod amending;
mod announcements;
mod backing;
mod backup;
mod copies;
mod cross_signing;
mod default_rooms;
mod dehydrated;
mod delayed;
mod device_keys;
mod devices;
mod discarded_keys;
mod email;
mod erasing;
mod everyone;
mod files;
mod for_bridges;
mod inbox;
mod introductions;
mod last_uses;
mod migrations;
mod moving;
mod newcomers;
mod operating;
mod oversight;
mod passes;
mod pre_keys;
mod profile_fields;
mod profile_sync;
mod push_cursors;
mod pushers;
mod quota;
mod registration_tokens;
mod reports;
mod reset_mails;
mod retelling;
mod room_settings;
mod server_policy;
mod sign_on;
mod signed;
mod tables;
mod unanswered;
mod upgrades;
mod watches;
mod whereabouts;

pub use aliases::delete_all as delete_aliases;
pub use amending::{amend, end_bridged_sessions};
pub use announcements::{AnnounceKeys, AnnounceProfile, LeaveRooms};
pub use default_rooms::join as join_default_room;
pub use discarded_keys::DeleteDiscardedKeys;
pub use files::amend as amend_files;
pub use for_bridges::{
    all_aliases, has_token, key_counts, room_and_maker, to_device_message, users_after,
    waiting_mail,
};
use halyard_model::{Error, Result};
use halyard_partition::Builder;
pub use introductions::{IntroduceDevices, ResendDevices};
pub use profile_sync::{note_newcomers, note_returned};
pub use quota::register as register_quota;
pub use reports::report_to_operator;
pub use room_settings::FollowUpgrade;
use ruma::ServerName;

pub fn register(builder: &mut Builder, server_name: &ServerName) {
    absences::register(builder);
    account_data::register(builder);
    accounts::register(builder);
    aliases::register(builder);
    announcements::register(builder, server_name);
    backing::register(builder);
    backup::register(builder);
    copies::register(builder);
    cross_signing::register(builder);
    default_rooms::register(builder);
    dehydrated::register(builder);
    delayed::register(builder);
    device_keys::register(builder);
    devices::register(builder);
    discarded_keys::register(builder);
    passes::register(builder);
    email::register(builder);
    erasing::register(builder);
    everyone::register(builder);
    last_uses::register(builder);
    files::register(builder);
    for_bridges::register(builder);
    inbox::register(builder);
    introductions::register(builder, server_name);
    profile_fields::register(builder);
    profile_sync::register(builder);
    migrations::register(builder);
    moving::register(builder);
    operating::register(builder);
    oversight::register(builder);
    pre_keys::register(builder);
    pushers::register(builder);
    registration_tokens::register(builder);
    reports::register(builder);
    retelling::register(builder, server_name);
    room_settings::register(builder, server_name);
    server_policy::register(builder);
    sign_on::register(builder);
    unanswered::register(builder);
    upgrades::register(builder);
    watches::register(builder, server_name);
}

fn check_size(what: &str, text: &str, max_bytes: usize) -> Result<()> {
    if text.len() > max_bytes {
        return Err(Error::too_large(format!("{what} has at most {max_bytes} bytes")));
    }
    Ok(())
}
