//! Fetches the log's state without the part of it that the caller has already.
//!
//! Nearly all of a large cluster's frontier is its map, and every store asks for frontiers, most of all
//! while it starts. So a caller names the last one that it got, and is sent only the map's changes since.

use std::sync::Arc;

use halyard_exchange::{Mark, Tail};
use halyard_model::{Frontier, Result};
use halyard_protocol::Declined;
use halyard_wire::{Lane, Message};
use serde::{Deserialize, Serialize};

use crate::{
    calls::{GetFrontier, MapNews},
    links::Links,
};

/// Like [`GetFrontier`], from a caller that has an earlier one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RenewFrontier {
    /// Versions of two histories do not compare, and this tells which it is.
    mark: Mark,
    map_version: u64,
}

impl Message for RenewFrontier {
    const NAME: &'static str = "log.RenewFrontier";
    const LANE: Lane = Lane::Urgent;
    type Reply = Result<Renewal, Declined>;
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Renewal {
    /// With an empty map.
    frontier: Frontier,
    map: MapNews,
}

impl RenewFrontier {
    fn of(known: &Frontier) -> Self {
        Self { mark: Mark::from(known), map_version: known.map.version }
    }

    /// `tail` may have gone on since it was at `frontier`.
    pub fn answer(self, frontier: &Frontier, tail: &Tail) -> Renewal {
        let is_behind = |Mark { era, position }, later: &Frontier| {
            position <= later.position && later.vouches_for(era, position)
        };
        let is_one_history =
            is_behind(self.mark, frontier) && is_behind(Mark::from(frontier), &tail.frontier);
        let changes = || {
            let mut changes =
                tail.map_changes_after(self.map_version).filter(|_| is_one_history)?;
            changes.retain(|change| change.version <= frontier.map.version);
            (self.map_version + changes.len() as u64 == frontier.map.version).then_some(changes)
        };
        let map = changes().map_or_else(|| MapNews::Whole(frontier.map.clone()), MapNews::Changes);
        Renewal { frontier: Frontier { map: Arc::default(), ..frontier.clone() }, map }
    }
}

impl Renewal {
    fn after(self, known: &Frontier) -> Option<Frontier> {
        let map = match self.map {
            MapNews::Whole(map) => map,
            MapNews::Changes(changes) => {
                let mut map = known.map.clone();
                for change in changes {
                    change.follows(&map).then(|| change.apply_to(Arc::make_mut(&mut map)))?;
                }
                map
            }
        };
        Some(Frontier { map, ..self.frontier })
    }
}

impl Links {
    /// The log's whole state, with everything that was ordered before the call.
    pub async fn frontier(&self) -> Result<Arc<Frontier>> {
        let known = self.last_frontier.read().clone();
        let mut frontier = None;
        if let Some(known) = known {
            frontier = self.ask_log(RenewFrontier::of(&known)).await?.after(&known).map(Arc::new);
        }
        let frontier = match frontier {
            Some(frontier) => frontier,
            None => self.ask_log(GetFrontier).await?,
        };
        *self.last_frontier.write() = Some(frontier.clone());
        Ok(frontier)
    }
}

#[cfg(test)]
mod tests {
    use halyard_model::{ClusterMap, Epoch, MapChange, Node, Record, ReignKind, Role};

    use super::*;

    fn began(reign: u32) -> Tail {
        let node = |nth| (format!("node-{nth}"), Node::new(format!("host-{nth}"), [Role::Store]));
        let map = ClusterMap { version: 1, nodes: (0..1000).map(node).collect(), ..<_>::default() };
        let mut tail = Tail::new(std::time::Instant::now());
        tail.restart(Frontier::new(Epoch(7 << 32), map.into()).into());
        order(&mut tail, Record::Reign(ReignKind::Ordinary.number(reign)));
        tail
    }

    fn order(tail: &mut Tail, record: Record) -> Arc<Frontier> {
        let mut frontier = (*tail.frontier).clone();
        frontier.advance(&record);
        tail.extend(vec![[record].into()], frontier.into());
        tail.frontier.clone()
    }

    fn remove(tail: &mut Tail, nth: u32) -> Arc<Frontier> {
        let mut map = (*tail.frontier.map).clone();
        map.nodes.remove(&format!("node-{nth}"));
        order(tail, Record::MapChange(MapChange::between(&tail.frontier.map, &map).into()))
    }

    /// How many changes it took, or `None` if the whole map was sent.
    fn renew(known: &Frontier, to: &Frontier, tail: &Tail) -> Option<usize> {
        let renewal = RenewFrontier::of(known).answer(to, tail);
        let changes = if let MapNews::Changes(it) = &renewal.map { Some(it.len()) } else { None };
        assert_eq!(renewal.after(known).as_ref(), Some(to));
        changes
    }

    #[test]
    fn only_the_maps_changes_are_sent_unless_they_are_forgotten_or_of_another_history() {
        let (mut tail, mut other) = (began(1), began(2));
        let [first, _, third, _] = [0, 1, 2, 3].map(|nth| remove(&mut tail, nth));
        assert_eq!([&first, &third].map(|it| renew(it, &third, &tail)), [Some(2), Some(0)]);
        assert_eq!(renew(&remove(&mut other, 9), &third, &tail), None);
        assert_eq!(renew(&third, &first, &tail), None, "the log has gone back");
        let last = (4..200).map(|nth| remove(&mut tail, nth)).last().unwrap();
        assert_eq!(renew(&first, &last, &tail), None);
    }
}
