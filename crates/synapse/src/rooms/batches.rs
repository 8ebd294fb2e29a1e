//! Cuts a room's history into commits. No IO happens here.
//!
//! Long commits are cheap, but a user's stays are recorded only between commits, and so are holes.
//!
//! | A commit | Because |
//! |---|---|
//! | Holds a local user's departure alone | They keep the state before that commit, and history up to its end |
//! | Has one member event of each local user, and few in all | Each event lists those whose membership differs at the end |
//! | Has a local join only as its first event | An author may be erased before a later pass. Then only those who were joined at an event may read it |
//! | Begins after a gap | The hole is listed before the commit |

use halyard_model::Membership;
use halyard_protocol::moving::{MovedEvent, StateBefore};
use ruma::{OwnedUserId, ServerName};

use super::event::Event;
use crate::target::STEP_BYTES;

const MOST_LOCAL_MEMBERS: usize = 32;

pub struct Batches<'a> {
    ours: &'a ServerName,
    closed: Vec<Vec<MovedEvent>>,
    open: Open,
}

#[derive(Default)]
struct Open {
    events: Vec<MovedEvent>,
    bytes: usize,
    local_members: Vec<OwnedUserId>,
}

impl<'a> Batches<'a> {
    pub fn new(ours: &'a ServerName) -> Self {
        Self { ours, closed: Vec::new(), open: Open::default() }
    }

    pub fn add(&mut self, event: &Event, state: Option<StateBefore>, follows_gap: bool) {
        let local =
            event.member().filter(|user| state.is_some() && user.server_name() == self.ours);
        let departs = local.is_some()
            && matches!(event.membership, Some(Membership::Leave | Membership::Ban));
        let Open { local_members, .. } = &self.open;
        let is_crowded = local.is_some_and(|user| {
            event.membership == Some(Membership::Join)
                || local_members.len() == MOST_LOCAL_MEMBERS
                || local_members.iter().any(|it| it == user)
        });
        if departs || is_crowded || follows_gap && state.is_some() {
            self.close();
        }
        let open = &mut self.open;
        open.local_members.extend(local.map(Into::into));
        open.bytes += event.signed.pdu.as_str().len();
        open.events.push(event.moved(state));
        if departs || open.bytes > STEP_BYTES {
            self.close();
        }
    }

    pub fn take(&mut self) -> Vec<Vec<MovedEvent>> {
        self.close();
        std::mem::take(&mut self.closed)
    }

    fn close(&mut self) {
        let events = std::mem::take(&mut self.open).events;
        self.closed.extend((!events.is_empty()).then_some(events));
    }
}
