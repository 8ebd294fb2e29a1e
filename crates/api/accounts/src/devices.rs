//! Listing, renaming and deleting a user's own devices. A bridge can also make one, and needs no password.

use halyard_http::{ApiResult, Client, Ctx, JsonReply, Routes, Services, WithStatus};
use halyard_model::{Error, Holder, Life, Result, Session};
use halyard_protocol::{
    accounts::{DeleteDevices, DeviceInfo, Devices, ListDevices, ListUses, RenameDevice},
    bridges::StartSessionForBridge,
};
use http::StatusCode;
use ruma::{
    OwnedUserId,
    api::client::device::{delete_device, delete_devices, get_device, get_devices, update_device},
};
use serde_json::{Value, json};

use crate::{reauthentication::require_password, sessions::new_login};

const MAX_NAME_BYTES: usize = 255;

pub fn routes() -> Routes {
    Routes::new().ruma(list).ruma(get).ruma(rename).ruma(delete_one).ruma(delete_several)
}

pub fn check_name(name: Option<&str>) -> Result<()> {
    if name.is_some_and(|name| name.len() > MAX_NAME_BYTES) {
        let message = format!("A device's id and name have at most {MAX_NAME_BYTES} bytes each");
        return Err(Error::invalid_param(message));
    }
    Ok(())
}

/// Each of a user's devices, with when it was last used or logged in.
pub async fn with_last_use(
    services: &Services,
    user: OwnedUserId,
) -> Result<Vec<(DeviceInfo, u64)>> {
    let mut uses = services.worker.sightings_of(&user);
    uses.extend(services.read(ListUses { user: user.clone() }).await?);
    let with_use = |info: DeviceInfo| {
        let own = uses.iter().filter(|(device, _)| *device == info.device);
        let last_seen = own.map(|(_, ms)| *ms).fold(info.last_login_ts, u64::max);
        (info, last_seen)
    };
    Ok(services.read(ListDevices { user }).await?.into_iter().map(with_use).collect())
}

async fn describe_all(ctx: &Ctx, user: OwnedUserId) -> Result<Vec<Value>> {
    let describe = |(info, last_seen): (DeviceInfo, u64)| {
        // matrix-nio requires every field, and the spec's schema forbids nulls, so an unknown one is empty.
        json!({
            "device_id": info.device,
            "display_name": info.display_name.unwrap_or_default(),
            "last_seen_ip": "",
            "last_seen_ts": last_seen,
        })
    };
    Ok(with_last_use(ctx, user).await?.into_iter().map(describe).collect())
}

async fn list(
    ctx: Ctx,
    Client { user, .. }: Client<get_devices::v3::Request>,
) -> ApiResult<JsonReply<Value>> {
    Ok(JsonReply(json!({ "devices": describe_all(&ctx, user).await? })))
}

async fn get(
    ctx: Ctx,
    Client { user, body, .. }: Client<get_device::v3::Request>,
) -> ApiResult<JsonReply<Value>> {
    let devices = describe_all(&ctx, user).await?;
    let found = devices.into_iter().find(|it| it["device_id"] == body.device_id.as_str());
    Ok(JsonReply(found.ok_or_else(|| Error::not_found("You have no such device"))?))
}

async fn rename(
    ctx: Ctx,
    Client { user, bridge, body, .. }: Client<update_device::v3::Request>,
) -> ApiResult<WithStatus<update_device::v3::Response>> {
    let (device, display_name) = (body.device_id, body.display_name);
    check_name(display_name.as_deref())?;
    if bridge.is_some() {
        let (mut login, _) = new_login(
            &user,
            Some(device.clone()),
            display_name.clone(),
            Life(rand::random()),
            Holder::Bridge,
        )?;
        login.session = Session::without_token(device.clone(), rand::random());
        if ctx.cluster.write(StartSessionForBridge { user: user.clone(), login }).await? {
            return Ok(WithStatus(StatusCode::CREATED, update_device::v3::Response::new()));
        }
    }
    ctx.cluster.write(RenameDevice { user, device, display_name }).await?;
    Ok(WithStatus(StatusCode::OK, update_device::v3::Response::new()))
}

async fn delete_one(
    ctx: Ctx,
    Client { user, bridge, auth_session, body, .. }: Client<delete_device::v3::Request>,
) -> ApiResult<delete_device::v3::Response> {
    let checked = match bridge {
        Some(_) => None,
        None => Some(require_password(&ctx, &user, body.auth.as_ref(), auth_session).await?),
    };
    let devices = Devices::These(vec![body.device_id]);
    ctx.cluster.write(DeleteDevices { user, checked, devices }).await?;
    Ok(delete_device::v3::Response::new())
}

async fn delete_several(
    ctx: Ctx,
    Client { user, bridge, auth_session, body, .. }: Client<delete_devices::v3::Request>,
) -> ApiResult<delete_devices::v3::Response> {
    let checked = match bridge {
        Some(_) => None,
        None => Some(require_password(&ctx, &user, body.auth.as_ref(), auth_session).await?),
    };
    ctx.cluster
        .write(DeleteDevices { user, checked, devices: Devices::These(body.devices) })
        .await?;
    Ok(delete_devices::v3::Response::new())
}
