//! Fetches what a room lacks before it can take a branch: parents, state and auth events.
//!
//! It walks back from the branch until it meets events that the room has. Where it cannot, or a
//! limit is reached, it asks for the state at that point instead, and the timeline has a gap.
//!
//! A refusal by the other server costs only the events that needed the answer. Its being out of
//! reach fails the whole fetch, so that the caller can try again with nothing lost.

pub mod emptied_state;
mod oversized;
pub mod stripped_state;
mod true_copies;

use std::{collections::HashSet, time::Duration};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use halyard_http::{Quotas, Services};
use halyard_model::{Cursor, Error, Membership, Position, Result};
use halyard_peers::{Checked, Limits, Pdu};
use halyard_protocol::{
    gaps::ReadHoles,
    rooms::{FindUnknown, Received, Source},
};
use itertools::Itertools;
use ruma::{
    EventId, OwnedEventId, OwnedRoomId, OwnedServerName, UserId,
    api::federation::event::{get_event, get_missing_events, get_room_state, get_room_state_ids},
    room_version_rules::RoomVersionRules,
};
use serde_json::value::RawValue;
use tokio::time::{Instant, timeout};

use crate::{
    branch::Branch,
    originals::restore_originals,
    pages::MAX_MISSING_EVENTS,
    refusals::unless_refused,
    room::{current_state, servers},
    shut_out,
    vouching::seek_vouchers,
};

const MAX_WALK_EVENTS: usize = 50_000;
const MAX_WALK_BYTES: usize = 48 << 20;
const MAX_WALK_TIME: Duration = Duration::from_secs(60);
const MAX_STEP_TIME: Duration = Duration::from_secs(5);
/// A branch with its state must fit in one call between nodes.
const MAX_BRANCH_BYTES: usize = 112 << 20;
const MAX_FETCH_TIME: Duration = Duration::from_secs(300);
const MAX_GAPS: usize = 50;
const MAX_HOLES_COMPARED: u32 = 1000;
const MAX_LATE_REMOVALS: usize = 50;
/// Giving up on one event can open a gap before another, which takes a further round.
const MAX_ROUNDS: usize = 6;
const MAX_AUTH_DEPTH: usize = 100;
/// With more than this to fetch at a gap, the whole state comes in one answer.
const FETCHED_SINGLY: usize = 64;
const MAX_AUTH_EVENTS_A_STEP: usize = 1000;
const REQUESTS_AT_ONCE: usize = 16;
const OTHER_SERVERS_ASKED: usize = 3;
/// A page runs on into history that we have, so pages grow only while they are of use.
const FIRST_PAGE: u32 = 16;
const MAX_PAGE_BYTES: usize = 63 << 20;
const LATEST_A_REQUEST: usize = 20;
const KNOWN_A_REQUEST: usize = 100;

pub type Rejected = Vec<(OwnedEventId, String)>;

pub struct Fetch<'a> {
    pub services: &'a Services,
    pub server: OwnedServerName,
    pub room: OwnedRoomId,
    pub rules: RoomVersionRules,
    /// Backfill is often redacted with good reason, and by events that we may never get.
    pub is_news: bool,
}

/// The user of ours whom `event` removes from its room, if any.
pub fn removed_user<'a>(services: &Services, event: &'a Pdu) -> Option<&'a UserId> {
    let (user, membership) = event.membership()?;
    (matches!(membership, Membership::Leave | Membership::Ban) && services.is_local(user))
        .then_some(user)
}

