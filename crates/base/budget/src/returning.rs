//! Tells when a crowd of devices is coming back, after a restart or a worker's death.
//!
//! To a gate that looks like a lasting overload, for which it spreads retries over half a minute.
//! But this one ends when the devices are back, so gates are [patient](Gate::be_patient) meanwhile.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Gate;

/// So many at once are no usual comings and goings, and more than the move of a shard brings.
const CROWD: usize = 256;
/// What a device counts for unless another worker has just answered it.
const BEEN_AWAY: isize = 8;
/// Clients and proxies give a request at least half a minute.
const LONGEST_WAIT: Duration = Duration::from_secs(20);
/// A crowd that forms sooner after the last one is the same crowd.
const LULL: Duration = Duration::from_secs(5);
/// After that, it is a lasting overload after all.
const LONGEST_RETURN: Duration = Duration::from_secs(60);

pub(crate) struct Returning(Mutex<Devices>);

struct Devices {
    count: usize,
    /// When the latest crowd formed, and when it was last seen.
    crowd: Option<(Instant, Instant)>,
}

/// The device is back when this is dropped.
pub struct OnItsWay<'a>(&'a Returning, &'a Gate, isize);

impl Returning {
    pub const fn new() -> Self {
        Self(Mutex::new(Devices { count: 0, crowd: None }))
    }

    pub fn add<'a>(&'a self, writes: &'a Gate, is_handover: bool) -> OnItsWay<'a> {
        let weight = if is_handover { 1 } else { BEEN_AWAY };
        self.count(weight, writes);
        OnItsWay(self, writes, weight)
    }

    fn count(&self, change: isize, writes: &Gate) {
        let mut devices = self.0.lock();
        devices.count = devices.count.strict_add_signed(change);
        if devices.count >= CROWD {
            let same = devices.crowd.filter(|(_, seen)| seen.elapsed() < LULL);
            let formed = same.map_or_else(Instant::now, |(formed, _)| formed);
            devices.crowd = Some((formed, Instant::now()));
            if formed.elapsed() < LONGEST_RETURN {
                writes.be_patient(LONGEST_WAIT);
            }
        }
    }
}

impl Drop for OnItsWay<'_> {
    fn drop(&mut self) {
        self.0.count(-self.2, self.1);
    }
}
