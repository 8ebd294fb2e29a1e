//! Keeps a panic to the one piece of work that met it, where that is safe. Any other ends the process.
//!
//! Locks are not poisoned and most tasks are never joined, so a node that merely unwound would go on
//! with half of a change made, or with a task missing.

use std::{
    cell::Cell,
    panic::{self, AssertUnwindSafe},
};

use halyard_model::{Error, Result};

thread_local!(static IS_CONTAINED: Cell<bool> = const { Cell::new(false) });

/// Call it before any thread starts.
pub fn abort_on_other_panics() {
    // Only a build for tests has any. They are read from `FAILPOINTS`, and last as long as the process.
    if fail::has_failpoints() {
        std::mem::forget(fail::FailScenario::setup());
    }
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !IS_CONTAINED.get() {
            std::process::abort();
        }
    }));
}

/// Runs `work`, which must leave nothing shared half changed at any point. A panic gives a refusal,
/// so that nobody tries the same on the next replica.
pub fn contain<T>(name: &'static str, work: impl FnOnce() -> T) -> Result<T> {
    let outer = IS_CONTAINED.replace(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(|| {
        let done = work();
        fail::fail_point!(name);
        done
    }));
    IS_CONTAINED.set(outer);
    outcome.map_err(|_| refusal(name))
}

#[cold]
fn refusal(name: &'static str) -> Error {
    tracing::error!(work = name, "a panic was contained");
    metrics::counter!("halyard_panics_contained_total", "work" => name).increment(1);
    Error::refused(500, "M_UNKNOWN", "This met a fault in the server, which has been logged")
}

/// For a part of contained work whose panic must end the process all the same.
pub fn uncontained<T>(work: impl FnOnce() -> T) -> T {
    let outer = IS_CONTAINED.replace(false);
    let done = work();
    IS_CONTAINED.set(outer);
    done
}

#[cfg(test)]
mod tests {
    use std::{env, os::unix::process::ExitStatusExt, process::Command};

    use super::*;

    const PLACE: &str = "PANIC_PLACE";
    const SIGABRT: i32 = 6;

    /// Each panic is in a process of its own, which is this test again.
    #[test]
    fn only_a_contained_panic_spares_the_process() {
        if let Ok(place) = env::var(PLACE) {
            abort_on_other_panics();
            let fault = || -> () { panic!("on purpose") };
            assert!(contain("test", || (uncontained(|| ()), fault())).is_err());
            return match &*place {
                "afterwards" => _ = panic::catch_unwind(fault),
                "uncontained" => _ = contain("test", || uncontained(fault)),
                "thread" => _ = contain("test", || std::thread::spawn(fault).join()),
                _ => {}
            };
        }
        for place in ["contained", "afterwards", "uncontained", "thread"] {
            let mut again = Command::new(env::current_exe().unwrap());
            let status = again.arg("spares_the_process").env(PLACE, place).output().unwrap().status;
            let expected =
                if place == "contained" { (Some(0), None) } else { (None, Some(SIGABRT)) };
            assert_eq!((status.code(), status.signal()), expected, "{place}");
        }
    }
}
