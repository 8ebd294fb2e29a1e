//! Durable queues of what other homeservers are owed.
