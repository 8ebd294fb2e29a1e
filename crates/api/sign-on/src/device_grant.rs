//! The device authorization grant (RFC 8628), for a device that has no browser.
//!
//! Nothing is stored until a user answers. So a user code ends with a check, by which we know that it
//! is one of ours, recent, and typed right.

use axum::response::Response;
use halyard_account_api::proofs::{
    DEVICE_CODE_LIFETIME_MS as LIFETIME_MS, Decision, Ticket, Topic,
};
use halyard_model::{Result, now_ms};
use maud::html;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    clients::Client,
    flow::{Flow, Known, Purpose},
    oauth::{DEVICE_GRANT, Scope},
    page,
    visit::{Visit, answer, refusal},
};

/// The worker that made a code may be ahead of the one that checks it.
const CLOCK_SLACK_MS: u64 = 5 * 60_000;
/// How exactly a user code tells when it was made.
const STEP_MS: u64 = 15_000;
const INTERVAL_S: u64 = 2;
/// They make no words, and none looks like another.
const LETTERS: &[u8; 20] = b"BCDFGHJKLMNPQRSTVWXZ";
const RANDOM_LETTERS: usize = 12;
const CHECK_LETTERS: usize = 4;

#[derive(Serialize, Deserialize)]
struct DeviceCode {
    client: u128,
    scope: Scope,
    user_code: String,
    expires_ts: u64,
}

fn letters(number: u128, count: usize) -> String {
    let base = LETTERS.len() as u128;
    (0..count as u32)
        .map(|place| char::from(LETTERS[(number / base.pow(place) % base) as usize]))
        .collect()
}

fn is_current(visit: &Visit, user_code: &str) -> bool {
    let (random, now) = (user_code.get(..RANDOM_LETTERS).unwrap_or_default(), now_ms());
    let mut times = (now - LIFETIME_MS..=now + CLOCK_SLACK_MS).step_by(STEP_MS as usize);
    times.any(|made_ts| with_check(visit, random, made_ts) == user_code)
}

fn with_check(visit: &Visit, random: &str, made_ts: u64) -> String {
    let check = visit.ctx.brief_seal().digest(&format!("check {random} {}", made_ts / STEP_MS));
    format!("{random}{}", letters(check, CHECK_LETTERS))
}

fn grouped(code: &str) -> String {
    Vec::from_iter(code.as_bytes().chunks(4).map(String::from_utf8_lossy)).join("-")
}

pub async fn begin(visit: Visit) -> Result<Response> {
    #[derive(Deserialize)]
    struct Request {
        client_id: String,
        scope: String,
    }
    visit.ctx.write_limiter.check_address(visit.address)?;
    let request: Request = visit.form()?;
    let code = DeviceCode {
        client: Client::open(&visit, &request.client_id, DEVICE_GRANT)?.tag,
        scope: Scope::parse(&request.scope)?,
        user_code: with_check(&visit, &letters(rand::random(), RANDOM_LETTERS), now_ms()),
        expires_ts: now_ms() + LIFETIME_MS,
    };
    let (page, shown) = (visit.site.url("link"), grouped(&code.user_code));
    answer(json!({
        "device_code": visit.ctx.brief_seal().close("device code", &code),
        "user_code": shown,
        "verification_uri": page,
        "verification_uri_complete": format!("{page}?code={shown}"),
        "expires_in": LIFETIME_MS / 1000,
        "interval": INTERVAL_S,
    }))
}

pub async fn link(visit: Visit) -> Result<Response> {
    #[derive(Deserialize)]
    struct Request {
        #[serde(default)]
        code: String,
    }
    let typed = visit.query::<Request>()?.code;
    let user_code = typed.replace(|c: char| !c.is_ascii_alphanumeric(), "").to_ascii_uppercase();
    if is_current(&visit, &user_code) {
        return Flow::new(Purpose::LinkDevice { user_code }).greet(&visit, false).await;
    }
    let body = html! {
        (page::alert((!typed.is_empty()).then_some("That code is mistyped, or has expired")))
        form {
            (page::field("The code that your device shows", "code", "off", &typed))
            button.main { "Continue" }
        }
    };
    Ok(page::show(&visit.ctx, "Link a device", body))
}

pub async fn serve(known: Known<'_>, user_code: &str) -> Result<Response> {
    let Some(is_allowed) = known.is_allowed() else {
        return known
            .ask_for_access(html! { "The device that shows " code { (grouped(user_code)) } });
    };
    if !is_current(known.visit, user_code) {
        return Err(Ticket::expired());
    }
    known.visit.decide(Topic::UserCode(user_code), known.proof, is_allowed).await?;
    Ok(page::last(
        &known.visit.ctx,
        if is_allowed { "The device may sign in" } else { "Cancelled" },
    ))
}

pub async fn redeem(visit: &Visit, client: &Client) -> Result<(Ticket, Scope)> {
    #[derive(Deserialize)]
    struct Request {
        device_code: String,
    }
    let (ctx, request) = (&visit.ctx, visit.form::<Request>()?);
    let code: Option<DeviceCode> = ctx.brief_seal().open("device code", &request.device_code);
    let code = code.filter(|code| code.client == client.tag);
    let code =
        code.ok_or_else(|| refusal("invalid_grant", "The code was not given to this client"))?;
    if code.expires_ts <= now_ms() {
        return Err(refusal("expired_token", "The code has expired"));
    }
    ctx.write_limiter
        .check_address(visit.address)
        .map_err(|_| refusal("slow_down", "Ask less often"))?;
    match Topic::UserCode(&code.user_code).decision(ctx).await? {
        Some(Decision::Allowed(ticket)) => Ok((ticket, code.scope)),
        Some(_) => Err(refusal("access_denied", "The user has declined")),
        None => Err(refusal("authorization_pending", "The user has not answered yet")),
    }
}
