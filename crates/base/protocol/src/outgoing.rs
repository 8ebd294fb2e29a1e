//! What other homeservers are owed.
