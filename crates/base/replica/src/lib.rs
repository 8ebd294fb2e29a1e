//! Raft groups on one disk.
