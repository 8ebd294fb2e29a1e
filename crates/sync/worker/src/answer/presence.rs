//! A poll's part in presence. It keeps its device present, and in `/sync` it is told of others.

use std::sync::Arc;

use halyard_answer::{Filter, Question, Since, SyncToken};
use halyard_model::Session;
use halyard_presence::{Local, Presence, SINCE, State, Stay, Told, Viewer};

use super::poll::Poll;
use crate::{
    Backend,
    cache::{memberships::Memberships, user::User},
};

impl<B: Backend> Poll<'_, B> {
    /// `None` while presence is off.
    fn presence<'u>(&self, user: &'u User) -> Option<(&Arc<Presence>, &'u Arc<Local>)> {
        let presence = self.shared.config.presence.as_ref()?;
        let is_allowed = || self.shared.published.now().map.format() >= SINCE;
        (user.presence.get().is_some() || is_allowed()).then_some(())?;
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

    fn viewer<'v>(&'v self, user: &'v User, filter: &Filter) -> Option<(&'v Presence, Viewer<'v>)> {
        let (presence, local) = self.presence(user)?;
        (self.sliding.is_none() && filter.presence_limit() > 0).then_some(())?;
        let token = self.token.as_ref().ok()?.as_ref();
        let mark = token.and_then(|token| token.presence.as_deref());
        let since = token.map(|token| token.position).unwrap_or_default();
        Some((presence, Viewer { local, session: self.session(), mark, since }))
    }

    /// Returns whether presence alone is reason to answer.
    pub fn look_at_presence(&self, user: &User, filter: &Filter, all: &Memberships) -> bool {
        let Some((presence, viewer)) = self.viewer(user, filter) else { return false };
        let joined = || {
            let joined = all.all().iter().filter(|own| own.followed.is_some());
            joined.filter_map(|own| {
                Some((&*own.standing.room, own.standing.memberships.last()?.position))
            })
        };
        let ends = || {
            all.all().iter().filter_map(|own| {
                let (room, memberships) = (&*own.standing.room, &own.standing.memberships);
                Some((
                    room,
                    halyard_protocol::Viewer { user: &user.id, memberships }.last_stay_end()?,
                ))
            })
        };
        presence.look(viewer, (user.serial, all.last_move), joined, ends)
    }

    /// The answer's events. `token` is its next one.
    pub fn tell_of_presence(
        &self,
        user: &User,
        question: &Question,
        token: &mut SyncToken,
    ) -> Vec<u8> {
        let Question { filter, settings, since, full_state, .. } = *question;
        let Some((presence, mut viewer)) = self.viewer(user, filter) else { return Vec::new() };
        if full_state || !matches!(since, Since::Position(_)) {
            viewer.mark = None;
        }
        let shows = |sender: &_| filter.allows_presence_of(sender) && !settings.ignores(sender);
        let Told { mark, events } = presence.tell(viewer, filter.presence_limit(), shows);
        token.presence = mark.map(Box::new);
        events
    }
}
