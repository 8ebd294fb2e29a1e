//! Writes a sliding sync response, in the dialect of its request.

use std::{collections::BTreeSet, sync::Arc};

use halyard_model::{AccountData, Cursor, Frontier, KeyCounts, Membership};
use halyard_protocol::history::bumps;
use ruma::{OwnedRoomId, OwnedUserId, RoomId};

use super::{Connection, Entry, Labels, ListSet, ListState, Request};
use crate::{
    Body, Contents, Few, Joined, PageToken, Placed, Question, RoomUpdate, Section, Several, Shown,
    SyncToken, Talk, Tokens, Update, Viewer,
    body::Writer,
    classic::{
        ROOM_BYTES, count_fields, device_lists, key_counts, mark_reset, receipt_sets, receipts,
        stripped, typed, typists,
    },
    event::write_stripped,
    json::JsonText,
    list::{Item, Style, Styles},
    sticky,
};

pub struct Answer<'a> {
    pub request: &'a Request,
    pub question: &'a Question<'a>,
    pub tokens: &'a Tokens,
    pub frontier: &'a Frontier,
    pub token: SyncToken,
    /// See [`Connection::began`].
    pub began: halyard_model::Position,
    /// See [`Connection::owes_removals`].
    pub owes_removals: bool,
    pub key_counts: &'a KeyCounts,
    /// Its account data is that of rooms too, sorted by room.
    pub update: Update<'a>,
    /// For each of the update's rooms.
    pub entries: Vec<Entry>,
    /// Rooms outside the update, in which the client shows typing that has ended.
    pub typing_ended: Vec<&'a RoomId>,
    pub placing: Placing,
}

/// Where rooms stand in the account and the connection, which only the stable dialect tells.
#[derive(Default)]
pub struct Placing {
    /// The lists of each room that has talk.
    pub of_talk: Few<ListSet>,
    /// Unless the client knows of each room in the answer whether it is a direct chat.
    pub labels: Option<Arc<Labels>>,
    /// Rooms whose labels may have changed. They have an entry even without other news.
    pub relabelled: Vec<(OwnedRoomId, Membership, ListSet)>,
    /// Even an `initial` room may have events that the connection has been sent.
    pub may_repeat: bool,
}

