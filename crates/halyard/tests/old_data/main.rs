//! Every release must open the data folders of earlier ones, and honour their tokens.
//!
//! Each archive beside this file holds a folder of `halyard serve`, and the answers that its
//! release gave. Its secrets are for this test alone. To write this release's archive:
//!
//! ```text
//! HALYARD_KEEP_DATA=1 cargo test --test old_data
//! ```

mod encodings;
mod story;

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use halyard::config::plan::Plan;
use halyard_sim::{Launch, Launched, Method, Remotes, Topology};
use serde::{Deserialize, Serialize};
use serde_json::Value;

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/old_data");
const KEPT: &str = "kept.json";

#[derive(Serialize, Deserialize)]
struct Kept {
    access_token: String,
    room: String,
    /// By the path of a `GET`, which may hold sync and pagination tokens.
    answers: Vec<(String, Value)>,
}

async fn serve() -> Result<(Launched, Remotes)> {
    let remotes = Remotes::start(&["far.test"]).await?;
    let launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::Serve);
    Ok((launch.start(&remotes).await?, remotes))
}

fn tar(action: &str, archive: &Path, folder: &Path, members: &[&str]) -> Result<()> {
    let mut tar = Command::new("tar");
    tar.args([action, "--gzip", "--file"]).arg(archive).arg("-C").arg(folder).args(members);
    ensure!(tar.status()?.success(), "{tar:?} failed");
    Ok(())
}

async fn keep_this_release() -> Result<()> {
    let (mut server, remotes) = serve().await?;
    let kept = story::tell(&server.homeserver, remotes.get("far.test")?).await?;
    // A restart cuts the padding off the journal.
    server.restart().await?;
    server.kill_all();
    fs::write(server.data_dir().join(KEPT), serde_json::to_vec_pretty(&kept)?)?;
    let archive = Path::new(FOLDER).join(concat!(env!("CARGO_PKG_VERSION"), ".tgz"));
    tar("--create", &archive, &server.data_dir(), &["."])
}

async fn open(archive: &Path) -> Result<()> {
    let (mut server, _remotes) = serve().await?;
    let (homeserver, folder) = (server.homeserver.clone(), server.data_dir());
    server.kill_all();
    fs::remove_dir_all(&folder)?;
    fs::create_dir(&folder)?;
    tar("--extract", archive, &folder, &[])?;
    // The folder's own ports may be taken here.
    let mut plan = Plan::load(&folder.join("plan.toml"))?;
    plan.nodes[0].address = halyard_sim::free_address()?.into();
    plan.nodes[0].admin_listen = None;
    fs::write(folder.join("plan.toml"), toml::to_string(&plan)?)?;
    server.restart().await?;

    let Kept { access_token, room, answers } =
        serde_json::from_slice(&fs::read(folder.join(KEPT))?)?;
    let mut ann = homeserver.login("ann").await.context("the old password")?;
    ann.access_token = access_token;
    for (path, then) in answers {
        let now = ann.call(Method::GET, &path, None).await?;
        ensure!(covers(&now, &then), "GET {path} gave\n{then}\nand now gives\n{now}");
    }
    story::carry_on(&ann, &room).await
}

/// A later release may add fields.
fn covers(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Object(_), Value::Object(then)) => {
            then.iter().all(|(field, then)| covers(&now[field], then))
        }
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len() && now.iter().zip(then).all(|(now, then)| covers(now, then))
        }
        _ => now == then,
    }
}

#[tokio::test]
async fn every_kept_folder_opens_and_gives_the_answers_that_it_gave() -> Result<()> {
    if env::var_os("HALYARD_KEEP_DATA").is_some() {
        keep_this_release().await?;
    }
    let mut archives: Vec<PathBuf> =
        fs::read_dir(FOLDER)?.map(|entry| Ok(entry?.path())).collect::<Result<_>>()?;
    archives.retain(|path| path.extension().is_some_and(|extension| extension == "tgz"));
    assert!(!archives.is_empty(), "{FOLDER} holds no archive");
    for archive in archives {
        let advice = "a format has changed: read the old one too, or, if it was never released, \
                      write the archive again with HALYARD_KEEP_DATA=1";
        open(&archive).await.with_context(|| format!("{}: {advice}", archive.display()))?;
    }
    Ok(())
}
