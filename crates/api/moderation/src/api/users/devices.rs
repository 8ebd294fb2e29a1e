//! An account's devices.

use halyard_account_api::{check_device_name, devices_with_last_use};
use halyard_model::{Error, Result};
use halyard_protocol::accounts::{DeleteDevices, DeviceInfo, Devices, RenameDevice};
use ruma::{OwnedDeviceId, OwnedUserId, UserId};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::api::{Answer, Call, answer, done};

/// With when it was last used.
type Device = (DeviceInfo, u64);

fn describe(user: &UserId, (device, last_seen_ts): &Device) -> Value {
    json!({
        "user_id": user,
        "device_id": device.device,
        "display_name": device.display_name,
        "last_seen_ts": last_seen_ts,
        "last_seen_ip": null,
        "last_seen_user_agent": null,
        "org.halyard.last_login_ts": device.last_login_ts,
    })
}

async fn all(call: &Call) -> Result<(OwnedUserId, Vec<Device>)> {
    let user = call.account().await?.user;
    Ok((user.clone(), devices_with_last_use(&call.ctx, user).await?))
}

async fn named(call: &Call) -> Result<(OwnedUserId, Device)> {
    let ((user, all), id) = (all(call).await?, call.argument::<String>(1)?);
    let found = all.into_iter().find(|it| it.0.device == id);
    Ok((user, found.ok_or_else(|| Error::not_found("There is no such device"))?))
}

pub async fn list(call: Call) -> Answer {
    let (user, all) = all(&call).await?;
    let devices = Value::from_iter(all.iter().map(|it| describe(&user, it)));
    answer(json!({"devices": devices, "total": all.len()}))
}

pub async fn get(call: Call) -> Answer {
    let (user, device) = named(&call).await?;
    answer(describe(&user, &device))
}

pub async fn rename(call: Call) -> Answer {
    #[derive(Deserialize)]
    struct Body {
        display_name: Option<String>,
    }
    let Body { display_name } = call.body()?;
    check_device_name(display_name.as_deref())?;
    let (user, (DeviceInfo { device, .. }, _)) = named(&call).await?;
    call.cluster().write(RenameDevice { user, device, display_name }).await.map(done)
}

pub async fn delete_one(call: Call) -> Answer {
    delete(&call, vec![call.argument::<String>(1)?.into()]).await
}

pub async fn delete_several(call: Call) -> Answer {
    #[derive(Deserialize)]
    struct Body {
        devices: Vec<OwnedDeviceId>,
    }
    delete(&call, call.body::<Body>()?.devices).await
}

async fn delete(call: &Call, devices: Vec<OwnedDeviceId>) -> Answer {
    let (user, devices) = (call.account().await?.user, Devices::These(devices));
    call.cluster().write(DeleteDevices { user, checked: None, devices }).await.map(done)
}
