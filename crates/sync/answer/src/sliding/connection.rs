//! What a connection has been sent. No server keeps it: it is all in `pos`.
//!
//! Naming each room would take 200 KB for a large account. But every read is as of a position, so
//! any worker can redraw the set of rooms that a list held earlier from just two numbers.
//! Forgetting is always safe: the room is then sent from an older position, or whole, with all that has
//! changed since the connection [began](Connection::began).

use halyard_model::{Error, Position, Result};
use ruma::RoomId;
use serde::{Deserialize, Serialize};

use super::{Labels, ListRequest, Request, Subscription};
use crate::{Few, Settings, Since, SyncToken, Tokens, synapse_ordering, token::Extension};

const MOST_WINDOWS: usize = 4;
const OWES_REMOVALS: u8 = 1;

pub fn unknown_pos(cause: impl std::fmt::Display) -> Error {
    Error::refused(400, "M_UNKNOWN_POS", format!("{cause}. Start again without pos"))
}

/// [`Self::write`] writes these fields, in this order.
#[derive(Debug, Default, Deserialize)]
pub struct Connection {
    id: u32,
    shape: u64,
    /// The global account data has been sent.
    pub has_account_data: bool,
    lists: Box<[ListState]>,
    /// Sorted. Each of these rooms has been sent up to the token's position.
    subscriptions: Box<[Mark]>,
    /// The position of its first answer. Release 0.6.0 passes over it, and writes none.
    #[serde(skip)]
    began: Position,
    /// A list has reached back to a kick or a ban whose partition was down. From format 8 on.
    #[serde(skip)]
    pub owes_removals: bool,
}

/// A short hash of a subscription.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Mark([u8; 6]);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListState {
    /// A list that asks for anything else is a new one. The lowest bit is flipped if `count` leaves
    /// out ignored invites, which release 0.2.0 never did.
    fingerprint: u64,
    /// As of the token's position.
    pub count: usize,
    /// `count` was made by another rule than today's.
    #[serde(skip)]
    pub must_recount: bool,
    /// Newest first, and each with a lower cutoff than the one before. A list with [edges](ListRequest::edges) has one for
    /// each, all of the last answer, and has been sent the rooms between each pair.
    pub windows: Few<Window>,
}

/// Every room that the list held at `position`, and that by then had last been active at `cutoff`
/// or later, has been sent up to `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    pub position: Position,
    pub cutoff: Position,
}

impl Mark {
    pub fn of(fingerprint: u64) -> Self {
        Self(fingerprint.to_le_bytes().as_chunks().0[0])
    }
}

impl Window {
    pub fn of_all(position: Position) -> Self {
        Self { position, cutoff: Position(0) }
    }

    pub fn holds_all(&self) -> bool {
        self.cutoff == Position(0)
    }
}

impl ListState {
    /// Has the next request count the list again.
    pub fn doubt_count(&mut self) {
        self.fingerprint ^= 1;
    }

    /// Drops the windows that `newest` covers. Of too many, the widest is worth the most.
    pub fn advance(&mut self, newest: Window) {
        self.windows.retain(|older| older.cutoff < newest.cutoff);
        self.windows.insert(0, newest);
        if self.windows.len() > MOST_WINDOWS {
            self.windows.remove(MOST_WINDOWS - 1);
        }
    }
}

impl Connection {
    /// Writes the `pos` that an answer to `request` leaves. `lists` are in its order.
    pub(super) fn write(
        out: &mut Vec<u8>,
        tokens: &Tokens,
        token: &SyncToken,
        request: &Request,
        lists: &[ListState],
        (began, owes_removals): (Position, bool),
    ) {
        let fields =
            (request.connection, request.shape, request.account_data, lists, &request.marks, began);
        let encoded = postcard::to_extend(&fields, Extension::new());
        let mut encoded = encoded.expect("a connection has an encoding");
        encoded.extend(owes_removals.then_some(OWES_REMOVALS));
        tokens.write_extended(out, token, encoded);
    }

