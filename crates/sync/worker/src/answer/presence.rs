//! A poll's part in presence. It keeps its device present, and in `/sync` it is told of others.

mod rooms;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::try_join_all;
use halyard_answer::{Filter, Settings, SyncToken};
use halyard_model::{Frontier, Position, Session};
use halyard_presence::{
    Local, Mark, Moment, OwnRoom, OwnRooms, Presence, Showing, Sight, State, Stay, Told, Viewer,
    carried_over, offline, position_of,
};
use ruma::{OwnedUserId, UserId};
use tokio::time::{Instant, sleep, timeout};

use self::rooms::Rooms;
use super::poll::Poll;
use crate::{
    Backend,
    cache::{
        memberships::Memberships,
        user::{Halt, User},
    },
    load,
};

/// An answer waits this long for its rooms' members to be read. Otherwise a later one brings their presence.
const PATIENCE: Duration = Duration::from_millis(500);
/// For one that brings the device a room, and so needs that room's store anyway.
const LONG_PATIENCE: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// What a poll's presence depends on.
#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub user: &'a User,
    pub frontier: &'a Frontier,
    pub filter: &'a Filter,
    pub settings: &'a Settings,
}

impl Scene<'_> {
    fn shows(self, sender: &UserId) -> Showing {
        match self.filter.allows_presence_of(sender) {
            true if self.settings.ignores(sender) => Showing::Offline,
            true => Showing::All,
            false => Showing::Nothing,
        }
    }
}

/// What an answer is to say of presence.
#[derive(Default)]
pub struct Prospect {
    sight: Sight,
    patience: Duration,
    /// Presence has been turned off, and the device may be showing these as present.
    farewell: Option<BTreeSet<OwnedUserId>>,
}

impl Prospect {
    /// Whether presence alone is reason to answer.
    pub fn is_due(&self) -> bool {
        self.sight.is_due || self.farewell.is_some()
    }

    /// Whether an answer should wait a moment.
    pub fn is_early(&self) -> bool {
        self.sight.waited.is_some_and(|waited| waited < self.patience)
    }
}

