//! The folder of `halyard serve`: its plan, and its move to another machine.

use std::{collections::BTreeSet, fs, path::Path};

use anyhow::Result;
use halyard::config::{Config, plan::Plan};
use halyard_sim::{Launch, Launched, Remotes, Topology};

use crate::site::{HALYARD, assert_refused, halyard, output};

async fn serve(dir: &Path, flags: &[&str]) -> Result<Launched> {
    let (data_dir, flags) = (Some(dir.into()), flags.iter().map(ToString::to_string).collect());
    let launch =
        Launch { data_dir, flags, is_open: false, ..Launch::new(HALYARD, Topology::Serve) };
    launch.start_serving(&Remotes::start(&[] as &[&str]).await?).await
}

/// Whether `name` can register during one run.
async fn is_open(dir: &Path, flags: &[&str], name: &str) -> Result<bool> {
    let server = serve(dir, flags).await?;
    let registered = server.homeserver.register(name).await.is_ok();
    server.terminate().await?;
    Ok(registered)
}

fn edit(path: &Path, change: impl FnOnce(String) -> String) -> Result<String> {
    let text = change(fs::read_to_string(path)?);
    fs::write(path, &text)?;
    Ok(text)
}

fn unpack(archive: &str, files: &[&str], dir: &Path) -> Result<()> {
    let archive = format!("{}/tests/old_data/{archive}", env!("CARGO_MANIFEST_DIR"));
    let mut tar = std::process::Command::new("tar");
    assert!(tar.args(["-xzf", &archive]).args(files).current_dir(dir).status()?.success());
    Ok(())
}

fn opened(plan: String) -> String {
    plan.replace("open_registration = false", "open_registration = true # for the party")
}

#[tokio::test]
async fn a_flag_lasts_for_its_run_and_an_edit_of_the_plan_stays() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (dir, plan) = (dir.path(), dir.path().join("plan.toml"));
    assert!(is_open(dir, &["--open-registration"], "ann").await?);
    assert!(!is_open(dir, &[], "bob").await?);
    let edited = edit(&plan, opened)?;
    assert!(is_open(dir, &[], "bob").await?);
    assert!(is_open(dir, &["--peer", "far.test=http://127.0.0.1:1"], "cara").await?);
    assert_eq!(fs::read_to_string(&plan)?, edited);
    Ok(())
}

#[tokio::test]
async fn a_plan_that_does_not_say_where_the_data_is_kept_is_refused() -> Result<()> {
    let dir = tempfile::tempdir()?;
    fs::write(dir.path().join("plan.toml"), include_str!("../../../../deploy/plan.toml"))?;
    // A server that went on would keep its data here, and find its address taken.
    let taken = std::net::TcpListener::bind("127.0.0.1:0")?;
    let flags = ["--server-name", "example.org", "--listen", &taken.local_addr()?.to_string()];
    for command in [&["serve", "--data", "."][..], &["cluster", "up", "--dir", "."]] {
        let mut start = halyard();
        start.current_dir(&dir).env("HALYARD__NODE__DATA_DIR", dir.path().join("elsewhere"));
        assert_refused(output(start.args(command).args(flags), "").await, "has no `data_dir`");
    }
    Ok(())
}

#[tokio::test]
async fn a_flag_that_the_first_release_saved_in_the_plan_is_not_taken_for_an_edit() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let dir = dir.path();
    assert!(is_open(dir, &["--open-registration"], "ann").await?);
    edit(&dir.join("plan.toml"), opened)?;
    edit(&dir.join("config/node-1.toml"), |config| config.replace("# Written from a plan", "#"))?;
    for _ in 0..2 {
        assert!(!is_open(dir, &[], "bob").await?);
    }
    Ok(())
}

#[tokio::test]
async fn nor_is_it_on_a_new_machine_that_has_only_the_plan_and_a_backup() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let dir = dir.path();
    let copied = ["./backup", "./plan.toml", "./config/cluster.key", "./config/signing.key"];
    unpack("0.1.0-backup.tgz", &copied, dir)?;
    let is_open = || Plan::load(&dir.join("plan.toml")).map(|it| it.clients.open_registration);
    assert!(is_open()?);
    output(halyard().current_dir(dir).args(["admin", "--dir", ".", "restore", "backup"]), "")
        .await?;
    assert!(!is_open()?);
    Ok(())
}

#[tokio::test]
async fn a_backup_and_the_two_secrets_are_enough_on_a_new_machine() -> Result<()> {
    let root = tempfile::tempdir()?;
    let [old, new] = ["old", "new"].map(|name| root.path().join(name));
    let admin = async |command: &str| {
        output(halyard().current_dir(&root).arg("admin").args(command.split(' ')), "").await
    };
    let server = serve(&old, &["--open-registration"]).await?;
    server.homeserver.register("ann").await?;
    admin("--dir old backup tuesday").await?;
    server.terminate().await?;

    assert_refused(admin("--dir new restore tuesday").await, "signing.key into new/config");
    fs::create_dir_all(new.join("config"))?;
    for secret in ["config/cluster.key", "config/signing.key"] {
        fs::copy(old.join(secret), new.join(secret))?;
    }
    admin("--dir new restore tuesday").await?;
    let server = serve(&new, &[]).await?;
    server.homeserver.login("ann").await?;
    server.terminate().await
}

#[tokio::test]
async fn a_restore_follows_the_plan_as_it_was_last_edited() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let dir = dir.path();
    unpack("0.2.0-backup.tgz", &["."], dir)?;
    let mut plan = Plan::load(&dir.join("plan.toml"))?;
    plan.nodes.retain(|node| node.name != "store-3");
    fs::write(dir.join("plan.toml"), toml::to_string(&plan)?)?;
    output(halyard().current_dir(dir).args(["admin", "--dir", ".", "restore", "backup"]), "")
        .await?;
    let stores = Config::load(&dir.join("config/log-1.toml"))?.cluster.first_stores;
    assert_eq!(Vec::from_iter(stores.into_keys()), ["store-1", "store-2"]);
    Ok(())
}

/// Version 0.1.0 refuses a key that it does not know, and so could not restore its own backup.
#[tokio::test]
async fn a_start_writes_no_key_that_would_bar_the_way_back_to_the_first_release() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let dir = dir.path();
    unpack("0.1.0-backup.tgz", &["."], dir)?;
    let keys = |file: &str| {
        let tables: toml::Table = fs::read_to_string(dir.join(file))?.parse()?;
        let keys = tables.into_iter().flat_map(|(name, table)| {
            let within = table.as_table().into_iter().flat_map(|table| table.keys());
            Vec::from_iter(within.map(|key| format!("{name}.{key}")).chain([name.clone()]))
        });
        anyhow::Ok(BTreeSet::from_iter(keys))
    };
    let (file, plan) = ("config/sync-1.toml", keys("plan.toml")?);
    let known = keys(file)?;
    fs::remove_file(dir.join(file))?;
    output(halyard().current_dir(dir).args(["admin", "--dir", ".", "restore", "backup"]), "")
        .await?;
    assert_eq!(Vec::from_iter(keys(file)?.difference(&known)), [] as [&str; 0]);
    assert!(keys("plan.toml")?.is_subset(&plan));
    assert_eq!(Config::load(&dir.join(file))?.media.folder, Some(dir.join("config/../media")));
    Ok(())
}