impl Answer<'_> {
    /// `lists` are in the request's order. Its rooms are either the update's or those of `talk`.
    pub fn render(&self, lists: &[ListState], talk: &[Talk], accepts_gzip: bool) -> Body {
        let mut out = Writer::with_capacity(512 + ROOM_BYTES * (self.entries.len() + talk.len()));
        out.object(|out| {
            self.request.txn_id.iter().for_each(|id| out.field("txn_id").value(id));
            out.field("lists").object(|out| {
                for (list, state) in self.request.lists.iter().zip(lists) {
                    out.key(&list.name).object(|out| out.field("count").value(&state.count));
                }
            });
            out.field("pos").quoted(|out| {
                Connection::write(
                    out,
                    self.tokens,
                    &self.token,
                    self.request,
                    lists,
                    (self.began, self.owes_removals),
                )
            });
            mark_reset(out, self.question);
            out.field("rooms").object(|out| {
                let rooms = self.update.rooms.iter().zip(&self.entries);
                let rooms = rooms.filter(|(_, entry)| !entry.is_empty);
                for (room, entry) in rooms.clone() {
                    out.key(room.id.as_str()).object(|out| self.room(out, room, entry));
                    out.break_if_long();
                }
                if !self.placing.relabelled.is_empty() {
                    self.relabelled(out, &rooms.map(|(room, _)| room.id).collect());
                }
                talk.iter().enumerate().for_each(|(place, room)| self.talk(out, room, place));
            });
            out.field("extensions").object(|out| self.extensions(out, talk));
        });
        out.finish_for(self.question, self.token.era, accepts_gzip)
    }

    fn is_stable(&self) -> bool {
        self.request.dialect.is_stable()
    }

    fn room(&self, out: &mut Writer, room: &RoomUpdate, entry: &Entry) {
        if entry.is_initial {
            out.field("initial").raw("true");
        }
        entry.bump.iter().for_each(|position| out.field("bump_stamp").value(&position.0));
        let name = entry.name.as_ref().map(|name| text(name, "name"));
        if let Some(name) = name.filter(|name| name.is_some() || self.is_stable()) {
            out.field("name").value(&name);
        }
        entry.avatar.iter().for_each(|avatar| out.field("avatar").value(&text(avatar, "url")));
        if self.is_stable() {
            // No membership would mean that it is unchanged.
            let membership = entry.membership.unwrap_or(Membership::Leave);
            let lists =
                Some(entry.lists).filter(|it| !entry.is_initial || *it != ListSet::default());
            self.standing(out, room.id, membership, lists);
        }
        let viewer = Viewer { user: self.question.user, memberships: room.memberships };
        match &room.section {
            Section::Join(contents, extras) => {
                self.contents(out, viewer, contents, entry);
                if !self.is_stable() {
                    count_fields(out, extras.unread);
                }
                summary(out, extras);
            }
            Section::Leave(contents) => {
                self.contents(out, viewer, contents, entry);
                if self.is_stable() && !entry.has_joined {
                    let own = contents.state.iter().filter(|own| !own.is_tombstone());
                    out.field("stripped_state").array(|out| {
                        own.for_each(|it| write_stripped(out.element().text(), &it.event))
                    });
                }
            }
            Section::Invite(preview) | Section::Knock(preview) => {
                let name = if self.is_stable() { "stripped_state" } else { "invite_state" };
                out.field(name).array(|out| stripped(out, self.question, preview));
            }
        }
    }

    fn standing(
        &self,
        out: &mut Writer,
        room: &RoomId,
        membership: Membership,
        lists: Option<ListSet>,
    ) {
        out.field("membership").value(&membership);
        if let Some(lists) = lists {
            let held = self.request.lists.iter().enumerate().filter(|(place, _)| lists.has(*place));
            out.field("lists")
                .array(|out| held.for_each(|(_, list)| out.element().value(&list.name)));
        }
        if let Some(labels) = &self.placing.labels {
            out.field("is_dm").value(&labels.is_direct(room));
        }
    }

    fn relabelled(&self, out: &mut Writer, written: &BTreeSet<&RoomId>) {
        for (id, membership, lists) in
            self.placing.relabelled.iter().filter(|(id, ..)| !written.contains(&**id))
        {
            out.key(id.as_str()).object(|out| self.standing(out, id, *membership, Some(*lists)));
            out.break_if_long();
        }
    }

    fn talk(&self, out: &mut Writer, talk: &Talk, place: usize) {
        let has_read = talk.receipts.iter().any(|receipt| receipt.user == self.question.user);
        if talk.events.is_empty() && (self.is_stable() || (talk.terms.receipts && !has_read)) {
            return;
        }
        out.key(talk.id.as_str()).object(|out| {
            if let Some(newest) = talk.events.iter().rfind(|placed| bumps(&placed.shown.event)) {
                out.field("bump_stamp").value(&newest.entry.cursor.position.0);
            }
            if self.is_stable() {
                self.standing(out, talk.id, Membership::Join, Some(self.placing.of_talk[place]));
            }
            out.field("required_state").array(|out| {
                talk.senders.iter().for_each(|it| self.event(out.element(), it, None))
            });
            let end = PageToken::after(Cursor::end_of(self.question.upto));
            self.timeline(out, self.question.staying(), talk.events.iter().copied(), false, end);
            if !self.is_stable() {
                count_fields(out, talk.unread.total());
            }
        });
    }

    fn contents(
        &self,
        out: &mut Writer,
        viewer: Viewer,
        Contents { timeline, state, unread, .. }: &Contents,
        entry: &Entry,
    ) {
        state.write_in(
            out.field("required_state"),
            Styles::of_sliding(self.request.dialect),
            |out, shown, style| match style == Style::STUBS && shown.is_tombstone() {
                true => stub(out, shown),
                false => Item::write(shown, out),
            },
            |out, shown| match self.is_stable() && shown.is_tombstone() {
                true => stub(out.text(), shown),
                false => self.event(out, shown, None),
            },
        );
        if let Some(mut unread) = unread.clone() {
            unread.settle(state);
            unread.has_stubs = self.is_stable();
            out.leave_gap(*unread);
        }
        let events = timeline.events.iter().map(|placed| &**placed);
        self.timeline(out, viewer, events, timeline.limited, timeline.end);
        if self.is_stable()
            && (!entry.is_initial || self.placing.may_repeat)
            && let Some(first) = timeline.events.first()
            && !self.question.is_news(first.entry.cursor.position)
        {
            out.field("expanded_timeline").raw("true");
        }
    }

    /// `membership` is the user's after the event, if that is known.
    fn event(&self, out: &mut Writer, shown: &Shown, membership: Option<Membership>) {
        let reading = self.question.reading(out, &shown.event).by(membership);
        shown.share(out, reading);
    }

    /// Paging starts at `end` if there are no events.
    fn timeline<'e>(
        &self,
        out: &mut Writer,
        viewer: Viewer,
        events: impl ExactSizeIterator<Item = &'e Placed> + Clone,
        limited: bool,
        end: PageToken,
    ) {
        if events.len() == 0 && !limited {
            return;
        }
        out.field("timeline").array(|out| {
            for Placed { entry, shown } in events.clone() {
                self.event(out.element(), shown, viewer.membership_after(entry));
            }
        });
        out.field("limited").value(&limited);
        let (cursors, since) = (events.map(|placed| placed.entry.cursor), self.question.since);
        let start = cursors.clone().next().map_or(end, PageToken::before);
        out.field("prev_batch").quoted(|out| self.tokens.write_page(out, start, self.frontier));
        let live = cursors.filter(|it| since.position().is_some_and(|last| it.position > last));
        out.field("num_live").value(&live.count());
    }

    fn extensions(&self, out: &mut Writer, talk: &[Talk]) {
        let Update { rooms, account_data: data, to_device, device_lists: lists } = &self.update;
        if self.request.to_device.is_some() {
            out.field("to_device").object(|out| {
                let token = SyncToken { typing: Default::default(), presence: None, ..self.token };
                out.field("next_batch").quoted(|out| self.tokens.write_sync(out, &token));
                out.field(if self.is_stable() { "messages" } else { "events" }).array(|out| {
                    to_device.iter().for_each(|event| out.element().raw(event.as_str()));
                });
            });
        }
        if self.request.e2ee {
            out.field("e2ee").object(|out| {
                device_lists(out, lists);
                key_counts(out, self.key_counts);
            });
        }
        if !data.is_empty() {
            out.field("account_data").object(|out| account_data(out, data));
        }
        let stuck = rooms.iter().filter_map(|room| match &room.section {
            Section::Join(Contents { sticky, .. }, _) if !sticky.is_empty() => {
                Some((room.id, (room.id, sticky)))
            }
            _ => None,
        });
        by_room(out, ("org.matrix.msc4354.sticky_events", None), stuck, |out, (room, events)| {
            sticky::write(out, self.question, room, events)
        });
        let joined = rooms.iter().filter_map(|room| match &room.section {
            Section::Join(_, joined) => Some((room.id, joined)),
            _ => None,
        });
        let read = joined.clone().map(|(id, joined)| (id, Several::from_iter(&joined.receipts)));
        let read =
            read.chain(talk.iter().map(|room| (room.id, Several::from_slice(&room.receipts))));
        let read = read.filter(|(_, all)| !all.is_empty());
        let kind = |kind| Some(kind).filter(|_| !self.is_stable());
        by_room(out, ("receipts", kind("m.receipt")), read, |out, all| {
            receipts(out, &receipt_sets(all.into_iter())[0])
        });
        let typing = joined
            .filter_map(|(id, joined)| Some((id, Several::from_iter(joined.typing.as_ref()?))))
            .chain(
                talk.iter()
                    .filter_map(|room| Some((room.id, Several::from_slice(room.typing.as_ref()?)))),
            )
            .chain(self.typing_ended.iter().map(|id| (*id, Several::<&OwnedUserId>::new())));
        by_room(out, ("typing", kind("m.typing")), typing, |out, users| typists(out, &users));
    }
}

