//! What a pusher needs of its user, from the cache that answers syncs.
//!
//! Each answer is `None` if the cache cannot give it, and the pusher then asks the stores. It waits for
//! the bodies that are due, and for no load.

use std::{sync::Arc, time::Duration};

use halyard_answer::{Few, Prepared, RoomSource, Selection, Settings};
use halyard_model::{
    AccountData, CountingRules, Event, Frontier, Hint, Membership, PartitionId, Position, Result,
    RoomTotals, Unread,
};
use halyard_protocol::At;
use ruma::{OwnedRoomId, RoomId, UserId};
use tokio::time::sleep;

use crate::{
    Backend, Live, Worker,
    answer::view::View,
    cache::{
        account::Account,
        memberships::{Memberships, OwnRoom},
        recent::Recent,
        user::User,
    },
    shared::Shared,
};

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// A user who is followed for as long as this is held, or until the worker has to start again.
pub struct Recipient<B = Live> {
    shared: Arc<Shared<B>>,
    user: Arc<User>,
}

/// It may include more than was asked for.
pub struct AccountToPush {
    pub settings: Arc<Settings>,
    /// They have not changed after this.
    pub settings_changed: Position,
    /// Nor have the account's pushers, or whether it is locked.
    pub pushers_changed: Position,
}

/// The newest commits of a joined room.
pub struct RoomToPush(Arc<Recent>);

impl RoomToPush {
    /// Unless only the store has some of them.
    pub fn commits(
        &self,
        after: Position,
        upto: Position,
    ) -> Option<impl Iterator<Item = &Prepared>> {
        (self.0.from <= after).then(|| self.0.between(after, upto))
    }

    pub fn newest_totals(&self) -> Option<RoomTotals> {
        self.0.totals(Position(u64::MAX))
    }

    /// Whether an event may have been redacted or purged since then.
    pub fn may_have_removed_after(&self, position: Position) -> bool {
        self.0.redacted > position
    }
}

impl<B: Backend> Worker<B> {
    /// Begins to load the user, if they are not here yet.
    pub fn recipient(&self, user: &UserId) -> Result<Recipient<B>> {
        let user = self.0.user(user)?;
        self.0.follow_rooms(&user);
        Ok(Recipient { shared: self.0.clone(), user })
    }

    /// Ends once one of the wanted partitions on which the user has a room is down.
    pub async fn until_down(
        &self,
        user: &UserId,
        is_wanted: impl Fn(PartitionId) -> bool,
    ) -> PartitionId {
        loop {
            let partitions = self.0.directory.read().rosters.partitions_of(Hint::of(user.as_str()));
            let mut wanted = partitions.into_iter().flatten().filter(|id| is_wanted(*id));
            if let Some(down) = wanted.find(|id| self.0.backend.is_down(*id)) {
                return down;
            }
            sleep(LOOK_EVERY).await;
        }
    }
}

impl<B: Backend> Recipient<B> {
    /// Or until the load has failed.
    pub async fn until_loaded(&self) {
        _ = self.user.with_account(Position(0), |_| ()).await;
        _ = self.user.with_rooms(Position(0), |_| ()).await;
    }

    /// Whether the worker has dropped the user. No answer comes then, ever again.
    pub fn is_lost(&self) -> bool {
        let known = self.shared.directory.read().user(&self.user.id);
        known.is_none_or(|known| !Arc::ptr_eq(&known, &self.user))
    }

    pub async fn account(&self, log: &Frontier) -> Option<AccountToPush> {
        Some(self.read_account(log, |_| ()).await?.0)
    }

    /// With what its settings were made from.
    pub async fn account_with_data(
        &self,
        log: &Frontier,
    ) -> Option<(AccountToPush, Vec<AccountData>)> {
        self.read_account(log, |account| account.settings_data.clone()).await
    }

