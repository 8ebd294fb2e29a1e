//! The one ordered log, and the cluster's map.
