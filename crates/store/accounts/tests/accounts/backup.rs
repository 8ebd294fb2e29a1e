use std::num::NonZeroU32;

use halyard_model::Json;
use halyard_protocol::accounts::*;
use serde_json::json;

use super::*;

fn create(store: &mut MemoryPartition) -> u64 {
    let (algorithm, auth_data) = ("megolm".into(), Json::empty_object());
    store.write(CreateBackup { user: ann(), algorithm, auth_data, step: NonZeroU32::MIN }).unwrap()
}

fn key(session: &str, verified: bool, index: u32) -> BackupKey {
    let data =
        json!({ "is_verified": verified, "first_message_index": index, "forwarded_count": 0 });
    BackupKey {
        room: ruma::owned_room_id!("!room"),
        session: session.into(),
        data: Json::of(&data),
    }
}

fn add(store: &mut MemoryPartition, version: u64, key: BackupKey) -> (u64, u64, u64) {
    let backup = store.write(AddBackupKeys { user: ann(), version, keys: vec![key] }).unwrap();
    (backup.version, backup.count, backup.etag)
}

#[test]
fn a_key_is_replaced_only_by_a_better_one() {
    let mut store = with_devices(&[]);
    let version = create(&mut store);
    assert_eq!(add(&mut store, version, key("s", false, 5)), (1, 1, 1));
    assert_eq!(add(&mut store, version, key("s", false, 6)), (1, 1, 1));
    assert_eq!(add(&mut store, version, key("s", true, 9)), (1, 1, 2));
    assert_eq!(add(&mut store, version, key("s", false, 0)), (1, 1, 2));
    assert_eq!(add(&mut store, version, key("s2", false, 0)), (1, 2, 3));

    let scope = BackupScope::Session(ruma::owned_room_id!("!room"), "s".into());
    let found =
        store.read(ReadBackupKeys { after: None, user: ann(), version, scope: scope.clone() });
    assert_eq!(found, Ok(vec![key("s", true, 9)]));
    assert_eq!(store.write(DeleteBackupKeys { user: ann(), version, scope }).unwrap().0.count, 1);
}

#[test]
fn only_the_newest_version_takes_keys_and_no_version_comes_twice() {
    let mut store = with_devices(&[]);
    let (old, new) = (create(&mut store), create(&mut store));
    assert_eq!(add(&mut store, old, key("s", true, 0)), (new, 0, 0));

    for _ in 0..2 {
        store.write(DeleteBackup { user: ann(), version: new }).unwrap();
    }
    assert_eq!(refusal(store.read(ReadBackup { user: ann(), version: Some(new) })), "M_NOT_FOUND");
    assert_eq!(create(&mut store), 3);
}

#[test]
fn no_commit_deletes_much_of_a_large_backup() {
    let mut store = with_devices(&[]);
    let version = create(&mut store);
    let mut data: serde_json::Value = key("", true, 0).data.parse().unwrap();
    data["session_data"] = "x".repeat(60_000).into();
    for session in 0..300 {
        add(
            &mut store,
            version,
            BackupKey { data: Json::of(&data), ..key(&session.to_string(), true, 0) },
        );
    }
    let delete = DeleteBackupKeys { user: ann(), version, scope: BackupScope::All };
    let (backup, is_done) = store.write(delete).unwrap();
    assert_eq!((backup.count, is_done), (230, false));
    store.write(DeleteBackup { user: ann(), version }).unwrap();
    let discard = || store.write(DiscardBackupKeys { user: ann(), version }).unwrap();
    assert_eq!(std::iter::repeat_with(discard).take_while(|is_done| !is_done).count(), 3);
}
