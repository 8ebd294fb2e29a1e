//! Gives an event that comes too late for sync its place in the timeline.
//!
//! Live events are listed in the order of their commits, and never move. Before each commit lies a
//! *gap*, which takes late events in the order of their [depth]. A parent that we lack leaves a
//! [*hole*](holes) just before its earliest child. One rule places every late event, whether it was
//! fetched, sent or hidden until now:
//!
//! > It goes before the earliest hole that is deeper than it and follows its parents, and before
//! > its known descendants.
//!
//! An ancestor is less deep than its descendants, so a deeper hole may yet turn out to lead to the
//! event. Here `x` is fetched for `m`, before anything is known of `c`:
//!
//! ```text
//! depth    1    2    3    4       5        6    7
//!          a <- b <- c <- join <- leave <- m <- rejoin
//!               ^--- x <-------------------'
//! listed   a b x (c) join leave m rejoin
//! ```
//!
//! Two things follow. Parents precede children, in whatever order pages of history arrive. And
//! history is only ever added before a hole, so a reader who has each hole filled before passing
//! it misses nothing.
//!
//! The holes that a commit leaves count for its own late events too. Those include any news of it that
//! such a hole may lead to, since nothing can be listed inside a commit.
//!
//! Depth is only its author's word. Where it disagrees with an event's listed parents or children,
//! they decide. An event that no hole or descendant claims stays with the commit that brought it.
//!
//! A place also says who may read shared history: whoever was joined there or later. So no depth can
//! put an event before a member event of our users that its own state has.
//!
//! That says nothing of a branch that never had them, so an event's own [date](dates) bounds its place too.
//!
//! [depth]: https://spec.matrix.org/v1.16/server-server-api/#pdus

mod dates;
pub mod former_members;
pub mod holes;
pub mod migration;
pub mod passing;
pub mod readers;
mod slot;

use std::collections::{HashMap, HashSet};

use halyard_model::{CommitNo, Event, GapChanges, LateEvent, MissingEvent, Tally, TimelineEvent};
use halyard_partition::{Rows, THIS_COMMIT, Txn};
use halyard_protocol::rooms::Moment;
use ruma::{EventId, OwnedEventId, RoomId, ServerName};

use self::{dates::Dates, readers::Rebase, slot::Slot};
use crate::{
    events::{self, Place, Stored},
    purging, timeline,
};

type Slots<'a> = HashMap<&'a OwnedEventId, Slot>;

pub struct Filed {
    /// The late events whose place is purged.
    pub dropped: Vec<OwnedEventId>,
    /// A client may have [read past](passing) the place of one.
    pub is_behind_readers: bool,
}

/// Moves the late events of `timeline` into earlier gaps, and records what is still missing.
pub fn file(
    txn: &mut Txn,
    server_name: &ServerName,
    room: &RoomId,
    timeline: &mut Vec<TimelineEvent>,
    GapChanges { late, missing, found, is_join, purged_ms }: GapChanges,
) -> Filed {
    let floor = (!late.is_empty()).then(|| purging::floor(txn, room)).flatten();
    let mut dropped = Vec::new();
    let slots = choose_slots(txn, server_name, room, timeline, &late, &missing, purged_ms);
    let is_behind_readers =
        !late.is_empty() && passing::is_behind_readers(txn, room, timeline, &missing, &slots);
    for id in found.iter().chain(late.iter().map(|event| &event.id)) {
        if holes::close(txn, room, id).is_some() {
            passing::forget(txn, room, id);
        }
    }
    let mut rebases = HashMap::<CommitNo, Rebase>::new();
    let has_slot =
        |shown: &mut TimelineEvent| shown.backfill && slots.contains_key(&shown.event.id);
    for mut shown in timeline.extract_if(.., has_slot) {
        let slot = slots[&shown.event.id];
        if floor.is_some_and(|floor| floor.covers(slot.commit, slot.start)) {
            if !events::is_stored(txn, room, &shown.event.id) {
                dropped.push(shown.event.id.clone());
            }
            continue;
        }
        let rebase = rebases.entry(slot.commit);
        let rebase = rebase.or_insert_with(|| Rebase::onto(txn, server_name, room, slot.commit));
        shown.audience = rebase.apply(shown.audience);
        if listing(txn, room, &shown.event.id).is_none() {
            holes::forget_bound(txn, room, &shown.event.id);
            list(txn, room, slot, shown);
        }
    }
    for (event, slot) in late.iter().filter_map(|it| Some((it, *slots.get(&it.id)?))) {
        holes::bound_unlisted(txn, room, &event.parents, slot);
    }
    let this_gap = (!timeline.is_empty()).then_some(Slot::end_of_gap(THIS_COMMIT));
    let written_ms = live(timeline).map(|event| event.origin_server_ts).max().unwrap_or(0);
    for MissingEvent { id, cited_by, depth } in missing {
        if let Some(slot) = slots.get(&cited_by).copied().or(this_gap) {
            holes::open(txn, room, &id, slot, depth);
            if slot.commit == THIS_COMMIT && !is_join {
                holes::date_this_gap(txn, room, written_ms);
            }
        }
    }
    Filed { dropped, is_behind_readers }
}