impl Fetch<'_> {
    /// Commits all of `branch` that can be completed. What is given up is no longer in it.
    pub async fn commit(&self, branch: &mut Branch, source: Source) -> Result<Rejected> {
        // Otherwise what has the place may be a forgery.
        if halyard_identity::ids_are_hashes(&self.rules) {
            let unplaced = self.unknown(branch.ids(), true).await?;
            branch.note_placed(branch.ids().into_iter().filter(|id| !unplaced.contains(id)));
        }
        let committed = timeout(MAX_FETCH_TIME, self.rounds(branch, source)).await;
        committed.map_err(|_| Error::unavailable(format!("{} is too slow", self.server)))?
    }

    /// Commits the ancestors of `event` that the room lacks, as if they had been sent.
    pub async fn commit_parents(&self, event: &Pdu) -> Result<()> {
        let parents = self.unknown(event.prev_events.clone(), true).await?;
        let open = parents.iter().map(|id| (id.clone(), event.signed.id.clone()));
        let mut branch = Branch::behind(open.collect());
        self.extend(&mut branch, self.fetch_each(parents).await?).await?;
        stripped_state::restore_parents(self, &mut branch, &event.signed.id).await?;
        self.commit(&mut branch, Source::Transaction).await.map(drop)
    }

    async fn rounds(&self, branch: &mut Branch, source: Source) -> Result<Rejected> {
        let mut walk_ends = Instant::now() + MAX_WALK_TIME;
        for _ in 0..MAX_ROUNDS {
            if branch.is_empty() {
                return Ok(Vec::new());
            }
            if self.is_news
                && let Some(older) = self.first_part(branch, branch.before_gap()).await?
                && let Some(older) = branch.split_off(older)
            {
                return Box::pin(self.in_turn(older, branch)).await;
            }
            let command = branch.command(&self.room, source.clone());
            let command = shut_out::mark(self.services, command).await?;
            let Services { cluster, quotas, .. } = self.services;
            let received = quotas.write_fetched(cluster, &self.server, branch.bytes, command);
            let (parents, outliers, tips) = match received.await {
                Ok(Received::Done { rejected }) => return Ok(rejected),
                Ok(Received::Missing { parents, outliers, tips, entry }) => {
                    branch.entry = entry.filter(|_| self.is_news);
                    (parents, outliers, tips)
                }
                Err(error @ Error::Refused { status: 413, .. }) if self.is_news => {
                    let older = self.first_part(branch, branch.older_half()).await?;
                    let older = older.unwrap_or_else(|| branch.older_half());
                    let older = branch.split_off(older).ok_or(error)?;
                    return Box::pin(self.in_turn(older, branch)).await;
                }
                Err(error) => {
                    if self.is_news && Quotas::is_lack_of_room(&error) {
                        oversized::note(self, branch);
                    }
                    return Err(error);
                }
            };
            // What the room misses although we gave it is malformed.
            let unusable = parents.iter().filter(|id| branch.event(id).is_some());
            let unusable = unusable.chain(outliers.iter().filter(|id| branch.holds(id)));
            branch.lose(unusable.cloned().collect());
            branch.reopen(parents);
            if matches!(source, Source::Transaction) {
                self.walk(branch, tips, &mut walk_ends).await?;
            }
            self.bridge_gaps(branch).await?;
            self.fetch_auth_events(branch, outliers).await?;
            if self.is_news {
                stripped_state::restore_state(self, branch).await?;
                seek_vouchers(self.services, &self.room, &self.server, branch).await?;
            }
        }
        Err(Error::invalid_param("The events' history cannot be completed"))
    }

    /// What to commit first, where that would be `older` if the room had no holes.
    async fn first_part(
        &self,
        branch: &Branch,
        older: Vec<OwnedEventId>,
    ) -> Result<Option<Vec<OwnedEventId>>> {
        if older.is_empty() {
            return Ok(None);
        }
        let holes = self.services.read(ReadHoles {
            room: self.room.clone(),
            after: Cursor::START,
            before: Cursor::end_of(Position(u64::MAX)),
            backwards: true,
            limit: MAX_HOLES_COMPARED,
            also_purged: true,
        });
        let holes = holes.await?.into_iter().map(|hole| hole.event).collect();
        Ok(branch.keeping_late_together(older, holes))
    }

    /// Commits the two parts of a branch that cannot be one commit.
    async fn in_turn(&self, mut older: Branch, newer: &mut Branch) -> Result<Rejected> {
        let ids = older.ids();
        let mut rejected = self.rounds(&mut older, Source::Transaction).await?;
        let unplaced = self.unknown(older.ids(), true).await?;
        newer.carry_over(&mut older, unplaced);
        newer.note_placed(ids.into_iter().filter(|id| older.holds(id)));
        rejected.extend(self.rounds(newer, Source::Transaction).await?);
        newer.take_back(older);
        Ok(rejected)
    }

    async fn walk(
        &self,
        branch: &mut Branch,
        mut known: Vec<OwnedEventId>,
        ends: &mut Instant,
    ) -> Result<()> {
        let (mut limit, mut dead_ends) = (FIRST_PAGE, HashSet::new());
        while branch.added < MAX_WALK_EVENTS
            && branch.bytes < MAX_WALK_BYTES
            && Instant::now() < *ends
        {
            oversized::require_space(self, branch).await?;
            let frontier = branch.frontier().into_iter().filter(|id| !dead_ends.contains(id));
            let latest: Vec<_> = frontier.take(LATEST_A_REQUEST).collect();
            if latest.is_empty() {
                break;
            }
            known.retain(|id| !branch.is_wanted(id));
            known.drain(..known.len().saturating_sub(KNOWN_A_REQUEST));
            let earliest = branch.settled_parents(&latest).into_iter().chain(known.clone());
            let earliest = earliest.unique().collect();
            let began = Instant::now();
            let page = match self.page(earliest, latest.clone(), limit).await {
                Ok(Some(page)) => page,
                Ok(None) => break,
                Err(error) if began.elapsed() > MAX_STEP_TIME => return Err(error),
                Err(error) => {
                    let parents = self.parents_singly(branch, &latest).await.ok_or(error)?;
                    // Such small steps must not use up the walk's time, which would leave a gap.
                    *ends += began.elapsed();
                    parents
                }
            };
            let before = branch.added;
            let mut met = self.extend(branch, page).await?;
            // No page holds an event that its server has rejected.
            if met.is_none()
                && let Some(parents) = self.parents_singly(branch, &latest).await
            {
                met = self.extend(branch, parents).await?;
            }
            match met {
                Some(met) => known.extend(met),
                None => dead_ends.extend(latest),
            }
            limit = (4 * (branch.added - before) as u32).clamp(FIRST_PAGE, MAX_MISSING_EVENTS);
        }
        Ok(())
    }

    /// One step of a walk, for a server that fails to give a page. `None` unless it gives all the
    /// parents asked for, and soon: a passing failure must not leave a gap.
    async fn parents_singly(
        &self,
        branch: &Branch,
        events: &[OwnedEventId],
    ) -> Option<Vec<Box<RawValue>>> {
        let parents =
            events.iter().filter_map(|id| branch.event(id)).flat_map(|it| &it.prev_events);
        let wanted = parents.filter(|id| branch.is_wanted(id)).unique().take(REQUESTS_AT_ONCE);
        let wanted = wanted.cloned().collect_vec();
        let found = timeout(MAX_STEP_TIME, self.fetch_each(wanted.clone())).await.ok()?.ok()?;
        (!found.is_empty() && found.len() == wanted.len()).then_some(found)
    }

    /// `None` for a refusal.
    async fn page(
        &self,
        earliest: Vec<OwnedEventId>,
        latest: Vec<OwnedEventId>,
        limit: u32,
    ) -> Result<Option<Vec<Box<RawValue>>>> {
        let mut request = get_missing_events::v1::Request::new(self.room.clone(), earliest, latest);
        request.limit = limit.into();
        let limits = Limits { response_bytes: MAX_PAGE_BYTES, ..Limits::USUAL };
        let page = self.services.peers.send_within(&self.server, request, limits).await;
        Ok(unless_refused(page)?.map(|page| page.events))
    }

    /// Checks a page of history and adds it, as [`Branch::extend`] does.
    pub async fn extend(
        &self,
        branch: &mut Branch,
        page: Vec<Box<RawValue>>,
    ) -> Result<Option<Vec<OwnedEventId>>> {
        let page = self.check(page).await?;
        let parents = page.iter().flat_map(|event| event.prev_events.clone()).collect();
        let unknown = self.unknown(parents, true).await?;
        Ok(branch.extend(page, &unknown.into_iter().collect()))
    }

    /// Those that lack only a key are kept too.
    async fn check(&self, events: Vec<Box<RawValue>>) -> Result<Vec<Pdu>> {
        metrics::counter!("halyard_federation_events_fetched_total").increment(events.len() as u64);
        let checked = self.services.peers.check_events(&self.room, &self.rules, events).await;
        let Checked { mut passed, unchecked, .. } = checked.settled()?;
        if self.is_news {
            restore_originals(self.services, &self.room, &self.rules, &self.server, &mut passed)
                .await?;
        }
        passed.extend(true_copies::prefer(self, unchecked).await?);
        Ok(passed)
    }

    pub async fn unknown(
        &self,
        events: Vec<OwnedEventId>,
        as_parents: bool,
    ) -> Result<Vec<OwnedEventId>> {
        if events.is_empty() {
            return Ok(events);
        }
        self.services.read(FindUnknown { room: self.room.clone(), events, as_parents }).await
    }

    async fn lacking(
        &self,
        branch: &mut Branch,
        mut ids: Vec<OwnedEventId>,
    ) -> Result<Vec<OwnedEventId>> {
        ids.sort_unstable();
        ids.dedup();
        branch.recall(&ids);
        ids.retain(|id| !branch.holds(id));
        self.unknown(ids, false).await
    }

    /// An event whose state is refused gets no place, which leaves a gap before its children.
    async fn bridge_gaps(&self, branch: &mut Branch) -> Result<()> {
        let is_removal = |event: &Pdu| removed_user(self.services, event).is_some();
        let mut asked = 0;
        loop {
            let mut gaps = branch.gaps();
            if gaps.is_empty() {
                return Ok(());
            }
            if !servers(self.services, &self.room).await?.contains(&self.server) {
                // Its own user may have joined in the gap. About others' events it has no say.
                branch.set_aside_from(gaps.clone(), |it| it.sender.server_name() == self.server);
                gaps.retain(|id| branch.event(id).is_some());
            }
            // The last of the requests are kept for removals of our users.
            let limit = if asked < MAX_GAPS { MAX_GAPS } else { MAX_GAPS + MAX_LATE_REMOVALS };
            if asked >= MAX_GAPS {
                let is_spared = |event: &Pdu| asked < limit && is_removal(event);
                branch.set_aside_from(gaps.clone(), is_spared);
                gaps.retain(|id| branch.event(id).is_some());
            }
            gaps.truncate(limit - asked);
            asked += gaps.len();
            for event in gaps {
                metrics::counter!("halyard_federation_gaps_total").increment(1);
                let state = unless_refused(self.state_before(branch, &event).await)?;
                match state.filter(|_| branch.event(&event).is_some()) {
                    Some(state) => branch.bridge(event, state),
                    None if self.may_borrow_state(branch, &event) => {
                        let ours = current_state(self.services, &self.room, None).await?;
                        branch.lend(event, ours.iter().map(|it| it.id.clone()).collect());
                    }
                    None => branch.set_aside(&event),
                }
            }
        }
    }

    async fn state_before(
        &self,
        branch: &mut Branch,
        event: &EventId,
    ) -> Result<Vec<OwnedEventId>> {
        let request = get_room_state_ids::v1::Request::new(event.into(), self.room.clone());
        let ids = self.services.peers.send(&self.server, request).await?;
        let lacking =
            self.lacking(branch, [ids.auth_chain_ids, ids.pdu_ids.clone()].concat()).await?;
        let mut found;
        if lacking.len() > FETCHED_SINGLY {
            found = self.whole_state(event).await?;
        } else {
            found = self.fetch_each(lacking.clone()).await?;
            // A server that we have left gives as state what it no longer gives as events.
            if found.len() < lacking.len() {
                found = unless_refused(self.whole_state(event).await)?.unwrap_or(found);
            }
        }
        self.take_outliers(branch, lacking, found).await?;
        Ok(ids.pdu_ids)
    }

    /// The state before an event, and its auth chain.
    pub async fn whole_state(&self, event: &EventId) -> Result<Vec<Box<RawValue>>> {
        let request = get_room_state::v1::Request::new(event.into(), self.room.clone());
        let state = self.services.peers.send_within(&self.server, request, Limits::BULK).await?;
        Ok(state.pdus.into_iter().chain(state.auth_chain).collect())
    }

    /// A server that has removed our last user answers us no more. That user must still learn of
    /// it, and of what comes with it and continues what we have. So these are judged against the
    /// state that we have. So is the leave of a server's own user, after which Synapse may answer nobody.
    fn may_borrow_state(&self, branch: &Branch, event: &EventId) -> bool {
        let is_removal = |event: &Pdu| removed_user(self.services, event).is_some();
        let continues = |event: &Pdu| event.prev_events.iter().any(|id| !branch.lacks_parent(id));
        let is_farewell = |event: &Pdu| {
            event.membership() == Some((&event.sender, Membership::Leave))
                && event.sender.server_name() == self.server
        };
        branch.event(event).is_some_and(|event| {
            is_removal(event)
                || is_farewell(event)
                || continues(event) && branch.events().any(is_removal)
        })
    }

    async fn fetch_auth_events(
        &self,
        branch: &mut Branch,
        mut wanted: Vec<OwnedEventId>,
    ) -> Result<()> {
        for _ in 0..MAX_AUTH_DEPTH {
            wanted.extend(branch.cited_auth_events());
            let held = branch.added;
            let lacking = self.lacking(branch, std::mem::take(&mut wanted)).await?;
            if lacking.is_empty() && branch.added == held {
                break;
            }
            let asked = lacking.iter().take(MAX_AUTH_EVENTS_A_STEP).cloned().collect_vec();
            let mut found = self.fetch_each(asked.clone()).await?;
            if found.len() < asked.len()
                && branch.events().any(|event| removed_user(self.services, event).is_some())
            {
                found.extend(self.fetch_elsewhere(asked).await?);
            }
            self.take_outliers(branch, lacking, found).await?;
        }
        Ok(())
    }

    /// A server that has removed our last user answers us no more, but others may.
    async fn fetch_elsewhere(&self, mut ids: Vec<OwnedEventId>) -> Result<Vec<Box<RawValue>>> {
        ids.truncate(REQUESTS_AT_ONCE);
        let mut others = servers(self.services, &self.room).await?;
        others.retain(|it| *it != self.server && *it != self.services.server_name);
        let asking = others.into_iter().take(OTHER_SERVERS_ASKED).map(|server| {
            let (room, rules, ids) = (self.room.clone(), self.rules.clone(), ids.clone());
            let other = Fetch { server, room, rules, ..*self };
            async move { timeout(MAX_STEP_TIME, other.fetch_each(ids)).await }
        });
        Ok(join_all(asking).await.into_iter().flatten().flatten().flatten().collect())
    }

    pub async fn fetch_each(&self, ids: Vec<OwnedEventId>) -> Result<Vec<Box<RawValue>>> {
        let limits = Limits { response_bytes: 128 << 10, ..Limits::USUAL };
        let requests = stream::iter(ids).map(|id| async move {
            let request = get_event::v1::Request::new(id);
            unless_refused(self.services.peers.send_within(&self.server, request, limits).await)
        });
        let answers: Vec<_> = requests.buffer_unordered(REQUESTS_AT_ONCE).try_collect().await?;
        Ok(answers.into_iter().flatten().map(|answer| answer.pdu).collect())
    }

    /// Keeps those of `found` that are `wanted`, and gives up on the rest of `wanted`.
    async fn take_outliers(
        &self,
        branch: &mut Branch,
        wanted: Vec<OwnedEventId>,
        found: Vec<Box<RawValue>>,
    ) -> Result<()> {
        let mut wanted: HashSet<_> = wanted.into_iter().collect();
        let mut found = self.check(found).await?;
        found.retain(|event| wanted.remove(&event.signed.id));
        let bytes: usize = found.iter().map(|event| event.signed.pdu.as_str().len()).sum();
        if branch.bytes + bytes > MAX_BRANCH_BYTES {
            return Err(Error::too_large("The events' state is too large"));
        }
        branch.add_outliers(found);
        branch.lose(wanted.into_iter().collect());
        Ok(())
    }
}
