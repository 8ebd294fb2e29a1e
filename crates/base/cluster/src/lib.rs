//! How a node reaches the log and the partitions.
