//! Works out what changed for a device and renders it, without IO.

mod event;
mod filter;
mod json;
mod token;
mod viewer;

pub use event::{Shown, render_event};
pub use filter::{Filter, allows_event};
pub use token::{DeviceTag, PageToken, SyncToken, Tokens};
pub use viewer::Viewer;
