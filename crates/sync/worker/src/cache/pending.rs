//! The bodies that a room or a user is due. They arrive in any order and leave in the log's.

use std::{collections::VecDeque, sync::Arc};

use halyard_answer::Prepared;
use halyard_model::{AccountCommit, Position, RoomCommit};

/// How a fetch ended. Hints collide, so a body may turn out to be someone else's.
#[derive(Clone)]
pub enum Arrival {
    Room(Arc<RoomCommit>, Arc<Prepared>),
    Account(Arc<AccountCommit>),
    Silent,
    /// No replica gave the body. Whatever it might have changed must be read again.
    Lost,
}

/// What a room has to tell, the more urgent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum News {
    /// State or someone's keys changed, which bears on device lists too.
    State,
    Events,
    /// Only typing or receipts.
    Signals,
}

impl Arrival {
    pub fn news(&self) -> News {
        match self {
            Self::Room(_, commit) if commit.step.is_empty() => {
                match commit.timeline.is_empty() && !commit.gap {
                    true => News::Signals,
                    false => News::Events,
                }
            }
            _ => News::State,
        }
    }
}

/// Every fetch ends within seconds, one way or the other, which bounds this queue.
#[derive(Default)]
pub struct Pending(VecDeque<(Position, Option<Arrival>)>);

impl Pending {
    pub fn expect(&mut self, position: Position) {
        assert!(self.0.back().is_none_or(|(last, _)| *last < position), "records come in order");
        self.0.push_back((position, None));
    }

    pub fn arrive(&mut self, position: Position, arrival: &Arrival) {
        let place = self.0.binary_search_by_key(&position, |(position, _)| *position);
        self.0[place.expect("only expected bodies are fetched")].1 = Some(arrival.clone());
    }

    pub fn shrink(&mut self) {
        self.0.shrink_to_fit();
    }

    /// The oldest body, if it is here.
    pub fn pop(&mut self) -> Option<(Position, Arrival)> {
        let (position, arrival) = self.0.pop_front_if(|(_, arrival)| arrival.is_some())?;
        Some((position, arrival?))
    }

    /// The last position, up to `upto`, before which no body is due.
    pub fn settled_within(&self, upto: Position) -> Position {
        self.0.front().map_or(upto, |(position, _)| position.previous().min(upto))
    }

    pub fn is_settled(&self, upto: Position) -> bool {
        self.0.front().is_none_or(|(position, _)| *position > upto)
    }
}
