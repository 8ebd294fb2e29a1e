//! The client API's third-party ids. Only email is offered, and no identity server is ever called.
//! <https://spec.matrix.org/v1.16/client-server-api/#adding-account-administrative-contact-information>

use std::net::IpAddr;

use halyard_account_api::{
    addresses,
    mailed::{Leave, Validation},
    require_password,
};
use halyard_http::{ApiResult, Client, Ctx, JsonReply, Open, Routes};
use halyard_model::Error;
use halyard_protocol::email::Address;
use ruma::{
    UInt,
    api::client::account::{
        add_3pid, bind_3pid, delete_3pid, get_3pids,
        request_3pid_management_token_via_email as to_add,
        request_3pid_management_token_via_msisdn as to_add_phone,
        request_password_change_token_via_email as to_reset,
        request_password_change_token_via_msisdn as to_reset_by_phone,
        request_registration_token_via_email as to_register,
        request_registration_token_via_msisdn as to_register_by_phone, unbind_3pid,
    },
    thirdparty::Medium,
};
use serde_json::{Value, json};

use crate::{Post, Purpose, Request};

type Answer = ApiResult<JsonReply<Value>>;

/// Without a `post`, addresses can still be listed and removed.
pub fn routes(post: Option<&'static Post>) -> Routes {
    Routes::new()
        .ruma(move |ctx, Open { address, body }: Open<to_add::v3::Request>| {
            let asked = (body.email, body.client_secret.to_string(), body.send_attempt);
            request_token(ctx, post, Purpose::Add, address, asked)
        })
        .ruma(move |ctx, Open { address, body }: Open<to_reset::v3::Request>| {
            let asked = (body.email, body.client_secret.to_string(), body.send_attempt);
            request_token(ctx, post, Purpose::Reset, address, asked)
        })
        .ruma(list)
        .ruma(add)
        .ruma(delete)
        .ruma(bind)
        .ruma(unbind)
        .ruma(refuse_registration)
        .ruma(refuse_phone::<to_add_phone::v3::Request>)
        .ruma(refuse_phone::<to_reset_by_phone::v3::Request>)
        .ruma(refuse_phone::<to_register_by_phone::v3::Request>)
}

fn not_offered(message: &str) -> Error {
    Error::refused(400, "M_THREEPID_MEDIUM_NOT_SUPPORTED", message)
}

async fn request_token(
    ctx: Ctx,
    post: Option<&'static Post>,
    purpose: Purpose,
    from: IpAddr,
    (email, secret, attempt): (String, String, UInt),
) -> Answer {
    let post = post.ok_or_else(|| not_offered("This server sends no email. Ask its operator"))?;
    let address = Address::parse(&email)?;
    let sid = Request::sid(&ctx, purpose, &address, &secret);
    let client = Some((Validation::new(&ctx, &sid, &secret), attempt.into()));
    post.ask(&ctx, Request { purpose, address, from, client }).await?;
    Ok(JsonReply(json!({ "sid": sid })))
}

async fn list(ctx: Ctx, Client { user, .. }: Client<get_3pids::v3::Request>) -> Answer {
    Ok(JsonReply(json!({ "threepids": addresses::as_json(&ctx.cluster, &user).await? })))
}

async fn add(
    ctx: Ctx,
    Client { user, auth_session, body, .. }: Client<add_3pid::v3::Request>,
) -> Answer {
    let checked = require_password(&ctx, &user, body.auth.as_ref(), auth_session).await?;
    let validation = Validation::new(&ctx, body.sid.as_str(), body.client_secret.as_str());
    let Some(Leave::ToAdd(address)) = validation.leave(&ctx).await? else {
        let message = "The link in the mail has not been confirmed, or has expired";
        return Err(Error::refused(400, "M_THREEPID_AUTH_FAILED", message).into());
    };
    addresses::add(&ctx.cluster, &user, Some(checked), address).await?;
    Ok(JsonReply(json!({})))
}

async fn delete(ctx: Ctx, Client { user, body, .. }: Client<delete_3pid::v3::Request>) -> Answer {
    if body.medium == Medium::Email {
        addresses::remove(&ctx.cluster, &user, &Address::parse(&body.address)?).await?;
    }
    not_unbound()
}

async fn bind(_: Ctx, _: Client<bind_3pid::v3::Request>) -> Answer {
    let message = "This server publishes no address at an identity server";
    Err(Error::refused(400, "M_SERVER_NOT_TRUSTED", message).into())
}

async fn unbind(_: Ctx, _: Client<unbind_3pid::v3::Request>) -> Answer {
    not_unbound()
}

fn not_unbound() -> Answer {
    Ok(JsonReply(json!({ "id_server_unbind_result": "no-support" })))
}

async fn refuse_registration(_: Ctx, _: Open<to_register::v3::Request>) -> Answer {
    let message = "Register without an email address, and add one afterwards";
    Err(Error::refused(403, "M_THREEPID_DENIED", message).into())
}

async fn refuse_phone<R>(_: Ctx, _: Open<R>) -> Answer {
    Err(not_offered("This server does not use phone numbers").into())
}
