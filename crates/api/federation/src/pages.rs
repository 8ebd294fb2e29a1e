//! The most events that we serve in one answer, and so the most that we ask for.

pub const MAX_MISSING_EVENTS: u32 = 1000;
pub const MAX_BACKFILL_EVENTS: u32 = 100;
