//! Accounts, devices and keys on a partition.