impl<B: Backend> Poll<'_, B> {
    /// `None` while presence is off.
    fn presence<'u>(&self, user: &'u User) -> Option<(&Arc<Presence>, &'u Arc<Local>)> {
        let presence = self.shared.config.presence.as_ref()?;
        Some((presence, user.presence.get_or_init(|| presence.local(&user.id))))
    }

    fn session(&self) -> u64 {
        u64::from_le_bytes(Session::name(&self.access.hash).as_chunks().0[0])
    }

    fn state(&self) -> State {
        self.params.set_presence.unwrap_or(State::Online)
    }

    /// For one that is answered. One that has parked has spoken then, and may have been overruled since.
    pub fn note_presence(&self, user: &User) {
        if let Some((presence, local)) = self.presence(user).filter(|_| !self.has_parked) {
            presence.note_poll(local, self.session(), self.state());
        }
    }

    /// For one that parks.
    pub fn stay_present(&self, user: &User) -> Option<Stay> {
        let (presence, local) = self.presence(user)?;
        presence.stay(local, self.session(), self.state())
    }

    /// The token's, and its position unless that is of a lost history.
    fn mark(&self, frontier: &Frontier) -> Option<(&Mark, Position)> {
        let token @ SyncToken { era, position, .. } = self.token.as_ref().ok()?.as_ref()?;
        let mark = token.presence.as_deref()?;
        let is_kept =
            frontier.vouches_for(*era, *position) || frontier.has_inherited(*era, *position);
        Some((mark, if is_kept { *position } else { Position(0) }))
    }

    fn wants_presence(&self, scene: Scene) -> bool {
        self.sliding.is_none() && scene.filter.presence_limit() > 0
    }

    fn viewer<'v>(&'v self, scene: Scene<'v>) -> Option<(&'v Arc<Presence>, Viewer<'v>)> {
        let Scene { user, frontier, filter, settings } = scene;
        let (presence, local) = self.presence(user).filter(|_| self.wants_presence(scene))?;
        let (mark, since) = self.mark(frontier).unzip();
        let continues =
            matches!(self.token, Ok(Some(it)) if frontier.vouches_for(it.era, it.position));
        let viewer = Viewer {
            local,
            session: self.session(),
            mark,
            since: since.unwrap_or_default(),
            upto: frontier.position,
            wants_all: self.params.full_state || !continues,
            choice: filter.presence_hash() ^ settings.ignored_hash(),
        };
        Some((presence, viewer))
    }

    /// The position as of which the device is to be told that everybody is offline, since presence is off.
    fn farewell_at(&self, scene: Scene) -> Option<Position> {
        let (mark, since) = self.mark(scene.frontier)?;
        let is_owed = self.shared.config.presence.is_none() && self.wants_presence(scene);
        is_owed.then(|| position_of(mark, since))
    }

    /// `None` if that takes an attempt.
    pub fn look_at_presence(&self, scene: Scene, all: &Memberships) -> Option<Prospect> {
        let Some((presence, viewer)) = self.viewer(scene) else {
            return self.farewell_at(scene).is_none().then(Prospect::default);
        };
        let mut sight = presence.look(viewer, &Rooms { user: scene.user, all });
        if !sight.readings.is_empty() {
            let readings = std::mem::take(&mut sight.readings);
            load::rolls::read(self.shared, presence, viewer.local, readings);
        }
        let has_joined = viewer.mark.is_some() && all.last_move > viewer.since;
        let patience = if viewer.wants_all || has_joined { LONG_PATIENCE } else { PATIENCE };
        Some(Prospect { sight, patience, farewell: None })
    }

    /// The same for an attempt.
    pub async fn presence_at_hand(&self, scene: Scene<'_>) -> Result<Prospect, Halt> {
        if let Some(at) = self.farewell_at(scene) {
            let farewell = Box::pin(self.all_seen_at(scene, at)).await?;
            return Ok(Prospect { farewell, ..Prospect::default() });
        }
        if self.viewer(scene).is_none() {
            return Ok(Prospect::default());
        }
        let look = |all: &mut Memberships| self.look_at_presence(scene, all).unwrap_or_default();
        scene.user.with_rooms(scene.frontier.position, look).await
    }

    /// For an attempt, before it picks its position. `None` while presence is off.
    pub fn moment(&self) -> Option<Moment> {
        self.shared.config.presence.as_deref().map(Presence::moment)
    }

    /// For an attempt that is going to answer.
    pub async fn await_presence(
        &self,
        scene: Scene<'_>,
        began: Option<Moment>,
        prospect: &mut Prospect,
    ) -> Result<(), Halt> {
        let awaits_messages = matches!(self.token, Ok(None)) || self.params.full_state;
        let deadline = Instant::now() + prospect.patience;
        while (prospect.is_early() || awaits_messages && prospect.sight.lacks_messages())
            && Instant::now() < deadline
        {
            Box::pin(sleep(LOOK_EVERY)).await;
            *prospect = Box::pin(self.presence_at_hand(scene)).await?;
        }
        if let Some((began, moment)) = began.zip(self.moment()) {
            let (Scene { user, frontier, .. }, sight) = (scene, &mut prospect.sight);
            sight.bind(began);
            user.if_exact(
                || self.shared.published.now().position,
                |now, _, all| sight.renew(moment, &Rooms { user, all }, frontier.position, now),
            );
        }
        Ok(())
    }

    /// `None` if a room cannot be read now.
    async fn all_seen_at(
        &self,
        Scene { user, frontier, .. }: Scene<'_>,
        at: Position,
    ) -> Result<Option<BTreeSet<OwnedUserId>>, Halt> {
        let rooms = user.with_rooms(frontier.position, |all| {
            let rooms = Rooms { user, all };
            let joined = rooms.all().filter(|room| room.is_joined_at(at));
            Vec::from_iter(
                joined.map(|it| (it.id().to_owned(), it.outline(at).and_then(|it| it.counts))),
            )
        });
        let rooms = rooms.await?;
        let reads = rooms.iter().map(|(room, counts)| self.shared.joined_if_few(room, at, *counts));
        let rolls = timeout(LONG_PATIENCE, try_join_all(Vec::from_iter(reads)))
            .await
            .ok()
            .and_then(Result::ok);
        Ok(rolls.map(|rolls| rolls.into_iter().flatten().chain([user.id.clone()]).collect()))
    }

    /// The answer's events. `token` is its next one.
    pub fn tell_of_presence(
        &self,
        scene: Scene,
        prospect: Prospect,
        token: &mut SyncToken,
    ) -> Vec<u8> {
        let limit = scene.filter.presence_limit();
        let Told { mark, events } = match (self.viewer(scene), prospect.farewell) {
            (Some((presence, viewer)), _) => {
                presence.tell(viewer, prospect.sight, limit, |sender| scene.shows(sender))
            }
            (None, Some(users)) => {
                let users = users.iter().filter(|user| scene.shows(user) != Showing::Nothing);
                Told { mark: None, events: offline(users.take(limit).map(|user| &**user)) }
            }
            (None, None) => {
                let mark = self.mark(scene.frontier).map(|(mark, since)| carried_over(mark, since));
                Told { mark, events: Vec::new() }
            }
        };
        token.presence = mark.map(Box::new);
        events
    }
}
