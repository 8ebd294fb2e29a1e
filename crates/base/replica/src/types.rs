//! Names for groups and their members, and the types that we give to openraft.

use std::{fmt, io};

use bytes::Bytes;
use openraft::{impls::leader_id_std::LeaderId, type_config::alias};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u32);

impl GroupId {
    pub const LOG: Self = Self(u32::MAX);
}

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::LOG => f.write_str("log"),
            Self(number) => write!(f, "partition-{number}"),
        }
    }
}

/// A node. The name identifies it; the address may change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub address: String,
}

pub fn machine_of(address: &str) -> Option<&str> {
    Some(address.rsplit_once(':')?.0)
}

/// Where a group should be.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Members {
    /// With the preferred leader first.
    pub wanted: Vec<Member>,
    /// Every other node that could hold the group. They are asked before it is founded, so that a
    /// group which is moving to new nodes is not founded a second time.
    pub others: Vec<Member>,
    /// Named by something other than this disk. A group of one may have grown to them since the
    /// disk was copied, so it hears them before it starts.
    pub planned: Vec<Member>,
    /// Whoever leads keeps the lead, unless it is slow or must go. For a group whose nodes have no other
    /// leads to even out.
    pub lead_stays: bool,
}

impl Members {
    /// The member to which the lead goes back.
    pub(crate) fn preferred(&self) -> Option<&str> {
        self.wanted.first().filter(|_| !self.lead_stays).map(|first| first.name.as_str())
    }

    pub(crate) fn wants(&self, name: &str) -> bool {
        self.wanted.iter().any(|member| member.name == name)
    }

    pub(crate) fn wanted_names(&self) -> Vec<String> {
        self.wanted.iter().map(|member| member.name.clone()).collect()
    }

    /// `member` at its newest known address.
    pub(crate) fn locate<'a>(&'a self, member: &'a Member) -> &'a Member {
        let mut known = self.wanted.iter().chain(&self.others);
        known.find(|known| known.name == member.name).unwrap_or(member)
    }
}

/// One copy of one group. It is drawn at random and kept with the copy, so a node that loses its
/// disk comes back as a stranger who has promised nothing.
pub type ReplicaId = u64;

/// No replica has this id, so a vote for it uses up a term without helping anyone.
pub const NOBODY: ReplicaId = 0;

/// A proposal's place among those of its leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Serial {
    pub run: u64,
    pub number: u64,
}

impl Serial {
    /// Whether no proposal is missing between `previous` and this one.
    pub fn follows(self, previous: Self) -> bool {
        self.number == 0 || (self.run == previous.run && self.number == previous.number + 1)
    }
}

/// A machine's entry, encoded and compressed once, by the leader.
#[derive(Clone, Serialize, Deserialize)]
pub struct Proposal {
    pub serial: Serial,
    pub entry: Bytes,
}

impl Proposal {
    /// Begins a leadership. It follows nothing, so no machine sees it. It is random, so that two
    /// histories differ as soon as each has had a leader.
    pub fn opening() -> Self {
        Self { serial: Serial { run: rand::random(), number: u64::MAX }, entry: Bytes::new() }
    }

    pub fn is_opening(&self) -> bool {
        self.serial.number == u64::MAX
    }
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.entry.len())
    }
}

// Entries hold message content, which must stay out of logs.
impl fmt::Debug for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

openraft::declare_raft_types!(
    pub Types:
        D = Proposal,
        R = (),
        NodeId = ReplicaId,
        Node = Member,
        LeaderId = LeaderId<u64, ReplicaId>,
);

pub type Raft = openraft::Raft<Types, crate::storage::StateMachine>;
pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Membership = alias::MembershipOf<Types>;
pub type StoredMembership = alias::StoredMembershipOf<Types>;

/// Roughly the bytes that an entry takes in memory or on the wire.
pub fn entry_bytes(entry: &Entry) -> usize {
    match &entry.payload {
        openraft::EntryPayload::Normal(proposal) => size_of::<Entry>() + proposal.entry.len(),
        _ => size_of::<Entry>(),
    }
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    // Measuring first is cheaper than growing, and an exact buffer needs no second allocation.
    let size = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
    let encoded = size.and_then(|size| postcard::to_io(value, Vec::with_capacity(size)));
    encoded.expect("stored types have a binary form")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}
