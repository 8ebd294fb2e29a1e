//! What any server may ask without signing: our key, our version, and as a [notary] the keys of others.
//!
//! [notary]: https://spec.matrix.org/latest/server-server-api/#querying-keys-through-another-server

use futures::{StreamExt, TryStreamExt, stream};
use halyard_http::{ApiResult, Ctx, JsonReply, Open, Routes};
use halyard_model::{Error, Result};
use halyard_peers::now_ms;
use halyard_protocol::notary::KeyDocument;
use ruma::{
    CanonicalJsonObject, CanonicalJsonValue, MilliSecondsSinceUnixEpoch, OwnedServerName,
    api::federation::discovery::{
        get_remote_server_keys::v2 as query_one, get_remote_server_keys_batch::v2 as query_many,
        get_server_keys::v2 as keys, get_server_version::v1 as version,
    },
    serde::{Base64, base64::Standard},
};
use serde_json::{Value, json};

/// The spec's limit. Servers that know us can check our events through an outage of ours that long,
/// and take those from a node whose clock is that far ahead.
const KEY_VALID_FOR_MS: u64 = 7 * 24 * 3600 * 1000;
const MAX_SERVERS_A_QUERY: usize = 1000;
/// Of any further servers, a query gets only what we hold.
const FETCHES_A_QUERY: usize = 32;

pub fn routes() -> Routes {
    Routes::new().ruma(keys).ruma(query_one).ruma(query_many).ruma(version)
}

async fn keys(ctx: Ctx, _: Open<keys::Request>) -> ApiResult<JsonReply<CanonicalJsonObject>> {
    Ok(JsonReply(own_document(&ctx).await?))
}

async fn own_document(ctx: &Ctx) -> Result<CanonicalJsonObject> {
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
    Ok(document)
}

/// A key's id, or `None` for any, and the time until which it should be valid.
type Wanted = (Option<String>, MilliSecondsSinceUnixEpoch);

async fn query_one(ctx: Ctx, request: Open<query_one::Request>) -> ApiResult<JsonReply<Value>> {
    let wanted = vec![(None, request.body.minimum_valid_until_ts)];
    let documents = attest(&ctx, request.body.server_name, wanted).await?;
    Ok(JsonReply(json!({ "server_keys": documents })))
}

async fn query_many(ctx: Ctx, request: Open<query_many::Request>) -> ApiResult<JsonReply<Value>> {
    let servers = request.body.server_keys;
    if servers.len() > MAX_SERVERS_A_QUERY {
        let message = format!("A query may name {MAX_SERVERS_A_QUERY} servers");
        return Err(Error::too_large(message).into());
    }
    let now = MilliSecondsSinceUnixEpoch::now();
    let answers = stream::iter(servers).enumerate().map(|(place, (server, keys))| {
        let mut wanted = Vec::from_iter(keys.is_empty().then_some((None, now)));
        for (key, criteria) in keys {
            wanted.push((Some(key.to_string()), criteria.minimum_valid_until_ts.unwrap_or(now)));
        }
        wanted.retain(|_| place < FETCHES_A_QUERY);
        attest(&ctx, server, wanted)
    });
    let documents = answers.buffer_unordered(2 * FETCHES_A_QUERY).try_concat().await?;
    Ok(JsonReply(json!({ "server_keys": documents })))
}

/// A server's documents, with our signature added. If it cannot be reached, they may have expired.
async fn attest(
    ctx: &Ctx,
    server: OwnedServerName,
    wanted: Vec<Wanted>,
) -> Result<Vec<CanonicalJsonObject>> {
    if server == ctx.server_name {
        return Ok(vec![own_document(ctx).await?]);
    }
    let suffice = |held: &[KeyDocument]| {
        wanted.iter().all(|(key, until)| {
            held.iter().any(|document| {
                key.as_ref().is_some_and(|key| document.old.contains(key))
                    || key.as_ref().is_none_or(|key| document.lists(key))
                        && document.valid_until_ms >= until.get().into()
            })
        })
    };
    let held = ctx.peers.key_documents(&server, suffice).await?;
    let countersigned = held.iter().map(|document| {
        let mut document: CanonicalJsonObject =
            document.signed.parse_strictly().map_err(Error::bad_json)?;
        // No signature covers these two, so they may hold anything.
        document.remove("unsigned");
        if let Some(CanonicalJsonValue::Object(signatures)) = document.get_mut("signatures") {
            signatures.retain(|signer, _| signer == server.as_str());
        }
        ctx.peers.identity().sign_json(&mut document)?;
        Ok(document)
    });
    countersigned.collect()
}

async fn version(_: Ctx, _: Open<version::Request>) -> ApiResult<JsonReply<Value>> {
    Ok(JsonReply(json!({ "server": { "name": "Halyard", "version": env!("CARGO_PKG_VERSION") } })))
}
