//! Works out what changed for a device and renders it, without IO.
//!
//! [`Update::work_out`] reads rooms through [`RoomSource`] and knows no response format.
//! [`Response::render`] writes an update as `/v3/sync` and reads nothing.
//! [`sliding`] does the same for sliding sync, on the same updates of rooms.
//! [`Talk`] is the usual update of a room, picked straight from memory.

mod ahead;
mod body;
mod bundles;
mod classic;
mod device_lists;
mod event;
mod filter;
mod filter_id;
mod joined;
mod json;
mod list;
mod merged;
mod moved;
mod outside;
mod paged;
mod room;
mod settings;
mod sieve;
pub mod sliding;
mod source;
mod start;
mod step;
mod sticky;
mod talk;
mod timeline;
mod token;
mod typing;
mod update;
mod weight;

pub use body::Body;
pub use bundles::render_bundled;
pub use classic::{Dialect, Response};
pub use device_lists::{DeviceLists, KeyNews, may_be_named};
pub use event::{Reading, Shown, render_event};
pub use filter::Filter;
pub use filter_id::{pack_filter, unpack_filter};
pub use halyard_protocol::Viewer;
pub use joined::{Joined, Summary};
pub use list::{ITEMS_PER_BLOCK, LONG_LIST, List, StateList, UserList};
pub use merged::Merged;
pub use paged::{Gaps, PageReader, UnreadState};
pub use room::{Contents, Preview, RoomUpdate, Section};
pub use settings::{Settings, SettingsChange};
pub use sieve::{EventFilter, Sieve};
pub use source::{Few, OUTLINE, RoomSource, Selection, Several, Stretch};
pub use step::{Placed, Prepared, Step, is_present};
pub use talk::{Lately, Talk, Terms};
pub use timeline::{MOST_TIMELINE_BYTES, Timeline};
pub use token::{
    DeviceTag, PageToken, SyncToken, Tokens, synapse_depth, synapse_ordering, synapse_writers,
};
pub use typing::{SentTyping, ShownTyping, TypingRooms};
pub use update::{AccountNews, Question, Since, Update};
