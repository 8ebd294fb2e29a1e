//! Sets what an account keeps outside rooms, and reads it back on another worker.

use std::collections::BTreeSet;

use halyard_sim::{Device, Method, escape};
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::{
    Admin,
    caller::{Caller, Request},
    writers::set,
};
use crate::{
    SERVER_NAME,
    record::{Key, Version},
};

const BACKUP: &str = "m.megolm_backup.v1.curve25519-aes-sha2";

pub async fn settings(mut caller: Caller, admin: Admin, seed: u64) -> Option<()> {
    caller.restlessness = 1.0;
    caller.device = admin.newcomer(&mut caller, seed).await?;
    let backup = json!({"algorithm": BACKUP, "auth_data": {}});
    let made = caller.write(Method::POST, "/room_keys/version", &backup).await;
    let settings = paths(&caller.device, made.replies.last()?.body["version"].as_str()?);
    while caller.pause(200).await {
        let ((path, pointer, mut body), value) =
            (settings.choose(&mut caller.rng)?.clone(), caller.run.label());
        *body.pointer_mut(pointer)? = json!(value);
        let key = key(&caller.device, &path, pointer);
        set(&mut caller, (key.clone(), Some(&value)), (Method::PUT, path, body)).await;
        read(&mut caller, key).await?;
    }
    Some(())
}

/// Each setting's path, the place of its value, and its body.
fn paths(device: &Device, backup: &str) -> Vec<(String, &'static str, Value)> {
    let user = escape(&device.user_id);
    vec![
        (profile(&device.user_id), "/displayname", json!({"displayname": ""})),
        (format!("/devices/{}", device.device_id), "/display_name", json!({"display_name": ""})),
        (format!("/user/{user}/account_data/a"), "/value", json!({"value": ""})),
        ("/pushrules/global/content/a".into(), "/pattern", json!({"pattern": "", "actions": []})),
        (
            format!("/room_keys/version/{backup}"),
            "/auth_data/value",
            json!({"algorithm": BACKUP, "auth_data": {"value": ""}}),
        ),
    ]
}

/// A key's kind is its path, and its name has all else that is needed to read it.
fn key(device: &Device, path: &str, pointer: &str) -> Key {
    Key::new(Key::SETTINGS, path, &format!("{pointer} {}", device.access_token))
}

pub fn display_name(device: &Device) -> Key {
    key(device, &profile(&device.user_id), "/displayname")
}

fn profile(user: &str) -> String {
    format!("/profile/{}/displayname", escape(user))
}

/// A display name starts as the account's name, and a device's as empty. The others start with none.
fn is_initial(path: &str, value: &str) -> bool {
    path == profile(&format!("@{value}:{SERVER_NAME}"))
        || path.starts_with("/devices/") && value.is_empty()
}

/// After a restore, the key's account may be gone.
pub async fn read(caller: &mut Caller, key: Key) -> Option<()> {
    let (pointer, token) = key.name.split_once(' ')?;
    let mut device = caller.device.clone();
    device.access_token = token.into();
    let request = Request::new(&device, Method::GET, &key.kind, None);
    let asked = caller.demand(&request, &[200, 401, 404]).await;
    let value =
        asked.replies.last()?.body.pointer(pointer).and_then(Value::as_str).map(str::to_owned);
    let value = value.filter(|value| !is_initial(&key.kind, value));
    caller.run.record().readings.push(Version { key, value, span: asked.span });
    Some(())
}

/// Reads every setting once more, after the last fault.
pub async fn read_all(caller: &mut Caller) -> Option<()> {
    let keys: BTreeSet<_> = caller.run.record().versions.iter().map(|v| v.key.clone()).collect();
    for key in keys.into_iter().filter(|key| key.owner == Key::SETTINGS) {
        read(caller, key).await?;
    }
    Some(())
}

#[test]
fn only_a_settings_own_first_value_counts_as_unset() {
    let name = profile("@w1.4:halyard.test");
    assert!(is_initial(&name, "w1.4") && is_initial("/devices/CHECK", ""));
    assert!(!is_initial(&name, "") && !is_initial(&name, "w2.4"));
    assert!(!is_initial("/devices/CHECK", "w1.4") && !is_initial("/room_keys/version/1", ""));
}
