//! Shares out the calls to gateways, so that those which hang hold up no other pusher's.
//!
//! A gateway may hang for some pushers only, as when it cannot reach the service behind one of its apps. Those
//! whose last call hung wait apart. Of the others nothing is known, so their rooms take turns.

use halyard_runner::{Bounds, Place, PlaceAt, Places, PlacesAt};
use ruma::{OwnedRoomId, RoomId};

/// At one gateway.
const BY_ROOM: Bounds = Bounds { all: 512, each: 256, spare: 64 };
/// One gateway that hangs takes all of its own places before it runs short of these.
const BY_GATEWAY: Bounds = Bounds { all: 1280, each: BY_ROOM.all + BY_ROOM.spare, spare: 128 };
const AFTER_HANGING: Bounds = Bounds { all: 256, each: 128, spare: 64 };

pub struct Gateways {
    rooms: PlacesAt<String, Option<OwnedRoomId>>,
    all: Places<String>,
    after_hanging: Places<String>,
}

/// The right to make one call.
pub struct Call {
    _of_room: Option<PlaceAt<String, Option<OwnedRoomId>>>,
    _of_gateway: Place<String>,
}

impl Default for Gateways {
    fn default() -> Self {
        let [all, after_hanging] = [BY_GATEWAY, AFTER_HANGING].map(Places::new);
        Self { rooms: PlacesAt::new(BY_ROOM), all, after_hanging }
    }
}

impl Gateways {
    /// Mere counts are of no room.
    pub async fn take(&self, url: &str, room: Option<&RoomId>, has_hung: bool) -> Call {
        let gateway = url.split(['?', '#']).next().unwrap_or(url).to_ascii_lowercase();
        if has_hung {
            return Call { _of_room: None, _of_gateway: self.after_hanging.take(gateway).await };
        }
        let of_room = self.rooms.take(gateway.clone(), room.map(Into::into)).await;
        Call { _of_room: Some(of_room), _of_gateway: self.all.take(gateway).await }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const URL: &str = "https://push.test/_matrix/push/v1/notify";

    fn take(gateways: &Gateways, url: &str, room: usize, has_hung: bool) -> Option<Call> {
        let room = RoomId::parse(format!("!{room}:a.test")).unwrap();
        gateways.take(url, Some(&room), has_hung).now_or_never()
    }

    #[test]
    fn calls_that_hang_in_one_room_or_hang_again_in_any_leave_places_at_their_gateway() {
        let gateways = Gateways::default();
        let first = Vec::from_iter((0..5000).filter_map(|_| take(&gateways, URL, 0, false)));
        let again = Vec::from_iter((0..5000).filter_map(|room| take(&gateways, URL, room, true)));
        assert_eq!((first.len(), again.len()), (256, 128));
        assert!(take(&gateways, URL, 1, false).is_some());
    }

    /// A known issue. Nothing tells such a gateway from one that is slow for all.
    #[test]
    fn first_calls_that_hang_in_hundreds_of_rooms_fill_their_gateway() {
        let gateways = Gateways::default();
        let hung = Vec::from_iter((0..1000).map_while(|room| take(&gateways, URL, room, false)));
        assert_eq!(hung.len(), 576);
    }

    #[test]
    fn a_gateway_is_one_whatever_the_queries_of_its_pushers() {
        let gateways = Gateways::default();
        let call = |nth| take(&gateways, &format!("{URL}?phone={nth}"), nth, nth % 2 == 0);
        let _hung = Vec::from_iter((0..5000).filter_map(call));
        let other = |has_hung| take(&gateways, "https://other.test/", 0, has_hung);
        assert!(other(false).is_some() && other(true).is_some());
    }
}
