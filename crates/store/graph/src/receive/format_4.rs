//! Takes in the events that disk format 4 kept outside the graph for want of a key. Only a migration
//! calls this. It cannot tell whose signatures were checked, so all wait, and the room's errand sorts them.

use std::collections::{BTreeMap, HashMap, HashSet};

use halyard_model::{Json, Result};
use halyard_protocol::{
    rooms::{ReceiveEvents, Source},
    unchecked::{Credit, Unchecked},
};
use ruma::OwnedEventId;

use super::Intake;
use crate::{Graph, Ground, Node, Revisit, batch::Batch, pdu::Pdu, storage::Claim};

impl Graph<'_> {
    /// `by_join` names the `events` that each join's state did without. A restriction among those that
    /// has stood in stays in the states, as the node that it is, until it can be checked.
    pub fn adopt_omitted(
        &mut self,
        events: &[Json],
        by_join: &HashMap<OwnedEventId, Vec<OwnedEventId>>,
    ) -> Result<()> {
        let events = Vec::from_iter(events.iter().filter_map(|event| self.identified(event)));
        self.adopt_waiting(Vec::new(), events)?;
        let joins = by_join.iter().filter_map(|(id, it)| Some((self.number(id)?, it.clone())));
        let mut joins = BTreeMap::from_iter(joins);
        if let Some(entry) = self.entry() {
            // What an earlier stay lacked is listed only if the present one lacks it too.
            let lacked = joins.range(..=entry.no).flat_map(|(_, it)| it.clone()).collect();
            joins.insert(entry.no, lacked);
        }
        for (join, omitted) in &joins {
            let join = self.node(*join);
            let Some(states) = join.states else { continue };
            let claim = Some(Claim { state: states.before, parents: Vec::new() });
            let lacked = self.lacked_of(&join.pdu, omitted);
            self.grounds.insert(join.no, Ground { claim, lacked, ..Ground::default() });
            self.revisits.push((self.head.last_event, Revisit::Lacking(join.no)));
            self.store(Node::clone(&join));
        }
        Ok(())
    }

    /// Gives those of `events` that were `passed` over their places.
    pub fn adopt_passed_over(
        &mut self,
        events: &[Json],
        passed: &HashSet<OwnedEventId>,
    ) -> Result<()> {
        let events = events.iter().filter_map(|event| self.identified(event));
        let mut all = HashMap::<_, _>::from_iter(events.map(|event| (event.id().clone(), event)));
        let placed = Vec::from_iter(passed.iter().filter_map(|id| all.remove(id)));
        let mut cited = Vec::from_iter(placed.iter().flat_map(|it| it.fields.auth_events.clone()));
        let mut outliers = Vec::new();
        while let Some(id) = cited.pop() {
            if let Some(event) = all.remove(&id) {
                cited.extend(event.fields.auth_events.iter().cloned());
                outliers.push(event);
            }
        }
        self.adopt_waiting(placed, outliers)
    }

    /// Unlike [`Self::receive`], it leaves out what lacks a parent or an auth event.
    fn adopt_waiting(&mut self, events: Vec<Pdu>, outliers: Vec<Pdu>) -> Result<()> {
        let unchecked = events.iter().chain(&outliers).map(|event| {
            let stood_in = self.number(event.id()).is_some_and(|no| self.node(no).stands_in());
            Unchecked {
                event: event.id().clone(),
                key: event.fields.sender.server_name().to_string(),
                credit: if stood_in { Credit::Hosted } else { Credit::Unknown },
            }
        });
        let request = ReceiveEvents {
            unchecked: unchecked.collect(),
            events: events.into_iter().map(|event| event.signed).collect(),
            outliers: outliers.into_iter().map(|event| event.signed).collect(),
            ..ReceiveEvents::new(self.room.into(), Source::Transaction)
        };
        let batch = Batch::new(self, &request);
        let mut intake = Intake::new(self, &batch, &request.source);
        for arrival in batch.in_order().unwrap_or_default() {
            self.take(arrival, &mut intake)?;
        }
        Ok(())
    }
}
