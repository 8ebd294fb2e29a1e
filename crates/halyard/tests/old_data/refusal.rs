//! A node of this release in a running cluster whose format it can no longer write.

use std::{env, path::PathBuf, process};

use anyhow::{Result, ensure};
use halyard_model::Format;
use serde_json::Value;
use tokio::process::Command;

use crate::{
    archive::{Kind, THIS_RELEASE, run, tar, unpack_for},
    crashes::formats,
};

#[tokio::test]
#[ignore = "LAST_RELEASE must name that release's binary"]
async fn an_unfinalized_cluster_of_the_last_release_keeps_its_data() -> Result<()> {
    let (last_release, release) =
        (PathBuf::from(env::var("LAST_RELEASE")?), Format::RELEASE_OF_OLDEST_WRITTEN);
    let (mut server, _outside, _) =
        unpack_for::<Value>(&last_release, Kind::Unfinalized, release).await?;
    server.restart().await?;
    server.settle().await?;
    // These stand for the folders of nodes that were stopped for the upgrade.
    let (stopped, pristine) = (tempfile::tempdir()?, tempfile::tempdir()?);
    for folder in [&stopped, &pristine] {
        run(&mut tar("--extract", &Kind::Unfinalized.archive(release), folder.path()))?;
    }
    let start = async |name: &str| {
        let mut node = Command::new(THIS_RELEASE);
        node.args(["node", "--config"]).arg(server.data_dir().join(format!("config/{name}.toml")));
        node.env("HALYARD__NODE__DATA_DIR", stopped.path().join("data").join(name));
        anyhow::Ok(String::from_utf8(node.kill_on_drop(true).output().await?.stderr)?)
    };

    for name in ["log-1", "store-2"] {
        let said = start(name).await?;
        let step = format!("release {release} and run `halyard admin finalize`");
        ensure!(said.contains(&step), "{name} says: {said}");
    }
    run(process::Command::new("diff").arg("-r").args([stopped.path(), pristine.path()]))?;
    let marked = formats(&server.data_dir());
    ensure!(marked.iter().all(|it| *it < Format::OLDEST_WRITTEN.0), "the others have {marked:?}");

    // A node that missed the finalize opens its folder. This one then ends, as its original still runs.
    server.admin(&["finalize"]).await?;
    server.settle().await?;
    let said = start("store-2").await?;
    ensure!(formats(stopped.path()).contains(&Format::OLDEST_WRITTEN.0), "store-2 says: {said}");
    Ok(())
}
