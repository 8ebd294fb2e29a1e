//! Has the stores delete the to-device messages that devices have shown they hold.
//!
//! No answer waits for that. Each leaves at once, since until it is stored only this worker knows of it,
//! and any other would give an older token the same messages again.
//!
//! One that fails, or finds too many under way, is *owed*: the worker keeps each device's newest, and
//! repeats it until it is stored. If the worker dies first, the device's token says the same to the next.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use halyard_model::{Frontier, PartitionId};
use halyard_protocol::{Disorder, Stamp, accounts::AcknowledgeToDevice};
use halyard_runner::{Bounds, Places};
use parking_lot::Mutex;
use ruma::{OwnedDeviceId, OwnedUserId};
use rustc_hash::FxHashMap;
use tokio::{sync::Notify, time::sleep};

use crate::{Backend, shared::Shared};

/// Of those on their first way, by partition.
const IN_FLIGHT: Bounds = Bounds { all: 6144, each: 4096, spare: 0 };
/// Few, since the stores have just been short of time.
const REPEATS_IN_FLIGHT: usize = 64;
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_secs(1);

/// The stamp keeps it from a history in which its numbers mean other messages.
type Stamped = (AcknowledgeToDevice, Stamp);

pub struct Acknowledgements {
    places: Places<PartitionId>,
    owed: Mutex<FxHashMap<(OwnedUserId, OwnedDeviceId), (u64, Stamp)>>,
    has_grown: Notify,
}

impl Default for Acknowledgements {
    fn default() -> Self {
        let (owed, has_grown) = Default::default();
        Self { places: Places::new(IN_FLIGHT), owed, has_grown }
    }
}

impl Acknowledgements {
    fn owe(&self, (AcknowledgeToDevice { user, device, upto }, stamp): Stamped) {
        let mut owed = self.owed.lock();
        let newest = owed.entry((user, device)).or_insert((upto, stamp));
        if upto > newest.0 {
            *newest = (upto, stamp);
        }
        self.has_grown.notify_one();
    }
}

impl<B: Backend> Shared<B> {
    /// `fenced` must vouch for the device's token.
    pub fn acknowledge(self: &Arc<Self>, held: AcknowledgeToDevice, fenced: &Frontier) {
        let partition = fenced.map.partition_of(held.user.as_str());
        let stamped = (held, Stamp::of_request(fenced));
        let Some(place) = self.acknowledgements.places.try_take(partition) else {
            return self.acknowledgements.owe(stamped);
        };
        let shared = self.clone();
        tokio::spawn(async move {
            shared.store_or_owe(stamped).await;
            drop(place);
        });
    }

    async fn store_or_owe(&self, (held, stamp): Stamped) {
        // It would keep a place that other partitions need.
        let partition = self.published.now().map.partition_of(held.user.as_str());
        if self.backend.is_down(partition) {
            return self.acknowledgements.owe((held, stamp));
        }
        if let Err(error) = self.backend.acknowledge(held.clone(), stamp).await
            && Disorder::of(&error).is_none()
        {
            tracing::debug!(%error, "cannot delete delivered to-device messages yet");
            self.acknowledgements.owe((held, stamp));
        }
    }

    pub async fn repeat_acknowledgements(&self) {
        loop {
            self.acknowledgements.has_grown.notified().await;
            sleep(PAUSE_BETWEEN_ROUNDS).await;
            let owed = std::mem::take(&mut *self.acknowledgements.owed.lock());
            let repeat = |((user, device), (upto, stamp))| {
                self.store_or_owe((AcknowledgeToDevice { user, device, upto }, stamp))
            };
            stream::iter(owed).for_each_concurrent(REPEATS_IN_FLIGHT, repeat).await;
            if self.acknowledgements.owed.lock().is_empty() {
                tracing::info!("the owed acknowledgements of to-device messages are stored");
            }
        }
    }
}
