//! Files: uploading, downloading, thumbnails, limits, and other servers' files.

use std::{
    io::Cursor,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use anyhow::{Context, Result};
use axum::{extract::Path, http::StatusCode, routing::get};
use halyard_sim::{Device, Launch, Method, Topology};
use image::{GenericImageView, GrayImage, ImageFormat};
use reqwest::{RequestBuilder, Response};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::Stage;

const MIB: usize = 1 << 20;

/// A launch with these keys of the configuration overridden.
pub fn configured(topology: Topology, keys: &[&str]) -> Launch {
    let mut launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), topology);
    launch.wrapper.push("env".into());
    launch.wrapper.extend(keys.iter().map(|key| format!("HALYARD__{key}")));
    launch
}

impl Stage {
    pub fn raw(&self, node: usize, method: Method, path: &str) -> Result<RequestBuilder> {
        let url = format!("{}{path}", self.server.homeserver.urls()[node].trim_end_matches('/'));
        Ok(reqwest::Client::builder().no_proxy().build()?.request(method, url))
    }

    pub async fn offer(&self, by: &Device, kind: &str, file: &[u8]) -> Result<Response> {
        let request = self.raw(0, Method::POST, "/_matrix/media/v3/upload?filename=a%20b")?;
        let request = request.bearer_auth(&by.access_token).header("content-type", kind);
        Ok(request.body(file.to_vec()).send().await?)
    }

    /// The address, without `mxc://`.
    pub async fn upload(&self, kind: &str, file: &[u8]) -> Result<String> {
        let reply: Value = self.offer(&self.ann, kind, file).await?.json().await?;
        let address = reply["content_uri"].as_str().and_then(|it| it.strip_prefix("mxc://"));
        Ok(address.with_context(|| reply.to_string())?.to_owned())
    }

    /// By Bob, from the last sync node.
    pub async fn fetch(&self, path: &str) -> Result<Response> {
        let last = self.server.homeserver.urls().len() - 1;
        let request = self.raw(last, Method::GET, &format!("/_matrix/client/v1/media/{path}"))?;
        Ok(request.bearer_auth(&self.bob.access_token).send().await?)
    }
}

async fn refusal(response: Response) -> Result<String> {
    let status = response.status().as_u16();
    Ok(format!("{status} {}", response.json::<Value>().await?["errcode"].as_str().unwrap_or("")))
}

pub fn png(width: u32, height: u32) -> Result<Vec<u8>> {
    let mut file = Cursor::new(Vec::new());
    GrayImage::new(width, height).write_to(&mut file, ImageFormat::Png)?;
    Ok(file.into_inner())
}

/// A progressive JPEG in four colours with one empty scan. Decoding it takes 11 bytes a pixel.
fn cmyk(side: u16) -> Vec<u8> {
    let segment = |marker: u8, parts: &[&[u8]]| {
        let body = parts.concat();
        [&[0xff, marker], &(body.len() as u16 + 2).to_be_bytes(), &body[..]].concat()
    };
    let (side, colours) = (side.to_be_bytes(), [1, 2, 3, 4]);
    let quantisation = segment(0xdb, &[&[0], &[1; 64]]);
    let frame =
        segment(0xc2, &[&[8], &side, &side, &[4], &colours.map(|id| [id, 0x11, 0]).concat()]);
    let codes = segment(0xc4, &[&[0, 1], &[0; 16]]);
    let scan = segment(0xda, &[&[4], &colours.map(|id| [id, 0]).concat(), &[0; 3]]);
    [vec![0xff, 0xd8], quantisation, frame, codes, scan, vec![0; 64], vec![0xff, 0xd9]].concat()
}

fn noise(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    bytes
}

