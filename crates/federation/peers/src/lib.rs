//! Reaching other homeservers and checking their signatures.
