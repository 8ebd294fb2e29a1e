//! Renders an [`Update`] as a `/v3/sync` response, in the dialect that the client asked for.

use std::sync::Arc;

use halyard_model::{
    AccountData, Count, Cursor, Frontier, Json, KeyCounts, Membership, Receipt, Sticky,
};
use ruma::{OwnedEventId, RoomId};
use serde::Serialize;
use serde_json::{Value, value::RawValue};

use crate::{
    Body, Contents, DeviceLists, Few, Filter, Joined, Merged, PageToken, Placed, Preview, Question,
    Reading, RoomUpdate, Section, Several, Shown, Since, SyncToken, Talk, Tokens, Update, Viewer,
    body::Writer, event::write_stripped, json::JsonText, list::Item, sticky,
};

/// Room for an ordinary message and its sender.
pub(crate) const ROOM_BYTES: usize = 3800;

/// Under which names the client asked for `state_after`. With neither, it gets `state`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Dialect {
    /// `use_state_after`
    pub stable: bool,
    /// `org.matrix.msc4222.use_state_after`
    pub unstable: bool,
}

impl Dialect {
    /// The client applies `state` and then the timeline's state events.
    pub fn trusts_timeline(self) -> bool {
        self == Self::default()
    }
}

pub struct Response<'a> {
    pub question: &'a Question<'a>,
    pub dialect: Dialect,
    pub tokens: &'a Tokens,
    pub frontier: &'a Frontier,
    pub next_batch: SyncToken,
    pub key_counts: &'a KeyCounts,
    /// Whole events, with commas between them.
    pub presence: &'a [u8],
}

