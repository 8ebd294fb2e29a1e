//! Finding rooms and people. No query checks who is asking.

use std::{cmp::Reverse, sync::Arc};

use halyard_model::{CommitNo, Event, Json, PartitionId};
use ruma::{
    OwnedRoomId, OwnedUserId,
    room::{JoinRuleSummary, RoomSummary},
};
use serde::{Deserialize, Serialize};

use crate::{accounts::Profile, request};

/// A term, or a text that is searched, as they are compared. A term may end where the word goes on, so a
/// final sigma is like any other.
pub fn folded(text: &str) -> String {
    text.to_lowercase().replace('ς', "σ")
}

/// The words of a [folded] name that somebody has typed. They may be in any order, as in "Lee, Ann".
pub fn words_of(term: &str) -> impl Iterator<Item = &str> {
    term.split(|it: char| it.is_whitespace() || it == ',').filter(|word| !word.is_empty())
}

/// Whether each word of `term` is somewhere in a person's id or name. All three are [folded].
pub fn is_named(term: &str, id: &str, name: &str) -> bool {
    words_of(term).all(|word| id.contains(word) || name.contains(word))
}

/// Whether each is even at the start of a word, which makes the person a likelier match.
pub fn is_named_from_start(term: &str, id: &str, name: &str) -> bool {
    let begins = |text: &str, word: &str| {
        text.match_indices(word).any(|(at, _)| !text[..at].ends_with(char::is_alphanumeric))
    };
    words_of(term).all(|word| begins(id, word) || begins(name, word))
}

/// Puts a room in the directory, or takes it out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetListed {
    pub room: OwnedRoomId,
    pub is_listed: bool,
}
request!(Command SetListed by room -> ());

/// The same for the directory of a bridge's network, which is named `bridge|network`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetListedOnNetwork {
    pub room: OwnedRoomId,
    pub network: String,
    pub is_listed: bool,
}
request!(Command SetListedOnNetwork by room -> ());

/// The networks that list a room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListNetworks {
    pub room: OwnedRoomId,
}
request!(Query ListNetworks by room -> Vec<String>);

/// `None` unless one of our users is joined, since our state may otherwise be stale.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DescribeRoom {
    pub room: OwnedRoomId,
    pub with_children: bool,
}
request!(Query DescribeRoom by room -> Option<Description>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Description {
    /// A room summary, as the spec has it.
    pub summary: Json,
    pub is_listed: bool,
    /// A space's `m.space.child` events.
    pub children: Vec<Arc<Event>>,
}

/// What a summary shows of a join rule. A room may have any, but `ruma` can write only those that it
/// knows. Like `invite`, an unknown one lets no stranger in.
pub fn shown_join_rule(rule: JoinRuleSummary) -> JoinRuleSummary {
    use JoinRuleSummary::{Invite, Knock, KnockRestricted, Private, Public, Restricted};
    match rule {
        Knock | KnockRestricted(_) | Private | Public | Restricted(_) => rule,
        _ => Invite,
    }
}

/// Whether anybody could read the room, join it or knock.
pub fn is_open(room: &RoomSummary) -> bool {
    use JoinRuleSummary::{Knock, KnockRestricted, Public};
    room.world_readable || matches!(room.join_rule, Public | Knock | KnockRestricted(_))
}

/// A room's place in the directory: the most joined members first, then by id.
pub type Rank = (Reverse<u32>, OwnedRoomId);

/// One partition's listed rooms, the nearest to `from` first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadDirectory {
    /// Excluded.
    pub from: Option<Rank>,
    pub backwards: bool,
    pub limit: u32,
    /// In lower case. The name, topic or canonical alias must hold it.
    pub term: String,
    /// Empty means any.
    pub room_types: Vec<Option<String>>,
    /// The bridges whose networks count too.
    pub bridges: Vec<String>,
    /// Only this one of those, and not our own directory.
    pub network: Option<String>,
}
request!(Query ReadDirectory -> Directory {
    fn is_long(&self) -> bool {
        true
    }
});

impl ReadDirectory {
    pub fn matches(&self, summary: &RoomSummary) -> bool {
        let alias = summary.canonical_alias.as_ref().map(|alias| alias.as_str());
        let texts = [Some(""), summary.name.as_deref(), summary.topic.as_deref(), alias];
        let kind = summary.room_type.as_ref().map(ToString::to_string);
        texts.into_iter().flatten().any(|text| folded(text).contains(&self.term))
            && (self.room_types.is_empty() || self.room_types.contains(&kind))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Directory {
    /// With their summaries.
    pub rooms: Vec<(Rank, Json)>,
    /// All that the partition lists, whether they match or not.
    pub total: u32,
}

/// The member events of up to `limit` joined users whom `term` [names](is_named).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SearchMembers {
    /// All on one partition, each with how many of its member events to look at.
    pub rooms: Vec<(OwnedRoomId, u32)>,
    /// In lower case.
    pub term: String,
    pub limit: u32,
}
request!(Query SearchMembers -> Vec<Arc<Event>> {
    fn is_long(&self) -> bool {
        true
    }
});

/// The joins of up to `limit` members of a partition's public and world-readable rooms, in whose name or
/// id each word of `term` begins a word. Also whether more may match.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SearchPublicMembers {
    /// In lower case.
    pub term: String,
    pub limit: u32,
}
request!(Query SearchPublicMembers -> (Vec<Arc<Event>>, bool) {
    fn is_long(&self) -> bool {
        true
    }
});

/// Up to `limit` of a partition's accounts that `term` [names](is_named), the likeliest first. It leaves
/// out those that are deactivated or locked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SearchAccounts {
    /// The one that is asked.
    pub partition: PartitionId,
    pub term: String,
    pub limit: u32,
}
request!(Query SearchAccounts -> Vec<(OwnedUserId, Profile)> {
    fn is_long(&self) -> bool {
        true
    }
});

/// The member events of a room's banned users, without the cost of reading everyone else's, and
/// the commit as of which they were read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadBans {
    pub room: OwnedRoomId,
}
request!(Query ReadBans by room -> (Vec<Arc<Event>>, CommitNo) {
    fn is_long(&self) -> bool {
        true
    }
});
