//! Whether a worker's stores are too far for it to read its requests only just before a beat.

use std::{hash::Hash, time::Duration};

use rustc_hash::FxHashMap;

/// With such a round trip, most messages that are read then miss that beat. The shared clock lags by each
/// hop too, so no earlier moment would be right on every worker.
const FAR: Duration = Duration::from_millis(1);

/// The shortest round trip to each store, which a busy spell cannot lengthen.
pub struct Distances<Store>(FxHashMap<Store, Duration>);

impl<Store> Default for Distances<Store> {
    fn default() -> Self {
        Self(FxHashMap::default())
    }
}

impl<Store: Eq + Hash> Distances<Store> {
    /// Takes all present stores, each with its latest round trip if it has had one lately.
    pub fn note(&mut self, stores: impl IntoIterator<Item = (Store, Option<Duration>)>) {
        let shortest = |(store, trip): (Store, Option<Duration>)| {
            let shortest = trip.into_iter().chain(self.0.get(&store).copied()).min()?;
            Some((store, shortest))
        };
        self.0 = stores.into_iter().filter_map(shortest).collect();
    }

    pub fn are_most_far(&self) -> bool {
        2 * self.0.values().filter(|it| **it >= FAR).count() > self.0.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stores_are_far_if_most_have_never_been_near() {
        let mut distances = Distances::default();
        let mut are_far = |micros: &[Option<u64>]| {
            distances.note(micros.iter().map(|it| it.map(Duration::from_micros)).enumerate());
            distances.are_most_far()
        };
        assert!(!are_far(&[None; 3]));
        assert!(are_far(&[Some(100), Some(2000), Some(2000)]));
        assert!(are_far(&[None; 3]));
        assert!(!are_far(&[None, Some(100), None]));
        assert!(!are_far(&[Some(90_000); 3]), "they are only busy");
        assert!(!are_far(&[]));
        assert!(are_far(&[Some(2000); 3]), "these are other stores");
    }
}
