//! What only a joined member is told: the summary, unread counts, typing and receipts.

use std::sync::Arc;

use halyard_model::{Count, Position, Receipt, Result, RoomTotals};
use ruma::{OwnedEventId, OwnedUserId, UserId};
use serde_json::Value;

use crate::{
    Merged, Question, RoomSource, Selection, SettingsChange, Shown, list::Item, may_be_named,
    timeline::Hidden, typing::typists,
};

const MOST_HEROES: usize = 5;

#[derive(Debug)]
pub struct Joined {
    /// Only when state changed.
    pub summary: Option<Summary>,
    /// Of the main timeline if the filter asks for threads, and otherwise of the whole room.
    pub unread: Count,
    /// By root.
    pub unread_threads: Vec<(OwnedEventId, Count)>,
    /// A change of settings, or a redaction that no timeline has, may have changed the counts.
    pub(crate) is_recounted: bool,
    /// The number of the newest event that counts for the user, or 0.
    newest_unread: u64,
    /// Some event of the room has notified someone.
    has_notified: bool,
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
        summary: Option<Summary>,
        change @ SettingsChange { ignored, rules }: SettingsChange,
    ) -> Result<Self> {
        let by_thread = question.filter.counts_by_thread;
        let all = room.unread(question.settings.counting_rules(room.id()), by_thread).await?;
        let has_notified = all.tally.notifying > 0;
        let is_recounted = (ignored && has_notified) || (rules && !all.is_all_read());
        let backlogs = all.threads.values().chain([&all.main, &all.unlisted]);
        let newest_unread =
            backlogs.filter(|it| !it.is_empty()).map(|it| it.newest).max().unwrap_or(0);
        let unread = if by_thread { all.main.count } else { all.total() };
        let threads = all.threads.into_iter().filter(|_| by_thread);
        let unread_threads = threads.map(|(root, thread)| (root, thread.count)).collect();

        let filter = &question.filter.ephemeral;
        let limit = if filter.allows_room(room.id()) { filter.limit } else { 0 };
        let is_shown =
            |user: &OwnedUserId| !question.settings.ignores(user) && filter.allows_sender(user);
        let mut typing = None;
        if limit > 0 && question.filter.wants_typing {
            typing = typists(question, room, since, ignored, is_shown).await?;
        }
        let mut receipts = Vec::new();
        if limit > usize::from(typing.is_some()) && question.filter.wants_receipts {
            receipts = room.receipts(change.shown_upto(since), question.upto).await?;
            receipts.retain(|receipt| {
                is_shown(&receipt.user) && (!receipt.private || receipt.user == question.user)
            });
        }
        Ok(Self {
            summary,
            unread,
            unread_threads,
            is_recounted,
            newest_unread,
            has_notified,
            typing,
            receipts,
        })
    }

    /// Whether something after `since` that the device is not shown may have changed the counts.
    pub(crate) async fn is_recounted_unseen(
        &self,
        question: &Question<'_>,
        room: &impl RoomSource,
        since: Position,
        hidden: Hidden,
    ) -> Result<bool> {
        if !self.has_notified {
            return Ok(false);
        }
        if hidden.may_lower
            || (hidden.may_raise && self.newest_unread > room.totals(since).await?.tally.notifying)
        {
            return Ok(true);
        }
        let receipts = room.receipts(since, question.upto).await?;
        Ok(receipts.iter().any(|receipt| receipt.user == question.user))
    }

    pub(crate) fn has_news(&self) -> bool {
        self.typing.is_some() || !self.receipts.is_empty()
    }
}

impl Summary {
    /// `whole` is the room's state if that has been read, though perhaps without members.
    pub(crate) async fn read(
        question: &Question<'_>,
        room: &impl RoomSource,
        whole: Option<&Merged<Arc<Shown>>>,
    ) -> Result<Self> {
        let RoomTotals { joined, invited, .. } = room.totals(question.upto).await?;
        let is_named = match whole {
            Some(state) => is_named(state),
            None => is_named(&room.state(question.upto, Selection::Outline).await?.into()),
        };
        if is_named {
            return Ok(Self { joined, invited, heroes: None });
        }
        let is_other = |hero: &&Arc<Shown>| {
            let user = <&UserId>::try_from(hero.key().1);
            user.is_ok_and(|it| {
                it != question.user && may_be_named(it, question.user.server_name())
            })
        };
        let heroes = room.heroes(question.upto).await?;
        let heroes = heroes.iter().filter(is_other).take(MOST_HEROES).cloned().collect();
        Ok(Self { joined, invited, heroes: Some(heroes) })
    }
}

fn is_named(state: &Merged<Arc<Shown>>) -> bool {
    let has = |kind: &str, field: &str| {
        let content = state.get((kind, "")).and_then(|shown| shown.event.content.parse().ok());
        content.is_some_and(|content: Value| {
            content[field].as_str().is_some_and(|text| !text.is_empty())
        })
    };
    has("m.room.name", "name") || has("m.room.canonical_alias", "alias")
}
