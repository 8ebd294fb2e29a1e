//! Tells the changes in a rejoin's state that rest on rights which had ended.
//!
//! An event passes the auth rules by what it cites, so a banned user can cite the join before the ban. Here each
//! new event is judged by the memberships and power levels that we knew and the host admits, or by their sound
//! successors. An honest event that crossed a ban fails too, so it may still [overrule](super::overruled) ours.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::Rejoin;
use crate::{
    EventNo, Graph, Node, SlotNo, graph::POWER_LEVELS, status::Verdict, storage::State,
    trie::Difference,
};

#[derive(Default)]
pub(super) struct Unfounded {
    pub(super) events: BTreeSet<EventNo>,
    /// What they cite in place of the values that the host admits. An honest merge had these on their side.
    pub(super) older_rights: BTreeMap<SlotNo, EventNo>,
}

impl Graph<'_> {
    /// Whether an event had not counted here. To have been stored is not enough for one that gives rights,
    /// since any member's server can have us fetch it.
    pub(super) fn is_news(&self, rejoin: &Rejoin, event: &Node) -> bool {
        let has_counted = || self.has_or_follows(self.head.current, event);
        event.no > rejoin.known
            || (has_line(event) || event.verdict == Verdict::SoftFailed) && !has_counted()
    }

    /// Whether a key that had no value must stay without this one. A new member is the host's to add.
    pub(super) fn is_unfounded_setting(&self, rejoin: &Rejoin, value: EventNo) -> bool {
        rejoin.unfounded.events.contains(&value) && self.node(value).pdu.membership.is_none()
    }

    /// The unfounded events among a rejoin's values for those `changes` that replace what we knew, or add a setting.
    pub(super) fn unfounded(&mut self, rejoin: &Rejoin, changes: &[Difference]) -> Unfounded {
        let is_in_question = |slot: &&Difference| match slot.old {
            0 => self.node(slot.new).pdu.membership.is_none(),
            old => old <= rejoin.known,
        };
        let slots = changes.iter().filter(is_in_question).map(|it| it.key).collect();
        let news = self.news_behind(rejoin, slots);
        self.resolutions.work += news.len();
        let mut cache = BTreeMap::new();
        let mut admitted =
            |slot| cache.entry(slot).or_insert_with(|| self.last_admitted(rejoin, slot)).clone();
        // For each event that descends from an admitted value, the last sound one on the way.
        let mut heirs = BTreeMap::<EventNo, Arc<Node>>::new();
        let (mut failed, mut older_rights) = (BTreeMap::new(), BTreeMap::new());
        // An event has a higher number than its auth events.
        for event in news.into_values() {
            let cited = self.auth_of(&event);
            let in_force = |cited: &Arc<Node>| {
                let slot = cited.slot?;
                let sound = heirs.get(&cited.no).cloned().or_else(|| admitted(slot));
                sound.or_else(|| match failed.contains_key(&cited.no) {
                    true => {
                        self.at_slot(self.head.current, slot).filter(|it| !self.is_news(rejoin, it))
                    }
                    false => Some(cited.clone()),
                })
            };
            let mut auth = Vec::from_iter(cited.iter().filter_map(in_force));
            auth.extend(admitted(POWER_LEVELS));
            let is_sound = self.check_with(&event, State::EMPTY, &auth).is_ok();
            let replaced = cited.iter().find(|it| it.slot == event.slot);
            let before = replaced.and_then(|old| {
                let heir = heirs.get(&old.no).cloned();
                heir.or_else(|| admitted(old.slot?).filter(|it| it.no == old.no))
            });
            heirs.extend(before.map(|it| (event.no, if is_sound { event.clone() } else { it })));
            if !is_sound {
                for cited in cited.iter().filter(|it| !heirs.contains_key(&it.no)) {
                    let slot = cited
                        .slot
                        .filter(|slot| admitted(*slot).is_some_and(|it| it.no != cited.no));
                    older_rights.extend(slot.map(|slot| (slot, cited.no)));
                }
                failed.insert(event.no, (event, auth));
            }
        }
        // A sender who has soundly got the rights back could as well make the change anew.
        let is_allowed_now = |event: &Node, auth: &[Arc<Node>]| {
            let others = auth.iter().filter_map(|it| it.slot).filter(|it| Some(*it) != event.slot);
            let now = others.filter_map(|slot| self.at_slot(rejoin.state, slot));
            let sound = now.filter(|it| !failed.contains_key(&it.no));
            let auth = Vec::from_iter(sound.chain(auth.iter().cloned()));
            self.check_with(event, State::EMPTY, &auth).is_ok()
        };
        let unfounded = failed.values().filter(|(event, auth)| !is_allowed_now(event, auth));
        Unfounded { events: unfounded.map(|(event, _)| event.no).collect(), older_rights }
    }

    /// The last membership or power levels that we knew, of those which lead to a rejoin's value.
    fn last_admitted(&self, rejoin: &Rejoin, slot: SlotNo) -> Option<Arc<Node>> {
        let held = self.at_slot(rejoin.state, slot).filter(|it| has_line(it))?;
        self.memberships_up_to(held).find(|it| !self.is_news(rejoin, it))
    }

    /// What is new among a rejoin's values for `slots`, their auth chains, and its values for the keys of those.
    fn news_behind(&self, rejoin: &Rejoin, slots: Vec<SlotNo>) -> BTreeMap<EventNo, Arc<Node>> {
        let held = |slot| self.at_slot(rejoin.state, slot);
        let mut open = Vec::from_iter(slots.into_iter().filter_map(held));
        let mut news = BTreeMap::new();
        while let Some(event) = open.pop() {
            if self.is_news(rejoin, &event) && news.insert(event.no, event.clone()).is_none() {
                open.extend(held(POWER_LEVELS));
                for cited in self.auth_of(&event) {
                    open.extend(cited.slot.and_then(held));
                    open.push(cited);
                }
            }
        }
        news
    }
}

/// Whether an event cites the one that it replaces.
pub(super) fn has_line(event: &Node) -> bool {
    event.slot == Some(POWER_LEVELS) || event.pdu.membership.is_some()
}
