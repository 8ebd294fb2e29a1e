//! Delivers our events to other homeservers.
