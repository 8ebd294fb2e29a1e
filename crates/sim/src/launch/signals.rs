//! Signals for the nodes of a test.

use std::{fs, thread, time::Duration};

use nix::{sys::signal::Signal, unistd::Pid};

/// Sends `signal`, and after `SIGSTOP` waits until it has acted. The kernel hands it to one thread,
/// and on a busy machine the others can serve a whole request before that one runs and stops them.
pub fn kill(pid: Pid, signal: impl Into<Option<Signal>>) -> nix::Result<()> {
    let signal = signal.into();
    nix::sys::signal::kill(pid, signal)?;
    while signal == Some(Signal::SIGSTOP) && has_running_thread(pid) {
        thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}

fn has_running_thread(pid: Pid) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut statuses = threads.flat_map(|thread| fs::read_to_string(thread.path().join("status")));
    // One that waits for the disk stops only after its write.
    let states = ["State:\tR", "State:\tS", "State:\tD"];
    statuses.any(|status| states.iter().any(|state| status.contains(state)))
}
