//! A user of whom this worker has something to say, or to whom it shows presence.

use std::sync::{Arc, atomic::AtomicU64};

use parking_lot::Mutex;
use ruma::{OwnedUserId, UserId};
use smallvec::SmallVec;

use crate::{
    Presence, State, Ticks,
    clock::Micros,
    entry::{Claim, Hold, Word},
    picture::View,
    reviewing::Review,
    ticks,
    viewing::Viewing,
};

/// A device counts for this long after its last poll, which covers the pause before its next.
pub const DEVICE_LINGERS: Ticks = ticks(10);
/// In one claim. Further ones take their places once those have been replaced.
const MOST_WORDS: usize = 8;

pub struct Local {
    pub user: OwnedUserId,
    /// Nothing that the user's devices may see has a later stamp.
    pub(crate) newest: AtomicU64,
    pub(crate) inner: Mutex<Inner>,
}

#[derive(Default)]
pub struct Inner {
    pub devices: SmallVec<[Device; 1]>,
    /// What the devices said together at the last change.
    pub state: Option<State>,
    /// The latest that this worker knows of. See [`crate::entry::Grounds::by_hand`].
    pub by_hand: Option<(Micros, State)>,
    pub vacant_since: Option<Ticks>,
    pub review: Review,
    pub view: Option<View>,
    /// The caller of [`Presence::look`] is reading rooms for the view.
    pub is_reading: bool,
}

pub struct Device {
    word: Word,
    /// What it last said, and when that last held.
    said: Option<(State, Ticks)>,
    /// How many of its polls are parked, and say so.
    parked: u32,
    /// When it last said `offline`, which takes back its word, unless it has said more since.
    withdrew: Option<Ticks>,
    pub viewing: Option<Viewing>,
}

impl Inner {
    pub fn device(&mut self, session: u64) -> &mut Device {
        let known = self.devices.iter().position(|it| it.word.session == session);
        let place = known.unwrap_or_else(|| {
            let word = Word { session, at: 0 };
            self.devices.push(Device {
                word,
                said: None,
                parked: 0,
                withdrew: None,
                viewing: None,
            });
            self.devices.len() - 1
        });
        &mut self.devices[place]
    }

    /// Takes over what has been said at other workers since our devices spoke. This one was last out of touch until
    /// `resumed`.
    pub fn follow(&mut self, Claim { version, status, hold, grounds }: &Claim, resumed: Micros) {
        self.by_hand = self.by_hand.max(grounds.by_hand);
        for Device { word, said, .. } in &mut self.devices {
            let Some((state, _)) = said else { continue };
            match grounds.words.iter().find(|later| later.replaces(*word)) {
                Some(later) if later.session == word.session && matches!(hold, Hold::By(_)) => {
                    (*state, *word) = (status.state, *later);
                }
                Some(_) => *said = None,
                // The others have waited for the device in vain.
                None if status.state == State::Offline
                    && grounds.by_hand.is_none_or(|(at, _)| at < word.at)
                    && (word.at..resumed).contains(&version.0) =>
                {
                    *said = None;
                }
                None => {}
            }
            if let Some(((_, set), (state, _))) =
                self.by_hand.filter(|(at, _)| *at > word.at).zip(said.as_mut())
            {
                *state = set;
            }
        }
    }

    /// Whether this worker knows of something later than each of the words on which a claim rests.
    pub fn outdates(&self, Claim { status, grounds, .. }: &Claim) -> bool {
        let ours = || self.devices.iter().filter(|it| it.said.is_some());
        grounds.words.iter().all(|theirs| {
            self.by_hand.is_some_and(|(at, set)| at > theirs.at && set < status.state)
                || ours().any(|it| it.word.replaces(*theirs))
        })
    }

    /// The words with which devices have taken back all of those on which a claim rests, if they have.
    pub fn withdrawals(&self, Claim { grounds, .. }: &Claim) -> Option<Arc<[Word]>> {
        let withdrawal = |theirs: &Word| {
            let mut ours = self.devices.iter().filter(|it| it.withdrew.is_some()).map(|it| it.word);
            ours.find(|ours| ours.session == theirs.session && ours.at >= theirs.at)
        };
        (!grounds.words.is_empty()).then(|| grounds.words.iter().map(withdrawal).collect())?
    }