impl Response<'_> {
    /// Its rooms are either those of `update` or those of `talk`.
    pub fn render(&self, mut update: Update, talk: &[Talk], accepts_gzip: bool) -> Body {
        let mut out = Writer::with_capacity(256 + ROOM_BYTES * (update.rooms.len() + talk.len()));
        out.object(|out| {
            out.field("next_batch").quoted(|out| self.tokens.write_sync(out, &self.next_batch));
            mark_reset(out, self.question);
            if !update.rooms.is_empty() {
                out.field("rooms").object(|out| self.rooms(out, &mut update.rooms));
            } else if !talk.is_empty() {
                let rooms = |out: &mut Writer| talk.iter().for_each(|room| self.talk(out, room));
                out.field("rooms").object(|out| out.field("join").object(rooms));
            }
            account_data(out, &update.account_data);
            if !self.presence.is_empty() {
                events(out, "presence", |out| out.raw(self.presence));
            }
            if !update.to_device.is_empty() {
                events(out, "to_device", |out| {
                    update.to_device.iter().for_each(|event| out.element().raw(event.as_str()));
                });
            }
            device_lists(out, &update.device_lists);
            key_counts(out, self.key_counts);
        });
        out.finish_for(self.question, self.next_batch.era, accepts_gzip)
    }

    fn rooms(&self, out: &mut Writer, rooms: &mut [RoomUpdate]) {
        let name = |room: &RoomUpdate| match room.section {
            Section::Join(..) => "join",
            Section::Invite(_) => "invite",
            Section::Knock(_) => "knock",
            Section::Leave(_) => "leave",
        };
        rooms.sort_by_key(name);
        for rooms in rooms.chunk_by_mut(|a, b| name(a) == name(b)) {
            out.field(name(&rooms[0])).object(|out| {
                for RoomUpdate { id, memberships, section } in rooms {
                    let viewer = Viewer { user: self.question.user, memberships };
                    out.key(id.as_str()).object(|out| match section {
                        Section::Join(contents, extras) => {
                            self.contents(out, id, viewer, contents);
                            joined(out, extras, self.question.filter.ephemeral.limit);
                        }
                        Section::Invite(preview) => {
                            events(out, "invite_state", |out| stripped(out, self.question, preview))
                        }
                        Section::Knock(preview) => {
                            events(out, "knock_state", |out| stripped(out, self.question, preview))
                        }
                        Section::Leave(contents) => self.contents(out, id, viewer, contents),
                    });
                    out.break_if_long();
                }
            });
        }
    }

    /// A client without `state_after` applies `state` and then the timeline's state events, so
    /// those that would leave it with a wrong value are kept out of its timeline.
    fn contents(&self, out: &mut Writer, room: &RoomId, viewer: Viewer, contents: &mut Contents) {
        let Contents {
            timeline,
            state,
            unread,
            superseded,
            state_at_start,
            account_data: data,
            sticky,
        } = contents;
        let trusts_timeline = self.dialect.trusts_timeline();
        let shown = (timeline.events.iter().zip(superseded.iter()))
            .filter(|(_, superseded)| !(trusts_timeline && **superseded))
            .map(|(placed, _)| placed);
        self.timeline(
            out,
            room,
            viewer,
            shown.clone().map(|placed| &**placed),
            timeline.limited,
            timeline.end,
        );
        if trusts_timeline {
            for event in shown.map(|placed| &placed.shown.event) {
                event.state_key.iter().for_each(|key| state.remove((&event.kind, key)));
            }
            state.extend(state_at_start.iter().cloned());
        }
        self.under_each_name(out, |out| {
            self.state(out, room, state);
            unread.iter().for_each(|unread| out.leave_gap((**unread).clone()));
        });
        account_data(out, data);
        for name in Sticky::NAMES.into_iter().filter(|_| !sticky.is_empty()) {
            sticky::write(out.field(name), self.question, room, sticky);
        }
    }

    fn talk(&self, out: &mut Writer, talk: &Talk) {
        let Talk { id, unread, .. } = *talk;
        out.key(id.as_str()).object(|out| {
            let end = PageToken::after(Cursor::end_of(self.question.upto));
            self.timeline(
                out,
                id,
                self.question.staying(),
                talk.events.iter().copied(),
                false,
                end,
            );
            self.under_each_name(out, |out| {
                out.array(|out| {
                    talk.senders.iter().for_each(|it| self.event(out.element(), id, it, None))
                });
            });
            let threads = unread.threads.iter().map(|(root, thread)| (root, thread.count));
            match talk.terms.by_thread {
                true => counts(out, unread.main.count, threads),
                false => counts(out, unread.total(), threads.take(0)),
            }
            ephemeral(out, talk.typing.as_deref(), talk.receipts.iter().copied(), usize::MAX);
        });
    }

    /// Paging starts at `end` if there are no events.
    fn timeline<'e>(
        &self,
        out: &mut Writer,
        room: &RoomId,
        viewer: Viewer,
        events: impl Iterator<Item = &'e Placed>,
        limited: bool,
        end: PageToken,
    ) {
        let mut events = events.peekable();
        let start = events.peek().map_or(end, |first| PageToken::before(first.entry.cursor));
        out.field("timeline").object(|out| {
            out.field("events").array(|out| {
                for Placed { entry, shown } in events {
                    self.event(out.element(), room, shown, viewer.membership_after(entry));
                }
            });
            out.field("limited").value(&limited);
            out.field("prev_batch").quoted(|out| self.tokens.write_page(out, start, self.frontier));
        });
    }

    /// `state` writes an array of events.
    fn under_each_name(&self, out: &mut Writer, state: impl Fn(&mut Writer)) {
        let names = [
            ("state", self.dialect.trusts_timeline()),
            ("state_after", self.dialect.stable),
            ("org.matrix.msc4222.state_after", self.dialect.unstable),
        ];
        for (name, _) in names.into_iter().filter(|(_, asked)| *asked) {
            out.field(name).object(|out| state(out.field("events")));
        }
    }

    fn state(&self, out: &mut Writer, room: &RoomId, state: &Merged<Arc<Shown>>) {
        let filter = self.question.filter;
        let shared =
            |out: &mut Vec<u8>, shown: &Arc<Shown>, style| match style == filter.styles().whole {
                true => Shown::write(shown, out, filter.wants_room_ids().then_some(room), None),
                false => write_filtered(out, filter, room, shown, None),
            };
        let alone = |out: &mut Writer, shown: &Arc<Shown>| self.event(out, room, shown, None);
        state.write_in(out, filter.styles(), shared, alone);
    }

    /// `membership` is the user's after the event, if that is known.
    fn event(
        &self,
        out: &mut Writer,
        room: &RoomId,
        shown: &Shown,
        membership: Option<Membership>,
    ) {
        let reading = self.question.reading(out, &shown.event).by(membership);
        match self.question.filter {
            filter if filter.keeps_events_whole() => shown.share(out, reading),
            filter => write_filtered(out.text(), filter, room, shown, Some(reading)),
        }
    }
}

