//! What a node says about its replica of one group, in whatever state that is.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use halyard_health::{LATE, Load, Reading};
use halyard_model::Added;
use serde::{Deserialize, Serialize};

use super::{State, arbiters::Rider, pledges::Pledge, rivals::Rivalry};
use crate::{
    generation::{Generation, Lineage},
    types::{LogId, ReplicaId, StoredMembership},
};

/// By node name, and including the asker's own.
pub type Reports = BTreeMap<String, Report>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// `None` if it has no replica.
    pub id: Option<ReplicaId>,
    pub history: Option<History>,
    /// `None` until it has first agreed with the log.
    pub lineage: Option<Lineage>,
    /// It has imported rows to found the group from.
    pub has_seed: bool,
    /// Its node keeps a damaged database, which may hold the group's history.
    pub has_set_aside: bool,
    /// An earlier process on its disk knew of a loss, and this one has not yet seen that end.
    pub knew_of_loss: bool,

    /// Names its process.
    pub life: u64,
    pub state: State,
    pub office: Office,
    /// It leads, or has just heard from a leader.
    pub is_led: bool,
    pub doubt: Option<Doubted>,
    /// Once it has joined, the processes that it heard from then.
    pub started_with: Option<BTreeSet<u64>>,
    /// The members that it has been told to aim for.
    pub wanted: Vec<String>,
    /// It may found the group with no rows.
    pub may_found: bool,
    /// Some group has left its node behind, which may set its whole database aside at any moment.
    pub may_give_way: bool,
    /// It is ready, has room on its disk and is not shutting down.
    pub can_lead: bool,
    pub standing: Standing,

    /// With the replica that asked, which is the one to find that out.
    #[serde(skip)]
    pub rivalry: Option<Rivalry>,
    /// What it keeps for that replica.
    #[serde(skip)]
    pub pledge: Option<Pledge>,
    #[serde(skip)]
    pub rider: Option<Rider>,
}

/// A node's [`Load`]. It is the last of a report that is sent.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    /// The node's longest recent wait. A peer sends only this until it knows that the cluster has format 7.
    wait: Duration,
    unused: [Duration; 3],
    load: Added<Load, 7>,
}

impl Standing {
    pub fn new(load: Load) -> Self {
        let wait = load.reading.wait().max(load.reading.worst);
        Self { wait, unused: Default::default(), load: Added::new(load) }
    }

    pub fn load(&self) -> Load {
        let worst = if self.wait >= LATE { self.wait } else { Duration::ZERO };
        let reading = Reading { delay: self.wait, worst, ..Reading::default() };
        self.load.into_inner().unwrap_or(Load { reading, units: 1 })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    pub term: u64,
    pub last: Option<LogId>,
    pub applied: Option<LogId>,
    /// Until the replica is opened this may be beyond `applied`, which is what the rows reflect.
    pub applied_count: u64,
    /// The newest in its log, committed or not.
    pub membership: StoredMembership,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Office {
    #[default]
    None,
    /// Raft takes it for the leader, perhaps of a term that has ended.
    Elected,
    /// It leads, and a quorum has lately answered.
    Leading,
}

/// A [`Doubt`](crate::Doubt), as others hear of it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Doubted {
    pub age: Duration,
    pub is_loss_known: bool,
}

impl Report {
    pub fn is_ready(&self) -> bool {
        self.state == State::Ready
    }

    pub fn is_rival(&self) -> bool {
        self.rivalry.is_some()
    }

    /// By the newest membership that it has.
    pub fn is_voter(&self) -> bool {
        self.history.iter().flat_map(|it| it.membership.voter_ids()).any(|id| Some(id) == self.id)
    }

    pub fn knows_of_loss(&self) -> bool {
        self.doubt.is_some_and(|doubt| doubt.is_loss_known)
    }

    pub fn last(&self) -> Option<LogId> {
        self.history.as_ref()?.last
    }

    pub fn term(&self) -> u64 {
        self.history.as_ref().map_or(0, |history| history.term)
    }

    pub fn generation(&self) -> Generation {
        Generation::of(self.term())
    }

    /// As far as its disk shows. It may have adopted a term.
    pub fn never_held_entry(&self) -> bool {
        self.history.as_ref().is_none_or(|it| it.last.is_none() && it.applied_count == 0)
    }

    pub(super) fn started_without(&self, other: &Self) -> bool {
        self.started_with.as_ref().is_some_and(|heard| !heard.contains(&other.life))
    }

    /// Whether it shows that the asker's group has not gone back as a whole.
    pub fn vouches(&self) -> bool {
        self.is_ready() && self.doubt.is_none() && !self.is_rival()
    }

    /// Whether it leads a group that belongs with the rest of the cluster.
    pub fn leads_without_doubt(&self) -> bool {
        self.office == Office::Leading && self.doubt.is_none()
    }

    pub(super) fn makes_asker_redundant(&self) -> bool {
        self.leads_without_doubt() && self.rivalry.as_ref().is_some_and(|it| it.holds_our_commits)
    }

    /// Whether its epoch is that of `other`, or replaced that.
    pub(super) fn descends_from(&self, other: &Self) -> bool {
        let includes = |epoch| self.lineage.as_ref().is_some_and(|it| it.includes(epoch));
        other.lineage.as_ref().is_none_or(|theirs| includes(theirs.epoch))
    }

    pub(super) fn shares_epoch_with(&self, other: &Self) -> bool {
        self.lineage.as_ref().zip(other.lineage.as_ref()).is_none_or(|(a, b)| a.epoch == b.epoch)
    }

    /// Two restores of one backup are not.
    pub fn is_related_to(&self, other: &Self) -> bool {
        self.descends_from(other) || other.descends_from(self)
    }

    /// Whether an operator gave up the history of `other` for this one.
    pub fn supersedes(&self, other: &Self) -> bool {
        let is_later_epoch = |ours: &Lineage, theirs: &Lineage| ours.epoch != theirs.epoch;
        let lineages = self.lineage.as_ref().zip(other.lineage.as_ref());
        self.is_ready()
            && self.descends_from(other)
            && (self.generation() > other.generation()
                || (self.is_rival() && lineages.is_some_and(|(a, b)| is_later_epoch(a, b))))
    }

    /// Whether this leader may take `other` into its group. Raft would overwrite what that holds.
    pub fn may_recruit(&self, other: &Self) -> bool {
        other.never_held_entry() || self.descends_from(other)
    }
}

/// Whether `peer` shows that the group has let go of the replica that `own` describes.
pub fn is_removed(own: &Report, peer: &Report) -> bool {
    let (Some(id), Some(theirs)) = (own.id, &peer.history) else { return false };
    let own_membership = own.history.as_ref().and_then(|history| *history.membership.log_id());
    let is_committed = *theirs.membership.log_id() <= theirs.applied;
    // A rival can pass for alike once the entry to compare is trimmed.
    let own_count = own.history.as_ref().map_or(0, |history| history.applied_count);
    let is_ahead = !peer.is_rival() && !peer.knows_of_loss() && theirs.applied_count >= own_count;
    peer.is_ready()
        && (is_ahead || peer.supersedes(own))
        && is_committed
        && theirs.applied >= own_membership
        && theirs.membership.get_node(&id).is_none()
}
