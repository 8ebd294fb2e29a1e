use halyard_accounts::{AnnounceKeys, DeleteDiscardedKeys};
use halyard_model::{Json, KeyCounts, Result};
use halyard_protocol::accounts::*;
use serde_json::{Value, json};

use super::*;

const OLM: &str = "signed_curve25519";

fn pre_keys(names: &[&str]) -> Vec<PreKey> {
    let key =
        |name: &&str| PreKey { algorithm: OLM.into(), name: name.to_string(), key: Json::of(name) };
    names.iter().map(key).collect()
}

pub fn upload(device_keys: Option<&Value>) -> UploadKeys {
    let device_keys = device_keys.map(Json::of);
    UploadKeys {
        user: ann(),
        device: "PHONE".into(),
        device_keys,
        one_time: vec![],
        fallback: vec![],
    }
}

fn add(store: &mut MemoryPartition, one_time: &[&str], fallback: &[&str]) -> Result<KeyCounts> {
    store.write(UploadKeys {
        one_time: pre_keys(one_time),
        fallback: pre_keys(fallback),
        ..upload(None)
    })
}

fn claim(store: &mut MemoryPartition) -> Option<String> {
    let algorithms = [("PHONE".into(), OLM.into())].into();
    store.write(ClaimKeys { user: ann(), algorithms }).unwrap().pop().map(|(_, key)| key.name)
}

pub fn identity(public: &str) -> Value {
    json!({ "user_id": ann(), "device_id": "PHONE", "keys": { "ed25519:PHONE": public } })
}

#[test]
fn one_time_keys_go_out_oldest_first_and_then_the_fallback_key() {
    let mut store = with_devices(&["PHONE"]);
    add(&mut store, &["z"], &["fallback"]).unwrap();
    let counts = add(&mut store, &["a"], &[]).unwrap();
    let full = store.position();

    let claimed: Vec<_> = (0..4).map(|_| claim(&mut store).unwrap()).collect();
    assert_eq!(claimed, ["z", "a", "fallback", "fallback"]);
    assert_eq!(load_at(&store, full).devices[0].key_counts.value, counts);
    let empty = KeyCounts { one_time: [(OLM.into(), 0)].into(), unused_fallback: vec![] };
    assert_eq!(
        published(&store, full).pop(),
        Some(AccountChange::KeyCounts("PHONE".into(), empty))
    );
}

#[test]
fn a_repeated_upload_does_not_revive_claimed_keys() {
    let mut store = with_devices(&["PHONE"]);
    add(&mut store, &["a"], &["fallback"]).unwrap();
    assert_eq!((claim(&mut store), claim(&mut store)), (Some("a".into()), Some("fallback".into())));

    let counts = add(&mut store, &["a"], &["fallback"]).unwrap();
    assert_eq!((counts.one_time[OLM], counts.unused_fallback), (0, vec![]));
    assert_eq!(add(&mut store, &[], &["fresh"]).unwrap().unused_fallback, [OLM]);
}

#[test]
fn a_claimed_key_stays_claimed_after_its_name_went_to_another() {
    let mut store = with_devices(&["PHONE"]);
    for (key, is_new) in [("first", true), ("second", true), ("first", false)] {
        let mut one_time = pre_keys(&["a"]);
        one_time[0].key = Json::of(key);
        store.write(UploadKeys { one_time, ..upload(None) }).unwrap();
        assert_eq!(claim(&mut store).is_some(), is_new, "{key}");
    }
}

#[test]
fn an_upload_that_renames_an_unclaimed_key_is_refused_whole() {
    let mut store = with_devices(&["PHONE"]);
    add(&mut store, &["b"], &[]).unwrap();
    let mut one_time = pre_keys(&["a", "b"]);
    one_time[1].key = Json::of("another");

    assert_eq!(refusal(store.write(UploadKeys { one_time, ..upload(None) })), "M_INVALID_PARAM");
    assert_eq!((claim(&mut store), claim(&mut store)), (Some("b".into()), None));
}

