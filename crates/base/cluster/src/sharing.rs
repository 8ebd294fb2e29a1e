//! Hands parcels sideways, to the nodes that get none with their feed. Back along each
//! line, a relay says what its readers want.
//!
//! Nothing is confirmed or sent twice. A parcel that is lost costs its workers a fetch.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use halyard_exchange::{Share, WantChanges, Wanted, count_left_out};
use halyard_model::Parcel;
use halyard_wire::{Dialogue, Line, Network};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A peer that is further behind would get them after their records.
pub static SHARE: Dialogue<Vec<Parcel>, WantChanges> = Dialogue::new("exchange.Share", 4 << 20);
const REOPEN_AFTER: Duration = Duration::from_millis(500);

pub struct Sharing {
    network: Network,
    peers: BTreeMap<String, Option<Opened>>,
}

struct Opened {
    line: Option<Line<Vec<Parcel>>>,
    at: Instant,
    heard: Arc<Mutex<Heard>>,
}

#[derive(Default)]
struct Heard {
    wanted: Option<Wanted>,
    has_ended: bool,
}

impl Sharing {
    pub fn new(network: Network) -> Self {
        Self { network, peers: BTreeMap::new() }
    }

    pub fn set_peers(&mut self, addresses: Vec<String>) {
        let mut old = std::mem::take(&mut self.peers);
        for address in addresses {
            self.peers.insert(address.clone(), old.remove(&address).flatten());
        }
    }

    pub fn share(&mut self, share: &Share) {
        for (address, opened) in &mut self.peers {
            opened.take_if(|it| {
                (it.line.is_none() || it.heard.lock().has_ended) && it.at.elapsed() > REOPEN_AFTER
            });
            let opened = opened.get_or_insert_with(|| open(&self.network, address));
            let parcels = share.for_one_that(opened.heard.lock().wanted.as_ref());
            let count = parcels.len();
            if count > 0 && opened.line.as_ref().is_none_or(|line| line.say(parcels).is_err()) {
                count_left_out(count);
            }
        }
    }
}

fn open(network: &Network, address: &str) -> Opened {
    let heard = Arc::<Mutex<Heard>>::default();
    let hearing = heard.clone();
    let listener = move |changes| match changes {
        Some(changes) => drop(hearing.lock().wanted.get_or_insert_default().change(changes)),
        None => hearing.lock().has_ended = true,
    };
    let line = network.open_line(address, &SHARE, Box::new(listener));
    Opened { line: line.ok(), at: Instant::now(), heard }
}