/// Says that a key was deleted.
pub(crate) fn stub(out: &mut Vec<u8>, tombstone: &Arc<Shown>) {
    let (kind, key) = tombstone.key();
    out.object(|out| {
        out.field("type").value(kind);
        out.field("state_key").value(key);
    });
}

fn summary(out: &mut Writer, joined: &Joined) {
    let Some(summary) = &joined.summary else { return };
    out.field("joined_count").value(&summary.joined);
    out.field("invited_count").value(&summary.invited);
    let Some(heroes) = &summary.heroes else { return };
    out.field("heroes").array(|out| {
        for hero in heroes {
            out.element().object(|out| {
                out.field("user_id").value(hero.key().1);
                for name in ["displayname", "avatar_url"] {
                    text(hero, name).iter().for_each(|text| out.field(name).value(text));
                }
            });
        }
    });
}

/// A field of an event's content, if it is a text.
fn text(shown: &Shown, field: &str) -> Option<String> {
    Some(shown.event.content.get(field).text().filter(|text| !text.is_empty())?.into_owned())
}

fn account_data(out: &mut Writer, data: &[AccountData]) {
    let events = |out: &mut Writer, data: &[AccountData]| {
        out.array(|out| {
            for data in data {
                typed(out.element(), &data.kind, |out| out.raw(data.content.as_str()));
                out.break_if_long();
            }
        });
    };
    let (global, of_rooms) = data.split_at(data.partition_point(|data| data.room.is_none()));
    events(out.field("global"), global);
    out.field("rooms").object(|out| {
        for data in of_rooms.chunk_by(|a, b| a.room == b.room) {
            data[0].room.iter().for_each(|room| events(out.key(room.as_str()), data));
        }
    });
}

/// An extension that has something for each room, if there are any. With a type, that is an event.
fn by_room<'a, T>(
    out: &mut Writer,
    (name, kind): (&'static str, Option<&str>),
    rooms: impl Iterator<Item = (&'a RoomId, T)>,
    content: impl Fn(&mut Writer, T),
) {
    let mut rooms = rooms.peekable();
    if rooms.peek().is_some() {
        out.field(name).object(|out| {
            out.field("rooms").object(|out| {
                for (id, value) in rooms {
                    match kind {
                        Some(kind) => typed(out.key(id.as_str()), kind, |out| content(out, value)),
                        None => content(out.key(id.as_str()), value),
                    }
                    out.break_if_long();
                }
            });
        });
    }
}
