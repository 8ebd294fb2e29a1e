//! A new password, for someone who knows the old one or has confirmed a mail's link.

use halyard_http::{
    ApiError, ApiResult, Client, Ctx, Extract, Incoming, Open, Routes, Services, access_token,
};
use halyard_model::Error;
use halyard_protocol::accounts::{CheckedPassword, Devices, SetPassword};
use http::{HeaderValue, header::AUTHORIZATION};
use ruma::api::client::{
    account::change_password::v3::{Request, Response},
    uiaa::{AuthData, AuthType},
};
use serde::Deserialize;

use crate::{
    addresses,
    mailed::{Leave, Validation},
    passwords,
    reauthentication::{challenge, require_password},
};

pub fn routes() -> Routes {
    Routes::new().ruma(|ctx, change| async move {
        match change {
            Change::Known(client) => replace_known(ctx, client).await,
            Change::Forgotten(open) => replace_forgotten(ctx, open).await,
        }
    })
}

enum Change {
    Known(Client<Request>),
    Forgotten(Open<Request>),
}

impl Extract for Change {
    type Request = Request;
    const IS_ORDERED: bool = true;

    async fn extract(services: &Services, incoming: Incoming) -> ApiResult<Self> {
        match services.settings.has_mail_server && is_forgotten(&incoming) {
            true => Open::extract(services, incoming).await.map(Self::Forgotten),
            false => Client::extract(services, incoming).await.map(Self::Known),
        }
    }
}

fn is_forgotten(incoming: &Incoming) -> bool {
    #[derive(Deserialize)]
    struct Body {
        auth: Auth,
    }
    #[derive(Deserialize)]
    struct Auth {
        r#type: AuthType,
    }
    let request = &incoming.request;
    let header = request.headers().get(AUTHORIZATION).map(HeaderValue::as_bytes);
    let token = access_token(header, request.uri().query().unwrap_or_default());
    request.body().len() <= Open::<Request>::BODY_LIMIT
        && (matches!(token, Err(Error::Refused { code, .. }) if code == "M_MISSING_TOKEN")
            || incoming.json().is_ok_and(|it: Body| it.auth.r#type == AuthType::EmailIdentity))
}

async fn replace_known(
    ctx: Ctx,
    Client { user, device, auth_session, body, .. }: Client<Request>,
) -> ApiResult<Response> {
    let checked = require_password(&ctx, &user, body.auth.as_ref(), auth_session).await;
    // A client that retries takes a refusal of its old password to mean that the first attempt took effect.
    if checked.is_err() && body.auth.is_some() {
        ctx.cluster.enforce_logouts(user.as_str()).await?;
    }
    // With a password of its own, the account would outlive its entry at the provider.
    let checked = Some(checked?).filter(CheckedPassword::has_password);
    if checked.is_none() {
        return Err(Error::forbidden("Your password is not kept by this server").into());
    }
    let password_hash = passwords::hash(body.new_password).await?;
    let log_out =
        if body.logout_devices { Devices::AllBut(device) } else { Devices::These(Vec::new()) };
    let set = SetPassword { user, checked, password_hash, log_out };
    addresses::set_password(&ctx.cluster, set, None).await?;
    Ok(Response::new())
}

/// Clients repeat this every few seconds, for as long as it is challenged.
async fn replace_forgotten(ctx: Ctx, Open { address, body }: Open<Request>) -> ApiResult<Response> {
    ctx.write_limiter.check_address(address)?;
    let Some(AuthData::EmailIdentity(given)) = body.auth else {
        return Err(challenge(AuthType::EmailIdentity, None));
    };
    let given = given.thirdparty_id_creds;
    let validation = Validation::new(&ctx, given.sid.as_str(), given.client_secret.as_str());
    let Some(Leave::ToReset(reset)) = validation.leave(&ctx).await? else {
        let mut again =
            challenge(AuthType::EmailIdentity, Some("The link in the mail has not been confirmed"));
        if let ApiError::Detailed(_, body) = &mut again {
            body["errcode"] = "M_UNAUTHORIZED".into();
        }
        return Err(again);
    };
    reset.redeem(&ctx, address, body.new_password, body.logout_devices).await?;
    Ok(Response::new())
}
