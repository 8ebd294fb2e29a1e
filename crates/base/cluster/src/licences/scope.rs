//! Limits a licence to some shards, so that a logout calls two or three workers and not all.
//!
//! A licence covers every shard until its holder asks for a [`Scope`]. The holder stops vouching for
//! a shard before it asks to lose it, and begins only once it has read that it has it again. Requests
//! are numbered, and the log takes none after a later one.
//!
//! A worker asks for the shards that it holds, as owner or standby, so a takeover needs no request.

use halyard_model::{ClusterMap, Licence, Result, Scope, Shard, ShardSet};
use halyard_protocol::Declined;
use halyard_wire::Message;
use serde::{Deserialize, Serialize};

use crate::Cluster;

/// For so many ticks a scope stays wider than is needed, since each change is one of the map.
const TICKS_BEFORE_NARROWING: u32 = 20;
/// If so large a part of the messages are visitors', the balancer does not follow the deal, and
/// every shard is needed for so many ticks.
const VISITORS_PART: u32 = 8;
/// Fewer may be strays. On a quiet worker, the count goes on over many ticks.
const LEAST_VISITORS: u32 = 8;
const TICKS_FOR_VISITORS: u32 = 600;

/// Repeated until the map shows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LimitLicence(pub Licence, pub Scope);

impl Message for LimitLicence {
    const NAME: &'static str = "log.LimitLicence";
    type Reply = Result<(), Declined>;
}

/// Chooses the scope of a worker's licence.
#[derive(Default)]
pub struct Scoping {
    asked: Option<LimitLicence>,
    held: Option<ShardSet>,
    /// Since they last told whether there are visitors.
    messages: u32,
    of_visitors: u32,
    ticks_for_visitors: u32,
    ticks_too_wide: u32,
}

impl Scoping {
    /// Whether a message of `shard` may be vouched for as of `map`, which lists `licence`.
    pub fn admits(&self, map: &ClusterMap, licence: Licence, shard: Shard) -> bool {
        let (asked, listed) = (self.asked_for(licence), map.scope_of(licence));
        // The log may already have taken a request between the two.
        let is_recent = Scope::version_of(listed) + 1 >= Scope::version_of(asked);
        is_recent && Scope::covers(asked, shard) && Scope::covers(listed, shard)
    }

    pub fn note_message(&mut self, shard: Shard) {
        self.messages += 1;
        self.of_visitors += u32::from(self.held.as_ref().is_some_and(|held| !held.contains(shard)));
    }

    /// Twice a second. Returns what to ask of the log.
    pub fn tick(&mut self, map: &ClusterMap, worker: &str, own: Licence) -> Option<LimitLicence> {
        let has_visitors =
            self.of_visitors >= LEAST_VISITORS && self.of_visitors * VISITORS_PART > self.messages;
        if has_visitors || self.messages >= LEAST_VISITORS * VISITORS_PART {
            (self.messages, self.of_visitors) = (0, 0);
        }
        let ticks_left = self.ticks_for_visitors.saturating_sub(1);
        self.ticks_for_visitors = if has_visitors { TICKS_FOR_VISITORS } else { ticks_left };
        let held = self.held.insert(map.deal()?.holding(worker).held());
        let needed = if self.ticks_for_visitors > 0 { ShardSet::all() } else { held.clone() };

        map.licences().get(&own)?;
        let version = Scope::version_of(self.asked_for(own));
        if version != Scope::version_of(map.scope_of(own)) {
            return self.asked.clone().filter(|asked| asked.0 == own);
        }
        let now = self.asked_for(own).map_or_else(ShardSet::all, |scope| scope.shards.clone());
        self.ticks_too_wide = if (&now - &needed).is_empty() { 0 } else { self.ticks_too_wide + 1 };
        let is_due = self.ticks_too_wide >= TICKS_BEFORE_NARROWING;
        let shards = if is_due { needed } else { &now | &needed };
        let asked =
            (shards != now).then(|| LimitLicence(own, Scope { version: version + 1, shards }));
        Some(self.asked.insert(asked?).clone())
    }

    fn asked_for(&self, licence: Licence) -> Option<&Scope> {
        self.asked.as_ref().filter(|asked| asked.0 == licence).map(|asked| &asked.1)
    }
}

impl Cluster {
    pub async fn limit_licence(&self, asked: LimitLicence) -> Result<()> {
        self.links().ask_log(asked).await
    }
}

#[cfg(test)]
mod tests {
    use halyard_model::Deal;

    use super::*;

    const HELD: Shard = Shard(0);
    const OTHER: Shard = Shard(4000);

    #[test]
    fn a_scope_narrows_before_the_log_knows_and_widens_only_after() {
        let (mut map, mut scoping) = (ClusterMap::default(), Scoping::default());
        let (licence, workers) = (Licence::first_of(1), ["a", "b"].map(String::from));
        map.set_licence(licence, Some("a".into()));
        assert!((0..100).all(|_| scoping.tick(&map, "a", licence).is_none()), "there is no deal");
        map.set_deal(Deal::even(&workers).into());
        let next = |scoping: &mut Scoping, map: &ClusterMap| {
            (0..=TICKS_FOR_VISITORS * 2).find_map(|_| scoping.tick(map, "a", licence))
        };
        let granted = |map: &ClusterMap, asked: &LimitLicence| {
            let mut after = map.clone();
            let deal = map.deal().unwrap().with_scopes(map, [(asked.0, asked.1.clone())]);
            after.set_deal(deal.into());
            after
        };
        let admitted = |scoping: &Scoping, map: &ClusterMap| {
            [HELD, OTHER].map(|shard| scoping.admits(map, licence, shard))
        };
        assert_eq!(admitted(&scoping, &map), [true, true]);

        let narrowing = next(&mut scoping, &map).unwrap();
        assert_eq!(admitted(&scoping, &map), [true, false]);
        assert_eq!(next(&mut scoping, &map).as_ref(), Some(&narrowing), "it is repeated");
        let narrow = granted(&map, &narrowing);
        assert_eq!(next(&mut scoping, &narrow), None);

        scoping.note_message(OTHER);
        assert_eq!(next(&mut scoping, &narrow), None, "a stray changes nothing");

        (1..LEAST_VISITORS).for_each(|_| scoping.note_message(OTHER));
        let widening = scoping.tick(&narrow, "a", licence).unwrap();
        assert_eq!(admitted(&scoping, &narrow), [true, false]);
        assert!(!scoping.admits(&map, licence, OTHER), "that map is from before it was narrowed");
        let wide = granted(&granted(&narrow, &widening), &narrowing);
        assert_eq!(admitted(&scoping, &wide), [true, true], "a late request is ignored");
        assert_eq!(next(&mut scoping, &wide).unwrap().1.shards, narrowing.1.shards);
    }
}