#[test]
fn a_new_identity_drops_the_old_ones_keys() {
    let mut store = with_devices(&["PHONE"]);
    store.write(upload(Some(&identity("old")))).unwrap();
    add(&mut store, &["a"], &["fallback"]).unwrap();
    assert_eq!(store.write(upload(Some(&identity("new")))), Ok(KeyCounts::default()));
    assert_eq!(claim(&mut store), None);
}

#[test]
fn a_device_cannot_upload_keys_in_anothers_name() {
    let mut store = with_devices(&["PHONE", "TABLET"]);
    let forged = UploadKeys { device: "TABLET".into(), ..upload(Some(&identity("key"))) };
    assert_eq!(refusal(store.write(forged)), "M_INVALID_PARAM");
}

#[test]
fn each_change_of_keys_is_announced_once_in_an_unbroken_stream() {
    let mut store = with_devices(&["PHONE", "KEYLESS"]);
    store.write(upload(Some(&identity("key")))).unwrap();
    let uploaded = store.position();
    store.write(upload(Some(&identity("key")))).unwrap();
    add(&mut store, &["a"], &[]).unwrap();
    assert_eq!(load_at(&store, store.position()).keys_changed, uploaded);
    store.write(DeleteDevices { user: ann(), checked: None, devices: Devices::All }).unwrap();

    let edus = store.jobs::<AnnounceKeys>().into_iter().flat_map(|job| job.edus);
    let stream = edus.map(|edu| {
        let content = &edu.parse::<Value>().unwrap()["content"];
        json!([content["stream_id"], content["prev_id"], content["deleted"]])
    });
    assert_eq!(
        stream.collect::<Vec<_>>(),
        [json!([1, [i32::MAX], false]), json!([2, [1, i32::MAX], true])]
    );
}

/// Runs the jobs to their ends. Returns the most rows that one commit wrote.
fn delete_discarded(store: &mut MemoryPartition) -> usize {
    let mut most = 0;
    for mut next in store.jobs::<DeleteDiscardedKeys>().into_iter().map(Some) {
        while let Some(page) = next.take() {
            most = most.max(store.cost_of(|store| next = store.write(page).unwrap()).rows);
        }
    }
    most
}

/// Its keys are claimed, unclaimed and replaced, and it has fallback keys of many algorithms.
fn phone_with_keys(count: usize) -> MemoryPartition {
    let mut store = with_devices(&["PHONE"]);
    store.finalize();
    store.write(upload(Some(&identity("old")))).unwrap();
    for algorithm in (0..count / 50).map(|number| format!("a{number}")) {
        let key = PreKey { algorithm: algorithm.clone(), name: "gone".into(), key: Json::of("k") };
        store.write(UploadKeys { fallback: vec![key], ..upload(None) }).unwrap();
        let algorithms = [("PHONE".into(), algorithm)].into();
        store.write(ClaimKeys { user: ann(), algorithms }).unwrap();
    }
    for key in ["first", "second"] {
        let one_time = vec![PreKey { key: Json::of(key), ..pre_keys(&["a"]).remove(0) }];
        store.write(UploadKeys { one_time, ..upload(None) }).unwrap();
        claim(&mut store).unwrap();
    }
    let names = Vec::from_iter((0..count).map(|number| format!("gone{number}")));
    add(&mut store, &Vec::from_iter(names.iter().map(String::as_str)), &["gone"]).unwrap();
    store
}

#[test]
fn no_end_of_a_device_writes_more_for_more_keys_and_all_are_deleted_later() {
    let endings: [fn(&mut MemoryPartition) -> Result<()>; 4] = [
        |store| store.write(DeleteDevices { user: ann(), checked: None, devices: Devices::All }),
        |store| {
            let devices = Devices::These(vec!["PHONE".into()]);
            store.write(DeleteDevices { user: ann(), checked: None, devices })
        },
        |store| store.write(DeactivateAsOperator { user: ann(), erases: false }),
        |store| store.write(upload(Some(&identity("new")))).map(drop),
    ];
    for end in endings {
        let [few, many] = [1000, 3000].map(|count| {
            let mut store = phone_with_keys(count);
            let rows = store.cost_of(|store| end(store).unwrap()).rows;
            assert_eq!(claim(&mut store), None);
            assert!(store.contains("gone"));
            assert!(delete_discarded(&mut store) < 600);
            assert!(!store.contains("gone"));
            rows
        });
        assert_eq!(few, many);
    }
}

