//! Reads newcomers' accounts for many rooms at once.
//!
//! A room's few newcomers lie on as many partitions. When many rooms get some, as in an import,
//! a call for each would cost several times what the joins do.

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use halyard_cluster::{Batcher, Cluster};
use halyard_model::{Frontier, PartitionId, Result};
use halyard_protocol::push::ForRooms;
use ruma::OwnedUserId;

use crate::profile_sync;

const ROOMS_PER_ROUND: usize = 256;
/// More fill calls of their own.
const USERS_PER_ROOM: usize = 100;
/// One room's checks run in turn, so a round of one room makes the next wait for nothing.
const PAUSE_PER_FURTHER_ROOM: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(400);

type Reading = Shared<BoxFuture<'static, Result<Arc<HashMap<OwnedUserId, ForRooms>>>>>;

struct Round {
    frontier: Arc<Frontier>,
    /// Apart, so that a lost partition holds up only the rooms that need it.
    readings: HashMap<PartitionId, Reading>,
}

#[derive(Default)]
pub struct Rounds(OnceLock<Batcher<Vec<OwnedUserId>, Arc<Round>>>);

impl Rounds {
    /// As of a frontier that was asked for after this call began.
    pub async fn read(
        &self,
        cluster: &Cluster,
        users: Vec<OwnedUserId>,
    ) -> Result<(Arc<Frontier>, Vec<(OwnedUserId, ForRooms)>)> {
        let round = match users.len() > USERS_PER_ROOM {
            true => begin(cluster.clone(), vec![users.clone()]).await?,
            false => self.0.get_or_init(|| start(cluster.clone())).submit(users.clone()).await?,
        };
        let reads = users.into_iter().map(async |user| -> Result<_> {
            let reading = &round.readings[&round.frontier.map.partition_of(user.as_str())];
            Ok(reading.clone().await?.get(&user).cloned().map(|account| (user, account)))
        });
        let found = futures::future::try_join_all(reads).await?;
        Ok((round.frontier.clone(), found.into_iter().flatten().collect()))
    }
}

fn start(cluster: Cluster) -> Batcher<Vec<OwnedUserId>, Arc<Round>> {
    let pause = |rooms| (PAUSE_PER_FURTHER_ROOM * (rooms as u32 - 1)).min(LONGEST_PAUSE);
    let network = cluster.network().clone();
    Batcher::spaced(&network, ROOMS_PER_ROUND, pause, move |rooms| begin(cluster.clone(), rooms))
}

async fn begin(cluster: Cluster, rooms: Vec<Vec<OwnedUserId>>) -> Result<Arc<Round>> {
    let frontier = cluster.frontier().await?;
    let mut by_partition = HashMap::<_, Vec<_>>::new();
    for user in rooms.into_iter().flatten() {
        by_partition.entry(frontier.map.partition_of(user.as_str())).or_default().push(user);
    }
    let readings = by_partition.into_iter().map(|(partition, users)| {
        let (cluster, frontier) = (cluster.clone(), frontier.clone());
        let reading = async move {
            let found = profile_sync::read(&cluster, &frontier, users).await?;
            Ok(Arc::new(found.into_iter().collect()))
        };
        (partition, reading.boxed().shared())
    });
    Ok(Arc::new(Round { readings: readings.collect(), frontier }))
}
