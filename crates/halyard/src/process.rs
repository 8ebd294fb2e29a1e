//! What a Halyard process sets up for itself: logs, limits, file modes and signals.

use std::io::IsTerminal;

use anyhow::Result;
use nix::sys::{
    resource::{Resource, getrlimit, setrlimit},
    stat::{Mode, umask},
};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

/// The libraries are silenced because they log every election, and whole events with content.
const DEFAULT_LOG_FILTER: &str = "warn,halyard=info,openraft=off,ruma_state_res=off";

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

pub fn start_logging(format: LogFormat) -> Result<()> {
    let extra = std::env::var("HALYARD_LOG").unwrap_or_default();
    let filter = EnvFilter::try_new(format!("{DEFAULT_LOG_FILTER},{extra}"))?;
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    match format {
        LogFormat::Text => logs.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => logs.json().init(),
    }
    Ok(())
}

/// Each parked poll holds a socket, and the usual soft limit is 1,024.
pub fn raise_open_file_limit() -> Result<()> {
    let (_, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    Ok(setrlimit(Resource::RLIMIT_NOFILE, hard, hard)?)
}

/// The data holds messages and password hashes, in files that libraries create.
pub fn keep_new_files_private() {
    umask(Mode::S_IRWXG | Mode::S_IRWXO);
}

pub async fn stop_requested() -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        interrupt = tokio::signal::ctrl_c() => interrupt?,
        _ = terminate.recv() => {}
    }
    Ok(())
}
