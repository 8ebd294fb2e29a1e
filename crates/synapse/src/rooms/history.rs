//! Goes through a room's new events in the order in which Synapse lists them, and gives each its state.
//!
//! Nearly always that is the state after a parent, which the ids of their state groups show. Only at
//! a merge or a gap are the groups read. An event that another needs before its turn, as an auth
//! event or as state, goes ahead as an outlier.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use halyard_protocol::moving::{Fate, RoomStep, StateBefore};
use itertools::Itertools;
use ruma::OwnedEventId;

use super::{
    Common, Place, Room,
    batches::Batches,
    cut,
    event::{self, Event},
    purged::EXPIRING,
};
use crate::{
    Pass,
    database::Parameter::{self, Number},
    target::NewNotes,
};

const EVENTS_A_PAGE: usize = 500;
/// More are forgotten, and read again if they are cited.
const MOST_REMEMBERED: usize = 20_000;
const PLACES: &str = "SELECT stream_ordering, topological_ordering FROM events
    WHERE room_id = $1 AND stream_ordering BETWEEN $2 AND $3 ORDER BY stream_ordering LIMIT 20000";

pub struct History<'a> {
    pass: &'a Pass,
    common: &'a Common,
    room: &'a Room,
    /// Of the new events, in order.
    places: Vec<Place>,
    /// By its place, where in the stream Synapse backfilled an event that the room has as an outlier.
    backfilled: HashMap<Place, i64>,
    /// How many of them have been read.
    read: usize,
    /// Some of the events that the room has got, each with its state group unless it is an outlier there.
    held: HashMap<OwnedEventId, Option<i64>>,
    /// Events that were cited, and that the room has not got.
    ahead: HashMap<OwnedEventId, Event>,
    /// Those that were cited on this page, and that Synapse lacks too.
    absent: HashSet<OwnedEventId>,
    last_placed: Option<(OwnedEventId, i64)>,
    batches: Batches<'a>,
    /// Some could not be read.
    pub lacks_events: bool,
}

impl<'a> History<'a> {
    pub async fn open(pass: &'a Pass, common: &'a Common, room: &'a Room) -> Result<Self> {
        let (lowest, highest) = room.span.clone().into_inner();
        let (mut places, mut spans) = (Vec::new(), vec![(lowest, highest)]);
        let mut backfilled = HashMap::new();
        if let Some(held) = room.span_held() {
            for &(at, place) in room.former_outliers.iter().filter(|it| !held.contains(&it.0)) {
                places.push(place);
                backfilled.extend((at < 0).then_some((place, at)));
            }
            spans = vec![(lowest, held.start() - 1), (held.end() + 1, highest)];
        }
        for (mut from, to) in spans {
            while from <= to {
                let span = [Parameter::text(&room.id), Number(from), Number(to)];
                let page: Vec<(i64, i64)> = pass.database.rows(PLACES, &span).await?;
                from = page.last().map_or(to, |last| last.0) + 1;
                places.extend(page.into_iter().map(|(ordering, depth)| (depth, ordering)));
            }
        }
        places.sort_unstable();
        places.dedup();
        let batches = Batches::new(&pass.settings.server_name);
        let (held, ahead, absent) = Default::default();
        Ok(Self {
            pass,
            common,
            room,
            places,
            backfilled,
            read: 0,
            held,
            ahead,
            absent,
            last_placed: None,
            batches,
            lacks_events: false,
        })
    }

    pub fn has_ended(&self) -> bool {
        self.read == self.places.len()
    }

    pub async fn next_page(&mut self) -> Result<Vec<(RoomStep, NewNotes)>> {
        let page =
            Vec::from_iter(self.places[self.read..].iter().take(EVENTS_A_PAGE).map(|it| it.1));
        let count = page.len();
        let mut events =
            event::read(self.pass, self.room, "stream_ordering", Parameter::Numbers(page)).await?;
        self.lacks_events |= events.len() < count;
        self.pass.report.brought("events", events.len());
        events.sort_unstable_by_key(|event| event.place);
        let here = HashSet::<_>::from_iter(events.iter().map(Event::id));
        let cited =
            events.iter().flat_map(|it| it.fields.prev_events.iter().chain(&it.fields.auth_events));
        let cited = self.unknown(cited.filter(|id| !here.contains(id)));
        self.look_up(cited).await?;
        let expiring =
            events.iter().filter(|it| self.pass.settings.messages_expire && it.destroys_itself());
        let mut notes =
            Vec::from_iter(expiring.map(|it| (format!("{EXPIRING}{}", it.id()), Some(1))));
        for mut event in events {
            event.ordering = self.backfilled.get(&event.place).copied().unwrap_or(event.ordering);
            self.add(event).await?;
        }
        self.read += count;
        self.ahead.clear();
        self.absent.clear();
        if self.held.len() > MOST_REMEMBERED {
            self.held.clear();
        }
        let step = |events| {
            notes.push((cut::NOTE.into(), None));
            (RoomStep::Events(self.room.version.clone(), events), std::mem::take(&mut notes))
        };
        Ok(self.batches.take().into_iter().map(step).collect())
    }

