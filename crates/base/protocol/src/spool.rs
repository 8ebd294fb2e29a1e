//! The spool: what another server has sent while the partition that it is meant for was down.
//!
//! Refusing it would hold up all else that its server has for us. It waits, unjudged, with one of
//! a few *keepers*, which are owners on other partitions.

use std::{collections::BTreeSet, sync::Arc};

use halyard_model::{ClusterMap, Hint, Json, Result, Roster};
use halyard_wire::Message;
use ruma::{OwnedServerName, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::{
    ordered, request,
    tasks::{Duty, Slot, TaskId},
};

const MOST_TURNS_COUNTED: u64 = 4096;

/// Part of the disk format. They are spelt as accounts, so that workers hear of a change to a
/// keeper's [servers](ReadSpooledServers) as they do of a logout.
pub fn keepers() -> impl Iterator<Item = OwnedUserId> {
    (0..16).map(|nth| format!("@spool{nth}:halyard.invalid").try_into().expect("it is a user id"))
}

/// A keeper counts each time that it begins or ceases to hold something of a server, so an odd turn
/// means that it does. These go on its partition's roster. They are several, since a false match of
/// all would let that server's mail pass the spool.
pub fn signs_of_turn(keeper: &str, origin: &str, turn: u64) -> [Hint; 8] {
    std::array::from_fn(|nth| Hint::of(&format!("{nth}: turn {turn} of {origin} at {keeper}")))
}

/// For when the keeper cannot be asked.
pub fn holds_by_roster(keeper: &str, origin: &str, roster: &Roster) -> bool {
    let has_come = |turn: &u64| {
        signs_of_turn(keeper, origin, *turn).into_iter().all(|sign| roster.may_hold(sign))
    };
    (1..=MOST_TURNS_COUNTED).find(|turn| !has_come(turn)).is_none_or(|next| next % 2 == 0)
}

/// How far a transaction, or a part of it, has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Progress {
    /// It survives any crash, but a sync may still lack it. So it must not be acknowledged.
    Stored,
    Applied,
}

/// What one server has sent for one room or one of our users, in order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Spool {
    pub keeper: OwnedUserId,
    pub origin: OwnedServerName,
    pub addressee: String,
}

impl AsRef<str> for Spool {
    fn as_ref(&self) -> &str {
        self.keeper.as_str()
    }
}

impl Message for Spool {
    const NAME: &'static str = "Spool";
    type Reply = Result<()>;
}

impl TaskId for Spool {
    const DUTY: Duty = Duty::by_partition("spools");

    fn slot(&self, map: &ClusterMap) -> Slot {
        map.partition_of(self.keeper.as_str()).0
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Spooled {
    Pdu(Json),
    Edu(Json),
}

/// Does nothing if the spool ends with these items. Refused with 413 if the server or the keeper is over its quota.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddToSpool {
    pub spool: Spool,
    pub items: Vec<Spooled>,
}
request!(Command AddToSpool in Bulk by spool -> ());
ordered!(Adds: AddToSpool);

/// The first items, as many as a transaction holds, each with its number. A keeper uses none twice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSpool {
    pub spool: Spool,
}
request!(Query ReadSpool in Bulk by spool -> Vec<(u64, Spooled)>);

/// Must be stamped, so that it is refused if the history in which they were read is lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeFromSpool {
    pub spool: Spool,
    pub numbers: Vec<u64>,
}
request!(Command TakeFromSpool by spool -> ());
ordered!(ByState: TakeFromSpool);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSpooledServers {
    pub keeper: OwnedUserId,
}
request!(Query ReadSpooledServers by keeper -> Arc<BTreeSet<OwnedServerName>>);

/// Those of the addressees' spools that hold something.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindSpools {
    pub keeper: OwnedUserId,
    pub origin: OwnedServerName,
    pub addressees: Vec<String>,
}
request!(Query FindSpools by keeper -> Vec<Spool>);

/// All of a partition's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListSpools;
request!(Query ListSpools in Bulk -> Vec<Spool>);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_roster_shows_whether_a_keeper_holds_something_and_one_false_match_ends_nothing() {
        let mut roster = Roster::default();
        for turn in 1..6 {
            let [first, rest @ ..] = signs_of_turn("@keeper", "a.test", turn);
            roster.extend([first]);
            assert_eq!(holds_by_roster("@keeper", "a.test", &roster), turn % 2 == 0);
            roster.extend(rest);
            assert_eq!(holds_by_roster("@keeper", "a.test", &roster), turn % 2 == 1);
            assert!(!holds_by_roster("@keeper", "b.test", &roster));
        }
    }
}
