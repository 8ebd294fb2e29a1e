//! What push rules can ask about an event, worked out once for the whole room.
//!
//! The room gives each event that may notify anyone a number, and describes it in an [`Alert`].
//! A member's [`CountingRules`] are their push rules in those terms. Conditions that the default
//! rules lack, such as a keyword, are known to the room as a [`Watch`].

use std::{
    collections::BTreeSet,
    ops::BitOr,
    sync::{Arc, LazyLock},
};

use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId, UserId};
use serde::{Deserialize, Serialize};

use crate::{Event, Urgency};

/// The users whom a member ignores.
pub type Ignored = BTreeSet<OwnedUserId>;

/// A set of facts about an event. Most are the conditions of a default push rule.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Traits(pub u32);

impl Traits {
    pub const NONE: Self = Self(0);
    pub const MESSAGE: Self = Self(1);
    pub const ENCRYPTED: Self = Self(1 << 1);
    /// The room had two joined members.
    pub const ONE_TO_ONE: Self = Self(1 << 2);
    pub const NOTICE: Self = Self(1 << 3);
    pub const EDIT: Self = Self(1 << 4);
    /// By a sender who had the power.
    pub const ROOM_MENTION: Self = Self(1 << 5);
    pub const REDACTED: Self = Self(1 << 6);
    pub const CALL: Self = Self(1 << 7);
    pub const MEMBER: Self = Self(1 << 8);
    pub const REACTION: Self = Self(1 << 9);
    pub const TOMBSTONE: Self = Self(1 << 10);
    pub const SERVER_ACL: Self = Self(1 << 11);

    pub fn has(self, all: Self) -> bool {
        self.0 & all.0 == all.0
    }

    /// Whether a default rule notifies of such events, if no earlier one silences them.
    pub fn may_notify(self) -> bool {
        let any =
            Self::MESSAGE | Self::ENCRYPTED | Self::CALL | Self::TOMBSTONE | Self::ROOM_MENTION;
        self.0 & any.0 != 0
    }

    pub fn only_if(self, holds: bool) -> Self {
        if holds { self } else { Self::NONE }
    }

    pub fn each(self) -> impl DoubleEndedIterator<Item = Self> {
        let bits = 0..u32::BITS - self.0.leading_zeros();
        bits.map(|bit| Self(1 << bit)).filter(move |one| self.has(*one))
    }
}

impl BitOr for Traits {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// An event that may notify someone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alert {
    /// The room's tally just after the event.
    pub number: u64,
    pub sender: OwnedUserId,
    /// `None` is the main timeline.
    pub thread: Option<Thread>,
    pub traits: Traits,
    /// The local members whom it mentions.
    pub named: BTreeSet<OwnedUserId>,
    /// The local members for whom it never counts, as they may not see it.
    pub hidden_from: BTreeSet<OwnedUserId>,
    /// Those of the room's watches that it met.
    pub watches: BTreeSet<WatchId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Thread {
    pub root: OwnedEventId,
    /// No alert of the thread has a lower number.
    pub first: u64,
}

impl Alert {
    /// The alert that a message has if nothing about it is special. A commit need not spell it out.
    pub fn plain(number: u64, event: &Event, joined: u32) -> Option<Self> {
        let kind = match event.kind.as_str() {
            _ if event.is_hidden() => return None,
            "m.room.message" => Traits::MESSAGE,
            "m.room.encrypted" => Traits::ENCRYPTED,
            _ => return None,
        };
        let (sender, traits) =
            (event.sender.clone(), kind | Traits::ONE_TO_ONE.only_if(joined == 2));
        let (thread, named, hidden_from, watches) = Default::default();
        Some(Self { number, sender, thread, traits, named, hidden_from, watches })
    }
}

/// One member's push rules in one room, and their ignore list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CountingRules {
    pub ignored: Arc<Ignored>,
    /// The first that an alert meets decides.
    pub rules: Vec<CountingRule>,
}

/// An alert meets it if it has all that is given.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CountingRule {
    pub traits: Traits,
    pub sender: Option<OwnedUserId>,
    pub names_reader: bool,
    pub watch: Option<WatchId>,
    pub urgency: Urgency,
}

