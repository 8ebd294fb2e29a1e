//! Assembles the roles into nodes, and nodes into clusters.

pub mod config;
pub mod demo;
pub mod local;
pub mod node;
pub mod process;
