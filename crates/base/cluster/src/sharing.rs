//! Hands parcels sideways, to the nodes that read the feed straight from the log.
//!
//! Nothing is confirmed or sent twice. A parcel that is lost costs its workers a fetch.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use halyard_model::Parcel;
use halyard_wire::{Dialogue, Line, Network};
use tokio::time::Instant;

use crate::Exchange;

/// A peer that is further behind would get them after their records.
static SHARE: Dialogue<Arc<[Parcel]>, ()> = Dialogue::new("exchange.Share", 1 << 20);
const REOPEN_AFTER: Duration = Duration::from_millis(500);

pub struct Sharing {
    network: Network,
    peers: BTreeMap<String, Option<Opened>>,
}

struct Opened {
    line: Option<Line<Arc<[Parcel]>>>,
    at: Instant,
    has_ended: Arc<AtomicBool>,
}

impl Sharing {
    pub fn serve(network: &Network, exchange: Exchange) {
        network.on_line(&SHARE, move |line| {
            let exchange = exchange.clone();
            Box::new(move |parcels| {
                let _kept_open = &line;
                if let Some(parcels) = parcels {
                    exchange.with_hub(|hub| hub.receive_share(parcels.to_vec()));
                }
            })
        });
    }

    pub fn new(network: Network) -> Self {
        Self { network, peers: BTreeMap::new() }
    }

    pub fn set_peers(&mut self, addresses: Vec<String>) {
        let mut old = std::mem::take(&mut self.peers);
        for address in addresses {
            self.peers.insert(address.clone(), old.remove(&address).flatten());
        }
    }

    pub fn share(&mut self, parcels: Vec<Parcel>) {
        let parcels = Arc::from(parcels);
        for (address, opened) in &mut self.peers {
            opened.take_if(|it| {
                (it.line.is_none() || it.has_ended.load(Relaxed)) && it.at.elapsed() > REOPEN_AFTER
            });
            let opened = opened.get_or_insert_with(|| open(&self.network, address));
            _ = opened.line.as_ref().map(|line| line.say(Arc::clone(&parcels)));
        }
    }
}

fn open(network: &Network, address: &str) -> Opened {
    let has_ended = Arc::<AtomicBool>::default();
    let ending = has_ended.clone();
    let line = network.open_line(address, &SHARE, Box::new(move |_| ending.store(true, Relaxed)));
    Opened { line: line.ok(), at: Instant::now(), has_ended }
}
