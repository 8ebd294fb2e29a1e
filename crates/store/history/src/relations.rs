//! Pages of relations, threads and bundles. All are worked out from the index of relations when they are read.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
};

use halyard_model::{CommitNo, Cursor, Error, Event, Ignored, Json, Membership, Result};
use halyard_partition::{Rows, View};
use halyard_protocol::{
    Viewer,
    history::{Entry, Page, RECURSION_DEPTH, ReadRelations},
    relations::{Bundle, ReadBundles, ReadThreads, Thread, Threads},
    rooms::Draft,
};
use ruma::{EventId, OwnedEventId, RoomId};
use serde_json::Value;

use crate::{
    annotations::{ANNOTATION, is_duplicate},
    events::{self, Stored},
    state,
    timeline::{self, ANY_RELATION, Relation, THREAD},
};

/// Of each kind for one event, and of a room's replies for one page of its threads.
const MOST_SCANNED: usize = 10_000;
const MOST_REFERENCES: usize = 100;
const PAGE_BYTES: usize = 2 << 20;

/// Refuses a member's event whose relation the spec has servers refuse. Other servers' are taken as they come.
pub fn check_relation(rows: &Rows, room: &RoomId, draft: &Draft) -> Result<()> {
    let Draft { sender, kind, content, .. } = draft;
    let Some(Relation { rel_type, event_id }) = timeline::relation_in(content) else {
        return Ok(());
    };
    let is_child = |parent: Stored| timeline::relation(&parent.shown.event).is_some();
    let (code, message) = match &*rel_type {
        ANNOTATION if is_duplicate(rows, room, sender, kind, content) => {
            ("M_DUPLICATE_ANNOTATION", "You have already sent this reaction")
        }
        THREAD if events::find(rows, room, &event_id).is_some_and(is_child) => {
            ("M_UNKNOWN", "A thread cannot start at an event that relates to another")
        }
        _ => return Ok(()),
    };
    // The auth rules refuse an outsider, who must learn nothing here.
    match state::membership(rows, room, sender) {
        Some(Membership::Join) => Err(Error::refused(400, code, message)),
        _ => Ok(()),
    }
}

pub fn read_relations(view: &View, query: ReadRelations) -> Result<Page> {
    let range = [query.after, query.before].map(|cursor| timeline::place_of(view, cursor));
    // One more than the page holds shows whether there is another.
    let (mut nearest, wanted) = (BTreeMap::new(), query.limit as usize + 1);
    for parent in parents(view, &query) {
        let related = timeline::related(view, &query, &parent, range);
        match query.backwards {
            true => nearest.extend(related.rev().take(wanted)),
            false => nearest.extend(related.take(wanted)),
        }
        while nearest.len() > wanted {
            _ = if query.backwards { nearest.pop_first() } else { nearest.pop_last() };
        }
    }
    Ok(timeline::page(view, &query.room, nearest.into_values(), query.backwards, query.limit))
}

/// The events whose children `query` asks for: its parent, and the newest of each further level.
fn parents(view: &View, query: &ReadRelations) -> HashSet<OwnedEventId> {
    let mut level = vec![query.parent.clone()];
    let mut all = HashSet::from_iter(level.clone());
    for _ in (1..RECURSION_DEPTH).filter(|_| query.recurses) {
        let ever = [Cursor::START, Cursor::end_of(view.horizon.position)];
        let ever = ever.map(|cursor| timeline::place_of(view, cursor));
        let below = level.iter().flat_map(|it| timeline::related(view, query, it, ever).rev());
        level = below.take(MOST_SCANNED).map(|(_, child)| child).collect();
        all.extend(level.iter().cloned());
    }
    all
}

pub fn read_threads(view: &View, query: ReadThreads) -> Result<Threads> {
    let (room, viewer) = (&query.room, query.reader.viewer());
    let relations = Relations { view, room, at: view.commit_at(query.at), viewer };
    let before = timeline::place_of(view, query.before.min(Cursor::end_of(query.at)));
    let (mut threads, mut newest, mut bytes) = (Threads::default(), HashMap::new(), 0);
    let mut last = None;
    for (scanned, (place, root)) in timeline::replies_before(view, room, before).enumerate() {
        let is_full = threads.roots.len() >= query.limit as usize || bytes >= PAGE_BYTES;
        if is_full || scanned == MOST_SCANNED {
            threads.next = last;
            break;
        }
        last =
            view.position_of(place.commit).map(|position| Cursor { position, index: place.index });
        let entry = || timeline::entry(view, room, events::find(view, room, &root)?);
        let find = || {
            // This spares a newcomer the replies of every thread that is hidden from them.
            entry().filter(|root| sees(view, room, viewer, root))?;
            Some(relations.of(&root, THREAD).next()?.cursor)
        };
        if last.is_some()
            && *newest.entry(root.clone()).or_insert_with(find) == last
            && let Some(root) = entry()
        {
            bytes += root.event.event.bytes();
            threads.roots.push(root);
        }
    }
    Ok(threads)
}

