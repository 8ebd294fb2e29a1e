//! Writes a sliding sync response.

use halyard_model::{AccountData, Frontier, KeyCounts};
use ruma::{OwnedUserId, RoomId};
use serde_json::Value;

use super::{Connection, Entry, ListState, Request};
use crate::{
    Body, Contents, Joined, PageToken, Question, RoomUpdate, Section, Shown, SyncToken, Tokens,
    Update,
    body::Writer,
    classic::{
        ROOM_BYTES, count_fields, device_lists, key_counts, mark_reset, receipt_sets, receipts,
        stripped, typed,
    },
    event::own_transaction,
    json::JsonText,
    list::Item,
};

pub struct Answer<'a> {
    pub request: &'a Request,
    pub question: &'a Question<'a>,
    pub tokens: &'a Tokens,
    pub frontier: &'a Frontier,
    pub token: SyncToken,
    pub key_counts: &'a KeyCounts,
    /// Its account data is that of rooms too, sorted by room.
    pub update: Update<'a>,
    /// For each of the update's rooms.
    pub entries: Vec<Entry>,
    /// Rooms outside the update, in which the client shows typing that has ended.
    pub typing_ended: Vec<&'a RoomId>,
}

impl Answer<'_> {
    /// `lists` are in the request's order.
    pub fn render(&self, lists: Vec<ListState>, accepts_gzip: bool) -> Body {
        let mut out = Writer::with_capacity(512 + ROOM_BYTES * self.entries.len());
        out.object(|out| {
            self.request.txn_id.iter().for_each(|id| out.field("txn_id").value(id));
            out.field("lists").object(|out| {
                for (list, state) in self.request.lists.iter().zip(&lists) {
                    out.key(&list.name).object(|out| out.field("count").value(&state.count));
                }
            });
            let connection = Connection::after(self.request, lists);
            out.field("pos").plain(&connection.print(self.tokens, &self.token));
            mark_reset(out, self.question);
            out.field("rooms").object(|out| {
                let rooms = self.update.rooms.iter().zip(&self.entries);
                for (room, entry) in rooms.filter(|(_, entry)| !entry.is_empty) {
                    out.key(room.id.as_str()).object(|out| self.room(out, room, entry));
                    out.break_if_long();
                }
            });
            out.field("extensions").object(|out| self.extensions(out));
        });
        out.finish(accepts_gzip)
    }

    fn room(&self, out: &mut Writer, room: &RoomUpdate, entry: &Entry) {
        if entry.is_initial {
            out.field("initial").raw("true");
        }
        entry.bump.iter().for_each(|position| out.field("bump_stamp").value(&position.0));
        if let Some(name) = entry.name.as_ref().and_then(|name| text(name, "name")) {
            out.field("name").value(&name);
        }
        entry.avatar.iter().for_each(|avatar| out.field("avatar").value(&text(avatar, "url")));
        match &room.section {
            Section::Join(contents, extras) => {
                self.contents(out, contents);
                joined(out, extras);
            }
            Section::Leave(contents) => self.contents(out, contents),
            Section::Invite(preview) | Section::Knock(preview) => {
                out.field("invite_state").array(|out| stripped(out, preview));
            }
        }
    }

    fn contents(&self, out: &mut Writer, Contents { timeline, state, .. }: &Contents) {
        let Question { user, device, since, .. } = self.question;
        let event =
            |out: &mut Writer, shown: &Shown| match own_transaction(&shown.event, user, device) {
                Some(transaction) => shown.write_for_sender(out.text(), transaction),
                None => shown.share(out),
            };
        state.write(out.field("required_state"), |out, shown| event(out, shown));
        if timeline.events.is_empty() && !timeline.limited {
            return;
        }
        out.field("timeline").array(|out| {
            timeline.events.iter().for_each(|it| event(out.element(), &it.shown));
        });
        out.field("limited").value(&timeline.limited);
        let cursors = timeline.events.iter().map(|placed| placed.entry.cursor);
        let start = cursors.clone().next().map_or(timeline.end, PageToken::before);
        out.field("prev_batch").quoted(|out| self.tokens.write_page(out, start, self.frontier));
        let live = cursors.filter(|it| since.position().is_some_and(|last| it.position > last));
        out.field("num_live").value(&live.count());
    }

    fn extensions(&self, out: &mut Writer) {
        let Update { rooms, account_data: data, to_device, device_lists: lists } = &self.update;
        if self.request.to_device.is_some() {
            out.field("to_device").object(|out| {
                let token = SyncToken { typing: Default::default(), ..self.token };
                out.field("next_batch").plain(&self.tokens.print_sync(&token));
                out.field("events").array(|out| {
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
        let joined = rooms.iter().filter_map(|room| match &room.section {
            Section::Join(_, joined) => Some((room.id, joined)),
            _ => None,
        });
        let read = joined.clone().filter(|(_, joined)| !joined.receipts.is_empty());
        ephemeral(out, ("receipts", "m.receipt"), read, |out, it| {
            receipts(out, &receipt_sets(&it.receipts)[0])
        });
        let typing = joined.filter_map(|(id, joined)| Some((id, joined.typing.as_deref()?)));
        let typing = typing.chain(self.typing_ended.iter().map(|id| (*id, &[][..])));
        ephemeral(out, ("typing", "m.typing"), typing, |out, users: &[OwnedUserId]| {
            out.object(|out| out.field("user_ids").value(users));
        });
    }
}

fn joined(out: &mut Writer, joined: &Joined) {
    count_fields(out, joined.unread);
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
    let content: Value = shown.event.content.parse().ok()?;
    Some(content[field].as_str().filter(|text| !text.is_empty())?.to_owned())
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

/// An extension that has one event for each room, if there are any.
fn ephemeral<'a, T>(
    out: &mut Writer,
    (name, kind): (&'static str, &str),
    rooms: impl Iterator<Item = (&'a RoomId, T)>,
    content: impl Fn(&mut Writer, T),
) {
    let mut rooms = rooms.peekable();
    if rooms.peek().is_some() {
        out.field(name).object(|out| {
            out.field("rooms").object(|out| {
                for (id, value) in rooms {
                    typed(out.key(id.as_str()), kind, |out| content(out, value));
                    out.break_if_long();
                }
            });
        });
    }
}
