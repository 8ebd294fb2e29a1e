//! Which of a server's answers may count against the payloads that it was sent. No IO happens here.
//!
//! A payload that is never blamed holds up all others. One that is blamed for the server's own
//! trouble loses its place in the order, and an event may then have to be fetched.

use std::time::Duration;

use halyard_protocol::outgoing::Payload;
use tokio::time::Instant;

/// For so long a server that fails is only waited for.
const FAILING_FOR: Duration = Duration::from_secs(30);
/// And one that is silent or busy, or fails on an event. It may well wait two minutes for a key.
const BUSY_FOR: Duration = Duration::from_secs(180);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Blame {
    Refusals,
    Failures,
    Anything,
}

/// How an attempt has failed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Trouble {
    /// With an answer such as 500.
    Fails,
    SilentOrBusy,
    /// It did not take an empty transaction either.
    TakesNothing,
}

/// Since when a server has failed in ways that a payload may have caused. An outage counts against none.
#[derive(Default)]
pub struct Suspicion {
    failing_since: Option<Instant>,
    busy_since: Option<Instant>,
}

impl Suspicion {
    pub fn note(&mut self, trouble: Trouble, began: Instant) {
        let go_on = |since: Option<Instant>, holds: bool| holds.then(|| since.unwrap_or(began));
        self.failing_since = go_on(self.failing_since, trouble == Trouble::Fails);
        self.busy_since = go_on(self.busy_since, trouble != Trouble::TakesNothing);
    }

    /// `has_refused` is whether a payload is set aside for this server already. Any user can make
    /// EDUs on which it stumbles, and those must not each cost a wait.
    pub fn blame(&self, now: Instant, payloads: &[Payload], has_refused: bool) -> Blame {
        fail::fail_point!("sender.overdue_at_once", |_| Blame::Anything);
        let lasts = |since: Option<Instant>, time| since.is_some_and(|since| now - since > time);
        match payloads {
            _ if lasts(self.busy_since, BUSY_FOR) => Blame::Anything,
            [Payload::Edu(_)] if has_refused || lasts(self.failing_since, FAILING_FOR) => {
                Blame::Failures
            }
            [] | [_] => Blame::Refusals,
            // These are only halved.
            _ => Blame::Failures,
        }
    }
}

#[cfg(test)]
mod tests {
    use halyard_model::Json;

    use super::{Blame::*, *};

    #[test]
    fn an_outage_counts_against_no_payload() {
        let (began, edu) = (Instant::now(), [Payload::Edu(Json::of(&0))]);
        for (last, seconds) in [(Trouble::SilentOrBusy, 60), (Trouble::TakesNothing, 600)] {
            let (mut suspicion, now) = (Suspicion::default(), began + Duration::from_secs(seconds));
            suspicion.note(Trouble::Fails, began);
            suspicion.note(last, now);
            suspicion.note(Trouble::Fails, now);
            assert_eq!(suspicion.blame(now, &edu, false), Refusals);
        }
    }

    #[test]
    fn a_brief_failure_sets_nothing_aside_and_a_lasting_one_an_edu_first() {
        let json = || Json::of(&0);
        let after = |payload: Payload, has_refused| {
            let (payloads, began, mut suspicion) =
                ([payload], Instant::now(), Suspicion::default());
            suspicion.note(Trouble::Fails, began);
            let times = [20, 60, 200].map(|it| began + Duration::from_secs(it));
            times.map(|now| suspicion.blame(now, &payloads, has_refused))
        };
        assert_eq!(after(Payload::Edu(json()), false), [Refusals, Failures, Anything]);
        assert_eq!(after(Payload::Edu(json()), true), [Failures, Failures, Anything]);
        assert_eq!(after(Payload::Pdu(json()), true), [Refusals, Refusals, Anything]);
    }
}
