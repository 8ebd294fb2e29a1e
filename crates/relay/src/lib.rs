//! Repeats the log downward and merges requests upward.
