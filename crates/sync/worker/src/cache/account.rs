//! What a worker keeps of an account: its sessions, and the little that each device is still owed.

use std::{
    collections::VecDeque,
    sync::{Arc, LazyLock},
};

use halyard_answer::{DeviceTag, Filter, Settings};
use halyard_model::{
    AccessToken, AccountChange, AccountData, Error, KeyCounts, Position, Result, Session,
    ToDeviceMessage,
};
use halyard_protocol::{At, accounts};
use ruma::{DeviceId, OwnedDeviceId, UserId};
use smallvec::SmallVec;

const DATA_KEPT: usize = 8;
const MESSAGES_KEPT: usize = 32;
/// For all of an account's devices together, since one message may go to each.
const MESSAGE_BYTES_KEPT: usize = 1 << 20;
const HEAVIEST_FILTER_KEPT: usize = 8 << 10;

pub struct Account {
    /// In place, because an answer finds its user cold, and waits for each pointer that it follows.
    devices: SmallVec<[DeviceState; 1]>,
    pub settings: Arc<Settings>,
    /// What they were made from.
    pub settings_data: Vec<AccountData>,
    /// When they last changed, if that was after the load.
    pub settings_changed: Position,
    /// The same for its pushers, and for whether it is locked.
    pub pushers_changed: Position,
    pub keys_changed: Position,
    is_locked: bool,
    pub is_suspended: bool,
    /// Every write of account data after `data_from`, oldest first.
    data: VecDeque<At<AccountData>>,
    data_from: Position,
}

/// What becomes of a request from an account that an operator has locked.
#[derive(Clone, Copy)]
pub enum IfLocked {
    Refuse,
    Admit,
}

pub struct DeviceState {
    pub id: Arc<OwnedDeviceId>,
    pub tag: DeviceTag,
    pub token_hash: [u8; 32],
    pub key_counts: At<Arc<KeyCounts>>,
    pub inbox: Inbox,
    /// The one that it last asked for.
    filter: Option<Arc<NamedFilter>>,
}

pub struct NamedFilter {
    /// A stored filter's id, or a filter's JSON.
    pub name: Option<Box<str>>,
    pub filter: Filter,
    /// Roughly the memory that it takes.
    pub weight: usize,
}

/// A device's to-device messages.
pub struct Inbox {
    /// The device holds every message up to this number.
    acknowledged: u64,
    /// The newest message that only the store has.
    stored: At<u64>,
    /// Every message after that which the store still has. The device may poll elsewhere, and come here at any time.
    kept: VecDeque<At<ToDeviceMessage>>,
}

/// The messages that follow a device's cursor.
pub enum Owed {
    Here(Vec<ToDeviceMessage>),
    InStore,
}

impl Account {
    pub fn new(user: &UserId, as_of: Position, loaded: accounts::Account) -> Self {
        static DEFAULTS: LazyLock<Arc<Settings>> = LazyLock::new(Arc::default);
        let mut settings = DEFAULTS.clone();
        loaded.settings.iter().for_each(|data| Arc::make_mut(&mut settings).take_in(user, data));
        let device = |status: accounts::DeviceStatus| {
            let stored = At { position: as_of, value: status.last_to_device };
            DeviceState::new(user, status.session, status.key_counts, stored)
        };
        Self {
            devices: loaded.devices.into_iter().map(device).collect(),
            settings,
            settings_data: loaded.settings,
            settings_changed: Position(0),
            pushers_changed: Position(0),
            keys_changed: loaded.keys_changed,
            is_locked: loaded.is_locked,
            is_suspended: loaded.is_suspended,
            data: VecDeque::new(),
            data_from: loaded.data_changed,
        }
    }

    /// As a store would give it now.
    pub fn copy(&self) -> accounts::Account {
        let status = |it: &DeviceState| accounts::DeviceStatus {
            session: it.session(),
            key_counts: At {
                position: it.key_counts.position,
                value: (*it.key_counts.value).clone(),
            },
            last_to_device: it
                .inbox
                .kept
                .back()
                .map_or(it.inbox.stored.value, |last| last.value.number),
        };
        let stored = self.devices.iter().filter(|it| it.token_hash != Session::OF_NO_DEVICE);
        accounts::Account {
            devices: stored.map(status).collect(),
            settings: self.settings_data.clone(),
            data_changed: self.data.back().map_or(self.data_from, |last| last.position),
            keys_changed: self.keys_changed,
            is_locked: self.is_locked,
            is_suspended: self.is_suspended,
        }
    }

    pub fn has_sessions(&self) -> bool {
        !self.devices.is_empty()
    }

    pub fn session(&mut self, token_hash: &[u8; 32]) -> Option<&mut DeviceState> {
        self.devices.iter_mut().find(|device| Session::is_of(&device.token_hash, token_hash))
    }

