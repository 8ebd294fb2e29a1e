//! One node's time in charge of a set of slots, within one epoch and between two splits.
//!
//! Ending it stops all its tasks and forgets all that it held.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::future::{join_all, join5};
use halyard_cluster::{Feed, Update};
use halyard_model::{Frontier, Parcel, Record};
use halyard_protocol::outgoing::Slots;
use parking_lot::Mutex;
use ruma::{OwnedServerName, ServerName};
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
    time::sleep,
};

use crate::{
    Sender, backlog::Backlog, destination::Destination, losses, nudges, queue::Queue, turns::Turns,
};

const SWEEP_EVERY: Duration = Duration::from_secs(60);
const TYPING_WAITING: usize = 4096;

pub struct Shift {
    pub slots: Slots,
    /// Where it began.
    pub first: Arc<Frontier>,
    pub turns: Turns,
    destinations: Mutex<HashMap<OwnedServerName, Arc<Destination>>>,
    /// Destinations that have no task yet. Each passes through once.
    new: mpsc::UnboundedSender<Arc<Destination>>,
}

struct Ending<'a>(&'a Sender);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        *self.0.shift.write() = None;
    }
}

/// While it is held, the queues' new rows come with the feed.
struct Wanting<'a>(&'a Feed);

impl<'a> Wanting<'a> {
    fn new(feed: &'a Feed) -> Self {
        feed.want(Parcel::OUTGOING, true);
        Self(feed)
    }
}

impl Drop for Wanting<'_> {
    fn drop(&mut self) {
        self.0.want(Parcel::OUTGOING, false);
    }
}

impl Shift {
    /// Returns when the epoch ends, or a partition is split.
    pub async fn work(sender: &Sender, slots: Slots) {
        // Before any queue is read, so that no row falls between a read and the first record.
        let mut records = sender.feed.subscribe();
        let first = records.frontier().clone();
        let (new, mut arrivals) = mpsc::unbounded_channel();
        let shift = Arc::new(Self {
            slots,
            first: first.clone(),
            turns: Turns::default(),
            destinations: Mutex::default(),
            new,
        });
        *sender.shift.write() = Some(shift.clone());
        let _ending = Ending(sender);
        let queues = first.map.partition_ids();
        let queues: Vec<_> = queues.map(|id| Queue::new(sender, &shift, id)).collect();
        let (wants, wanted): (Vec<_>, Vec<_>) =
            queues.iter().map(|_| mpsc::unbounded_channel()).unzip();
        let wants: Arc<[_]> = wants.into();
        let (typing, typed) = mpsc::channel(TYPING_WAITING);
        let (last_loss, losses) = watch::channel(None);

        let watch_feed = async {
            let _wanting = Wanting::new(&sender.feed);
            while records.frontier().has_owners_of(&first) {
                let loss = records.frontier().last_loss();
                last_loss.send_if_modified(|last| std::mem::replace(last, loss) != loss);
                let Update::Batch(batch) = records.next().await else {
                    let log = records.frontier();
                    queues
                        .iter()
                        .filter(|_| log.has_owners_of(&first))
                        .for_each(|it| it.note_gap(log));
                    continue;
                };
                for record in batch.records() {
                    match record {
                        Record::Commit(record) if record.outgoing => {
                            queues
                                .get(usize::from(record.partition.0))
                                .inspect(|it| it.note_row(record));
                        }
                        Record::Typing(record) if nudges::is_ours(slots, record) => {
                            // Under overload, typing is the first thing to go.
                            let _ = typing.try_send(record.clone());
                        }
                        _ => {}
                    }
                }
            }
        };
        let serve_destinations = async {
            let mut tasks = JoinSet::new();
            while let Some(destination) = arrivals.recv().await {
                while tasks.try_join_next().is_some() {}
                tasks.spawn(destination.serve(sender.clone(), wants.clone()));
            }
        };
        let forget_the_idle = async {
            loop {
                sleep(SWEEP_EVERY).await;
                shift.sweep();
            }
        };
        let read_queues = join_all(queues.iter().zip(wanted).map(|(queue, it)| queue.follow(it)));
        let send_typing = nudges::send_typing(sender, typed);
        let repair = losses::start_jobs(sender, &first.map, losses);
        tokio::select! {
            () = watch_feed => {}
            _ = join5(serve_destinations, forget_the_idle, read_queues, send_typing, repair) => {}
        }
    }

    pub fn find(&self, server: &ServerName) -> Option<Arc<Destination>> {
        self.destinations.lock().get(server).cloned()
    }

    /// Holds the map's lock meanwhile, so that no sweep forgets a backlog as it gains a row.
    pub fn update(&self, server: &ServerName, change: impl FnOnce(&mut Backlog)) {
        let mut destinations = self.destinations.lock();
        let destination = destinations.entry(server.into()).or_insert_with(|| {
            let destination = Arc::new(Destination::new(server.into()));
            // This fails only once the shift has ended.
            let _ = self.new.send(destination.clone());
            destination
        });
        destination.update(change);
    }

    fn sweep(&self) {
        self.destinations.lock().retain(|_, destination| !destination.retire_if_idle());
    }

    pub fn all(&self) -> Vec<(OwnedServerName, Arc<Destination>)> {
        self.destinations.lock().clone().into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use halyard_model::Json;
    use halyard_protocol::outgoing::Payload;
    use ruma::server_name;

    use super::*;

    #[test]
    fn only_a_destination_that_is_idle_and_owed_nothing_is_forgotten() {
        let new = mpsc::unbounded_channel().0;
        let first = Arc::new(Frontier::new(Default::default(), Arc::default()));
        let shift = Shift {
            slots: Slots::ALL,
            first,
            turns: Turns::default(),
            destinations: Mutex::default(),
            new,
        };
        let (idle, owed) = (server_name!("idle.test"), server_name!("owed.test"));
        shift.update(idle, |_| {});
        shift.update(owed, |backlog| backlog.offer_fleeting(Payload::Edu(Json::empty_object())));
        shift.sweep();
        assert_eq!(shift.all().len(), 2);
        shift.sweep();
        assert!(shift.find(idle).is_none() && shift.find(owed).is_some());
    }
}
