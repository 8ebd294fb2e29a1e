//! Logs in as Element X does.

use anyhow::{Context, Result};
use matrix_sdk::{Client, reqwest::Url, ruma::serde::Raw, utils::UrlOrQuery};
use serde_json::{Value, json};

/// Greets with the address for a browser, and is told the one at which that has arrived.
pub async fn log_in(client: &Client, redirect: &str) -> Result<()> {
    let metadata = json!({
        "application_type": "native",
        "client_name": "matrix-sdk",
        "client_uri": "https://app.test/",
        "grant_types": ["authorization_code", "refresh_token"],
        "redirect_uris": ["http://127.0.0.1/app"],
    });
    let (oauth, metadata) = (client.oauth(), Raw::from_json_string(metadata.to_string())?);
    let request = oauth.login(Url::parse(redirect)?, None, Some(metadata.into()), None);
    println!("{}", json!({ "url": request.build().await?.url }));
    let arrival = std::io::stdin().lines().next().context("the test has ended")??;
    Ok(oauth.finish_login(UrlOrQuery::Url(Url::parse(&arrival)?)).await?)
}

/// Returns how its next request is refused.
pub async fn revoke(client: &Client) -> Result<Value> {
    client.oauth().logout().await?;
    Ok(json!(client.whoami().await.err().map(|error| format!("{error:?}"))))
}
