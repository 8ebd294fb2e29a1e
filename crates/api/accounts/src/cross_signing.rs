//! Uploading cross-signing keys and signatures. The account's partition checks them.

use halyard_http::{
    ApiResult, Client, Ctx, Entries, JsonReply, Routes, WithJson, WithToken, sign_on::Envelope,
};
use halyard_model::{Error, Json};
use halyard_protocol::{
    accounts::{KeyName, SigningKeys, UploadSignatures, UploadSigningKeys},
    bridges::UploadSigningKeysForBridge,
};
use ruma::{
    UserId,
    api::client::keys::{upload_signatures, upload_signing_keys},
};
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use crate::reauthentication::{require_leave_to_reset, require_password};

pub fn routes() -> Routes {
    Routes::new().ruma(upload_keys).ruma(upload_signatures)
}

async fn upload_keys(
    ctx: Ctx,
    WithToken(token, Client { user, bridge, auth_session, body, .. }): WithToken<
        Client<upload_signing_keys::v3::Request>,
    >,
) -> ApiResult<upload_signing_keys::v3::Response> {
    let keys = SigningKeys {
        master: body.master_key.as_ref().map(Json::from),
        self_signing: body.self_signing_key.as_ref().map(Json::from),
        user_signing: body.user_signing_key.as_ref().map(Json::from),
    };
    if bridge.is_some() {
        ctx.cluster.write(UploadSigningKeysForBridge { user, keys }).await?;
        return Ok(upload_signing_keys::v3::Response::new());
    }
    let upload = UploadSigningKeys { user, keys, checked: None };
    if !ctx.cluster.write(upload.clone()).await? {
        let is_of_oauth = Envelope::open(&token?).is_some_and(|it| it.is_of_oauth);
        let checked = Some(match ctx.sign_on.account_page.as_ref().filter(|_| is_of_oauth) {
            Some(page) => require_leave_to_reset(&ctx, &upload.user, page).await?,
            None => require_password(&ctx, &upload.user, body.auth.as_ref(), auth_session).await?,
        });
        ctx.cluster.write(UploadSigningKeys { checked, ..upload }).await?;
    }
    Ok(upload_signing_keys::v3::Response::new())
}

/// The keys that a request names, also those of an owner whose name is no user id.
type Named = Entries<String, Entries<String, IgnoredAny>>;

async fn upload_signatures(
    ctx: Ctx,
    WithJson(named, Client { user, body, .. }): WithJson<
        Named,
        Client<upload_signatures::v3::Request>,
    >,
) -> ApiResult<JsonReply<Value>> {
    let mut signed = Vec::new();
    for (owner, keys) in &body.signed_keys {
        let name = |id: &str| KeyName { owner: owner.clone(), id: id.to_owned() };
        signed.extend(keys.iter().map(|(id, key)| (name(id), Json::from(key))));
    }
    let mut failures = json!({});
    for (owner, keys) in named.0.iter().filter(|(owner, _)| UserId::parse(owner).is_err()) {
        for id in keys.0.keys() {
            failures[owner][id] =
                json!({ "errcode": "M_NOT_FOUND", "error": "That is no user id" });
        }
    }
    for (name, error) in ctx.cluster.write(UploadSignatures { user, signed }).await? {
        let Error::Refused { code, message, .. } = error else { return Err(error.into()) };
        failures[name.owner.as_str()][name.id] = json!({ "errcode": code, "error": message });
    }
    Ok(JsonReply(json!({ "failures": failures })))
}