pub(crate) fn write_filtered(
    out: &mut Vec<u8>,
    filter: &Filter,
    room: &RoomId,
    shown: &Shown,
    reading: Option<Reading>,
) {
    let start = out.len();
    shown.write(out, filter.wants_room_ids().then_some(room), reading);
    // One that is nested too deeply stays whole. The spec allows more fields than asked for.
    if !filter.keeps_events_whole()
        && let Ok(event) = serde_json::from_slice::<Value>(&out[start..])
    {
        out.truncate(start);
        out.value(&filter.project(event));
    }
}

pub(crate) fn mark_reset(out: &mut Writer, question: &Question) {
    if question.since == Since::LostEpoch {
        out.field("org.halyard.reset").raw("true");
    }
}

pub(crate) fn device_lists(out: &mut Writer, lists: &DeviceLists) {
    if !lists.changed.is_empty() || !lists.left.is_empty() {
        out.field("device_lists").object(|out| {
            lists.changed.write(out.field("changed"), |out, user| user.write(out.text()));
            lists.left.write(out.field("left"), |out, user| user.write(out.text()));
        });
    }
}

pub(crate) fn key_counts(out: &mut Writer, KeyCounts { one_time, unused_fallback }: &KeyCounts) {
    out.field("device_one_time_keys_count").object(|out| {
        one_time.iter().for_each(|(algorithm, count)| out.key(algorithm).value(count));
        // Some clients take a missing count for "unchanged", and would never upload more.
        if !one_time.contains_key("signed_curve25519") {
            out.field("signed_curve25519").raw("0");
        }
    });
    out.field("device_unused_fallback_key_types").value(unused_fallback);
}

fn events(out: &mut Writer, name: &'static str, elements: impl FnOnce(&mut Writer)) {
    out.field(name).object(|out| out.field("events").array(elements));
}

pub(crate) fn typed(out: &mut Writer, kind: &str, content: impl FnOnce(&mut Writer)) {
    out.object(|out| {
        out.field("type").value(kind);
        content(out.field("content"));
    });
}

fn account_data(out: &mut Writer, data: &[AccountData]) {
    if !data.is_empty() {
        events(out, "account_data", |out| {
            for data in data {
                typed(out.element(), &data.kind, |out| out.raw(data.content.as_str()));
                out.break_if_long();
            }
        });
    }
}

pub(crate) fn stripped(out: &mut Writer, question: &Question, preview: &Preview) {
    let brought = preview.own_member.event.unsigned.stripped_state();
    let brought: Option<Vec<&RawValue>> = brought.map(Json::parse).and_then(Result::ok);
    brought.iter().flatten().for_each(|event| out.element().raw(event.get()));
    preview.state.iter().for_each(|shown| write_stripped(out.element().text(), &shown.event));
    let own = &preview.own_member;
    let reading = question.reading(out, &own.event).by(own.event.membership);
    own.share(out.element(), reading);
}

