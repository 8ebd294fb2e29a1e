//! When this worker last saw each device. A commit for each request would cost more than the
//! requests do, so a device's store is told only about twice a day.

use std::{
    ops::Range,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use halyard_cluster::Cluster;
use halyard_model::{AccessToken, now_ms};
use halyard_protocol::accounts::NoteUse;
use parking_lot::Mutex;
use ruma::{OwnedDeviceId, OwnedUserId, UserId};
use rustc_hash::FxHashMap;

const HOUR_MS: u64 = 3_600_000;
/// A token is looked at once in each period of this length.
const PERIOD_MS: u64 = 5 * 60_000;
const MARKS: usize = 1 << 20;
/// Drawn for each device, so that those which came together, as after a restart, are noted apart.
const NOTED_AFTER_MS: Range<u64> = HOUR_MS..24 * HOUR_MS;
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_secs(60);

struct Sighting {
    device: OwnedDeviceId,
    ms: u64,
    due_ms: u64,
}

pub struct Sightings {
    /// Each names a token and the period in which it was looked at, which spares its further
    /// requests the lock. Two tokens that share a mark only take the lock more often.
    marks: Box<[AtomicU32]>,
    /// Those that the stores have yet to be told of.
    unnoted: Mutex<FxHashMap<OwnedUserId, Vec<Sighting>>>,
}

impl Default for Sightings {
    fn default() -> Self {
        let marks = (0..MARKS).map(|_| AtomicU32::new(0)).collect();
        Self { marks, unnoted: Mutex::default() }
    }
}

impl Sightings {
    /// For each request whose token is good. `device` is seldom called.
    pub fn see(&self, token: &AccessToken, device: impl FnOnce() -> Option<OwnedDeviceId>) {
        self.see_at(now_ms(), &token.user, &token.hash, device);
    }

    fn see_at(
        &self,
        ms: u64,
        user: &UserId,
        hash: &[u8; 32],
        device: impl FnOnce() -> Option<OwnedDeviceId>,
    ) {
        let [place, tag] = [0, 1].map(|nth| u32::from_le_bytes(hash.as_chunks().0[nth]));
        // Each token's periods begin at a time of their own.
        let period = (ms + u64::from(tag)) / PERIOD_MS;
        let (held, mark) = (&self.marks[place as usize % MARKS], tag ^ period as u32);
        if held.load(Relaxed) == mark {
            return;
        }
        let Some(device) = device() else { return };
        held.store(mark, Relaxed);
        let mut unnoted = self.unnoted.lock();
        let own = unnoted.entry(user.to_owned()).or_insert_with(|| Vec::with_capacity(1));
        match own.iter_mut().find(|it| it.device == device) {
            Some(known) => known.ms = ms,
            None => {
                own.push(Sighting { device, ms, due_ms: ms + rand::random_range(NOTED_AFTER_MS) });
            }
        }
    }

    pub fn of(&self, user: &UserId) -> Vec<(OwnedDeviceId, u64)> {
        let unnoted = self.unnoted.lock();
        unnoted.get(user).into_iter().flatten().map(|it| (it.device.clone(), it.ms)).collect()
    }

    fn due(&self, now_ms: u64) -> Vec<NoteUse> {
        let mut notes = Vec::new();
        for (user, own) in &*self.unnoted.lock() {
            let note = |it: &Sighting| NoteUse {
                user: user.clone(),
                device: it.device.clone(),
                ms: it.ms,
            };
            notes.extend(own.iter().filter(|it| it.due_ms <= now_ms).map(note));
        }
        notes
    }

    /// A device that has been seen again meanwhile stays due.
    fn forget(&self, NoteUse { user, device, ms }: &NoteUse) {
        let mut unnoted = self.unnoted.lock();
        let Some(own) = unnoted.get_mut(user) else { return };
        own.retain(|it| (&it.device, it.ms) != (device, *ms));
        if own.is_empty() {
            unnoted.remove(user);
        }
    }

    /// One whose devices have just been noted is missed for a few minutes, about twice a day.
    fn active_users(&self, now_ms: u64) -> usize {
        let is_recent = |it: &Sighting| now_ms.saturating_sub(it.ms) <= 2 * PERIOD_MS;
        self.unnoted.lock().values().filter(|own| own.iter().any(is_recent)).count()
    }

    /// One note is under way at a time, and one that fails waits for the next round.
    pub async fn tell_stores(&self, cluster: Cluster) {
        loop {
            tokio::time::sleep(PAUSE_BETWEEN_ROUNDS).await;
            metrics::gauge!("halyard_sync_active_users").set(self.active_users(now_ms()) as f64);
            for note in self.due(now_ms()) {
                if cluster.is_down(cluster.partition_of(note.user.as_str())) {
                    continue;
                }
                if cluster.write(note.clone()).await.is_ok() {
                    self.forget(&note);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn devices_that_poll_all_day_are_seldom_looked_at_and_noted_apart() {
        const DEVICES: usize = 200;
        const DAYS: u64 = 4;
        let (sightings, mut random) = (Sightings::default(), StdRng::seed_from_u64(1));
        let user = |nth| UserId::parse(format!("@u{nth}:hs.test")).unwrap();
        let devices = Vec::from_iter((0..DEVICES).map(|nth| (user(nth), random.random())));
        let (mut looks, mut notes, mut stored) = (0, 0, FxHashMap::default());
        let end = DAYS * 24 * HOUR_MS;
        for now in (0..=end).step_by(60_000) {
            for (user, hash) in &devices {
                sightings.see_at(now, user, hash, || {
                    looks += 1;
                    Some("A".into())
                });
            }
            let due = sightings.due(now);
            assert!(due.len() < DEVICES / 10, "{} notes at once", due.len());
            for note in due {
                sightings.forget(&note);
                stored.insert(note.user, note.ms);
                notes += 1;
            }
        }
        // A few tokens may share a mark.
        assert!(looks < DEVICES * (end / PERIOD_MS) as usize * 11 / 10, "{looks} looks");
        assert!(notes < DEVICES * DAYS as usize * 3, "{notes} notes");
        for (user, _) in &devices {
            assert!(end - stored[user] <= NOTED_AFTER_MS.end + 3 * PERIOD_MS);
            let known = sightings.of(user).pop().map_or(stored[user], |(_, ms)| ms);
            assert!(end - known <= PERIOD_MS);
        }
        sightings.due(u64::MAX).iter().for_each(|note| sightings.forget(note));
        assert!(sightings.unnoted.lock().is_empty());
    }
}
