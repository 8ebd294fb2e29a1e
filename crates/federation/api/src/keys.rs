//! What any server may ask without signing: our key and our version.

use halyard_http::{ApiResult, Ctx, JsonReply, Open, Routes};
use halyard_peers::now_ms;
use ruma::{
    CanonicalJsonObject,
    api::federation::discovery::{get_server_keys::v2 as keys, get_server_version::v1 as version},
    serde::{Base64, base64::Standard},
};
use serde_json::{Value, json};

/// The spec's limit. Servers that know us can check our events through an outage of ours that long,
/// and take those from a node whose clock is that far ahead.
const KEY_VALID_FOR_MS: u64 = 7 * 24 * 3600 * 1000;

pub fn routes() -> Routes {
    Routes::new().ruma(keys).ruma(version)
}

async fn keys(ctx: Ctx, _: Open<keys::Request>) -> ApiResult<JsonReply<CanonicalJsonObject>> {
    let identity = ctx.peers.identity();
    let keys = ctx.peers.own_keys().await?;
    let old = keys.iter().filter(|key| !key.is_current()).map(|key| {
        let public = Base64::<Standard, _>::new(&key.public).encode();
        (key.id.clone(), json!({ "key": public, "expired_ts": key.valid_until_ms }))
    });
    let document = json!({
        "server_name": identity.server_name,
        "valid_until_ts": now_ms() + KEY_VALID_FOR_MS,
        "verify_keys": { identity.key_id(): { "key": identity.public_key() } },
        "old_verify_keys": Value::from_iter(old),
    });
    let mut document = serde_json::from_value(document).expect("it holds no fractions");
    identity.sign_json(&mut document)?;
    Ok(JsonReply(document))
}

async fn version(_: Ctx, _: Open<version::Request>) -> ApiResult<JsonReply<Value>> {
    Ok(JsonReply(json!({ "server": { "name": "Halyard", "version": env!("CARGO_PKG_VERSION") } })))
}
