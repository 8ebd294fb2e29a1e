//! Events that arrive together: their format, what they lack, and the order to take them in.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap, HashMap},
    sync::Arc,
};

use halyard_model::SignedEvent;
use halyard_protocol::{
    rooms::{ReceiveEvents, Received, Source},
    unchecked::Unchecked,
};
use ruma::{EventId, OwnedEventId};

use crate::{Graph, local::MAX_PARENTS, pdu::Pdu, rules::require, status::Verdict};

pub(crate) struct Arrival<'r> {
    pub pdu: Arc<Pdu>,
    pub is_outlier: bool,
    /// Stands in for parents that could not be fetched.
    pub given_state: Option<&'r [OwnedEventId]>,
    /// That state is a [loan](crate::loans).
    pub borrows: bool,
}

/// The well-formed events of a request that the graph does not have in that role yet.
#[derive(Default)]
pub(crate) struct Batch<'r> {
    pub arrivals: Vec<Arrival<'r>>,
    index: HashMap<&'r EventId, usize>,
    /// The request's copies of events that wait for a key.
    pub copies: Vec<&'r SignedEvent>,
    unchecked: HashMap<&'r EventId, &'r Unchecked>,
    /// Events that are malformed or were rejected before, each with the reason.
    pub refused: HashMap<OwnedEventId, String>,
    /// A server has sent it unasked, so no reader's page has brought it.
    pub is_sent: bool,
}

impl<'r> Batch<'r> {
    pub fn new(graph: &Graph, request: &'r ReceiveEvents) -> Self {
        let given: HashMap<_, _> =
            request.state_before.iter().map(|(event, state)| (event, state.as_slice())).collect();
        let unchecked = request.unchecked.iter().map(|it| (&*it.event, it)).collect();
        let is_sent = matches!(request.source, Source::Transaction) && !request.events.is_empty();
        let mut batch = Self { unchecked, is_sent, ..Self::default() };
        let events = request.events.iter().map(|event| (event, false));
        for (event, is_outlier) in events.chain(request.outliers.iter().map(|event| (event, true)))
        {
            let held = graph.find(&event.id);
            batch.copies.extend(held.as_ref().filter(|it| it.is_waiting()).map(|_| event));
            if batch.get(&event.id).is_some()
                || held.as_ref().is_some_and(|held| is_outlier || held.states.is_some())
            {
                if !is_outlier
                    && let Some(Verdict::Rejected(why) | Verdict::Revoked(why)) =
                        held.as_ref().map(|it| &it.verdict)
                {
                    batch.refused.insert(event.id.clone(), why.clone());
                }
                continue;
            }
            let pdu = match held {
                Some(outlier) => Ok(outlier.pdu.clone()),
                None => Pdu::check(event, graph.room, &graph.rules).and_then(|pdu| {
                    // It would pass for one of our own, and be signed when it is served.
                    require(!graph.awaits_signature(&pdu), "the event is not signed")?;
                    Ok(Arc::new(pdu))
                }),
            };
            match pdu {
                Ok(pdu) => {
                    batch.index.insert(&event.id, batch.arrivals.len());
                    let given_state = given.get(&event.id).copied().filter(|_| !is_outlier);
                    let borrows = request.borrowers.contains(&event.id);
                    batch.arrivals.push(Arrival { pdu, is_outlier, given_state, borrows });
                }
                Err(reason) => drop(batch.refused.insert(event.id.clone(), reason)),
            }
        }
        batch
    }

    pub fn get(&self, id: &EventId) -> Option<&Arrival<'r>> {
        self.index.get(id).map(|index| &self.arrivals[*index])
    }

    pub fn unchecked(&self, id: &EventId) -> Option<&'r Unchecked> {
        self.unchecked.get(id).copied()
    }

    /// What must be fetched before the batch can be judged, if anything. An event that is
    /// left out as malformed counts as absent.
    pub fn missing(&self, graph: &Graph) -> Option<Received> {
        let will_be_placed = |id: &EventId| {
            self.get(id).is_some_and(|arrival| !arrival.is_outlier)
                || graph.state_after(id).is_some()
        };
        let is_absent = |id: &&OwnedEventId| self.get(id).is_none() && graph.find(id).is_none();
        let (mut parents, mut outliers) = (BTreeSet::new(), BTreeSet::new());
        for Arrival { pdu, is_outlier, given_state, .. } in &self.arrivals {
            if !is_outlier && given_state.is_none() {
                parents.extend(pdu.fields.prev_events.iter().filter(|id| !will_be_placed(id)));
            }
            let needed = pdu.fields.auth_events.iter().chain(given_state.unwrap_or_default());
            outliers.extend(needed.filter(is_absent));
        }
        (!parents.is_empty() || !outliers.is_empty()).then(|| Received::Missing {
            outliers: outliers.into_iter().cloned().collect(),
            parents: parents.into_iter().cloned().collect(),
            tips: graph.tip_ids(MAX_PARENTS),
            entry: graph.end_of_missing_history(),
        })
    }

    /// Each event after those that it references, and otherwise oldest first. A false given state
    /// can make a cycle, as can ids that are no hashes, and then there is no order.
    pub fn in_order(&self) -> Option<Vec<&Arrival<'r>>> {
        let mut awaited = vec![0_usize; self.arrivals.len()];
        let mut dependants = vec![Vec::new(); self.arrivals.len()];
        for (index, Arrival { pdu, given_state, .. }) in self.arrivals.iter().enumerate() {
            let needed = pdu.references().chain(given_state.unwrap_or_default());
            for earlier in needed.filter_map(|id| self.index.get(&**id)).filter(|at| **at != index)
            {
                awaited[index] += 1;
                dependants[*earlier].push(index);
            }
        }
        let rank = |index: usize| {
            let pdu = &self.arrivals[index].pdu;
            Reverse((pdu.fields.depth, pdu.fields.origin_server_ts, pdu.id(), index))
        };
        let mut ready: BinaryHeap<_> =
            (0..awaited.len()).filter(|index| awaited[*index] == 0).map(rank).collect();
        let mut order = Vec::with_capacity(awaited.len());
        while let Some(Reverse((.., index))) = ready.pop() {
            order.push(&self.arrivals[index]);
            for dependant in &dependants[index] {
                awaited[*dependant] -= 1;
                if awaited[*dependant] == 0 {
                    ready.push(rank(*dependant));
                }
            }
        }
        (order.len() == self.arrivals.len()).then_some(order)
    }
}
