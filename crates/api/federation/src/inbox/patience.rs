//! Says when a server has waited long enough for a room to take its events.

use std::{sync::LazyLock, time::Duration};

use halyard_http::Ctx;
use halyard_model::Hint;
use halyard_peers::Outage;
use halyard_protocol::inbox::NotePutOff;
use quick_cache::sync::Cache;
use ruma::{OwnedRoomId, OwnedServerName};
use tokio::time::{Instant, sleep, timeout};

/// Events that take this long count as put off, since their sender may hang up before they fail.
const SLOW: Duration = Duration::from_secs(5);
/// The room's partition may be what they wait for.
const STORED_WITHIN: Duration = Duration::from_secs(1);

/// What this worker has seen itself.
static PUT_OFF: LazyLock<Cache<(OwnedServerName, OwnedRoomId), Outage>> =
    LazyLock::new(|| Cache::new(10_000));

pub struct Patience<'a> {
    pub ctx: &'a Ctx,
    pub key: (OwnedServerName, OwnedRoomId),
    pub first_event: &'a str,
}

impl Patience<'_> {
    pub fn renew(&self) {
        PUT_OFF.remove(&self.key);
    }

    /// Notes that the events are put off.
    pub async fn is_spent(&self) -> bool {
        let now = Instant::now();
        let outage = Outage::after_failure(PUT_OFF.get(&self.key), now);
        PUT_OFF.insert(self.key.clone(), outage);
        self.stored_wait().await >= Some(Outage::PATIENCE) || !outage.may_soon_end(now)
    }

    /// For as long as they are being judged.
    pub async fn runs_out(&self) {
        sleep(SLOW).await;
        while !self.is_spent().await {
            sleep(SLOW).await;
        }
    }

    async fn stored_wait(&self) -> Option<Duration> {
        let (origin, room) = self.key.clone();
        let note = NotePutOff { room, origin, first_event: Hint::of(self.first_event) };
        timeout(STORED_WITHIN, self.ctx.cluster.write(note)).await.ok()?.ok()
    }
}
