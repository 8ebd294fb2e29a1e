//! Works out what changed for a device and renders it, without IO.