    async fn read_account<T>(
        &self,
        log: &Frontier,
        more: impl Fn(&Account) -> T,
    ) -> Option<(AccountToPush, T)> {
        let loaded_at = self.reach(log).await?;
        let read = |account: &mut Account| {
            let to_push = AccountToPush {
                settings: account.settings.clone(),
                settings_changed: account.settings_changed.max(loaded_at),
                pushers_changed: account.pushers_changed.max(loaded_at),
            };
            (to_push, more(account))
        };
        self.user.with_account(log.position, read).await.ok()
    }

    /// Every room in which the user has had a membership. Each comes with a position after which
    /// nothing in it has concerned them, up to `log`.
    pub async fn rooms(&self, log: &Frontier) -> Option<Vec<At<Standing>>> {
        let of = |own: &OwnRoom| At {
            position: own.changed,
            value: (own.standing.room.clone(), own.standing.memberships.to_vec()),
        };
        self.with_rooms(log, |rooms| Some(rooms.all().iter().map(of).collect())).await
    }

    pub async fn room(&self, log: &Frontier, room: &RoomId) -> Option<RoomToPush> {
        let room = self.with_rooms(log, |rooms| rooms.get(room)?.followed.clone()).await?;
        Some(RoomToPush(room.recent_upto(log.position).await))
    }

    /// As of now, if that takes no read.
    pub async fn unread_at_hand(
        &self,
        room: &RoomId,
        rules: &Option<Arc<CountingRules>>,
    ) -> Option<Unread> {
        let now = self.shared.published.now().clone();
        let room = self.with_rooms(&now, |rooms| rooms.get(room)?.followed.clone()).await?;
        let counted = room.glance(&self.user, now.position).await.counted?;
        match counted.rules == *rules {
            true => Some(counted.unread),
            false => counted.unread.under_other_rules(counted.rules.as_deref(), rules.as_deref()),
        }
    }

    /// As of now. The cache keeps what is read for this, and brings it forward.
    pub async fn unread(&self, room: &RoomId, rules: Option<Arc<CountingRules>>) -> Option<Unread> {
        let now = self.shared.published.now().clone();
        self.view(&now, room).await?.unread(rules, false).await.ok()
    }

    /// A member's event at a position, after the room's [outline](halyard_answer::OUTLINE) if that is
    /// wanted. The cache reads them once for all of a room's pushers and syncs.
    pub async fn state(
        &self,
        (room, at): (&RoomId, Position),
        with_outline: bool,
        member: &UserId,
    ) -> Option<Vec<Arc<Event>>> {
        let now = self.shared.published.now().clone();
        let view = self.view(&now, room).await?;
        let outline = match with_outline {
            true => Some(view.state(at, Selection::Outline).await.ok()?),
            false => None,
        };
        let member = view.members(at, &[member.as_str()]).await.ok()?;
        let all = outline.iter().flat_map(|it| it.items()).chain(&member);
        Some(all.filter(|it| !it.is_tombstone()).map(|it| it.event.clone()).collect())
    }

    async fn view<'a>(&'a self, log: &'a Frontier, room: &RoomId) -> Option<View<'a, B>> {
        let own = self.with_rooms(log, |rooms| rooms.get(room).cloned()).await?;
        View::open_all(&self.shared, &self.user, log, Few::from_iter([own])).await.pop()
    }

    async fn with_rooms<T>(
        &self,
        log: &Frontier,
        read: impl FnMut(&mut Memberships) -> Option<T>,
    ) -> Option<T> {
        self.reach(log).await?;
        self.user.with_rooms(log.position, read).await.ok()?
    }

    /// Waits until the cache knows which bodies up to `log` it is due. Returns when the user was loaded.
    async fn reach(&self, log: &Frontier) -> Option<Position> {
        let loaded_at = self.user.loaded_at()?;
        self.shared.published.reach(log.epoch, log.position).await.ok()?;
        Some(loaded_at)
    }
}

/// A room, and every change of the user's membership in it.
type Standing = (OwnedRoomId, Vec<At<Option<Membership>>>);
