//! What a node makes of its file, its environment, its secrets and its data directory.

use std::{fs, os::unix::fs::PermissionsExt};

use anyhow::{Context, Result};
use halyard::config::{Config, plan::Plan};
use tokio::time::timeout;

use crate::site::{PATIENCE, SERVER, Site, assert_refused, output, terminate};

async fn start(site: &Site) -> Result<String> {
    let ended = timeout(PATIENCE, output(&mut site.node_command("node-1"), "")).await;
    ended.context("the node took its configuration, and runs")?
}

#[tokio::test]
async fn a_mistake_names_its_key_and_its_line() -> Result<()> {
    let site = Site::planned(&["node-1"]).await?;
    let good = fs::read_to_string(site.config("node-1"))?;
    let mistakes = [
        ("rate_limits", "rate_limit = true", "unknown field `rate_limit`"),
        ("open_registration", "open_registration = \"yes\"", "expected a boolean"),
        ("roles", "roles = [\"logs\"]", "unknown variant `logs`"),
        ("address", "address = \"db1\"", "needs a port"),
        ("address", "address = \"0.0.0.0:7400\"", "put this in `listen`"),
        ("partitions", "partitions = 0", "nonzero"),
        ("data_dir", "data_dir = \"\"", "the path is empty"),
        ("data_dir", "data_dir = \"~/halyard\"", "not expanded"),
        ("name", "name = web-1", "must be quoted"),
    ];
    for (key, wrong, complaint) in mistakes {
        let mut lines: Vec<_> = good.lines().collect();
        let index = lines.iter().position(|line| line.starts_with(key)).unwrap();
        lines[index] = wrong;
        fs::write(site.config("node-1"), lines.join("\n"))?;
        for words in ["node-1.toml", &format!("line {}", index + 1), wrong, complaint] {
            assert_refused(start(&site).await, words);
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_secret_in_the_wrong_place_is_not_repeated() -> Result<()> {
    let site = Site::planned(&["node-1"]).await?;
    let good = fs::read_to_string(site.config("node-1"))?;
    let secret = fs::read_to_string(site.path("config/cluster.key"))?;
    for wrong in [secret.clone(), good.replace("cluster.key", secret.trim())] {
        fs::write(site.config("node-1"), wrong)?;
        let refusal = start(&site).await;
        assert!(!format!("{refusal:?}").contains(secret.trim()));
        assert_refused(refusal, "a file of its own");
    }
    Ok(())
}

#[tokio::test]
async fn a_wrong_place_for_media_is_refused_and_a_buckets_secret_is_not_repeated() -> Result<()> {
    let site = Site::planned(&["node-1"]).await?;
    let good = fs::read_to_string(site.config("node-1"))?;
    let s3 = |bucket, rest| {
        format!(
            "{good}[media.s3]\nbucket = '{bucket}'\nregion = 'r'\naccess_key_id = 'a'\nendpoint = 'http://127.0.0.1:1'\n{rest}"
        )
    };
    for (wrong, words) in [
        (s3("b", "secret_key = 'hush'"), "a file of its own"),
        (s3("b", "secret_key_file = 'hush'"), "cannot read `secret_key_file`"),
        (s3("s3://b", "secret_key_file = 'k'"), "a plain name"),
        (s3("b", "secret_key_file = 'k'").replacen("# folder", "folder", 1), "has both"),
    ] {
        fs::write(site.config("node-1"), wrong)?;
        let refusal = start(&site).await;
        assert!(!format!("{refusal:?}").contains("hush"));
        assert_refused(refusal, words);
    }

    let node = |name| {
        format!(
            "[[nodes]]\nname = '{name}'\nroles = ['log', 'store', 'sync']\naddress = '{name}.test:1'\nclient_listen = '127.0.0.1:1'\n"
        )
    };
    let plan = format!("server_name = 'a'\nmedia.folder = 'm'\n{}", node("a"));
    assert!(toml::from_str::<Plan>(&plan)?.check().is_ok());
    let refusal = toml::from_str::<Plan>(&(plan + &node("b")))?.check().unwrap_err();
    assert!(refusal.to_string().contains("Name a bucket"));
    Ok(())
}

#[tokio::test]
async fn a_file_saved_on_windows_reads_the_same() -> Result<()> {
    let site = Site::planned(&["node-1"]).await?;
    let (path, expected) = (site.config("node-1"), Config::load(&site.config("node-1"))?);
    let text = format!("\u{feff}{}", fs::read_to_string(&path)?.replace('\n', "\r\n"));
    let utf16 = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for bytes in [text.into_bytes(), utf16] {
        fs::write(&path, bytes)?;
        assert_eq!(Config::load(&path)?, expected);
    }
    Ok(())
}

#[tokio::test]
async fn the_environment_overrides_the_file_and_its_mistakes_are_named() -> Result<()> {
    let site = Site::planned(&["node-1"]).await?;
    let with = |variable: &str, value: &str| {
        let mut command = site.node_command("node-1");
        command.env(variable, value);
        command
    };
    for (variable, value, complaint) in [
        ("HALYARD__CLIENTS__RATE_LIMIT", "true", "rate_limit"),
        ("HALYARD__CLUSTER__PARTITIONS", "many", "cluster.partitions"),
        ("HALYARD__NODE__ROLES", "log,store", "only then"),
    ] {
        assert_refused(output(&mut with(variable, value), "").await, complaint);
    }

    fs::rename(site.path("config/signing.key"), site.path("elsewhere.key"))?;
    assert_refused(start(&site).await, "signing.key");
    let mut command = with("HALYARD__CLUSTER__SIGNING_KEY_FILE", "../elsewhere.key");
    command.env("HALYARD__CLIENTS__OPEN_REGISTRATION", "false").env("HALYARD_LOG", "halyard=warn");
    let mut node = command.env("HALYARD__CLIENTS__TRUSTED_PROXIES", "127.0.0.0/8,::1").spawn()?;
    site.settle().await?;
    assert!(site.homeserver.register("ann").await.is_err());
    terminate(&mut node).await
}

#[tokio::test]
async fn a_secret_that_is_malformed_or_another_clusters_is_refused() -> Result<()> {
    let mut site = Site::of(&["node-1"]).await?;
    fs::write(site.path("config/cluster.key"), "hunter2\n")?;
    assert_refused(start(&site).await, "cluster.key must hold 32 bytes in base64");
    fs::copy(site.path("config/signing.key"), site.path("config/cluster.key"))?;
    assert_refused(site.admin("status").await, "secret");
    site.stop("node-1").await?;
    assert_refused(start(&site).await, "belongs to another cluster");
    Ok(())
}

#[tokio::test]
async fn whoever_has_another_name_for_the_server_is_not_let_in() -> Result<()> {
    let site = Site::of(&["node-1"]).await?;
    let config = fs::read_to_string(site.config("node-1"))?;
    fs::write(site.config("node-1"), config.replace(SERVER, "mistyped.test"))?;
    assert_refused(site.admin("status").await, "server name");
    Ok(())
}

#[tokio::test]
async fn a_plan_cannot_leave_a_node_on_loopback_among_other_machines() -> Result<()> {
    let site = Site::planned(&["node-1"]).await?;
    let added = "[[nodes]]\nname = 'far'\nroles = ['store']\naddress = 'far.invalid:7400'\n";
    fs::write(site.path("plan.toml"), fs::read_to_string(site.path("plan.toml"))? + added)?;
    let refusal = Plan::load(&site.path("plan.toml")).unwrap_err();
    assert!(format!("{refusal:#}").contains("far cannot reach node-1"), "{refusal:#}");
    Ok(())
}

#[tokio::test]
async fn data_of_an_unknown_format_version_is_refused_and_left_alone() -> Result<()> {
    let mut site = Site::of(&["node-1", "node-2", "node-3"]).await?;
    site.stop("node-1").await?;
    let path = site.data("node-1").join("identity");
    let mut identity = fs::read(&path)?;
    let (checksum, body) = identity.split_at_mut(4);
    body[0] = 1;
    checksum.copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    fs::write(&path, &identity)?;
    assert_refused(
        start(&site).await,
        "has format version 1, but this build reads only versions 2 to 8",
    );
    assert_eq!(fs::read(path)?, identity);
    Ok(())
}

#[tokio::test]
async fn other_users_of_the_machine_cannot_read_the_data() -> Result<()> {
    let site = Site::of(&["node-1"]).await?;
    for path in [site.data("node-1").join("db"), site.path("config/cluster.key")] {
        assert_eq!(fs::metadata(&path)?.permissions().mode() & 0o077, 0, "{}", path.display());
    }
    Ok(())
}
