//! The accounts' commands and queries, on a partition in memory.

mod backup;
mod cross_signing;
mod data;
mod delayed;
mod email;
mod keys;
mod old_rows;
mod order;
mod push_cursors;
mod sessions;
mod to_device;
mod unanswered;

use halyard_model::{AccountChange, Commit, Error, Position, Session};
use halyard_partition::testing::MemoryPartition;
use halyard_protocol::accounts::{
    Account, CheckedPassword, CreateAccount, LoadAccounts, Login, StartSession,
};
use ruma::{OwnedUserId, owned_user_id, server_name};

fn ann() -> OwnedUserId {
    owned_user_id!("@ann:hs.test")
}

fn login(device: &str, token: u8) -> Login {
    let session = Session { device: device.into(), token_hash: [token; 32] };
    Login {
        session,
        display_name: Some(format!("Ann's {device}")),
        ts: 1,
        life: Default::default(),
    }
}

fn checked() -> CheckedPassword {
    CheckedPassword("hash".into())
}

fn log_in(store: &mut MemoryPartition, device: &str) {
    let command = StartSession { user: ann(), checked: checked(), login: login(device, 0) };
    store.write(command).unwrap();
}

/// A partition on which Ann is logged in with these devices.
fn with_devices(devices: &[&str]) -> MemoryPartition {
    let mut store = MemoryPartition::new(|builder| {
        halyard_accounts::register(builder, server_name!("hs.test"))
    });
    let password_hash = Some("hash".into());
    store.write(CreateAccount { user: ann(), password_hash, login: None }).unwrap();
    devices.iter().for_each(|device| log_in(&mut store, device));
    store
}

fn load_at(store: &MemoryPartition, position: Position) -> Account {
    store.read_at(position, LoadAccounts { users: vec![ann()] }).unwrap().remove(0).unwrap()
}

/// What workers are told after `position`.
fn published(store: &MemoryPartition, position: Position) -> Vec<AccountChange> {
    let changes = store.commits(position).into_iter().filter_map(|(_, _, body)| match body {
        Commit::Account(commit) => Some(commit.changes.clone()),
        _ => None,
    });
    changes.flatten().collect()
}

#[track_caller]
fn refusal<T>(outcome: Result<T, Error>) -> String {
    match outcome.err() {
        Some(Error::Refused { code, .. }) => code,
        other => panic!("expected a refusal, not {other:?}"),
    }
}
