use halyard_accounts::AnnounceKeys;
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
