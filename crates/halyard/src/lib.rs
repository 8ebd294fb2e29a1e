//! Assembles the roles into nodes, and nodes into clusters.

// First, since a macro is seen only by what follows it.
#[macro_use]
pub mod printing;

pub mod admin;
mod clocks;
pub mod config;
pub mod demo;
#[cfg(target_os = "linux")]
mod huge_pages;
pub mod local;
mod media_folder;
mod monitor;
mod moves;
mod new_address;
pub mod node;
pub mod process;
mod secret_file;
mod signing_key;
pub mod threads;
mod twins;
mod upgrades;
mod visits;
