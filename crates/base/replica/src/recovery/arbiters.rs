//! Lets a replica of a log of three do without the keeper of its [pledge](super::pledges).
//!
//! Among themselves the three cannot: a keeper that is silent may be alive, and show the pledge to an
//! old disk of its giver later. So a pledge may have a [`Rider`], which names a few stores as its
//! *arbiters*, and it then counts only with their leave. They keep their word in memory, as keepers do.
//!
//! | The giver | Moves to | And needs |
//! |---|---|---|
//! | Is about to pledge | `File` | It names only those that answer |
//! | Starts on the pledge | `Uphold` | Any one |
//! | Starts on the *spare*, which it left with its other peer as it stopped | `Overturn` | All |
//! | Runs, and turns to the shunned peer while the keeper is silent | `Void` | All |
//!
//! No arbiter upholds what it has overturned, voided or forgotten, nor overturns what it has upheld.
//! So at most one of a pledge and its spare ever counts, and neither once it is void.

use serde::{Deserialize, Serialize};

use crate::types::Member;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rider {
    /// Drawn for each pledge, and filed once, so that no late call revives it.
    pub serial: u64,
    pub arbiters: Vec<Member>,
    pub is_spare: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Motion {
    File,
    Uphold,
    Overturn,
    Void,
}

impl Motion {
    pub fn to_start_on(is_spare: bool) -> Self {
        if is_spare { Self::Overturn } else { Self::Uphold }
    }

    /// Given whether each arbiter has agreed.
    pub fn is_carried(self, votes: &[bool]) -> bool {
        if self == Self::Uphold { votes.contains(&true) } else { !votes.contains(&false) }
    }
}

/// The last motion of one giver's to which an arbiter has agreed, with its serial.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Docket(Option<(u64, Motion)>);

impl Docket {
    pub fn agrees(&mut self, serial: u64, motion: Motion) -> bool {
        let last = self.0.filter(|it| it.0 == serial).map(|it| it.1);
        let agrees = match motion {
            Motion::Void if last.is_none() => return true,
            Motion::File | Motion::Void => true,
            Motion::Uphold | Motion::Overturn => last == Some(Motion::File) || last == Some(motion),
        };
        if agrees {
            self.0 = Some((serial, motion));
        }
        agrees
    }
}
