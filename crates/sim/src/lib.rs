//! Simulated remote servers and devices that check every promise.
