//! Plays a workload's further slices as child processes, when one process cannot hold every device.

use std::process::Stdio;

use anyhow::{Context, Result};
use tokio::process::Command;

use crate::{
    Homeserver,
    cli::{RunArgs, read_outcome},
    report::Outcome,
    workload::Slice,
};

/// Dropping the future ends the child.
pub async fn play_in_child(
    args: &RunArgs,
    name: &str,
    homeserver: &Homeserver,
    slice: Slice,
) -> Result<Outcome> {
    let result = tempfile::NamedTempFile::new()?;
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["sim", "run"]).arg(&args.file).arg("--out").arg(result.path());
    command.args([
        "--slice",
        &slice.to_string(),
        "--name",
        name,
        "--server-name",
        homeserver.name(),
    ]);
    command.args(homeserver.urls().iter().flat_map(|url| ["--url", url]));
    command.args(args.admin_urls.iter().flat_map(|url| ["--admin", url]));
    command.args(["--scale", &args.scale.to_string()]);
    let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await?;
    let finished = read_outcome(result.path()).ok().filter(|it| it.unfinished.count == 0);
    finished.with_context(|| {
        let said = String::from_utf8_lossy(&output.stderr);
        format!("slice {slice} ended with {}:\n{said}", output.status)
    })
}
