//! What only a joined member is told: the summary, unread counts, typing and receipts.

use std::sync::Arc;

use halyard_model::{Position, Receipt, Result};
use ruma::OwnedUserId;
use serde_json::Value;

use crate::{
    Question, RoomSource, Selection, Shown, Unread,
    filter::{allows_sender, allows_type, limit_of},
};

const MOST_HEROES: usize = 5;

#[derive(Debug)]
pub struct Joined {
    /// Only when state changed.
    pub summary: Option<Summary>,
    pub unread: Unread,
    /// Everyone now typing, if that changed.
    pub typing: Option<Vec<OwnedUserId>>,
    /// Oldest first.
    pub receipts: Vec<Receipt>,
}

#[derive(Debug)]
pub struct Summary {
    pub joined: u32,
    pub invited: u32,
    /// Member events to name the room after, if it has no name or alias.
    pub heroes: Option<Vec<Arc<Shown>>>,
}

impl Joined {
    /// `since` is `None` for a room that is new to the device.
    pub(crate) async fn read(
        question: &Question<'_>,
        room: &impl RoomSource,
        since: Option<Position>,
        state_changed: bool,
    ) -> Result<Self> {
        let totals = room.totals(question.upto).await?;
        let unread = question.settings.unread(room.id(), totals.tally, room.read_mark().await?);
        let mut summary = None;
        if state_changed {
            let heroes = Box::pin(heroes(question, room)).await?;
            summary = Some(Summary { joined: totals.joined, invited: totals.invited, heroes });
        }

        let filter = &question.filter.definition.room.ephemeral;
        let is_shown =
            |user: &OwnedUserId| !question.settings.ignores(user) && allows_sender(filter, user);
        let typing = room
            .typing()
            .filter(|typing| {
                since.map_or(!typing.value.is_empty(), |since| typing.position > since)
            })
            .filter(|_| limit_of(filter.limit) > 0 && allows_type(filter, room.id(), "m.typing"))
            .map(|typing| typing.value.iter().filter(|user| is_shown(user)).cloned().collect());
        let mut receipts = Vec::new();
        if limit_of(filter.limit) > usize::from(typing.is_some())
            && allows_type(filter, room.id(), "m.receipt")
        {
            receipts = room.receipts(since.unwrap_or_default(), question.upto).await?;
            receipts.retain(|receipt| {
                is_shown(&receipt.user) && (!receipt.private || receipt.user == question.user)
            });
        }
        Ok(Self { summary, unread, typing, receipts })
    }

    pub(crate) fn has_news(&self) -> bool {
        self.typing.is_some() || !self.receipts.is_empty()
    }
}

async fn heroes(
    question: &Question<'_>,
    room: &impl RoomSource,
) -> Result<Option<Vec<Arc<Shown>>>> {
    let outline = room.state(question.upto, Selection::Outline).await?;
    let has = |kind: &str, field: &str| {
        let content = outline.get((kind, "")).and_then(|shown| shown.event.content.parse().ok());
        content.is_some_and(|content: Value| {
            content[field].as_str().is_some_and(|text| !text.is_empty())
        })
    };
    if has("m.room.name", "name") || has("m.room.canonical_alias", "alias") {
        return Ok(None);
    }
    let is_other =
        |hero: &&Arc<Shown>| hero.event.state_key.as_deref() != Some(question.user.as_str());
    let heroes = room.heroes(question.upto).await?;
    Ok(Some(heroes.iter().filter(is_other).take(MOST_HEROES).cloned().collect()))
}