    async fn add(&mut self, event: Event) -> Result<()> {
        if event.fate == Fate::OutOfBand {
            self.batches.add(&event, None, false);
            return Ok(());
        }
        self.ahead.remove(event.id());
        self.send_ahead(&event.fields.auth_events).await?;
        let placed = |id: &OwnedEventId| Some((id.clone(), (*self.held.get(id)?)?));
        let parents = Vec::from_iter(event.fields.prev_events.iter().filter_map(placed));
        let follows_gap = parents.len() < event.fields.prev_events.len();
        let mut state = None;
        if let Some(group) = event.group {
            state = Some(self.state_before(&event, group, parents).await?);
            self.last_placed = Some((event.id().clone(), group));
        }
        self.batches.add(&event, state, follows_gap);
        self.held.insert(event.signed.id, event.group);
        Ok(())
    }

    async fn state_before(
        &mut self,
        event: &Event,
        group: i64,
        mut near: Vec<(OwnedEventId, i64)>,
    ) -> Result<StateBefore> {
        near.extend(self.last_placed.take());
        let is_before = |(_, group): &(_, i64)| Some(*group) == event.group_before;
        let (base, from) = near.into_iter().find_or_first(is_before).unzip();
        if from.is_some() && from == event.group_before {
            return Ok(StateBefore { base, changes: Vec::new() });
        }
        let mut changes = self.common.state_groups.changes(self.pass, from, group).await?;
        if let Some(key) = event.key() {
            changes.remove(&key);
            // Unlike the rest, it may have been purged.
            self.send_ahead(event.replaces.as_slice()).await?;
            changes.insert(key, event.replaces.clone().filter(|id| self.held.contains_key(id)));
        }
        let needed = Vec::from_iter(changes.values().flatten().cloned());
        self.send_ahead(&needed).await?;
        for lacking in needed.iter().filter(|id| !self.held.contains_key(*id)) {
            self.pass
                .report
                .damaged(&self.room.id, format!("its state had {lacking}, which cannot be read"));
        }
        Ok(StateBefore { base, changes: changes.into_iter().collect() })
    }

    fn unknown<'i>(&self, ids: impl IntoIterator<Item = &'i OwnedEventId>) -> Vec<OwnedEventId> {
        let is_known = |id| {
            self.held.contains_key(id) || self.ahead.contains_key(id) || self.absent.contains(id)
        };
        ids.into_iter().filter(|id| !is_known(*id)).unique().cloned().collect()
    }

    /// Sorts these events into `held`, `ahead` and `absent`, and the auth chains of those ahead too.
    async fn look_up(&mut self, mut ids: Vec<OwnedEventId>) -> Result<()> {
        while !ids.is_empty() {
            let some = self.unknown(&ids.split_off(ids.len().saturating_sub(EVENTS_A_PAGE)));
            if some.is_empty() {
                continue;
            }
            // PostgreSQL refuses such text, so no event has it.
            let named = Parameter::texts(some.iter().filter(|id| !id.as_str().contains('\0')));
            self.absent.extend(some);
            for event in event::read(self.pass, self.room, "event_id", named).await? {
                self.absent.remove(event.id());
                let was_held =
                    self.room.span_held().is_some_and(|span| span.contains(&event.place.1));
                let has_had_turn =
                    self.places.binary_search(&event.place).map_or(was_held, |at| at < self.read);
                if event.fate != Fate::OutOfBand && (was_held || has_had_turn) {
                    self.held.insert(event.signed.id, event.group.filter(|_| has_had_turn));
                } else {
                    ids.extend(event.fields.auth_events.iter().cloned());
                    self.ahead.insert(event.id().clone(), event);
                }
            }
        }
        Ok(())
    }

    /// Sends those of these events that the room lacks as outliers, each after its auth events.
    async fn send_ahead(&mut self, ids: &[OwnedEventId]) -> Result<()> {
        if ids.iter().all(|id| self.held.contains_key(id)) {
            return Ok(());
        }
        self.look_up(self.unknown(ids)).await?;
        for id in ids {
            let mut path = Vec::from_iter(self.ahead.remove(id));
            while let Some(mut event) = path.pop() {
                if let Some(cited) =
                    event.fields.auth_events.iter().find_map(|id| self.ahead.remove(id))
                {
                    path.extend([event, cited]);
                    continue;
                }
                // Whatever cites it has been checked against it.
                if event.fate == Fate::OutOfBand {
                    event.fate = Fate::Accepted;
                }
                self.batches.add(&event, None, false);
                self.held.entry(event.signed.id).or_default();
            }
        }
        Ok(())
    }
}
