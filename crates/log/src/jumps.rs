//! Notices that the wall clock was set. A machine that returns to a snapshot of its memory has no other sign of that.

use std::time::Instant;

use halyard_model::now_ms;

const LEAST_JUMP_MS: u64 = 1000;

/// Both clocks at the last look.
#[derive(Default)]
pub struct Jumps(Option<(Instant, u64)>);

impl Jumps {
    pub fn has_one_happened(&mut self) -> bool {
        let (now, wall_ms) = (Instant::now(), now_ms());
        self.0.replace((now, wall_ms)).is_some_and(|(then, then_ms)| {
            wall_ms.abs_diff(then_ms + (now - then).as_millis() as u64) >= LEAST_JUMP_MS
        })
    }
}
