//! The account page, to which OAuth's clients leave whatever needs a password.
//! <https://spec.matrix.org/v1.18/client-server-api/#oauth-20-account-management>

use std::time::Duration;

use axum::response::Response;
use halyard_account_api::{hash_password, proofs::Topic};
use halyard_model::{Error, Result, now_ms};
use halyard_protocol::accounts::{
    Deactivate, DeleteDevices, DeviceInfo, Devices, ListDevices, MayAct, ProfileField, ReadProfile,
    SetPassword, SetProfile,
};
use maud::{Markup, html};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    flow::{Flow, Known, Purpose},
    mail, page,
    visit::{Visit, invalid},
};

const VIEW_DEVICE: &str = "org.matrix.device_view";
const DELETE_DEVICE: &str = "org.matrix.device_delete";
const DEACTIVATE: &str = "org.matrix.account_deactivate";
const RESET: &str = "org.matrix.cross_signing_reset";
pub const ACTIONS: [&str; 6] = [
    "org.matrix.profile",
    "org.matrix.devices_list",
    VIEW_DEVICE,
    DELETE_DEVICE,
    DEACTIVATE,
    RESET,
];
const LONGEST_NAME_CHARS: usize = 256;
const ADDRESSES_SOUGHT_FOR: Duration = Duration::from_secs(3);

/// The part that a client has linked to.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Wish {
    action: String,
    device_id: String,
}

pub async fn begin(visit: Visit) -> Result<Response> {
    Flow::new(Purpose::Account(visit.query()?)).greet(&visit, false).await
}

pub async fn serve(known: Known<'_>, wish: &Wish) -> Result<Response> {
    let Known { visit, proof, filled, .. } = known;
    let (ctx, user, checked) = (&visit.ctx, proof.user.clone(), proof.checked.clone());
    let done = match filled.act.as_str() {
        "rename" if filled.name.chars().count() > LONGEST_NAME_CHARS => {
            return Err(invalid(format!("A name has at most {LONGEST_NAME_CHARS} characters")));
        }
        "rename" if !ctx.read(MayAct { user: user.clone() }).await? => {
            return Err(Error::suspended());
        }
        "rename" => {
            let name = Some(filled.name.clone()).filter(|name| !name.is_empty());
            let rename = SetProfile { user: user.clone(), field: ProfileField::DisplayName(name) };
            ctx.quotas.write_for(&ctx.cluster, &user, rename).await?;
            "Your name is saved."
        }
        "password" if checked.has_password() => {
            ctx.guess_limiter.check_logged_in(&user)?;
            let password_hash = hash_password(filled.password.clone()).await?;
            let log_out = filled.keep.as_ref().map_or(Devices::All, |_| Devices::These(Vec::new()));
            let set = SetPassword { user, checked: Some(checked), password_hash, log_out };
            halyard_account_api::addresses::set_password(&ctx.cluster, set, None).await?;
            return Ok(page::last(ctx, "Your password is changed"));
        }
        "send-email" | "add-email" | "remove-email" => {
            return match mail::change(known).await? {
                mail::Next::Page(page) => Ok(page),
                mail::Next::Overview(notice) => overview(known, Some(&notice)).await,
            };
        }
        "close" => {
            let command = Deactivate { user, checked, erases: filled.erase.is_some() };
            ctx.cluster.write(command).await?;
            return Ok(page::last(ctx, "Your account is closed"));
        }
        "reset" => {
            visit.decide(Topic::CrossSigningReset(&user), proof, true).await?;
            return Ok(page::last(ctx, "Your app may now reset your identity"));
        }
        "" if !filled.device.is_empty() => {
            let devices = Devices::These(vec![filled.device.as_str().into()]);
            ctx.cluster.write(DeleteDevices { user, checked: Some(checked), devices }).await?;
            "The device is signed out."
        }
        "" => return show(known, &wish.action, &wish.device_id).await,
        part => return show(known, part, "").await,
    };
    overview(known, Some(done)).await
}

/// Changes nothing, since a link may name any action.
async fn show(known: Known<'_>, action: &str, device: &str) -> Result<Response> {
    let user = &known.proof.user;
    let (title, fields) = match action {
        VIEW_DEVICE | DELETE_DEVICE => {
            let devices = known.visit.ctx.read(ListDevices { user: user.clone() }).await?;
            match devices.iter().find(|it| it.device == device) {
                Some(device) => ("Your device", describe(device)),
                None => return overview(known, Some("That device is not signed in.")).await,
            }
        }
        DEACTIVATE => {
            let fields = html! {
                p { (page::quoted(user)) " will leave all its rooms, and nobody can sign in to it again. "
                    "This cannot be undone." }
                label { input type="checkbox" name="erase"; "Also erase my data" }
                button.grave name="act" value="close" { "Close my account for good" }
            };
            ("Close your account?", fields)
        }
        RESET => {
            let fields = html! {
                p { "For five minutes, the apps of " (page::quoted(user)) " may replace its encryption "
                    "identity. Your contacts will see that it has changed." }
                p { "Allow it only if you began this yourself, just now." }
                button.grave name="act" value="reset" { "Allow the reset" }
            };
            ("Reset your identity?", fields)
        }
        _ => return overview(known, None).await,
    };
    known.show(
        title,
        html! { (fields) button name="act" value="overview" { "Back to your account" } },
    )
}

async fn overview(known: Known<'_>, notice: Option<&str>) -> Result<Response> {
    let (ctx, user) = (&known.visit.ctx, &known.proof.user);
    let profile = ctx.read(ReadProfile { user: user.clone() }).await?.unwrap_or_default();
    let mut devices = ctx.read(ListDevices { user: user.clone() }).await?;
    devices.sort_by_key(|device| std::cmp::Reverse(device.last_login_ts));
    // Signing a device out must not wait for the partition of an address.
    let addresses =
        timeout(ADDRESSES_SOUGHT_FOR, mail::list(known)).await.ok().and_then(Result::ok);
    let addresses = addresses
        .unwrap_or_else(|| page::alert(Some("Your email addresses cannot be read just now")));
    let form = |fields| known.flow.form(known.visit, fields);
    let body = html! {
        p { (page::quoted(user)) }
        @if let Some(notice) = notice { p role="status" { (notice) } }
        (form(html! {
            label {
                "Display name"
                input name="name" value=[profile.displayname] maxlength=(LONGEST_NAME_CHARS) dir="auto";
            }
            button name="act" value="rename" { "Save name" }
        }))
        (addresses)
        h2 { "Devices" }
        @if devices.is_empty() { p { "No device is signed in." } }
        (form(html! { ul { @for device in &devices { li { (describe(device)) } } } }))
        @if known.proof.checked.has_password() {
            h2 { "New password" }
            (form(html! {
                (page::new_password(&format!("the email addresses that were added in the last {} days", halyard_protocol::email::NEW_FOR_DAYS)))
                button name="act" value="password" { "Change password" }
            }))
        }
        h2 { "Leaving" }
        (form(html! { button name="act" value=(DEACTIVATE) { "Close account…" } }))
    };
    Ok(page::show(ctx, "Your account", body))
}

fn describe(DeviceInfo { device, display_name, last_login_ts }: &DeviceInfo) -> Markup {
    html! {
        (page::quoted(display_name.as_deref().unwrap_or("Unnamed device")))
        small {
            bdi { (device) } ", signed in "
            @match now_ms().saturating_sub(*last_login_ts) / 86_400_000 {
                0 => "within the last day",
                1 => "a day ago",
                days => { (days) " days ago" }
            }
        }
        button name="device" value=(device) aria-label={ "Sign out " (device) } { "Sign out" }
    }
}
