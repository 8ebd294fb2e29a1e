//! The folder of `halyard serve`: its plan, and its move to another machine.

use std::{fs, path::Path, process::Stdio, time::Duration};

use anyhow::Result;
use halyard_sim::{Homeserver, free_address};
use tokio::{process::Child, time::timeout};

use crate::site::{PATIENCE, SERVER, assert_refused, halyard, output, terminate};

async fn serve(dir: &Path, flags: &[&str]) -> Result<(Child, Homeserver)> {
    let listen = free_address()?.to_string();
    let mut command = halyard();
    command.args(["serve", "--server-name", SERVER, "--listen", &listen, "--data"]).arg(dir);
    let process = command.args(flags).stderr(Stdio::null()).spawn()?;
    let server = Homeserver::new(SERVER, &[format!("http://{listen}")])?;
    let serving = async {
        while !server.is_healthy().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE, serving).await?;
    Ok((process, server))
}

/// Whether `name` can register during one run.
async fn is_open(dir: &Path, flags: &[&str], name: &str) -> Result<bool> {
    let (mut process, server) = serve(dir, flags).await?;
    let registered = server.register(name).await.is_ok();
    terminate(&mut process).await?;
    Ok(registered)
}

fn edit(path: &Path, change: impl FnOnce(String) -> String) -> Result<String> {
    let text = change(fs::read_to_string(path)?);
    fs::write(path, &text)?;
    Ok(text)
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
async fn a_backup_and_the_two_secrets_are_enough_on_a_new_machine() -> Result<()> {
    let root = tempfile::tempdir()?;
    let [old, new] = ["old", "new"].map(|name| root.path().join(name));
    let admin = async |command: &str| {
        output(halyard().current_dir(&root).arg("admin").args(command.split(' ')), "").await
    };
    let (mut process, server) = serve(&old, &["--open-registration"]).await?;
    server.register("ann").await?;
    admin("--dir old backup tuesday").await?;
    terminate(&mut process).await?;

    assert_refused(admin("--dir new restore tuesday").await, "signing.key into new/config");
    fs::create_dir_all(new.join("config"))?;
    for secret in ["config/cluster.key", "config/signing.key"] {
        fs::copy(old.join(secret), new.join(secret))?;
    }
    admin("--dir new restore tuesday").await?;
    let (mut process, server) = serve(&new, &[]).await?;
    server.login("ann").await?;
    terminate(&mut process).await
}
