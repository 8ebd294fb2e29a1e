//! Previews of links, which lead only to a site that the test serves itself.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::SeqCst},
};

use anyhow::{Context, Result};
use axum::{Router, response::Html, routing::get};
use halyard_sim::{Method, Topology};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::{
    Stage, attempt,
    media::{configured, png},
};

/// The path that asks for a preview of the site's front page, and how often that has been fetched.
async fn site() -> Result<(String, Arc<AtomicUsize>)> {
    let (listener, fetches) =
        (TcpListener::bind("127.0.0.1:0").await?, Arc::<AtomicUsize>::default());
    let (address, counted) = (listener.local_addr()?, fetches.clone());
    let front = async move || {
        counted.fetch_add(1, SeqCst);
        Html("<title>Knots</title><meta property=og:image content=knot.png>")
    };
    let site = Router::new()
        .route("/", get(front))
        .route("/knot.png", get(([("content-type", "image/png")], png(1600, 400)?)))
        .route("/broken", get(Html("<title>Broken</title><meta property=og:image content=/>")));
    tokio::spawn(axum::serve(listener, site).into_future());
    Ok((format!("/_matrix/client/v1/media/preview_url?url=http://{address}/"), fetches))
}

#[tokio::test]
async fn nothing_is_fetched_until_the_operator_allows_it() -> Result<()> {
    let (path, fetches) = site().await?;
    for (keys, is_on) in [(&[][..], false), (&["CLIENTS__LINK_PREVIEWS=true"], true)] {
        let Stage { ann, .. } = &Stage::launch(configured(Topology::Serve, keys)).await?;
        let announced = ann.get("/capabilities").await?["capabilities"]["m.preview_url"].take();
        assert_eq!(announced, json!({ "enabled": is_on }));
        assert_eq!(attempt(ann, Method::GET, &path, Value::Null).await?, "403 M_FORBIDDEN");
    }
    assert_eq!(fetches.load(SeqCst), 0);
    Ok(())
}

#[tokio::test]
async fn a_page_is_fetched_once_and_its_picture_is_served_from_here() -> Result<()> {
    let (path, fetches) = site().await?;
    let keys = ["CLIENTS__LINK_PREVIEWS=true", "CLIENTS__PREVIEW_ALLOWED_RANGES=127.0.0.1/32"];
    let stage = Stage::launch(configured(Topology::Serve, &keys)).await?;
    let (preview, same) = tokio::try_join!(stage.ann.get(&path), stage.bob.get(&path))?;
    assert_eq!((&preview, fetches.load(SeqCst)), (&same, 1));
    let fields = ["og:title", "og:image:width", "og:image:height"].map(|name| &preview[name]);
    assert_eq!(json!(fields), json!(["Knots", 800, 200]));
    let address = preview["og:image"].as_str().and_then(|it| it.strip_prefix("mxc://"));
    let address = address.context("no picture")?;
    let picture = stage.fetch(&format!("download/{address}")).await?.bytes().await?;
    assert_eq!(preview["matrix:image:size"], picture.len());
    let thumbnail = stage.fetch(&format!("thumbnail/{address}?width=32&height=32")).await?;
    assert_eq!(thumbnail.status(), 200);

    assert_eq!(stage.ann.get(&format!("{path}broken")).await?, json!({ "og:title": "Broken" }));
    let missing = attempt(&stage.ann, Method::GET, &format!("{path}missing"), Value::Null).await?;
    assert_eq!(missing, "502 M_UNKNOWN");
    Ok(())
}
