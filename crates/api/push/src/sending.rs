//! Calls a pusher's gateway, and tries again until it is done.
//!
//! Just before each call, the pusher, the rules and the event are looked at again as of a fence. So the
//! call heeds every removal, setting and logout. One that is held up after that has its [`Clearance`] renewed.

use std::{
    borrow::Cow,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{FutureExt, future::try_join_all};
use halyard_budget::contain;
use halyard_model::{Error, Result};
use halyard_peers::Clearance;
use halyard_protocol::push::{Badge, DropPusher, NotePushFailing};
use serde_json::Value;
use tokio::time::{Instant, sleep};

use crate::{
    choosing,
    judge::{Notification, Scene, Target, set_aside},
    reader::Reader,
    shared::RETRY_PAUSE,
};

/// A notification that has failed for so long is passed over, if its gateway takes mere counts.
const GIVE_UP_AFTER: Duration = Duration::from_secs(24 * 3600);
/// A call that fails after so long has hung.
const HUNG_AFTER: Duration = Duration::from_secs(2);
pub const LONGEST_RETRY_PAUSE: Duration = Duration::from_secs(600);

/// How the notifications of one turn have ended.
#[derive(PartialEq)]
pub enum Sent {
    /// The gateway has had their counts.
    Told,
    Untold,
    PusherIsGone,
}

/// Of one attempt to push.
#[derive(PartialEq)]
enum Outcome {
    Taken,
    /// It was withheld, or the gateway will never take it.
    Dropped,
    KeyRejected,
    Failed,
}

/// Sends notifications that have the same counts.
pub struct Turn<'a> {
    pub reader: &'a Reader<'a>,
    pub badge: Option<Badge>,
}

