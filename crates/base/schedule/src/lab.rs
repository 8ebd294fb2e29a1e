//! Switches for timing each change by itself. Every two seconds a worker draws them anew, and notes its CPU time.

use std::sync::{
    LazyLock,
    atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
};

pub static MASK: AtomicU32 = AtomicU32::new(0);
pub static COUNTS: [AtomicU64; 4] = [const { AtomicU64::new(0) }; 4];
pub static PERIOD_MS: LazyLock<u32> = LazyLock::new(|| number("LAB_PERIOD_MS"));

pub fn number(name: &str) -> u32 {
    std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(0)
}

#[inline(always)]
pub fn on(bit: u32) -> bool {
    MASK.load(Relaxed) >> bit & 1 == 1
}

pub fn count(nth: usize) {
    COUNTS[nth].fetch_add(1, Relaxed);
}
