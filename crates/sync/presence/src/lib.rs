//! Who is online, as every worker knows it. No IO happens here, and nothing is stored.
//!
//! Each worker has the whole [table](table) in memory, so it answers any device without asking anyone.
//!
//! | Module | Job |
//! |---|---|
//! | `local` | What a user's devices at this worker last said |
//! | `holding` | Turns that into changes of the table. One worker *holds* each user who is not offline |
//! | `reviewing` | What other servers are to be told of a local user |
//! | `remote` | What they say of theirs |
//! | `tree`, `gossip` | Carry the changes to all workers. Of two changes of one user, the later wins everywhere |
//! | `rolls`, `picture` | Who is in a small room at a position of the log, and so whom a user sees there |
//! | `members` | Those who are seen, with their accounts' messages |
//! | `mark`, `viewing` | What a device holds, what it is told, and when that alone ends its poll |
//!
//! The table does not say who may see a user. That is worked out for each answer, from the memberships that the
//! rest of the answer is made from.
//!
//! Locks are taken in the order: the list of locals, one local, the shelves, the table, one member or roll.

mod clock;
mod entry;
mod gossip;
mod holding;
mod local;
mod mark;
mod members;
mod picture;
mod remote;
mod reviewing;
mod rolls;
mod table;
#[cfg(test)]
mod tests;
mod tree;
mod viewing;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use halyard_model::Format;
use parking_lot::{Mutex, RwLock};
use ruma::{OwnedServerName, OwnedUserId, UserId};
use rustc_hash::FxHashMap;

use crate::{
    clock::Clock, entry::WorkerId, holding::Pauses, remote::Inbox, rolls::Shelves, table::Table,
};
pub use crate::{
    entry::{MOST_MESSAGE_BYTES, State, Status},
    gossip::{Ask, Edge, Progress, Reply},
    holding::Workers,
    local::{Local, Stay},
    mark::{Mark, carried_over, position_of},
    members::Doubt,
    picture::OwnRooms,
    remote::Received,
    reviewing::{Announcement, Circle},
    rolls::{Outline, OwnRoom, Reading, Shelf},
    tree::{neighbours, parents},
    viewing::{Moment, Showing, Sight, Told, Viewer, offline},
};

/// From this format on, no worker needs the table to list users' rooms.
pub const WITHOUT_ROOMS_SINCE: Format = Format(8);
/// How often a worker is to call [`Presence::tick`], and to talk to its parent.
pub const TICK: Duration = Duration::from_millis(250);
/// A room with more members carries no presence. Its cost would grow with the square of their number.
pub const MOST_MEMBERS: u32 = 300;

/// Waits are counted in these, and not by the clock, so a worker that was paused sends nobody offline.
type Ticks = u32;

const fn ticks(seconds: u32) -> Ticks {
    seconds * 1000 / TICK.as_millis() as u32
}

pub struct Presence {
    server_name: OwnedServerName,
    worker: WorkerId,
    /// Tells this process from others, also from earlier ones of the same worker.
    process: u32,
    room_secret: [u8; 32],
    clock: Clock,
    ticks: AtomicU32,
    table: RwLock<Table>,
    /// These repeat parts of the table, for answers that need nothing else of it. The first is 0 while the
    /// table is not to be used.
    born: AtomicU64,
    stamp: AtomicU64,
    complete: AtomicU64,
    forgotten_upto: AtomicU64,
    /// The position up to which each change of a message has been doubted.
    doubted_upto: AtomicU64,
    locals: Mutex<FxHashMap<OwnedUserId, Arc<Local>>>,
    /// Those whose devices or entry have changed since the last tick. Locked last.
    stirred: Mutex<Vec<Arc<Local>>>,
    /// Those with a device whose time to look again has come. Locked last.
    alarmed: Mutex<Vec<Arc<Local>>>,
    shelves: Mutex<Shelves>,
    pauses: Pauses,
    /// As [`Workers`] said at the last tick.
    need_rooms: AtomicBool,
    inbox: Mutex<Inbox>,
}

impl Presence {
    pub fn new(server_name: OwnedServerName, worker: &str, cluster_secret: &[u8; 32]) -> Arc<Self> {
        Arc::new(Self {
            server_name,
            worker: WorkerId::of(worker),
            process: rand::random(),
            room_secret: blake3::derive_key("halyard presence rooms 1", cluster_secret),
            clock: Clock::new(),
            ticks: AtomicU32::new(0),
            table: RwLock::default(),
            born: AtomicU64::new(0),
            stamp: AtomicU64::new(0),
            complete: AtomicU64::new(0),
            forgotten_upto: AtomicU64::new(0),
            doubted_upto: AtomicU64::new(0),
            locals: Mutex::default(),
            stirred: Mutex::default(),
            alarmed: Mutex::default(),
            shelves: Mutex::default(),
            pauses: Pauses::default(),
            need_rooms: AtomicBool::new(true),
            inbox: Mutex::default(),
        })
    }

    /// Whether this worker has the cluster's table.
    pub fn is_ready(&self) -> bool {
        self.born.load(Relaxed) != 0
    }

    /// As [`Status::content`]. The caller has checked who asks.
    pub fn content_of(&self, user: &UserId) -> serde_json::Value {
        let status = self.table.read().get(user).map(|entry| entry.claim.status.clone());
        status.unwrap_or_default().content(self.clock.now())
    }

    /// How many users the table has, and how many of them are not offline.
    pub fn census(&self) -> [usize; 2] {
        self.table.read().census()
    }

    fn ticks(&self) -> Ticks {
        self.ticks.load(Relaxed)
    }

    /// Every change of the table passes here, so that its viewers and its holder hear of it.
    fn change<T>(&self, change: impl FnOnce(&mut Table) -> T) -> T {
        let mut table = self.table.write();
        table.begin(self.clock.now(), self.ticks());
        let outcome = change(&mut table);
        self.publish(&table);
        outcome
    }
}