pub fn read_bundles(view: &View, query: ReadBundles) -> Result<Vec<(OwnedEventId, Bundle)>> {
    let (room, viewer) = (&query.room, query.reader.viewer());
    let relations = Relations { view, room, at: view.commit_at(query.at), viewer };
    let bundler = Bundler { relations, ignored: &query.ignored };
    let ids = query.events.iter().take_while(|_| view.has_time());
    let (mut bundles, mut bytes) = (Vec::new(), 0);
    for (id, bundle) in ids.filter_map(|id| Some((id.clone(), bundler.bundle(id)?))) {
        bytes += bundle.bytes();
        bundles.push((id, bundle));
        if query.most_bytes.get().is_some_and(|most| bytes >= *most) {
            break;
        }
    }
    Ok(bundles)
}

/// Without all that its sender could make large.
fn as_reference(mut entry: Entry) -> Entry {
    let event = Arc::make_mut(&mut entry.event.event);
    (event.kind, event.state_key, event.unsigned) = Default::default();
    (event.content, entry.event.audience.exceptions) = (Json::empty_object(), Default::default());
    entry
}

fn sees(view: &View, room: &RoomId, viewer: Viewer, entry: &Entry) -> bool {
    let at = entry.cursor.position;
    let membership = || state::membership_at(view, room, viewer.user, view.commit_at(at));
    viewer.can_see(entry) || viewer.may_have_forgotten(at) && viewer.can_see_as(membership(), entry)
}

/// A room's relations up to commit `at`, as one user may see them.
struct Relations<'a> {
    view: &'a View,
    room: &'a RoomId,
    at: CommitNo,
    viewer: Viewer<'a>,
}

impl Relations<'_> {
    /// Newest first.
    fn of(&self, parent: &EventId, rel_type: &str) -> impl Iterator<Item = Entry> {
        let Self { view, room, at, viewer } = *self;
        timeline::children(view, room, parent, rel_type, at)
            .take(MOST_SCANNED)
            .take_while(|_| view.has_time())
            .filter_map(move |(_, id)| {
                timeline::entry(view, room, events::indexed(view, room, &id))
            })
            .filter(move |child| sees(view, room, viewer, child) && !viewer.finds_erased(child))
    }
}

struct Bundler<'a> {
    relations: Relations<'a>,
    ignored: &'a Ignored,
}

impl Bundler<'_> {
    fn bundle(&self, id: &EventId) -> Option<Bundle> {
        let Relations { view, room, at, .. } = self.relations;
        timeline::children(view, room, id, ANY_RELATION, at).next()?;
        let parent = events::find(view, room, id)?.shown.event;
        let mut references: Vec<_> =
            self.children(id, "m.reference").take(MOST_REFERENCES).map(as_reference).collect();
        references.reverse();
        let bundle = Bundle { thread: self.thread(&parent), edit: self.edit(&parent), references };
        (parent.state_key.is_none() && bundle != Bundle::default()).then_some(bundle)
    }

    /// Newest first.
    fn children(&self, parent: &EventId, rel_type: &str) -> impl Iterator<Item = Entry> {
        self.relations
            .of(parent, rel_type)
            .filter(|child| !self.ignored.contains(&child.event.event.sender))
    }

    fn thread(&self, root: &Event) -> Option<Thread> {
        // An event that relates to another cannot start a thread.
        if timeline::relation(root).is_some() {
            return None;
        }
        let is_own = |event: &Event| event.sender == self.relations.viewer.user;
        let mut replies = self.children(&root.id, THREAD);
        let latest = replies.next()?;
        let (mut count, mut participated) = (1, is_own(root) || is_own(&latest.event.event));
        for reply in replies {
            count += 1;
            participated |= is_own(&reply.event.event);
        }
        Some(Thread { latest_edit: self.edit(&latest.event.event), latest, count, participated })
    }

    fn edit(&self, original: &Event) -> Option<Entry> {
        let is_edit = timeline::relation(original).is_some_and(|it| it.rel_type == "m.replace");
        if is_edit || original.unsigned.redacted_because.is_some() {
            return None;
        }
        let is_valid = |edit: &Event| {
            let has_content =
                || edit.content.parse::<Value>().is_ok_and(|it| it["m.new_content"].is_object());
            (&edit.sender, &edit.kind, &edit.state_key) == (&original.sender, &original.kind, &None)
                && (edit.kind == "m.room.encrypted" || has_content())
        };
        self.children(&original.id, "m.replace")
            .filter(|edit| is_valid(&edit.event.event))
            .max_by_key(|edit| (edit.event.event.origin_server_ts, edit.event.event.id.clone()))
    }
}
