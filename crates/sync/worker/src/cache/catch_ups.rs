//! The places of devices that catch up from the stores, and of their reads.
//!
//! A request first waits among its user's own, and only then for a place that others need too. Those go to
//! whoever holds the fewest. All requests that need a partition which is down count as one asker.

use halyard_budget::Principal;
use halyard_model::{PartitionId, PerPartition};
use halyard_runner::{Bounds, Place, Places};

/// No asker gets more than half.
const fn shared(all: usize) -> Bounds {
    Bounds { all, each: all, spare: 0 }
}

const CATCH_UPS: Bounds = shared(64);
/// A few for each of hundreds of partitions, so that their batches fill.
const RETURNS: Bounds = shared(1024);
const OWN_CATCH_UPS: Bounds = Bounds::each(16);
/// The calls under way to one partition. More would only wait there.
const CALLS: Bounds = shared(16);
/// Of one partition.
const OWN_READS: Bounds = Bounds::each(128);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// Another worker has just answered it.
    Handover,
    /// It lacks only what has changed since its token.
    Return,
    /// A first sync, or one as large.
    Whole,
}

/// How a device that is catching up reads the stores.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reading {
    InBatches,
    OneByOne,
    /// It began as the only one, and gives way at the stores. So it may have more calls under way.
    Alone,
}

#[derive(Clone, Copy)]
pub struct Reader {
    pub user: Principal,
    pub reading: Reading,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Asker {
    User(Principal),
    Down(PartitionId),
}

/// A user, and the partition that is down, if their request needs one.
type Own = (Principal, Option<PartitionId>);

pub struct CatchUps {
    own: Places<Own>,
    handovers: Places<Asker>,
    returns: Places<Asker>,
    wholes: Places<Asker>,
    reads: PerPartition<Reads>,
}

struct Reads {
    own: Places<Principal>,
    calls: Places<Principal>,
}

impl Default for CatchUps {
    fn default() -> Self {
        Self {
            own: Places::new(OWN_CATCH_UPS),
            handovers: Places::new(CATCH_UPS),
            returns: Places::new(RETURNS),
            wholes: Places::new(CATCH_UPS),
            reads: PerPartition::default(),
        }
    }
}

impl CatchUps {
    /// The user's own place, and the shared one.
    pub async fn take(
        &self,
        kind: Kind,
        user: Principal,
        down: Option<PartitionId>,
    ) -> (Place<Own>, Place<Asker>) {
        let own = self.own.take((user, down)).await;
        let places = match kind {
            Kind::Handover => &self.handovers,
            Kind::Return => &self.returns,
            Kind::Whole => &self.wholes,
        };
        (own, places.take(down.map_or(Asker::User(user), Asker::Down)).await)
    }

    /// For one that has its place.
    pub fn reading_of(&self, kind: Kind) -> Reading {
        match kind {
            Kind::Return => Reading::InBatches,
            Kind::Whole if self.wholes.taken() == 1 => Reading::Alone,
            Kind::Whole | Kind::Handover => Reading::OneByOne,
        }
    }

    pub fn are_crowded(&self) -> bool {
        self.wholes.taken() >= CATCH_UPS.all
    }

    pub async fn place_for_read(
        &self,
        Reader { user, reading }: Reader,
        partition: PartitionId,
    ) -> impl Sized + use<> {
        let new = || Reads { own: Places::new(OWN_READS), calls: Places::new(CALLS) };
        let reads = self.reads.get_or_init(partition, new);
        let own = Principal::wait_for_own(reads.own.take(user)).await;
        match reading {
            Reading::OneByOne => (own, Some(reads.calls.take(user).await)),
            Reading::InBatches | Reading::Alone => (own, None),
        }
    }
}
