//! Checks a message's sender from memory, with no fence. `halyard_cluster::licences` has the protocol.

use std::time::Duration;

use halyard_cluster::next_tick;
use halyard_model::{AccessToken, Error, Frontier, Licence, Shard};
use halyard_protocol::{
    At,
    licences::{CatchUp, Voucher},
    writers::Seat,
};
use ruma::{OwnedRoomId, OwnedUserId, RoomId};

use crate::{Backend, Device, Worker, cache::directory::Directory};

const SCOPE_TICK: Duration = Duration::from_millis(500);

fn lists(log: &Frontier, licence: Licence) -> bool {
    log.map.licences().contains_key(&licence) && !log.is_provisional()
}

impl Worker {
    pub(crate) fn seek_licence(&self) {
        let (cluster, serving) = (&self.0.backend.cluster, self.0.clone());
        cluster.network().on(move |CatchUp(licence)| {
            let shared = serving.clone();
            metrics::counter!("halyard_sync_roll_calls_total").increment(1);
            async move {
                match shared.backend.cluster.licence() {
                    Some(own) if own.process() == licence.process() => shared.pass_fence().await,
                    _ => Err(Error::unavailable("the licence is another process's")),
                }
            }
        });
        cluster.seek_licence();
        self.0.backend.run(self.clone().tend_scope());
    }

    async fn tend_scope(self) {
        let cluster = &self.0.backend.cluster;
        loop {
            tokio::time::sleep_until(next_tick(cluster.network(), SCOPE_TICK)).await;
            let map = self.0.published.now().map.clone();
            let scope = cluster.licence().and_then(|own| map.scope_of(own));
            let covered = scope.map_or(Shard::COUNT.into(), |scope| scope.shards.len());
            metrics::gauge!("halyard_sync_licensed_shards").set(covered as f64);
            let tick = |own| self.0.scoping.lock().tick(&map, cluster.name(), own);
            if let Some(asked) = cluster.licence().and_then(tick)
                && let Err(error) = cluster.limit_licence(asked).await
            {
                tracing::debug!(%error, "cannot change the shards of this node's send lease yet");
            }
        }
    }

    fn sought_licence(&self) -> Option<Licence> {
        self.0.backend.cluster.licence().filter(|_| !self.0.backend.is_silent())
    }

    /// Whether a roll call would ask this worker to catch up.
    pub fn is_licensed(&self) -> bool {
        self.sought_licence().is_some_and(|it| lists(&self.0.directory.read().routed, it))
    }

    /// `None` unless the licence, the session and its user's seat in `room` are all known as of one
    /// position. Only the fence can then tell whether the token is good.
    pub fn vouch(&self, token: &AccessToken, room: &RoomId) -> Option<(Device, Voucher)> {
        token.check_expiry().ok()?;
        let licence = self.sought_licence()?;
        let seat = Seat::new(&token.user, room);
        self.0.scoping.lock().note_message(seat.user.shard());
        let look = || {
            let Directory { routed: log, shards, .. } = &*self.0.directory.read();
            let device =
                shards.device(token).filter(|_| lists(log, licence) && shards.has_seat(&seat))?;
            self.0.scoping.lock().admits(&log.map, licence, seat.user.shard()).then_some(())?;
            Some((device, Voucher { licence, era: log.era(), position: log.position }))
        };
        let (device, voucher) =
            look().or_else(|| self.seat_if_followed(token, room).and_then(|()| look()))?;
        self.0.sightings.see(token, || Some(device.clone()));
        Some((Device { user: token.user.clone(), device, is_suspended: false }, voucher))
    }

    /// For a write that rests on the policy on other servers, which must be looked at after this call. A
    /// change of that waits for every listed licence, whatever its scope.
    pub fn vouch_for_policy(&self) -> Option<Voucher> {
        let (licence, log) = (self.sought_licence()?, &self.0.directory.read().routed);
        lists(log, licence).then(|| Voucher { licence, era: log.era(), position: log.position })
    }

    /// Takes a pass and a seat from what the worker knows of a user who syncs.
    fn seat_if_followed(&self, token: &AccessToken, room: &RoomId) -> Option<()> {
        let (log, published) = (self.0.published.now().clone(), || self.0.published.now().position);
        let user = self.0.directory.read().user(&token.user)?;
        let At { position, value: (pass, seat) } = user.as_writer(token, room, published)?;
        self.0.note_writers(&log, |shards| {
            shards.open_writers(seat.user.shard());
            shards.add_pass(position, pass);
            shards.add_seat(position, seat);
        });
        Some(())
    }

    /// Has the user's seat read, so that their next message can be vouched for. Not beside a
    /// crowd, when the stores are busy and whole shards are being read anyway.
    pub fn expect_messages(&self, user: OwnedUserId, room: OwnedRoomId) {
        let directory = self.0.directory.read();
        let has_seat = directory.shards.has_seat(&Seat::new(&user, &room))
            || directory.user(&user).is_some_and(|user| user.follows_rooms());
        drop(directory);
        if !has_seat && !self.0.catch_ups.are_crowded() {
            let worker = self.clone();
            self.0.backend.run(async move { drop(worker.read_seat(&user, &room).await) });
        }
    }
}