    pub fn words_for(&self, state: State) -> SmallVec<[Word; 2]> {
        let devices = self.devices.iter().filter(|it| it.said.is_some_and(|it| it.0 == state));
        let mut words = SmallVec::from_iter(devices.map(|it| it.word));
        words.sort_unstable_by_key(|it: &Word| it.session);
        words.truncate(MOST_WORDS);
        words
    }

    /// Forgets what no longer counts, and returns the state of those that are left.
    pub fn review_devices(&mut self, now: Ticks) -> Option<State> {
        self.devices.retain(|device| {
            device
                .said
                .take_if(|(_, at)| device.parked == 0 && now - now.min(*at) > DEVICE_LINGERS);
            device.withdrew.take_if(|at| now - now.min(*at) > DEVICE_LINGERS);
            device.viewing.take_if(|it| now - now.min(it.last_look) > Viewing::KEPT);
            device.parked > 0
                || device.said.is_some()
                || device.withdrew.is_some()
                || device.viewing.is_some()
        });
        self.state = self.devices.iter().filter_map(|it| Some(it.said?.0)).max();
        self.state
    }
}

/// A device is there for as long as this is held.
pub struct Stay(Box<(Arc<Presence>, Arc<Local>, u64)>);

impl Drop for Stay {
    fn drop(&mut self) {
        let (presence, local, session) = &*self.0;
        let mut inner = local.inner.lock();
        let device = inner.device(*session);
        device.parked -= 1;
        device.said.iter_mut().for_each(|(_, at)| *at = presence.ticks());
    }
}

impl Presence {
    pub fn local(&self, user: &UserId) -> Arc<Local> {
        let mut locals = self.locals.lock();
        locals.get(user).cloned().unwrap_or_else(|| {
            let (newest, inner) = Default::default();
            let local = Arc::new(Local { user: user.into(), newest, inner });
            locals.insert(user.into(), local.clone());
            local
        })
    }

    /// For a poll that is answered without having parked.
    pub fn note_poll(&self, local: &Arc<Local>, session: u64, state: State) {
        match state {
            State::Offline => self.withdraw(local, session),
            state => self.note(local, session, state, 0),
        }
    }

    /// The same for one that parks.
    pub fn stay(self: &Arc<Self>, local: &Arc<Local>, session: u64, state: State) -> Option<Stay> {
        if state == State::Offline {
            self.withdraw(local, session);
            return None;
        }
        self.note(local, session, state, 1);
        Some(Stay(Box::new((self.clone(), local.clone(), session))))
    }

    /// The device ceases to count. It overrules neither the user's other devices nor a state that was set by hand.
    fn withdraw(&self, local: &Arc<Local>, session: u64) {
        let mut inner = local.inner.lock();
        let device = inner.device(session);
        (device.said, device.word.at) = (None, self.clock.now());
        if device.withdrew.replace(self.ticks()).is_none() {
            self.stirred.lock().push(local.clone());
        }
    }

    fn note(&self, local: &Arc<Local>, session: u64, state: State, parks: u32) {
        let (mut inner, now) = (local.inner.lock(), self.ticks());
        let device = inner.device(session);
        (device.parked, device.word.at) = (device.parked + parks, self.clock.now());
        device.withdrew = None;
        if device.said.replace((state, now)).is_none_or(|(said, _)| said != state) {
            inner.devices.retain(|it| it.word.session != Word::BY_HAND);
            self.stirred.lock().push(local.clone());
        }
    }

    /// It holds until one of the user's devices polls again, or for as long as a device that has gone.
    pub fn set_by_hand(&self, local: &Arc<Local>, state: State) {
        let (mut inner, now) = (local.inner.lock(), self.ticks());
        inner.devices.iter_mut().flat_map(|it| &mut it.said).for_each(|(said, _)| *said = state);
        let (at, device) = (self.clock.now(), inner.device(Word::BY_HAND));
        (device.said, device.word.at) = (Some((state, now)), at);
        inner.by_hand = Some((at, state));
        self.stirred.lock().push(local.clone());
    }
}
