//! Turns room writes into commits.
