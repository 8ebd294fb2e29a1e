//! Other servers may ask us for the keys of a third.

use anyhow::{Context, Result};
use halyard_sim::{Launch, Remotes, Topology};
use ruma::{
    serde::Base64,
    signatures::{PublicKeyMap, verify_json},
};
use serde_json::{Value, json};

use crate::FAY;

async fn answer(request: reqwest::RequestBuilder) -> Result<Value> {
    Ok(serde_json::from_str(&request.send().await?.error_for_status()?.text().await?)?)
}

/// Requires that just the servers of `signers` have signed `document`, with the keys that those list.
fn check_signed(document: &Value, signers: &[&Value]) -> Result<()> {
    let mut keys = PublicKeyMap::new();
    for signer in signers {
        let name = signer["server_name"].as_str().context("a name")?;
        for (id, key) in signer["verify_keys"].as_object().context("keys")? {
            let key = Base64::parse(key["key"].as_str().context("a key")?)?;
            keys.entry(name.into()).or_default().insert(id.clone(), key);
        }
    }
    assert_eq!(document["signatures"].as_object().map(|it| it.len()), Some(signers.len()));
    Ok(verify_json(&keys, &serde_json::from_value(document.clone())?)?)
}

/// We have met `far.test`, which then gives no keys, and never `new.test` or `gone.test`.
#[tokio::test]
async fn we_repeat_other_servers_keys_over_our_signature_even_when_they_are_down() -> Result<()> {
    let remotes = Remotes::start(&["far.test", "new.test", "gone.test"]).await?;
    let server =
        Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::Serve).start(&remotes).await?;
    let [far, _, gone] = remotes.servers() else { unreachable!() };
    let alice = server.homeserver.register("alice").await?;
    alice.join_via(&far.create_room(FAY, "11", "public")?, far.name()).await?;
    far.withhold_keys(true);
    gone.withhold_keys(true);

    let client = reqwest::Client::builder().no_proxy().build()?;
    let url = format!("{}/_matrix/key/v2", server.homeserver.urls()[0].trim_end_matches('/'));
    let ours = answer(client.get(format!("{url}/server"))).await?;
    let one = answer(client.get(format!("{url}/query/far.test"))).await?;
    check_signed(&one["server_keys"][0], &[&one["server_keys"][0], &ours])?;

    let unknown = json!({ "ed25519:unknown": { "minimum_valid_until_ts": 0 } });
    let wanted =
        json!({ "far.test": unknown, "new.test": {}, "gone.test": {}, "halyard.test": {} });
    let ask = |wanted| {
        client.post(format!("{url}/query")).body(json!({ "server_keys": wanted }).to_string())
    };
    let many = answer(ask(wanted)).await?;
    let mut documents = many["server_keys"].as_array().context("a list")?.clone();
    documents.sort_by_key(|it| it["server_name"].to_string());
    let [far, own, new] = &documents[..] else { panic!("{many}") };
    assert_eq!((far, &new["server_name"]), (&one["server_keys"][0], &json!("new.test")));
    check_signed(own, &[&ours])?;
    check_signed(new, &[new, &ours])?;
    Ok(())
}
