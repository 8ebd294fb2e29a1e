//! Chooses the events of a room that notify a user.
//!
//! Most commits notify nobody, or come from a room that the user has muted. So each is first
//! [sifted](is_silent), which takes no rules apart and reads nothing.

use std::{collections::VecDeque, sync::Arc};

use halyard_answer::{Prepared, Settings};
use halyard_model::{Cursor, Frontier, Hint, Position, Result};
use halyard_rules::Effort;
use ruma::{RoomId, UserId};

use crate::{
    judge::{self, Known, Notification, Scene, Verdict},
    reader::{Reader, Watched},
    registry::Span,
};

/// Whether the commit is sure to give the user no notification.
pub fn is_silent(commit: &Prepared, room: &RoomId, user: &UserId, settings: &Settings) -> bool {
    let mut events = commit.timeline.iter().map(|it| &it.entry.event.event);
    !commit.gap
        && events.all(|event| {
            event.sender == user || settings.silences(user, event, room, commit.totals.joined)
        })
}

/// What is left of one span of a room.
pub struct Backlog {
    pub hint: Hint,
    pub room: Arc<Watched>,
    pub span: Span,
    /// The room had no commit from the end of the span up to here.
    quiet_upto: Position,
    waiting: VecDeque<Notification>,
    /// Where the next page begins, if there is one.
    after: Option<Cursor>,
}

impl Backlog {
    pub fn new(hint: Hint, room: Arc<Watched>, span: Span, quiet_upto: Position) -> Self {
        let after = Some(Cursor::end_of(span.after));
        Self { hint, room, span, quiet_upto, waiting: VecDeque::new(), after }
    }

    pub fn is_done(&self) -> bool {
        self.waiting.is_empty() && self.after.is_none()
    }

    pub fn pop(&mut self) -> Option<Notification> {
        self.waiting.pop_front()
    }

    /// Reads and judges the room's next page, unless some of the last still wait.
    pub async fn refill(&mut self, reader: &Reader<'_>, log: &Frontier, limit: u32) -> Result<()> {
        let Some(after) = self.after.take_if(|_| self.waiting.is_empty()) else { return Ok(()) };
        let (user, room) = (reader.user(), &self.room.room);
        let (mut sights, next) = reader.page(log, &self.room, (self.span, after), limit).await?;
        self.after = next;
        sights.retain(|it| it.event.sender != user && it.event.unsigned.redacted_because.is_none());
        if sights.is_empty() {
            return Ok(());
        }
        let rules = reader.rules(log).await?;
        let scenes = sights.into_iter().map(|sight| Scene {
            sight,
            // A page that another pusher has read is no older than the span's end.
            read_at: self.quiet_upto,
            user: user.to_owned(),
            room: room.clone(),
            rules: rules.clone(),
            own: None,
        });
        self.waiting = notifications(reader, log, scenes.collect()).await?.into();
        Ok(())
    }
}

/// The scenes are of one room, and have the same rules.
pub async fn notifications(
    reader: &Reader<'_>,
    log: &Frontier,
    mut scenes: Vec<Scene>,
) -> Result<Vec<Notification>> {
    if let Some(first) = scenes.first().filter(|it| it.rules.has_name()) {
        let own = Box::pin(reader.own_member(log, &first.room)).await?.pop();
        scenes.iter_mut().for_each(|scene| scene.own = own.clone());
    }
    let (verdicts, mut chosen) = (verdicts(reader, &scenes).await, Vec::new());
    for (mut scene, mut verdict) in scenes.into_iter().zip(verdicts) {
        if let Verdict::NeedsPowers = verdict {
            reader.complete(&mut scene, Known::All).await?;
            let again = self::verdicts(reader, std::slice::from_ref(&scene)).await;
            verdict = again.into_iter().next().unwrap_or(Verdict::Silent);
        }
        if let Verdict::Notifies(manner) = verdict {
            if let Some(target) = reader.target(log).await? {
                reader.complete(&mut scene, target.needs).await?;
            }
            chosen.push(Notification { about: Some(scene), manner });
        }
    }
    Ok(chosen)
}

/// Rules that turn out to be slow are tried again on another thread, and then on one of a few.
async fn verdicts(reader: &Reader<'_>, scenes: &[Scene]) -> Vec<Verdict> {
    if let Some(verdicts) = judge::verdicts(scenes, &Effort::brief()) {
        return verdicts;
    }
    let (shared, scenes) = (reader.shared, Arc::<[Scene]>::from(scenes));
    let ways = [(&shared.judging, Effort::quick()), (&shared.judging_slowly, Effort::unlimited())];
    for (places, effort) in ways {
        let (place, scenes) = (places.take(reader.user().to_owned()).await, scenes.clone());
        let judge = move || (judge::verdicts(&scenes, &effort), drop(place)).0;
        if let Ok(Some(verdicts)) = tokio::task::spawn_blocking(judge).await {
            return verdicts;
        }
    }
    Vec::new()
}