    pub fn device_with(&self, token_hash: &[u8; 32]) -> Option<&DeviceState> {
        self.devices.iter().find(|device| Session::is_of(&device.token_hash, token_hash))
    }

    /// The device that may act with this token.
    pub fn admit(
        &mut self,
        token_hash: &[u8; 32],
        if_locked: IfLocked,
    ) -> Result<&mut DeviceState> {
        if *token_hash == Session::OF_NO_DEVICE && self.session(token_hash).is_none() {
            // It gets no to-device message, so it does not matter whose its tag is.
            let session = Session { device: "".into(), token_hash: *token_hash };
            let nobody = ruma::user_id!("@nobody:halyard.invalid");
            self.take_in(nobody, Position(0), &AccountChange::SessionStarted(session));
        }
        let is_refused = self.is_locked && matches!(if_locked, IfLocked::Refuse);
        let device = self.session(token_hash).ok_or_else(|| AccessToken::refusal(token_hash))?;
        Session::check(&device.token_hash, token_hash)?;
        if is_refused { Err(Error::locked()) } else { Ok(device) }
    }

    pub fn take_in(&mut self, user: &UserId, position: Position, change: &AccountChange) {
        match change {
            AccountChange::Data(data) => {
                if Settings::depend_on(data) {
                    Arc::make_mut(&mut self.settings).take_in(user, data);
                    self.settings_data.retain(|known| known.kind != data.kind);
                    self.settings_data.push(data.clone());
                    self.settings_changed = position;
                }
                if self.data.len() == DATA_KEPT {
                    self.forget_data(self.data[0].position);
                }
                self.data.push_back(At { position, value: data.clone() });
            }
            AccountChange::ToDevice(device, message) => {
                let share = MESSAGE_BYTES_KEPT / self.devices.len().max(1);
                if let Some(device) = self.device(device) {
                    device.inbox.push(At { position, value: message.clone() }, share);
                }
            }
            AccountChange::Acknowledged(device, number) => {
                if let Some(device) = self.device(device) {
                    device.inbox.note_deletion(*number);
                }
            }
            AccountChange::KeyCounts(device, counts) => {
                if let Some(device) = self.device(device) {
                    device.key_counts = At { position, value: Arc::new(counts.clone()) };
                }
            }
            AccountChange::SessionStarted(session) => match self.device(&session.device) {
                Some(device) => device.token_hash = session.token_hash,
                None => {
                    let counts = At { position: Position(0), value: KeyCounts::default() };
                    let stored = At { position, value: 0 };
                    self.devices.push(DeviceState::new(user, session.clone(), counts, stored));
                }
            },
            AccountChange::SessionEnded(ended) => {
                self.devices.retain(|device| *device.id != *ended)
            }
            AccountChange::KeysChanged => self.keys_changed = position,
            AccountChange::Locked(is_locked) => {
                (self.is_locked, self.pushers_changed) = (*is_locked, position)
            }
            AccountChange::Suspended(is_suspended) => self.is_suspended = *is_suspended,
            AccountChange::Pushers => self.pushers_changed = position,
        }
    }

    /// The last value of each item written in the range, unless the store must be asked.
    pub fn data_between(&self, after: Position, upto: Position) -> Option<Vec<AccountData>> {
        let written =
            self.data.iter().filter(|data| after < data.position && data.position <= upto);
        let mut latest: Vec<AccountData> = Vec::new();
        for At { value, .. } in written {
            latest.retain(|known| (&known.room, &known.kind) != (&value.room, &value.kind));
            latest.push(value.clone());
        }
        (after >= self.data_from).then_some(latest)
    }

    /// Leaves to the store what happened up to `position`.
    pub fn trim(&mut self, position: Position) {
        self.forget_data(position);
        self.data.shrink_to_fit();
        self.forget_messages(position);
    }

    pub fn forget_messages(&mut self, upto: Position) {
        self.devices.iter_mut().for_each(|device| device.inbox.trim(upto));
    }

    fn forget_data(&mut self, upto: Position) {
        while let Some(data) = self.data.pop_front_if(|data| data.position <= upto) {
            self.data_from = data.position;
        }
    }

    fn device(&mut self, id: &DeviceId) -> Option<&mut DeviceState> {
        self.devices.iter_mut().find(|device| *device.id == id)
    }
}

impl DeviceState {
    fn new(user: &UserId, session: Session, counts: At<KeyCounts>, stored: At<u64>) -> Self {
        Self {
            tag: DeviceTag::of(user, &session.device),
            id: Arc::new(session.device),
            token_hash: session.token_hash,
            key_counts: At { position: counts.position, value: Arc::new(counts.value) },
            inbox: Inbox { acknowledged: 0, stored, kept: VecDeque::new() },
            filter: None,
        }
    }

