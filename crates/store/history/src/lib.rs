//! Each room's timeline and deltas, indexed by position.