#[tokio::test]
async fn a_file_outlives_a_crash_and_any_node_serves_it_to_users_alone() -> Result<()> {
    let topology = Topology::Cluster { log: 1, store: 1, relay: 0, sync: 2 };
    let mut stage = Stage::launch(configured(topology, &[])).await?;
    let mut files = Vec::new();
    for file in [Vec::new(), noise(MIB / 2), noise(3 * MIB + 1)] {
        files.push((stage.upload("text/html", &file).await?, file));
    }
    stage.server.kill_all();
    stage.server.restart().await?;

    for (address, file) in &files {
        let response = stage.fetch(&format!("download/{address}")).await?;
        let header = |name| response.headers()[name].to_str().unwrap();
        assert_eq!(header("content-type"), "text/html");
        assert_eq!(header("content-disposition"), r#"attachment; filename="a b""#);
        assert_eq!(header("x-content-type-options"), "nosniff");
        assert!(header("content-security-policy").starts_with("sandbox; default-src 'none'"));
        assert_eq!(response.content_length(), Some(file.len() as u64));
        assert!(response.bytes().await? == file);
    }
    let address = &files[0].0;
    let renamed = stage.fetch(&format!("download/{address}/c.txt")).await?;
    assert_eq!(renamed.headers()["content-disposition"], "attachment; filename=c.txt");

    for (method, path, expected) in [
        (Method::GET, format!("client/v1/media/download/{address}"), "401 M_MISSING_TOKEN"),
        (Method::GET, format!("media/v3/download/{address}"), "404 M_UNRECOGNIZED"),
        (Method::GET, "federation/v1/media/download/a".into(), "401 M_UNAUTHORIZED"),
        (Method::POST, "media/v3/upload".into(), "401 M_MISSING_TOKEN"),
    ] {
        let response = stage.raw(0, method, &format!("/_matrix/{path}"))?.send().await?;
        assert_eq!(refusal(response).await?, expected, "{path}");
    }
    let longest = "a".repeat(255);
    for (id, expected) in [
        ("a", "404 M_NOT_FOUND"),
        (&longest, "404 M_NOT_FOUND"),
        ("..%2Fplan.toml", "400 M_INVALID_PARAM"),
    ] {
        for path in [
            format!("download/halyard.test/{id}"),
            format!("thumbnail/halyard.test/{id}?width=9&height=9"),
        ] {
            assert_eq!(refusal(stage.fetch(&path).await?).await?, expected, "{path}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_file_and_an_account_have_limits() -> Result<()> {
    let keys = ["MEDIA__LARGEST_FILE_MIB=1", "MEDIA__ACCOUNT_QUOTA_MIB=3"];
    let stage = Stage::launch(configured(Topology::Serve, &keys)).await?;
    let config: Value = stage.fetch("config").await?.json().await?;
    assert_eq!(config, json!({ "m.upload.size": MIB }));
    let too_large = stage.offer(&stage.ann, "a/b", &noise(MIB + 1)).await?;
    assert_eq!(refusal(too_large).await?, "413 M_TOO_LARGE");

    let file = noise(MIB);
    let offers = (0..6).map(|_| stage.offer(&stage.ann, "a/b", &file));
    let answers = futures::future::try_join_all(offers).await?;
    let mut statuses: Vec<_> = answers.iter().map(|it| it.status().as_u16()).collect();
    statuses.sort();
    assert_eq!(statuses, [200, 200, 200, 403, 403, 403]);
    assert_eq!(refusal(stage.offer(&stage.ann, "a/b", &[]).await?).await?, "403 M_FORBIDDEN");
    assert_eq!(stage.offer(&stage.bob, "a/b", &file).await?.status(), 200);
    Ok(())
}

#[tokio::test]
async fn pictures_have_thumbnails_and_other_files_a_reason() -> Result<()> {
    let stage = Stage::new().await?;
    let picture = png(1000, 500)?;
    let address = stage.upload("image/png", &picture).await?;
    for (query, size) in [
        ("width=50&height=50&method=crop", (96, 96)),
        ("width=50&height=50&method=crop", (96, 96)),
        ("width=600&height=400", (640, 320)),
        ("width=5000&height=5000", (1000, 500)),
    ] {
        let thumbnail = stage.fetch(&format!("thumbnail/{address}?{query}")).await?;
        assert!(thumbnail.headers()["content-disposition"].to_str()?.starts_with("inline"));
        assert_eq!(image::load_from_memory(&thumbnail.bytes().await?)?.dimensions(), size);
    }
    let address = stage.upload("image/jpeg", &cmyk(16)).await?;
    assert_eq!(stage.fetch(&format!("thumbnail/{address}?width=9&height=9")).await?.status(), 200);
    let mut huge = picture.clone();
    huge[16..24].copy_from_slice(&[8000_u32.to_be_bytes(); 2].concat());
    let checksum = crc32fast::hash(&huge[12..29]);
    huge[29..33].copy_from_slice(&checksum.to_be_bytes());
    for (file, expected) in [
        (&huge[..], "413 M_TOO_LARGE"),
        (&cmyk(7000), "400 M_UNKNOWN"),
        (&picture[..60], "400 M_UNKNOWN"),
        (b"<svg/>", "400 M_UNKNOWN"),
    ] {
        let address = stage.upload("image/png", file).await?;
        let thumbnail = stage.fetch(&format!("thumbnail/{address}?width=32&height=32")).await?;
        assert_eq!(refusal(thumbnail).await?, expected);
    }
    Ok(())
}

#[tokio::test]
async fn another_servers_file_is_fetched_once_and_trusted_in_nothing() -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let (address, asked) = (listener.local_addr()?, Arc::new(AtomicUsize::new(0)));
    let counting = asked.clone();
    let answer = move |Path(id): Path<String>| async move {
        counting.fetch_add(1, Relaxed);
        let part = match id.as_str() {
            "page" => "Content-Type: text/html\r\nContent-Disposition: inline\r\n\r\n<p>".into(),
            "huge" => format!("\r\n{}", "a".repeat(2 * MIB)),
            "private" => format!("Location: https://{address}/file\r\n\r\n"),
            "garbled" => "no header".into(),
            "busy" => return Err((StatusCode::SERVICE_UNAVAILABLE, "{}")),
            "old" => return Err((StatusCode::NOT_FOUND, r#"{"errcode":"M_UNRECOGNIZED"}"#)),
            _ => return Err((StatusCode::NOT_FOUND, r#"{"errcode":"M_NOT_FOUND"}"#)),
        };
        let body = format!("--b\r\n\r\n{{}}\r\n--b\r\n{part}\r\n--b--");
        Ok(([("content-type", "multipart/mixed; boundary=b")], body))
    };
    let router = axum::Router::new()
        .route("/_matrix/federation/v1/media/download/{id}", get(answer))
        .route("/_matrix/media/v3/download/odd.test/old", get("from before"));
    tokio::spawn(axum::serve(listener, router).into_future());
    let mut launch = configured(Topology::Serve, &["MEDIA__LARGEST_FILE_MIB=1"]);
    launch.flags.push(format!("--peer=odd.test=http://{address}"));
    let stage = Stage::launch(launch).await?;

    let fetches = (0..8).map(|_| stage.fetch("download/odd.test/page"));
    for page in futures::future::try_join_all(fetches).await? {
        assert_eq!(page.headers()["content-disposition"], "attachment");
        assert_eq!(page.text().await?, "<p>");
    }
    assert_eq!(asked.load(Relaxed), 1);
    assert_eq!(stage.fetch("download/odd.test/old").await?.text().await?, "from before");
    let private = stage.fetch("download/odd.test/private").await?.text().await?;
    assert!(private.contains("no public HTTPS address"), "{private}");
    for (id, expected) in [
        ("huge", "502 M_TOO_LARGE"),
        ("garbled", "502 M_UNKNOWN"),
        ("busy", "502 M_UNKNOWN"),
        ("gone", "404 M_NOT_FOUND"),
    ] {
        assert_eq!(
            refusal(stage.fetch(&format!("download/odd.test/{id}")).await?).await?,
            expected,
            "{id}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn well_known_gives_the_public_url_and_never_a_guess() -> Result<()> {
    let documents = async |stage: &Stage, host| {
        let mut found = Vec::new();
        for name in ["client", "server"] {
            let request = stage.raw(0, Method::GET, &format!("/.well-known/matrix/{name}"))?;
            found.push(request.header("host", host).send().await?.json::<Value>().await?);
        }
        anyhow::Ok(found)
    };
    let naming = |url, server| {
        [json!({ "m.homeserver": { "base_url": url } }), json!({ "m.server": server })]
    };
    let stage = Stage::new().await?;
    assert_eq!(
        documents(&stage, "halyard.test").await?,
        naming("https://halyard.test", "halyard.test:443")
    );
    assert!(documents(&stage, "localhost").await?.iter().all(|it| it["errcode"] == "M_NOT_FOUND"));
    let keys = ["CLIENTS__PUBLIC_URL=https://m.halyard.test:444/"];
    let stage = Stage::launch(configured(Topology::Serve, &keys)).await?;
    assert_eq!(
        documents(&stage, "localhost").await?,
        naming("https://m.halyard.test:444", "m.halyard.test:444")
    );
    Ok(())
}

#[tokio::test]
async fn a_huge_thumbnail_is_the_file_itself_unless_that_may_move_and_must_not() -> Result<()> {
    let stage = Stage::new().await?;
    let encoded = |format| {
        let mut file = Cursor::new(Vec::new());
        image::RgbaImage::new(8, 8).write_to(&mut file, format).map(|()| file.into_inner())
    };
    let (gif, png) = (encoded(ImageFormat::Gif)?, encoded(ImageFormat::Png)?);
    // After the header: two frames, played for ever, and the chunk's checksum.
    let control = b"\0\0\0\x08acTL\0\0\0\x02\0\0\0\0\xf3\x8d\x93\x70";
    let apng = [&png[..33], control, &png[33..]].concat();
    for (kind, file, may_move) in [
        ("image/gif", &gif, true),
        ("image/jpeg", &gif, true),
        ("image/png", &apng, true),
        ("image/png", &png, false),
        ("image/webp", &encoded(ImageFormat::WebP)?, false),
    ] {
        let address = stage.upload(kind, file).await?;
        for animated in [true, false] {
            let path = format!("thumbnail/{address}?width=4000&height=4000&animated={animated}");
            let thumbnail = stage.fetch(&path).await?.error_for_status()?.bytes().await?;
            assert_eq!(thumbnail == *file, animated || !may_move, "{kind}, animated: {animated}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_file_that_is_no_picture_has_no_huge_thumbnail_either() -> Result<()> {
    let stage = Stage::new().await?;
    for file in [&b"<svg/>"[..], b"BM starts a bitmap, and this text", b""] {
        let address = stage.upload("image/png", file).await?;
        for animated in ["", "&animated=true", "&animated=false"] {
            let path = format!("thumbnail/{address}?width=2000&height=2000{animated}");
            assert_eq!(refusal(stage.fetch(&path).await?).await?, "400 M_UNKNOWN", "{path}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn another_server_is_told_neither_to_wait_nor_to_animate() -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let mut launch = configured(Topology::Serve, &[]);
    launch.flags.push(format!("--peer=echo.test=http://{}", listener.local_addr()?));
    let echo = async |uri: axum::http::Uri| {
        let query = uri.query().unwrap_or_default();
        let body = format!("--b\r\n\r\n{{}}\r\n--b\r\n\r\n{query}\r\n--b--");
        ([("content-type", "multipart/mixed; boundary=b")], body)
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(echo)).into_future());
    let stage = Stage::launch(launch).await?;
    for (path, told) in [
        ("download/echo.test/a?timeout_ms=5", "timeout_ms=0"),
        ("thumbnail/echo.test/a?width=9&height=9&timeout_ms=99000", "animated=false&timeout_ms=0"),
    ] {
        let query = stage.fetch(path).await?.text().await?;
        assert!(query.ends_with(told), "{path}: {query}");
    }
    Ok(())
}

#[tokio::test]
async fn a_reserved_address_takes_one_file_from_its_owner_and_downloads_wait_for_it() -> Result<()>
{
    let stage = Stage::launch(configured(Topology::Serve, &["MEDIA__ACCOUNT_QUOTA_MIB=1"])).await?;
    let reserved = stage.ann.post("/_matrix/media/v1/create", json!({})).await?;
    let address = reserved["content_uri"].as_str().and_then(|it| it.strip_prefix("mxc://"));
    let address = address.context("no address")?;
    let put = async |by: &Device, address: &str, file: Vec<u8>| {
        let request = stage.raw(0, Method::PUT, &format!("/_matrix/media/v3/upload/{address}"))?;
        refusal(request.bearer_auth(&by.access_token).body(file).send().await?).await
    };
    let early = stage.fetch(&format!("download/{address}?timeout_ms=50")).await?;
    assert_eq!(refusal(early).await?, "504 M_NOT_YET_UPLOADED");
    assert_eq!(put(&stage.bob, address, vec![]).await?, "403 M_FORBIDDEN");
    assert_eq!(put(&stage.ann, "halyard.test/other", vec![]).await?, "404 M_NOT_FOUND");
    assert_eq!(put(&stage.ann, address, vec![0; 2 * MIB]).await?, "403 M_FORBIDDEN");

    // Both are counted as one, or the second would be over the quota.
    let (files, path) = ([1, 2].map(|byte| vec![byte; 600_000]), format!("download/{address}"));
    let [first, second] = files.clone().map(|file| put(&stage.ann, address, file));
    let (waited, first, second) = tokio::try_join!(stage.fetch(&path), first, second)?;
    let mut outcomes = [(first, &files[0]), (second, &files[1])];
    outcomes.sort();
    assert_eq!([&outcomes[0].0, &outcomes[1].0], ["200 ", "409 M_CANNOT_OVERWRITE_MEDIA"]);
    assert!(waited.bytes().await? == outcomes[0].1);
    assert_eq!(put(&stage.ann, address, vec![]).await?, "409 M_CANNOT_OVERWRITE_MEDIA");
    Ok(())
}
