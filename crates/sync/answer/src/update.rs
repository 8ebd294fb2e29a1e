//! What changed for one device between two positions, in no particular response format.

use std::collections::BTreeMap;

use halyard_model::{AccountData, Event, Json, Membership, Position, Result, ToDeviceMessage};
use halyard_protocol::At;
use ruma::{DeviceId, OwnedRoomId, UserId};

use crate::{
    DeviceLists, Filter, KeyNews, Reading, RoomSource, RoomUpdate, Section, SentTyping, Settings,
    SettingsChange, TypingRooms, Viewer, body::Writer, room::room_update, source::read_each,
};

/// What the device holds already.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Since {
    Nothing,
    Position(Position),
    /// Some part of a history that a restore has cut off.
    LostEpoch,
}

impl Since {
    pub fn position(self) -> Option<Position> {
        match self {
            Self::Position(position) => Some(position),
            Self::Nothing | Self::LostEpoch => None,
        }
    }
}

pub struct Question<'a> {
    pub user: &'a UserId,
    /// As the transactions of its own events name it.
    pub device: &'a DeviceId,
    pub since: Since,
    /// How far the device had come, if its token is Synapse's.
    pub synapse_ordering: Option<i64>,
    pub upto: Position,
    pub full_state: bool,
    /// How many rooms are looked at.
    pub rooms: usize,
    /// The device applies the state events of a timeline.
    pub wants_state_at_start: bool,
    pub typing_rooms: &'a TypingRooms,
    pub filter: &'a Filter,
    pub settings: &'a Settings,
}

impl Question<'_> {
    /// Whether the device has yet to learn of what happened at `position`.
    pub(crate) fn is_news(&self, position: Position) -> bool {
        self.since.position().is_none_or(|since| position > since)
    }

    /// How the device reads `event` in the response that `out` holds.
    #[inline]
    pub(crate) fn reading<'e>(&self, out: &mut Writer, event: &'e Event) -> Reading<'e> {
        Reading::new(event, self.user, Some(self.device), out.now_ms())
    }

    /// The user in a room that has only [talk](crate::Talk) to tell.
    pub(crate) fn staying(&self) -> Viewer<'_> {
        const ALWAYS: At<Option<Membership>> =
            At { position: Position(0), value: Some(Membership::Join) };
        Viewer { user: self.user, memberships: &[ALWAYS] }
    }

    pub(crate) fn viewer<'a>(&'a self, room: &'a impl RoomSource) -> Viewer<'a> {
        Viewer { user: self.user, memberships: room.memberships() }.upto(self.upto)
    }
}

/// What happened to the account itself in the range.
#[derive(Default)]
pub struct AccountNews {
    /// At most one for each room and type.
    pub data: Vec<AccountData>,
    pub to_device: Vec<Json>,
    pub keys: KeyNews,
}

pub struct Update<'a> {
    pub rooms: Vec<RoomUpdate<'a>>,
    pub account_data: Vec<AccountData>,
    pub to_device: Vec<Json>,
    pub device_lists: DeviceLists,
}

impl<'a> Update<'a> {
    /// `rooms` must include every room in which anything changed in the range, account data too,
    /// and every one in which the device shows typing that has ended.
    /// For an initial sync, a reset, a loss, `full_state` or a change of settings, that is every room
    /// the user was ever in.
    pub async fn work_out(
        question: &Question<'_>,
        rooms: &'a [impl RoomSource],
        account: AccountNews,
    ) -> Result<Self> {
        let change = SettingsChange::among(&account.data);
        let mut room_data: BTreeMap<OwnedRoomId, Vec<AccountData>> = BTreeMap::new();
        let mut account_data = Vec::new();
        for mut data in account.data {
            match data.room.take() {
                Some(room) => room_data.entry(room).or_default().push(data),
                None => account_data.push(data),
            }
        }
        if question.since.position().is_none() {
            Settings::add_default_push_rules(question.user, &mut account_data);
        }
        let account_data = question.filter.global_data.sift(account_data).await;

        let mut updates = Vec::with_capacity(rooms.len());
        let update = |room: &'a _| {
            let data = room_data.remove(RoomSource::id(room)).unwrap_or_default();
            room_update(question, room, data, change)
        };
        read_each(rooms, update, |update| updates.extend(update)).await?;
        let (user, since, upto) = (question.user, question.since, question.upto);
        let device_lists = DeviceLists::work_out(user, since, upto, rooms, account.keys).await?;
        Ok(Self { rooms: updates, account_data, to_device: account.to_device, device_lists })
    }

    /// With nothing else.
    pub fn of(to_device: Vec<ToDeviceMessage>) -> Self {
        let (rooms, account_data, device_lists) = Default::default();
        let to_device = to_device.into_iter().map(|message| message.event).collect();
        Self { rooms, account_data, to_device, device_lists }
    }

    pub fn sent_typing(&self) -> impl SentTyping<'a> {
        self.rooms.iter().filter_map(|RoomUpdate { id, section, .. }| {
            let Section::Join(_, joined) = section else { return None };
            Some((*id, joined.typing.as_ref()?.is_empty()))
        })
    }

    pub fn is_empty(&self) -> bool {
        self.rooms.is_empty()
            && self.account_data.is_empty()
            && self.to_device.is_empty()
            && self.device_lists.changed.is_empty()
            && self.device_lists.left.is_empty()
    }
}