#[test]
fn keys_that_await_their_deletion_do_not_touch_a_later_device_of_the_same_id() {
    for (logs_out, is_deleted_first) in [(true, true), (true, false), (false, true), (false, false)]
    {
        let mut store = phone_with_keys(1000);
        if logs_out {
            store
                .write(DeleteDevices { user: ann(), checked: None, devices: Devices::All })
                .unwrap();
            log_in(&mut store, "PHONE");
        }
        let one_time = pre_keys(&["a", "gone7", "new"]);
        let counts = store.write(UploadKeys { one_time, ..upload(Some(&identity("new"))) });
        assert_eq!(counts.unwrap().one_time[OLM], 3);
        if is_deleted_first {
            delete_discarded(&mut store);
        }
        let claimed = [(); 4].map(|()| claim(&mut store).unwrap_or_default());
        assert_eq!(claimed, ["a", "gone7", "new", ""]);
        let one_time = vec![PreKey { key: Json::of("first"), ..pre_keys(&["a"]).remove(0) }];
        store.write(UploadKeys { one_time, ..upload(None) }).unwrap();
        delete_discarded(&mut store);
        assert_eq!(add(&mut store, &["new"], &[]).unwrap().one_time[OLM], 1);
        assert_eq!(claim(&mut store).as_deref(), Some("a"));
    }
}

#[test]
fn keys_that_are_discarded_during_a_deletion_are_deleted_too() {
    let mut store = phone_with_keys(1000);
    let one_time = pre_keys(&["between"]);
    store.write(UploadKeys { one_time, ..upload(Some(&identity("new"))) }).unwrap();
    let mut next = store.write(store.jobs::<DeleteDiscardedKeys>().remove(0)).unwrap();
    store.write(upload(Some(&identity("newer")))).unwrap();
    while let Some(page) = next {
        next = store.write(page).unwrap();
    }
    assert!(!store.contains("between") && !store.contains("gone"));
}

#[test]
fn after_a_loss_one_claim_uses_up_a_bounded_number_of_keys_and_gives_none_of_them() {
    let devices = ["A", "B", "C"];
    let mut store = with_devices(&devices);
    for (device, count) in devices.into_iter().zip([10_000, 1000, 1000]) {
        let names = Vec::from_iter((0..count).map(|number| number.to_string()));
        let one_time = pre_keys(&Vec::from_iter(names.iter().map(String::as_str)));
        let (device, fallback) = (device.into(), pre_keys(&["fallback"]));
        store.write(UploadKeys { device, one_time, fallback, ..upload(None) }).unwrap();
    }
    log_in(&mut store, "LATER");
    let (loss, algorithms) = (store.position(), devices.map(|it| (it.into(), OLM.into())).into());
    let command = ClaimKeys { user: ann(), algorithms };
    for left in [[0, 1000, 1000], [0; 3]] {
        let claimed = store.write_after_loss(loss, store.position(), command.clone()).unwrap();
        assert!(claimed.iter().map(|(_, key)| &key.name).eq(["fallback"; 3]));
        let devices = load_at(&store, store.position()).devices.into_iter().take(3);
        assert!(devices.map(|it| it.key_counts.value.one_time[OLM]).eq(left));
    }
}

/// A known issue. This fails once it is fixed.
#[test]
fn until_the_finalize_a_logout_deletes_all_its_keys_in_one_commit() {
    let mut store = with_devices(&["PHONE"]);
    let names = Vec::from_iter((0..1000).map(|number| number.to_string()));
    add(&mut store, &Vec::from_iter(names.iter().map(String::as_str)), &[]).unwrap();
    let command = DeleteDevices { user: ann(), checked: None, devices: Devices::All };
    assert!(store.cost_of(|store| store.write(command).unwrap()).rows > 2000);
}
