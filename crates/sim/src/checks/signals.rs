//! Checks on typing, receipts, read markers, key changes and guests' memberships.
//!
//! Each is a register that one user overwrites, and the server may merge writes. So a write has
//! arrived once the device holds its value or that of a later write. Writes to one register are
//! made one at a time, which gives "later" a meaning.

use std::collections::HashMap;

use serde_json::Value;

use super::{Carries, Promise, Timing, Verdict};
use crate::{Dialect, MEMBER, StateKey, client::response::Room, clock::Micros, workload::Series};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum SignalKind {
    Typing,
    Receipt,
    Marker,
    Keys,
    Membership,
}

pub const TYPING_TIMEOUT_MS: u32 = 120_000;
pub const GUEST_PREFIX: &str = "@guest.";

/// A guest's membership is judged here, and the rest of a room's state against its history.
pub fn is_guest((kind, key): &StateKey) -> bool {
    kind == MEMBER && key.starts_with(GUEST_PREFIX)
}

type Register = (SignalKind, String);

struct SignalWrite {
    register: Register,
    /// `None` is "not typing". A key change has no value that sync shows.
    value: Option<String>,
    scheduled: Micros,
    started: Micros,
    acked: Option<Micros>,
    previous: Option<usize>,
    next: Option<usize>,
    is_dropped: bool,
}

impl SignalWrite {
    /// For a notice of typing. An answer is as of any moment between its request and its head.
    fn may_have_run_out(&self, at: Micros) -> bool {
        at >= self.started + 1000 * Micros::from(TYPING_TIMEOUT_MS)
    }
}

/// The writers' record for one room.
#[derive(Default)]
pub struct Signals {
    writes: Vec<SignalWrite>,
    latest: HashMap<Register, usize>,
    /// With its slice, so it may never come back.
    pub guest_is_lost: bool,
}

impl Signals {
    /// Notes a write that points at `event_id`, or toggles typing, and returns its index and value.
    /// Gives `None` if the register is busy or would not change.
    pub fn start(
        &mut self,
        register: Register,
        event_id: Option<String>,
        scheduled: Micros,
        started: Micros,
    ) -> Option<(usize, Option<String>)> {
        let index = self.writes.len();
        let previous = self.latest.get(&register).map(|&at| &mut self.writes[at]);
        let old = previous.as_ref().and_then(|write| write.value.clone());
        let value = match register.0 {
            SignalKind::Typing => old.is_none().then(String::new),
            SignalKind::Receipt | SignalKind::Marker | SignalKind::Membership => {
                Some(event_id.filter(|id| Some(id) != old.as_ref())?)
            }
            SignalKind::Keys => None,
        };
        if let Some(previous) = previous {
            previous.acked?;
            previous.next = Some(index);
        }
        let previous = self.latest.insert(register.clone(), index);
        let (acked, next) = (None, None);
        self.writes.push(SignalWrite {
            register,
            value: value.clone(),
            scheduled,
            started,
            acked,
            previous,
            next,
            is_dropped: false,
        });
        Some((index, value))
    }

    pub fn acked(&mut self, index: usize, at: Micros) {
        self.writes[index].acked = Some(at);
    }

    /// The server has refused the write, so the one before it stands.
    pub fn dropped(&mut self, index: usize) {
        self.writes[index].is_dropped = true;
        let (register, previous) =
            (self.writes[index].register.clone(), self.writes[index].previous);
        self.latest.remove(&register);
        if let Some(previous) = previous {
            self.writes[previous].next = None;
            self.latest.insert(register, previous);
        }
    }

    fn and_later(&self, index: usize) -> impl Iterator<Item = &SignalWrite> {
        std::iter::successors(Some(&self.writes[index]), |write| Some(&self.writes[write.next?]))
    }
}

/// One device's view of one room's registers.
#[derive(Default)]
pub struct SignalAudit {
    held: HashMap<Register, String>,
    /// Indices of writes that have not arrived, among the first `cursor`.
    awaited: Vec<usize>,
    cursor: usize,
    /// The response being judged has a list of typists.
    lists_typists: bool,
}

