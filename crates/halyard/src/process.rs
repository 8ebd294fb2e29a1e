//! What a Halyard process sets up for itself: logs, limits, file modes and signals.

use std::{fmt::Debug, io::IsTerminal};

use anyhow::Result;
use nix::{
    fcntl::{FcntlArg, fcntl},
    sys::{
        resource::{Resource, getrlimit, setrlimit},
        stat::{Mode, umask},
    },
    unistd::close,
};
use tokio::signal::unix::{SignalKind, signal};
use tracing::{Event, Subscriber, field::Field};
use tracing_subscriber::{EnvFilter, Layer, layer::Context, prelude::*};

/// The libraries are silenced because they log every election, and whole events with content, and a
/// merge that a stop cuts short as an error.
const DEFAULT_LOG_FILTER: &str =
    "warn,halyard=info,openraft=off,ruma_state_res=off,lsm_tree::compaction::worker=off";

/// Each takes eight bytes of the kernel's.
const FILES_FORESEEN: u64 = 1 << 17;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

pub fn start_logging(format: LogFormat) -> Result<()> {
    let extra = std::env::var("HALYARD_LOG").unwrap_or_default();
    let filter = EnvFilter::try_new(format!("{DEFAULT_LOG_FILTER},{extra}"))?;
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    // It would report a closed standard error to standard error, and so panic.
    let logs = logs.log_internal_errors(false);
    match format {
        LogFormat::Text => {
            logs.with_ansi(std::io::stderr().is_terminal()).finish().with(NoCacheAdvice).init()
        }
        LogFormat::Json => logs.json().finish().with(NoCacheAdvice).init(),
    }
    Ok(())
}

/// `lsm_tree` asks at each start for a larger cache for the Raft log's files, which only a follower that
/// is catching up reads. The same module warns if it cannot delete old files, so this goes by the text.
struct NoCacheAdvice;

impl<S: Subscriber> Layer<S> for NoCacheAdvice {
    fn event_enabled(&self, event: &Event, _: Context<S>) -> bool {
        let mut is_advice = false;
        event.record(&mut |field: &Field, value: &dyn Debug| {
            is_advice |= field.name() == "message"
                && format!("{value:?}").starts_with("Cache shard capacity is less than");
        });
        !is_advice
    }
}

/// Each parked poll holds a socket, and the usual soft limit is 1,024.
///
/// Call it before any thread starts. From then on, each doubling of Linux's table of open files
/// stops the thread that opens one for tens of milliseconds.
pub fn make_room_for_files() -> Result<()> {
    let (_, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard, hard)?;
    let highest = hard.min(FILES_FORESEEN) as i32 - 1;
    // If this fails, the table grows when it must.
    _ = fcntl(std::io::stderr(), FcntlArg::F_DUPFD_CLOEXEC(highest)).and_then(close);
    Ok(())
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