impl Turn<'_> {
    /// Tries until each is taken, refused or given up on: all together, but one that has failed
    /// alone. No two are of one room.
    pub async fn send(&self, mut left: Vec<Notification>) -> Result<Sent> {
        let (mut last_pause, mut sent) = (None::<Duration>, Sent::Untold);
        while !left.is_empty() {
            let tried = left.split_off(if last_pause.is_some() { left.len() - 1 } else { 0 });
            let attempts = try_join_all(tried.iter().map(|it| self.attempt(it))).await?;
            let Some(attempts) = Option::<Vec<_>>::from_iter(attempts) else {
                return Ok(Sent::PusherIsGone);
            };
            let target = attempts.last().expect("one was tried").0.clone();
            let mut failing_for = target.stored.failing_for;
            let (untried, mut rejected, mut is_taken) = (left.len(), None, false);
            for (notification, (target, outcome)) in tried.into_iter().zip(attempts) {
                match (outcome, &notification.about) {
                    (Outcome::Taken, _) => is_taken = true,
                    // Counts that the gateway refuses are not offered again.
                    (Outcome::Dropped, None) if !target.stored.is_locked => sent = Sent::Told,
                    (Outcome::Dropped, _) => {}
                    (outcome, about) => {
                        if outcome == Outcome::KeyRejected {
                            rejected = Some(target.stored.pusher.clone());
                        }
                        let is_overdue = failing_for >= GIVE_UP_AFTER && last_pause.is_some();
                        match about {
                            // Counts alone must not hold up the events behind them.
                            None => {}
                            Some(_) if is_overdue && self.give_up(&notification).await? => {
                                is_taken = true
                            }
                            Some(_) => left.push(notification),
                        }
                    }
                }
            }
            if let Some(rejected) = rejected {
                // If it has been set again meanwhile, it stays and is tried again.
                let drop = DropPusher { id: self.reader.watcher.id.clone(), rejected };
                Box::pin(self.reader.shared.ctx.cluster.write(drop)).await?;
            }
            if is_taken {
                sent = Sent::Told;
                if !std::mem::take(&mut failing_for).is_zero() {
                    self.note_failing(&target, Duration::ZERO).await;
                }
            }
            let pause = last_pause.map_or(RETRY_PAUSE, |last| LONGEST_RETRY_PAUSE.min(last * 2));
            last_pause = (left.len() > untried).then_some(pause);
            if last_pause.is_some() {
                tokio::select! {
                    () = wait_to_retry(pause) => {}
                    () = Box::pin(self.until_replaced(&target)) => last_pause = None,
                }
                if last_pause == Some(LONGEST_RETRY_PAUSE) {
                    self.note_failing(&target, failing_for + pause).await;
                }
            }
        }
        Ok(sent)
    }

    /// Does so if the gateway takes mere counts, which shows that the notification is at fault.
    async fn give_up(&self, notification: &Notification) -> Result<bool> {
        let probe = Box::pin(self.attempt(&Notification::of_counts())).await?;
        let is_at_fault =
            probe.is_some_and(|it| matches!(it.1, Outcome::Taken | Outcome::KeyRejected));
        if is_at_fault {
            // The gateway may have returned only just now.
            Box::pin(self.attempt(notification)).await?;
        }
        Ok(is_at_fault)
    }

    /// Or deleted.
    async fn until_replaced(&self, tried: &Target) {
        loop {
            self.reader.watcher.changed.notified().await;
            self.reader.forget_target();
            let now = async { self.reader.target(&*self.reader.shared.fence().await?).await };
            if !now.await.ok().flatten().is_some_and(|now| is_set_alike(&now, tried)) {
                return;
            }
        }
    }

    /// Also returns the pusher as it was just before. `None` if that is gone.
    async fn attempt(&self, notification: &Notification) -> Result<Option<(Arc<Target>, Outcome)>> {
        let (reader, shared) = (self.reader, self.reader.shared);
        let (mut awaited, mut notification) = (None, Cow::Borrowed(notification));
        loop {
            // Whatever waits between this and the call starts the loop again.
            let checked_at = Instant::now();
            let log = shared.fence().await?;
            let Some(target) = reader.target(&log).await? else { return Ok(None) };
            let mut is_withheld = target.stored.is_locked;
            if let Some(scene) = notification.about.as_ref().filter(|_| !is_withheld) {
                let rules = reader.rules(&log).await?;
                match reader.remains(&log, scene, target.needs).await? {
                    None => is_withheld = true,
                    Some(now) if !rules.judge_as(&now.rules) || now.sight.known < target.needs => {
                        let scenes = vec![Scene { rules, ..now.into_owned() }];
                        match Box::pin(choosing::notifications(reader, &log, scenes)).await?.pop() {
                            None => is_withheld = true,
                            Some(revised) => {
                                notification = Cow::Owned(revised);
                                continue;
                            }
                        }
                    }
                    Some(Cow::Owned(now)) => notification.to_mut().about = Some(now),
                    Some(Cow::Borrowed(_)) => {}
                }
            }
            if is_withheld {
                count("withheld");
                return Ok(Some((target, Outcome::Dropped)));
            }
            let room = notification.about.as_ref().map(|scene| &*scene.room);
            let take_place =
                || shared.gateways.take(&target.url, room, reader.has_hung.load(Relaxed));
            let Some(_place) = awaited.take().or_else(|| take_place().now_or_never()) else {
                awaited = Some(take_place().await);
                continue;
            };
            if let Some(outcome) = self.call(&target, &notification, checked_at).await {
                return Ok(Some((target, outcome)));
            }
        }
    }

    /// Whether [`Self::attempt`] would still make the same call.
    async fn is_unchanged(&self, target: &Target, notification: &Notification) -> Result<bool> {
        let (reader, log) = (self.reader, self.reader.shared.fence().await?);
        let now = reader.target(&log).await?;
        if !now.is_some_and(|now| is_set_alike(&now, target) && !now.stored.is_locked) {
            return Ok(false);
        }
        let Some(scene) = &notification.about else { return Ok(true) };
        let is_same = |now: Cow<Scene>| now.details() == scene.details();
        Ok(reader.rules(&log).await?.judge_as(&scene.rules)
            && reader.remains(&log, scene, target.needs).await?.is_some_and(is_same))
    }

    /// `None` if it was held up, and something has changed meanwhile.
    async fn call(
        &self,
        target: &Target,
        notification: &Notification,
        checked_at: Instant,
    ) -> Option<Outcome> {
        let check =
            || self.is_unchanged(target, notification).map(|it| it.unwrap_or(false)).boxed();
        let clearance = Clearance { checked_at, check_again: &check };
        let id = &self.reader.watcher.id;
        let Ok(body) = contain("push.body", || notification.body(target, self.badge)) else {
            set_aside(&id.user, notification.about.as_ref());
            return Some(Outcome::Dropped);
        };
        let answer = self.reader.shared.ctx.peers.notify_gateway(&target.url, &body, clearance);
        let (began, answer) = (Instant::now(), answer.await.transpose()?);
        self.reader.has_hung.store(answer.is_err() && began.elapsed() >= HUNG_AFTER, Relaxed);
        count(if answer.is_ok() { "sent" } else { "failed" });
        Some(match answer {
            Ok(answer) => {
                let answer: Value = serde_json::from_slice(&answer).unwrap_or_default();
                let mut rejected = answer["rejected"].as_array().into_iter().flatten();
                if rejected.any(|key| *key == id.key) {
                    Outcome::KeyRejected
                } else {
                    Outcome::Taken
                }
            }
            Err(Error::Refused { status: 400 | 413, .. }) => Outcome::Dropped,
            Err(error) => {
                tracing::debug!(%error, user = %id.user, "a push failed");
                Outcome::Failed
            }
        })
    }

    /// For a pusher that has nothing left to push. What failed may have been withheld in the end, and
    /// its time must not count against the next.
    pub async fn end_failing(&self) {
        let failing = self.reader.known_target().filter(|it| !it.stored.failing_for.is_zero());
        if let Some(target) = failing {
            self.note_failing(&target, Duration::ZERO).await;
        }
    }

    /// If this is lost, giving up comes a little later, or the next success makes up for it.
    async fn note_failing(&self, target: &Target, failing_for: Duration) {
        let (id, since) = (self.reader.watcher.id.clone(), target.stored.pusher.since);
        let note = NotePushFailing { id, since, failing_for };
        _ = Box::pin(self.reader.shared.ctx.cluster.write(note)).await;
        self.reader.forget_target();
    }
}

fn is_set_alike(one: &Target, other: &Target) -> bool {
    let (one, other) = (&one.stored.pusher, &other.stored.pusher);
    one.set_ts == other.set_ts && one.settings == other.settings
}

async fn wait_to_retry(pause: Duration) {
    fail::fail_point!("push.pause", |_| ());
    sleep(pause).await;
}

fn count(outcome: &'static str) {
    metrics::counter!("halyard_pushes_total", "outcome" => outcome).increment(1);
}
