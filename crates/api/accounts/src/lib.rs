//! Client endpoints for accounts, devices and encryption keys.
