//! Requests that another homeserver has signed.