impl SignalAudit {
    pub fn apply(&mut self, user: &str, dialect: Dialect, room: &Room<'_>) {
        for (key, event) in dialect.updates(room).into_iter().filter(|(key, _)| is_guest(key)) {
            let content = event.map(|event| event.content()).unwrap_or_default();
            self.hold(SignalKind::Membership, &key.1, content["reason"].as_str().unwrap_or("join"));
        }
        for event in room.ephemeral.events.iter().chain(&room.account_data.events) {
            let content: Value = serde_json::from_str(event.content.get()).unwrap_or_default();
            match &*event.kind {
                "m.typing" => {
                    self.lists_typists = true;
                    self.held.retain(|(kind, _), _| *kind != SignalKind::Typing);
                    for typist in content["user_ids"].as_array().into_iter().flatten() {
                        self.hold(SignalKind::Typing, typist.as_str().unwrap_or_default(), "");
                    }
                }
                "m.receipt" => {
                    for (event_id, receipts) in content.as_object().into_iter().flatten() {
                        for (reader, _) in receipts["m.read"].as_object().into_iter().flatten() {
                            self.hold(SignalKind::Receipt, reader, event_id);
                        }
                    }
                }
                "m.fully_read" => {
                    let event_id = content["event_id"].as_str().unwrap_or_default();
                    self.hold(SignalKind::Marker, user, event_id);
                }
                _ => {}
            }
        }
    }

    fn hold(&mut self, kind: SignalKind, user: &str, value: &str) {
        self.held.insert((kind, user.to_owned()), value.to_owned());
    }

    /// Judges a response that has been applied. Adds the scheduled times of what it brought.
    pub fn audit(
        &mut self,
        signals: &Signals,
        user: &str,
        carries: Carries,
        keys_changed: &[String],
        timing: &Timing,
        arrived: &mut Vec<(Series, Micros)>,
    ) -> Verdict {
        self.check_private(signals, user)?;
        let fresh =
            signals.writes[self.cursor..].iter().take_while(|write| write.started <= timing.end);
        let end = self.cursor + fresh.count();
        let mut indices = std::mem::take(&mut self.awaited);
        indices.extend(self.cursor..end);
        self.cursor = end;
        let lists_typists = std::mem::take(&mut self.lists_typists);

        for index in indices {
            let write = &signals.writes[index];
            let (kind, writer) = &write.register;
            let what = || format!("{kind:?} of {writer}");
            let held = self.held.get(&write.register);
            let has_arrived = match kind {
                _ if write.is_dropped || !carries.signal(*kind) => continue,
                SignalKind::Marker if writer != user => continue,
                // Typing is the one thing that need not outlive a crash.
                SignalKind::Typing if timing.interrupted => continue,
                SignalKind::Typing if held.is_none() && write.may_have_run_out(timing.head) => {
                    continue;
                }
                SignalKind::Keys => keys_changed.contains(writer),
                _ => signals.and_later(index).any(|write| write.value.as_ref() == held),
            };
            if !has_arrived {
                self.awaited.push(index);
            } else if *kind != SignalKind::Typing || lists_typists {
                // Ending a notice that has run out changes nothing, so no response delivers it.
                let is_state = *kind == SignalKind::Membership;
                arrived.push((
                    if is_state { Series::Membership } else { Series::Signal },
                    write.scheduled,
                ));
            }
            let Some(acked) = write.acked else { continue };
            if !has_arrived {
                // Key changes reach rooms through an outbox, after the acknowledgement.
                let due = acked + if *kind == SignalKind::Keys { timing.prompt_limit } else { 0 };
                if *kind != SignalKind::Keys || !timing.interrupted {
                    timing.check_fresh(due, what)?;
                }
            }
            // A write that was overwritten at once may rightly have woken nobody.
            if write.next.is_none() && (held.is_some() || *kind == SignalKind::Keys) {
                timing.check_prompt(acked, what)?;
            }
        }
        Ok(())
    }

    /// Every guest has come back, whichever slice played it.
    pub fn check_complete(&self, signals: &Signals) -> Verdict {
        let mut memberships =
            self.held.iter().filter(|((kind, _), _)| *kind == SignalKind::Membership);
        match memberships.find(|(_, reason)| !reason.starts_with("join") && !signals.guest_is_lost)
        {
            Some(((_, guest), reason)) => {
                Err(Promise::Exact.broken(format!("{guest} is back, but is held at `{reason}`")))
            }
            None => Ok(()),
        }
    }

    fn check_private(&self, signals: &Signals, user: &str) -> Verdict {
        let register = (SignalKind::Marker, user.to_owned());
        let is_own = !self.held.contains_key(&register) || signals.latest.contains_key(&register);
        Promise::Private.require(is_own, || "got a read marker that this user never set".into())
    }
}
