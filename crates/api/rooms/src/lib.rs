//! Client endpoints for rooms.
