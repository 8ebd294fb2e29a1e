//! Every limit in `docs/limits.md`, met from outside.

mod answers;
mod filters;
mod flood;
mod largest_answer;
mod parked;
mod raw;
mod sizes;
mod traffic;

use anyhow::Result;
use halyard_sim::{Launch, Launched, Remotes, Reply, Topology};

/// One process, run under a command such as `prlimit`, and a remote server that it can reach.
async fn serve_under(wrapper: &[&str]) -> Result<(Launched, Remotes)> {
    let remotes = Remotes::start(&["far.test", "host.test"]).await?;
    let mut launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::Serve);
    launch.wrapper = wrapper.iter().map(ToString::to_string).collect();
    Ok((launch.start(&remotes).await?, remotes))
}

/// Such as `413 M_TOO_LARGE`, or `200`.
fn outcome(reply: &Reply) -> String {
    let code = reply.body["errcode"].as_str().unwrap_or_default();
    format!("{} {code}", reply.status).trim_end().to_owned()
}
