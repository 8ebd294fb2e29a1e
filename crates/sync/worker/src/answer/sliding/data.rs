//! The account data that a sliding sync is owed. Each room's is counted from that room's own base.

use std::{
    collections::{BTreeSet, HashMap},
    sync::{Arc, LazyLock},
};

use halyard_answer::{
    RoomUpdate, Settings, SettingsChange,
    sliding::{Connection, Entry, Labels, Request},
};
use halyard_model::{AccountData, Frontier, Position, Result};
use halyard_protocol::{
    At,
    accounts::{ReadAccountData, ReadDataOf},
};

use super::survey::Wanted;
use crate::{
    Backend,
    answer::attempt::Own,
    cache::{
        memo::Key,
        user::{Halt, User},
    },
    shared::Shared,
};

pub struct Data<'a, B> {
    shared: &'a Shared<B>,
    user: &'a User,
    frontier: &'a Frontier,
    request: &'a Request,
    /// The position of the connection's last answer.
    last: Option<Position>,
    /// At least what was written since then.
    pub written: Vec<At<AccountData>>,
}

impl<'a, B: Backend> Data<'a, B> {
    pub async fn since_last(
        shared: &'a Shared<B>,
        user: &'a User,
        frontier: &'a Frontier,
        request: &'a Request,
        own: &mut Own<'_>,
    ) -> Result<Self> {
        let last = own.since.position();
        let mut data = Self { shared, user, frontier, request, last, written: Vec::new() };
        match (last.filter(|_| request.wants_rooms() || request.account_data), own.data.take()) {
            (None, _) => {}
            (Some(_), Some(kept)) => {
                let position = frontier.position;
                data.written.extend(kept.into_iter().map(|value| At { position, value }));
            }
            (Some(last), None) => data.read_after(last).await?,
        }
        Ok(data)
    }

    /// Empty unless a list depends on them.
    pub async fn labels(&self) -> Result<Arc<Labels>, Halt> {
        static NONE: LazyLock<Arc<Labels>> = LazyLock::new(Arc::default);
        match self.request.lists.iter().any(|list| list.filter.reads_account_data()) {
            true => Box::pin(self.bring_labels_forward()).await,
            false => Ok(NONE.clone()),
        }
    }

    /// The store is asked only if the worker has dropped a write since they were last used.
    pub async fn bring_labels_forward(&self) -> Result<Arc<Labels>, Halt> {
        let Self { shared, user, frontier, .. } = *self;
        let (key, upto) = (Key::Labels(user.serial), frontier.position);
        let known = shared.memo.get::<At<Arc<Labels>>>(&key).filter(|known| known.position <= upto);
        let (after, mut labels) =
            known.as_ref().map(|it| (it.position, it.value.clone())).unwrap_or_default();
        let kept = user.with_account(upto, |account| account.data_between(after, upto)).await?;
        let written = match kept {
            Some(written) if written.is_empty() => return Ok(labels),
            Some(written) => written,
            None => shared.account_data(frontier, user, after, None).await?,
        };
        if written.iter().any(Labels::depend_on) {
            Arc::make_mut(&mut labels).take_in(written.iter());
        }
        let known = At { position: upto, value: labels.clone() };
        shared.memo.insert(key, Arc::new(known), labels.weight());
        Ok(labels)
    }

    /// A room that comes back into a range was last sent before the last answer. And one that has
    /// only ignored invites may have been sent, if the ignore list was written after the first.
    pub async fn reach_back_for(&mut self, wanted: &[Wanted<'_>]) -> Result<()> {
        let held = wanted.iter().filter_map(|room| room.claims.held());
        let unheeded = wanted.iter().filter_map(|room| room.unheeded_since);
        match held.filter(|held| Some(*held) < self.last).chain(unheeded).min() {
            Some(oldest) => {
                self.read_after(self.last.map_or(oldest, |last| last.min(oldest))).await
            }
            None => Ok(()),
        }
    }

    pub fn last_settings_change(&self) -> (Position, SettingsChange) {
        let written = || self.written.iter().filter(|data| Settings::depend_on(&data.value));
        let values = Vec::from_iter(written().map(|data| data.value.clone()));
        let last = written().map(|data| data.position).max().unwrap_or_default();
        (last, SettingsChange::among(&values))
    }

    /// When `m.direct` was last written, if the dialect tells of that and some room may not have heard.
    pub fn direct_written(&self) -> Option<Position> {
        let is_direct =
            |data: &&At<AccountData>| data.value.room.is_none() && Labels::depend_on(&data.value);
        let written = self.written.iter().filter(|_| self.request.dialect.is_stable());
        written.filter(is_direct).map(|data| data.position).max()
    }

    /// The items that are wanted, and were written since their room was sent.
    pub fn take_news(&mut self, wanted: &[Wanted]) -> Vec<AccountData> {
        if self.written.is_empty() {
            return Vec::new();
        }
        let wanting = wanted.iter().filter(|room| {
            (room.is_joined || self.request.dialect.is_stable())
                && room.claims.extensions().account_data
        });
        let bases: HashMap<_, _> =
            wanting.map(|room| (&room.own.standing.room, room.claims.base())).collect();
        let global = self.last.filter(|_| self.request.account_data);
        let is_news = |At { position, value }: &At<AccountData>| {
            let base = value.room.as_ref().map_or(global, |room| *bases.get(room)?);
            base.is_some_and(|base| *position > base)
        };
        self.written.drain(..).filter(is_news).map(|data| data.value).collect()
    }

    /// Adds all the data of whatever is new to the connection, and sorts `news` by room.
    pub async fn complete<'r>(
        &self,
        news: &mut Vec<AccountData>,
        connection: &Connection,
        rooms: impl Iterator<Item = (&'r RoomUpdate<'r>, &'r Entry)>,
    ) -> Result<()> {
        let whole = rooms.filter(|(_, entry)| entry.needs_all_account_data());
        let mut whole = BTreeSet::from_iter(whole.map(|(room, _)| Some(room.id.to_owned())));
        let lacks_global = self.request.account_data && !connection.has_account_data;
        whole.extend(lacks_global.then_some(None));
        if !whole.is_empty() {
            news.retain(|data| !whole.contains(&data.room));
            let query = ReadDataOf { user: self.user.id.clone(), rooms: Vec::from_iter(whole) };
            news.extend(Box::pin(self.shared.read(self.frontier, query)).await?);
        }
        if lacks_global {
            Settings::add_default_push_rules(&self.user.id, news);
        }
        news.sort_by(|a, b| a.room.cmp(&b.room));
        Ok(())
    }

    async fn read_after(&mut self, after: Position) -> Result<()> {
        let query = ReadAccountData { user: self.user.id.clone(), after, room: None };
        self.written = Box::pin(self.shared.read(self.frontier, query)).await?;
        Ok(())
    }
}
