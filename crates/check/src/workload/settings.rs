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
use crate::record::{Key, Version};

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
        let key =
            Key::new(Key::SETTINGS, &path, &format!("{pointer} {}", caller.device.access_token));
        set(&mut caller, (key.clone(), Some(&value)), (Method::PUT, path, body)).await;
        read(&mut caller, key).await?;
    }
    Some(())
}

/// Each setting's path, the place of its value, and its body.
fn paths(device: &Device, backup: &str) -> Vec<(String, &'static str, Value)> {
    let user = escape(&device.user_id);
    vec![
        (format!("/profile/{user}/displayname"), "/displayname", json!({"displayname": ""})),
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

/// A key's kind is its path, and its name has all else that is needed to read it. After a restore,
/// its account may be gone.
async fn read(caller: &mut Caller, key: Key) -> Option<()> {
    let (pointer, token) = key.name.split_once(' ')?;
    let mut device = caller.device.clone();
    device.access_token = token.into();
    let request = Request::new(&device, Method::GET, &key.kind, None);
    let asked = caller.demand(&request, &[200, 401, 404]).await;
    let value =
        asked.replies.last()?.body.pointer(pointer).and_then(Value::as_str).map(str::to_owned);
    // A display name starts as the account's name, and a device's as empty. Neither is a label.
    let value = value.filter(|value| !value.contains('.') && !value.is_empty());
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
