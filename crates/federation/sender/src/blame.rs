//! Which of a server's answers may count against the payloads that it was sent. No IO happens here.
//!
//! A payload that is never blamed holds up all others. One that is blamed for the server's own
//! trouble loses its place in the order, and an event may then have to be fetched.

use std::time::Duration;

use halyard_protocol::outgoing::Payload;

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

impl Blame {
    /// `has_refused` is whether a payload is set aside for this server already. Any user can make
    /// EDUs on which it stumbles, and those must not each cost a wait.
    pub fn after(failing_for: Duration, payloads: &[Payload], has_refused: bool) -> Self {
        fail::fail_point!("sender.overdue_at_once", |_| Self::Anything);
        match payloads {
            _ if failing_for > BUSY_FOR => Self::Anything,
            [Payload::Edu(_)] if has_refused || failing_for > FAILING_FOR => Self::Failures,
            [] | [_] => Self::Refusals,
            // These are only halved.
            _ => Self::Failures,
        }
    }
}

#[cfg(test)]
mod tests {
    use halyard_model::Json;

    use super::{Blame::*, *};

    #[test]
    fn a_brief_failure_sets_nothing_aside_and_a_lasting_one_an_edu_first() {
        let json = || Json::of(&0);
        let after = |payload: Payload, has_refused| {
            let payloads = [payload];
            [20, 60, 200].map(|it| Blame::after(Duration::from_secs(it), &payloads, has_refused))
        };
        assert_eq!(after(Payload::Edu(json()), false), [Refusals, Failures, Anything]);
        assert_eq!(after(Payload::Edu(json()), true), [Failures, Failures, Anything]);
        assert_eq!(after(Payload::Pdu(json()), true), [Refusals, Refusals, Anything]);
    }
}