/// The rule. A hidden event gets a slot too, so that its parents and children are kept apart.
fn choose_slots<'a>(
    rows: &Rows,
    server_name: &ServerName,
    room: &RoomId,
    timeline: &[TimelineEvent],
    late: &'a [LateEvent],
    missing: &[MissingEvent],
    purged_ms: Option<u64>,
) -> Slots<'a> {
    if late.is_empty() {
        return Slots::new();
    }
    let live = HashSet::from_iter(live(timeline).map(|event| &event.id));
    let floors = floors(rows, room, &live, late);
    let memberships = after_memberships(rows, room, late);
    let (mut open, written) = (holes::deepest_of_each_gap(rows, room), written_ms(late));
    let mut dates = Dates::new(rows, server_name, room, purged_ms);
    let depth = missing.iter().filter(|it| live.contains(&it.cited_by)).map(|it| it.depth).max();
    let depth = depth.map(Moment::above_ancestors);
    let (slot, seen_ms) = (Slot::end_of_gap(THIS_COMMIT), u64::MAX);
    open.extend(depth.map(|depth| holes::Deepest { slot, depth, seen_ms }));
    let (mut slots, mut earliest_children) = (Slots::new(), Slots::new());
    for event in late.iter().rev() {
        let descendant = event.descendant.as_ref().and_then(|id| listing(rows, room, id));
        // A state may be a mere claim, which a descendant that came live refutes.
        let is_credible =
            |slot: &Slot| descendant.is_none_or(|it| it.index < 0 || *slot <= Slot::before(it));
        let earliest = memberships.get(&event.id).copied().filter(is_credible);
        let written_ms = written[&event.id];
        let moment = Moment { depth: event.depth, origin_server_ts: written_ms };
        let before_descendants = [
            descendant.map(Slot::before),
            holes::bound_of(rows, room, &event.id),
            earliest_children.get(&event.id).copied(),
        ];
        let from = |earliest: Option<Slot>, dates: &mut Dates| {
            let floor = floors.get(&event.id).copied().max(earliest);
            let known = before_descendants.into_iter().flatten();
            let known = known.filter(|slot| Some(*slot) >= earliest).min();
            let last_gap = known.map_or(THIS_COMMIT, |slot| slot.commit);
            let hole = open.iter().find(|holes::Deepest { slot, depth, seen_ms }| {
                *depth > event.depth
                    && !slot.is_dated_before(moment)
                    && *seen_ms >= written_ms
                    && Some(*slot) > floor
                    && (slot.commit >= last_gap || dates.allow_guess(slot.commit, written_ms))
            });
            let ceiling = known.into_iter().chain(hole.map(|hole| hole.slot)).min()?;
            Some(Slot::between(floor, ceiling, moment))
        };
        let slot =
            from(earliest, &mut dates).and_then(|slot| match dates.spare(slot, written_ms) {
                Some(unpurged) => from(earliest.max(Some(unpurged)), &mut dates),
                None => Some(slot),
            });
        let Some(slot) = slot else { continue };
        slots.insert(&event.id, slot);
        for parent in &event.parents {
            let earliest = earliest_children.entry(parent).or_insert(slot);
            *earliest = slot.min(*earliest);
        }
    }
    slots
}

fn live(timeline: &[TimelineEvent]) -> impl Iterator<Item = &Event> {
    timeline.iter().filter(|shown| !shown.backfill).map(|shown| &*shown.event)
}

/// When each late event was written: no earlier than its ancestors, so a backdated one takes none along.
fn written_ms(late: &[LateEvent]) -> HashMap<&OwnedEventId, u64> {
    let mut dates = HashMap::new();
    for event in late {
        let inherited = event.parents.iter().filter_map(|id| dates.get(id).copied());
        dates.insert(&event.id, inherited.fold(event.written_ms, u64::max));
    }
    dates
}

/// For each late event with a listed ancestor, the first slot that follows them all.
fn floors<'a>(
    rows: &Rows,
    room: &RoomId,
    live: &HashSet<&OwnedEventId>,
    late: &'a [LateEvent],
) -> Slots<'a> {
    let mut floors = Slots::new();
    for event in late {
        let after = |parent: &OwnedEventId| match live.contains(parent) {
            true => Some(Slot::end_of_gap(THIS_COMMIT)),
            false => {
                floors.get(parent).copied().or_else(|| listing(rows, room, parent).map(Slot::after))
            }
        };
        if let Some(floor) = event.parents.iter().filter_map(after).max() {
            floors.insert(&event.id, floor);
        }
    }
    floors
}

/// For each late event, the start of the first gap that no member event of its state follows.
fn after_memberships<'a>(rows: &Rows, room: &RoomId, late: &'a [LateEvent]) -> Slots<'a> {
    let mut slots = Slots::new();
    for event in late {
        let own = event.memberships.iter().filter_map(|id| events::find(rows, room, id));
        let own = own.map(|member| match member.in_timeline && member.place.index >= 0 {
            true => Slot::after(member.place),
            false => Slot::start_of_gap(member.place.commit),
        });
        let inherited = event.parents.iter().filter_map(|id| slots.get(id).copied());
        if let Some(slot) = own.chain(inherited).max() {
            slots.insert(&event.id, slot);
        }
    }
    slots
}

fn listing(rows: &Rows, room: &RoomId, id: &EventId) -> Option<Place> {
    Some(events::find(rows, room, id).filter(|known| known.in_timeline)?.place)
}

/// Lists an event after those that its slot holds already.
fn list(txn: &mut Txn, room: &RoomId, mut slot: Slot, shown: TimelineEvent) {
    let index = loop {
        let last = timeline::last_run_in(txn, room, slot.commit, slot.indexes());
        let next = last.map_or(slot.indexes().start, |last| last + 1);
        if slot.indexes().contains(&next) {
            break next;
        }
        slot = slot.next();
    };
    let (place, tally) = (Place { commit: slot.commit, index }, Tally::default());
    timeline::extend(
        txn,
        room,
        vec![Stored { shown, place, in_timeline: true, gap: false, tally }],
    );
}