/// `limit` is the most ephemeral events.
fn joined(out: &mut Writer, joined: &Joined, limit: usize) {
    if let Some(summary) = &joined.summary {
        out.field("summary").object(|out| {
            out.field("m.joined_member_count").value(&summary.joined);
            out.field("m.invited_member_count").value(&summary.invited);
            if let Some(heroes) = &summary.heroes {
                out.field("m.heroes").array(|out| {
                    heroes.iter().for_each(|hero| out.element().value(hero.key().1));
                });
            }
        });
    }
    let threads = joined.unread_threads.iter().map(|(root, count)| (root, *count));
    counts(out, joined.unread, threads);
    ephemeral(out, joined.typing.as_deref(), joined.receipts.iter(), limit);
}

fn counts<'a>(
    out: &mut Writer,
    unread: Count,
    threads: impl ExactSizeIterator<Item = (&'a OwnedEventId, Count)>,
) {
    count(out.field("unread_notifications"), unread);
    if threads.len() > 0 {
        out.field("unread_thread_notifications").object(|out| {
            threads.for_each(|(root, unread)| count(out.key(root.as_str()), unread));
        });
    }
}

/// `limit` is the most events.
fn ephemeral<'a>(
    out: &mut Writer,
    typing: Option<&[impl Serialize]>,
    read: impl ExactSizeIterator<Item = &'a Receipt>,
    limit: usize,
) {
    if typing.is_none() && read.len() == 0 {
        return;
    }
    events(out, "ephemeral", |out| {
        typing.iter().for_each(|users| typed(out.element(), "m.typing", |out| typists(out, users)));
        let most = limit.saturating_sub(typing.is_some().into());
        for set in receipt_sets(read).iter().take(most).rev() {
            typed(out.element(), "m.receipt", |out| receipts(out, set));
        }
    });
}

pub(crate) fn typists(out: &mut Writer, users: &[impl Serialize]) {
    out.object(|out| out.field("user_ids").value(users));
}

fn count(out: &mut Writer, count: Count) {
    out.object(|out| count_fields(out, count));
}

pub(crate) fn count_fields(out: &mut Writer, count: Count) {
    out.field("notification_count").value(&count.notifications);
    out.field("highlight_count").value(&count.highlights);
}

/// The newest receipts, as the contents of `m.receipt` events. Each has one place for a user at an
/// event, and the first has the receipts that say the most.
pub(crate) fn receipt_sets<'a>(
    oldest_first: impl Iterator<Item = &'a Receipt>,
) -> Few<Several<&'a Receipt>> {
    let mut latest = Several::from_iter(oldest_first);
    latest.reverse();
    latest.sort_by_key(|one| (&one.user, one.private, &one.thread));
    latest.dedup_by_key(|&mut one| (&one.user, one.private, &one.thread));
    let scope = |one: &Receipt| one.thread.as_ref().map(|thread| thread != "main");
    latest.sort_by_key(|one| (&one.event, one.private, &one.user, scope(one)));
    let mut sets = Few::new();
    for alike in
        latest.chunk_by(|a, b| (&a.event, a.private, &a.user) == (&b.event, b.private, &b.user))
    {
        // An unthreaded receipt covers every thread.
        let count = if alike[0].thread.is_none() { 1 } else { alike.len() };
        sets.resize(sets.len().max(count), Several::new());
        sets.iter_mut().zip(&alike[..count]).for_each(|(set, receipt)| set.push(*receipt));
    }
    sets
}

pub(crate) fn receipts(out: &mut Writer, set: &[&Receipt]) {
    let by_user = |out: &mut Writer, receipts: &[&Receipt]| {
        for receipt in receipts {
            out.key(receipt.user.as_str()).object(|out| {
                out.field("ts").value(&receipt.ts);
                receipt.thread.iter().for_each(|thread| out.field("thread_id").value(thread));
            });
        }
    };
    out.object(|out| {
        for at_event in set.chunk_by(|a, b| a.event == b.event) {
            out.key(at_event[0].event.as_str()).object(|out| {
                for of_kind in at_event.chunk_by(|a, b| a.private == b.private) {
                    let kind = if of_kind[0].private { "m.read.private" } else { "m.read" };
                    out.field(kind).object(|out| by_user(out, of_kind));
                }
            });
        }
    });
}