impl CountingRule {
    pub fn new(traits: Traits, urgency: Urgency) -> Self {
        Self { traits, sender: None, names_reader: false, watch: None, urgency }
    }
}

impl CountingRules {
    /// The spec's default rules, with nobody ignored. `None` stands for these.
    pub fn or_default(own: Option<&Self>) -> &Self {
        static DEFAULT: LazyLock<CountingRules> = LazyLock::new(|| {
            use Urgency::*;
            let rule = CountingRule::new;
            let rules = vec![
                rule(Traits::NOTICE, Silent),
                rule(Traits::MEMBER, Silent),
                CountingRule { names_reader: true, ..rule(Traits::NONE, Highlight) },
                rule(Traits::ROOM_MENTION, Highlight),
                rule(Traits::TOMBSTONE, Highlight),
                rule(Traits::REACTION, Silent),
                rule(Traits::SERVER_ACL, Silent),
                rule(Traits::EDIT, Silent),
                rule(Traits::CALL, Notify),
                rule(Traits::ENCRYPTED | Traits::ONE_TO_ONE, Notify),
                rule(Traits::MESSAGE | Traits::ONE_TO_ONE, Notify),
                rule(Traits::MESSAGE, Notify),
                rule(Traits::ENCRYPTED, Notify),
            ];
            CountingRules { ignored: Default::default(), rules }
        });
        own.unwrap_or(&DEFAULT)
    }

    /// Whether they notify of nothing that the default ones do not highlight, as in a room that is set to mentions.
    pub fn notify_only_of_highlights(&self) -> bool {
        let silence = CountingRule::new(Traits::NONE, Urgency::Silent);
        let defaults = Self::or_default(None).rules.iter();
        let overrides = defaults.take_while(|rule| rule.urgency != Urgency::Notify);
        let alike = self.rules.iter().zip(overrides).take_while(|(own, default)| own == default);
        self.rules.get(alike.count()) == Some(&silence)
    }

    pub fn watches(&self) -> impl Iterator<Item = WatchId> {
        self.rules.iter().filter_map(|rule| rule.watch)
    }

    /// For an alert from after the reader set these watches.
    pub fn urgency(&self, alert: &Alert, reader: &UserId) -> Urgency {
        if alert.traits.has(Traits::REDACTED)
            || alert.hidden_from.contains(reader)
            || self.ignored.contains(&alert.sender)
        {
            return Urgency::Silent;
        }
        let is_met = |rule: &&CountingRule| {
            alert.traits.has(rule.traits)
                && rule.sender.as_ref().is_none_or(|sender| *sender == alert.sender)
                && (!rule.names_reader || alert.named.contains(reader))
                && rule.watch.is_none_or(|watch| alert.watches.contains(&watch))
        };
        self.rules.iter().find(is_met).map_or(Urgency::Silent, |rule| rule.urgency)
    }
}

/// A hash of a watch's conditions, so members with the same keyword share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WatchId(pub u64);

/// Events that a member's push rule has the room look out for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Watch {
    /// What their alerts get. `None` if any alert tells whether it meets the conditions.
    pub id: Option<WatchId>,
    pub conditions: Vec<Condition>,
    pub reach: Reach,
}

/// Which events are tried against a watch. One that meets it gets an alert.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reach {
    /// Those that have an alert anyway, since the rule only silences.
    Alerts,
    AllButMembers,
    All,
}

/// A watch, and the condition that names its room if it is for only one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AccountWatch {
    pub room: Option<Condition>,
    pub watch: Watch,
}

/// A [condition] of a push rule. A path is the names that lead to a field of the event.
///
/// [condition]: https://spec.matrix.org/latest/client-server-api/#conditions-1
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Condition {
    /// The pattern is in lower case.
    Matches {
        path: Vec<String>,
        pattern: String,
    },
    /// The value is JSON.
    Is {
        path: Vec<String>,
        value: String,
    },
    Contains {
        path: Vec<String>,
        value: String,
    },
    Lacks {
        path: Vec<String>,
    },
    /// The number of joined members is in this range, with both its ends.
    Members(u64, u64),
    SenderMayNotify(String),
    /// The name is empty until it is filled in for a room.
    HasDisplayName(String),
    Room(OwnedRoomId),
    Sender(OwnedUserId),
}