    pub fn session(&self) -> Session {
        Session { device: (*self.id).to_owned(), token_hash: self.token_hash }
    }

    pub fn remember(&mut self, filter: &Arc<NamedFilter>) {
        self.filter = (filter.weight <= HEAVIEST_FILTER_KEPT).then(|| filter.clone());
    }

    pub fn has_filter(&self) -> bool {
        self.filter.is_some()
    }

    pub fn filter_if_named(&self, name: Option<&str>) -> Option<&Arc<NamedFilter>> {
        self.filter.as_ref().filter(|known| known.name.as_deref() == name)
    }
}

impl Inbox {
    fn push(&mut self, message: At<ToDeviceMessage>, most_bytes: usize) {
        self.kept.push_back(message);
        let size = |message: &At<ToDeviceMessage>| message.value.event.as_str().len();
        while self.kept.len() > MESSAGES_KEPT
            || self.kept.iter().map(size).sum::<usize>() > most_bytes
        {
            self.forget_upto(self.kept[0].position);
        }
    }

    fn trim(&mut self, upto: Position) {
        self.forget_upto(upto);
        self.kept.shrink_to_fit();
    }

    fn forget_upto(&mut self, upto: Position) {
        self.forget_while(|message| message.position <= upto);
    }

    fn forget_while(&mut self, goes: impl Fn(&At<ToDeviceMessage>) -> bool) {
        while let Some(message) = self.kept.pop_front_if(|message| goes(message)) {
            self.stored = At { position: message.position, value: message.value.number };
        }
    }

    /// Notes that the device holds every message up to `cursor`. Returns whether that is news,
    /// and the store may have something to delete.
    pub fn acknowledge(&mut self, cursor: u64) -> bool {
        self.forget_while(|message| message.value.number <= cursor);
        let is_news = cursor > self.acknowledged && self.stored.value > 0;
        self.acknowledged = self.acknowledged.max(cursor);
        is_news
    }

    /// The store has deleted the messages up to `number`, whichever worker was told of them.
    fn note_deletion(&mut self, number: u64) {
        self.acknowledge(number);
        if self.stored.value <= number {
            self.stored.value = 0;
        }
    }

    pub fn acknowledged(&self) -> u64 {
        self.acknowledged
    }

    pub fn owed(&self, upto: Position) -> Owed {
        if self.acknowledged < self.stored.value {
            return Owed::InStore;
        }
        let ordered = self.kept.iter().filter(|message| message.position <= upto);
        Owed::Here(ordered.map(|message| message.value.clone()).collect())
    }

    /// As of `position` the store had nothing for the device, so it need not be asked again.
    pub fn found_empty(&mut self, position: Position) {
        if self.stored.position <= position {
            self.stored.value = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use halyard_model::Json;

    use super::*;

    #[test]
    fn large_messages_to_many_devices_are_left_to_the_store() {
        let user = ruma::user_id!("@ann:a");
        let mut account = Account::new(user, Position(0), accounts::Account::default());
        let ids = Vec::from_iter((0..100).map(|nth| OwnedDeviceId::from(format!("D{nth}"))));
        for id in &ids {
            let session = Session { device: id.clone(), token_hash: [0; 32] };
            account.take_in(user, Position(1), &AccountChange::SessionStarted(session));
            account.device(id).unwrap().inbox.acknowledge(0);
        }
        let mut is_kept = |number, bytes| {
            let message = ToDeviceMessage { number, event: Json::of(&"x".repeat(bytes)) };
            account.take_in(user, Position(2), &AccountChange::ToDevice(ids[0].clone(), message));
            matches!(account.device(&ids[0]).unwrap().inbox.owed(Position(2)), Owed::Here(_))
        };
        assert_eq!([is_kept(1, 1000), is_kept(2, 60_000)], [true, false]);
    }

    #[test]
    fn a_copy_passes_an_acknowledgement_on_until_the_store_has_deleted_the_message() {
        let (user, id) = (ruma::user_id!("@ann:a"), OwnedDeviceId::from("D"));
        let mut account = Account::new(user, Position(0), accounts::Account::default());
        let session = Session { device: id.clone(), token_hash: [1; 32] };
        account.take_in(user, Position(1), &AccountChange::SessionStarted(session));
        let message = ToDeviceMessage { number: 7, event: Json::of(&"x") };
        account.take_in(user, Position(2), &AccountChange::ToDevice(id.clone(), message));
        let is_news_to_a_copy = |account: &Account| {
            let mut copy = Account::new(user, Position(2), account.copy());
            copy.device(&id).unwrap().inbox.acknowledge(7)
        };
        assert!(account.device(&id).unwrap().inbox.acknowledge(7) && is_news_to_a_copy(&account));
        account.device(&id).unwrap().inbox.note_deletion(7);
        assert!(!is_news_to_a_copy(&account));
    }
}