    pub fn parse(tokens: &Tokens, request: &Request, pos: &str) -> Result<(SyncToken, Self)> {
        let unreadable = || unknown_pos("This server did not issue that pos");
        let Some((token, rest)) = tokens.parse_extended(pos) else {
            // A client that only started again would never hear of the rooms that it has left.
            let ordering =
                synapse_ordering(pos).filter(|_| pos.contains('/')).ok_or_else(unreadable)?;
            return Ok((SyncToken::of_synapse(ordering), Self::default()));
        };
        let (mut connection, rest) =
            postcard::take_from_bytes::<Self>(&rest).map_err(|_| unreadable())?;
        let (began, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        (connection.began, connection.owes_removals) = (began, rest.starts_with(&[OWES_REMOVALS]));
        match connection.id == request.connection {
            true => Ok((token, connection)),
            false => Err(unknown_pos("The pos is that of another conn_id")),
        }
    }

    /// From when on it may have been sent any room, given its last answer and the one at `upto`.
    pub fn began(&self, since: Since, upto: Position) -> Position {
        match since {
            Since::Nothing => upto,
            Since::Position(_) => self.began,
            Since::LostEpoch => Position(0),
        }
    }

    /// Whether `request` asks for just what the last one did.
    pub fn is_repeated_by(&self, request: &Request) -> bool {
        self.shape == request.shape
    }

    pub fn has(&self, subscription: &Subscription) -> bool {
        self.subscriptions.binary_search(&subscription.mark).is_ok()
    }

    /// Whether it has been told this count, of this very list.
    pub fn knows_count(&self, list: &ListState) -> bool {
        let told = |it: &ListState| (it.fingerprint | 1, it.count);
        self.lists.iter().any(|known| told(known) == told(list))
    }

    /// Whether it has a list or a subscription that ends here, so that a room which it was sent may
    /// pass for a new one. `lists` are the states of those in `request`.
    pub fn forgets_any(&self, request: &Request, lists: &[ListState]) -> bool {
        let stays =
            |old: &ListState| lists.iter().any(|it| it.fingerprint | 1 == old.fingerprint | 1);
        !self.lists.iter().all(stays)
            || self.subscriptions.iter().any(|mark| request.marks.binary_search(mark).is_err())
    }

    /// Those of `rooms` that a change of `m.direct` or of a space may have taken out of one of the lists
    /// of a repeated request. That is all of them, unless a single room explains each list's change.
    pub fn may_have_left<'a>(
        &self,
        request: &Request,
        labels: &Labels,
        rooms: Vec<&'a RoomId>,
    ) -> Vec<&'a RoomId> {
        let were = |labels: &Labels| self.relabelled(request, labels).next().is_none();
        labels.one_change(&rooms, were).map_or(rooms, |room| vec![room])
    }

    /// The lists of a repeated request that read `m.direct` or a space, and whose labels have changed.
    pub fn relabelled(
        &self,
        request: &Request,
        labels: &Labels,
    ) -> impl Iterator<Item = &ListState> {
        let pairs = request.lists.iter().zip(&self.lists).filter(|_| self.is_repeated_by(request));
        let has_changed = |(list, known): &(&ListRequest, &ListState)| {
            list.filter.reads_sets()
                && known.fingerprint | 1
                    != (list.fingerprint ^ list.filter.fingerprint_of(labels)) | 1
        };
        pairs.filter(has_changed).map(|(_, known)| known)
    }

    /// A new list has no windows. The past of `m.direct` and of tags is not kept, so a list is a new
    /// one whenever the labels that it reads change.
    pub fn state_of(&self, list: &ListRequest, labels: &Labels, settings: &Settings) -> ListState {
        let fingerprint = list.fingerprint
            ^ list.filter.fingerprint_of(labels)
            ^ u64::from(settings.ignores_anyone());
        match self.lists.iter().find(|known| known.fingerprint | 1 == fingerprint | 1) {
            Some(known) => ListState {
                fingerprint,
                must_recount: known.fingerprint != fingerprint,
                ..known.clone()
            },
            None => ListState { fingerprint, count: 0, must_recount: false, windows: Few::new() },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Release 0.3.0 put these into its `pos`. With any others, all rooms would come again.
    #[test]
    fn the_unstable_dialect_keeps_its_fingerprints() {
        let body = br#"{"conn_id": "c", "extensions": {"typing": {"enabled": true, "lists": ["*"]}},
            "lists": {"l": {"ranges": [[0, 9]], "timeline_limit": 1, "filters": {"is_invite": false},
                "required_state": [["x", "*"], ["m.room.member", "$LAZY"], ["*", "$ME"], ["x", "*"]]}},
            "room_subscriptions": {"!a:h": {"timeline_limit": 20, "required_state": [["*", "*"]]}}}"#;
        let request =
            Request::parse(crate::sliding::Dialect::Unstable, body, &Default::default()).unwrap();
        assert_eq!((request.connection, request.shape), (0xa0ad_ebec, 0x3109_ea5b_6f2f_d27d));
    }
}
