//! One command's turn at a room: opens its graph, and commits what was added to it.

use std::collections::BTreeSet;

use halyard_accounts::{IntroduceDevices, ResendDevices};
use halyard_graph::{Change, EventNo, Graph, Head, Server};
use halyard_history::{HistoryMemo, RedactedKeys, RoomChange};
use halyard_model::{Delta, Error, Membership, Result, TimelineEvent, now_ms};
use halyard_partition::Txn;
use halyard_protocol::{push::SetWatches, rooms::Walk};
use ruma::{OwnedEventId, OwnedUserId, RoomId, RoomVersionId, ServerName, UserId};

use crate::{
    cache::{CachedRows, RoomCache},
    contested::{self, lapses},
    errands::{self, unheard, untold::Doubts},
    gaps::background,
    hosted,
    inbox::{self, invites, receipts},
    nodes, pending, purging, shutting,
    tables::{self, HEADS, RoomRows},
    traffic::Traffic,
    unsent, upgrades, waiting, withdrawal,
};

/// A job that fails starts again from its first user.
pub const USERS_A_JOB: usize = 100;

pub struct Turn<'a> {
    server: &'a Server,
    pub txn: &'a mut Txn,
    room: &'a RoomId,
    /// `None` for a room that has no rows yet.
    cache: Option<Box<RoomCache>>,
    /// A head that no row holds yet, for a room whose state we have never held.
    new_head: Option<Head>,
}

impl<'a> Turn<'a> {
    pub fn new(server: &'a Server, txn: &'a mut Txn, room: &'a RoomId) -> Self {
        let stored = |txn: &Txn| HEADS.get(txn, (room,)).map(RoomCache::new).map(Box::new);
        let cache = txn.take_memo().or_else(|| stored(txn));
        Self { server, txn, room, cache, new_head: None }
    }

    pub fn head(&self) -> Option<&Head> {
        self.new_head.as_ref().or(self.cache.as_ref().map(|cache| &cache.head))
    }

    /// Before their rows change behind the cache.
    pub fn forget_messages(&mut self) {
        self.cache.iter_mut().for_each(|cache| cache.forget_messages());
    }

    pub fn require_heard(&mut self, sender: &UserId) -> Result<()> {
        let unsure = self.cache.as_mut().filter(|it| !it.is_heard && it.head.has_remote_members());
        let Some(cache) = unsure else { return Ok(()) };
        let denied = unheard::denied_joins(self.txn, self.room);
        cache.is_heard = denied.is_empty();
        if denied.is_empty() {
            return Ok(());
        }
        self.run(|graph| match graph.is_joined_by_any(sender, &denied) {
            true => Err(unheard::refusal()),
            false => Ok(()),
        })
    }

    pub fn doubt_being_heard(&mut self) {
        self.cache.iter_mut().for_each(|cache| cache.is_heard = false);
    }

    /// Here, because the room's history keeps the watches in its memo.
    pub fn set_watches(server: &Server, txn: &mut Txn, command: SetWatches) -> Result<()> {
        let room = command.room.clone();
        let Turn { txn, cache, .. } = &mut Turn::new(server, txn, &room);
        halyard_history::set_watches(
            txn,
            command,
            &mut cache.as_mut().ok_or_else(unknown_room)?.history,
        )
    }

    /// Starts the room if it is new. Until we hold its state, its version is only another server's
    /// claim, and a later claim replaces it.
    pub fn with_version(mut self, version: &RoomVersionId) -> Result<Self> {
        match self.head() {
            Some(head) if head.version == *version => {}
            Some(head) if head.has_state() => {
                let message = format!("the room has version {}, not {version}", head.version);
                return Err(Error::invalid_param(message));
            }
            head => {
                let mut head = head.cloned().unwrap_or_else(|| Head::new(version.clone()));
                head.version = version.clone();
                self.new_head = Some(head);
            }
        }
        Ok(self)
    }

    /// Runs `work` on the room's graph, and commits what it added unless it fails.
    pub fn run<R>(&mut self, work: impl FnOnce(&mut Graph) -> Result<R>) -> Result<R> {
        let head = self.head().cloned().ok_or_else(unknown_room)?;
        let had_remote_members = head.has_remote_members();
        let had_local_members = head.has_local_members();
        let (known, had_state) = (head.last_event(), head.has_state());
        let unkept = RoomCache::new(Head::new(head.version.clone()));
        let cache = self.cache.as_deref().unwrap_or(&unkept);
        let storage = CachedRows { cache, rows: RoomRows { rows: self.txn, room: self.room } };
        let mut graph = Graph::open(self.server, self.room, head, &storage)?;
        let reply = work(&mut graph)?;
        let known = graph.adopted.first().map_or(known, |first| known.min(first - 1));
        if let Some((mut writes, mut change)) = graph.react_and_finish(now_ms())? {
            shutting::check_entries(self.server, self.txn, self.room, had_local_members, &change)?;
            purging::withhold_passed_over(self.txn, self.room, &writes, &mut change, known);
            let mut dropped = match had_local_members {
                true => Vec::new(),
                false => purging::empty_if_purged(self.txn, self.room, &writes, &mut change),
            };
            if !change.gaps.late.is_empty() {
                change.gaps.purged_ms = purging::last_purged_ms(self.txn, self.room);
            }
            unsent::redact(self.txn, self.room, &writes.head.version, &change.redacted);
            tables::write(self.txn, self.room, &cache.head, &writes);
            nodes::write(self.txn, self.room, cache, &writes.nodes, &change);
            if had_state {
                background::note(self.txn, self.room, &change);
            }
            waiting::note(self.txn, self.room, &writes);
            contested::note_turn(self.server, self.txn, self.room, &writes.head, &change);
            if let tips @ 2.. = writes.head.tip_count() {
                metrics::histogram!("halyard_room_tips").record(tips as f64);
            }
            let mut cache = self.cache.take().unwrap_or_else(|| Box::new(unkept));
            let is_federated = had_remote_members || writes.head.has_remote_members();
            let is_ours = change.is_ours;
            let is_news_of_fork = had_local_members
                && !is_ours
                && !change.deltas.is_empty()
                && writes.head.is_forked();
            // When we join, every server is new to us, and we have nothing that they lack.
            let mut traffic = match is_federated && had_local_members {
                true => Traffic::of(&change.deltas),
                false => Traffic::default(),
            };
            traffic.except_staying(|| halyard_history::servers(self.txn, self.room));
            let mut crossed = withdrawal::crossed(self.server, self.room, &change.deltas);
            crossed.extend(withdrawal::outlived(self.server, self.txn, self.room, &change));
            crossed.retain(|_| had_local_members);
            let has_local_members = writes.head.has_local_members();
            if !had_local_members && !has_local_members {
                pending::watch(self.txn, self.room, pending::among(self.server, &change.deltas));
            }
            if is_federated && !had_local_members && has_local_members {
                inbox::wake_on_entry(self.txn, self.room);
            }
            if has_local_members {
                purging::refill_state(
                    self.txn,
                    self.room,
                    !had_local_members && had_state,
                    &change,
                );
            }
            let is_last_out = had_local_members && !has_local_members;
            let is_followed = is_last_out || change.timeline.iter().any(|it| !it.backfill);
            if is_followed && !has_local_members && writes.head.has_remote_members() {
                let us = &self.server.identity.server_name;
                errands::follow_from_outside(self.txn, self.room, us, is_last_out);
            }
            let farewell = if is_last_out { change.outgoing.clone() } else { Vec::new() };
            let mut doubts = None;
            if is_federated {
                let is_entry = !had_local_members && has_local_members;
                doubts = Doubts::of(self.txn, self.room, &change, is_entry);
                change.lapsed.retain(|user| !self.server.identity.is_ours(user.server_name()));
                lapses::follow(self.txn, self.room, &mut cache.has_lapsed, &writes.head, &change);
            }
            dropped.extend(self.publish(
                change,
                is_federated,
                has_local_members,
                &mut cache.history,
            ));
            doubts.into_iter().for_each(|it| it.note(self.server, self.txn, self.room));
            purging::cut_down_late(self.txn, self.room, &mut writes, &dropped, known);
            let rows = RoomRows { rows: self.txn, room: self.room };
            debug_assert!(nodes::read_back(&rows, &writes.nodes));
            for invite in crossed {
                withdrawal::send(self.server, self.txn, &writes.head.version, invite)?;
            }
            traffic.except_remaining(|| halyard_history::servers(self.txn, self.room));
            self.cache.insert(cache).absorb(writes);
            self.new_head = None;
            if is_last_out {
                waiting::send_farewell(self, self.room, farewell)?;
                self.step_outside(is_federated)?;
            }
            if is_news_of_fork {
                self.pass_on_new_tips(known, &traffic)?;
            }
            self.pass_on_missed(traffic, known, is_ours)?;
        }
        Ok(reply)
    }

    /// The same for what another homeserver has already acted on, so nothing is sent or started.
    pub fn run_quietly<R>(&mut self, work: impl FnOnce(&mut Graph) -> Result<R>) -> Result<R> {
        let head = self.head().cloned().ok_or_else(unknown_room)?;
        let unkept = RoomCache::new(Head::new(head.version.clone()));
        let cache = self.cache.as_deref().unwrap_or(&unkept);
        let storage = CachedRows { cache, rows: RoomRows { rows: self.txn, room: self.room } };
        let mut graph = Graph::open(self.server, self.room, head, &storage)?;
        let reply = work(&mut graph)?;
        if let Some((writes, change)) = graph.finish()? {
            tables::write(self.txn, self.room, &cache.head, &writes);
            nodes::write(self.txn, self.room, cache, &writes.nodes, &change);
            let Change { timeline, gaps, gap, deltas, redacted, restated, .. } = change;
            let quiet = RoomChange::default();
            let change = RoomChange { timeline, gaps, gap, deltas, redacted, restated, ..quiet };
            let (ours, cache) =
                (&self.server.identity.server_name, self.cache.get_or_insert(unkept.into()));
            halyard_history::commit(self.txn, ours, self.room, change, &mut cache.history);
            cache.absorb(writes);
            self.new_head = None;
        }
        Ok(reply)
    }

    /// Our last member has left, so no event will tell what becomes of an invite or a knock.
    fn step_outside(&mut self, is_federated: bool) -> Result<()> {
        invites::release(self.txn, self.room);
        if is_federated {
            let pending = self.run(|graph| Ok(graph.pending_memberships()))?;
            pending::watch(self.txn, self.room, pending);
        }
        Ok(())
    }

    /// The authors of a side that changes our state sent it only to the servers that they knew of.
    fn pass_on_new_tips(&mut self, known: EventNo, traffic: &Traffic) -> Result<()> {
        for (server, unknown) in self.run(|graph| Ok(graph.unknown_to_new_tips(known)))? {
            if unknown as i64 >= halyard_history::joined_from(self.txn, self.room, &server)
                && !traffic.came.contains_key(&server)
                && !self.server.identity.is_ours(&server)
            {
                let tips = self.run(|graph| Ok(graph.new_tips_missed_by(&server, known)))?;
                unsent::pass_on(self.txn, self.room, server, tips);
            }
        }
        for (server, join) in hosted::joins(self.txn, self.room) {
            let tips = self.run(|graph| Ok(graph.new_tips_from_earlier_stay(&join, known)))?;
            unsent::pass_on(self.txn, self.room, server, tips);
        }
        Ok(())
    }

    /// If the commit `is_ours`, we are the first to know of it, so no change of keys came in between.
    fn pass_on_missed(
        &mut self,
        Traffic { came, went }: Traffic,
        known: EventNo,
        is_ours: bool,
    ) -> Result<()> {
        for (server, join) in came {
            self.pass_on_sticky(&server)?;
            let tips = self.run(|graph| Ok(graph.tips_missed_by(&server, &join.id)))?;
            unsent::pass_on(self.txn, self.room, server.clone(), tips);
            if is_ours || self.server.identity.is_ours(&server) {
                continue;
            }
            let before = self.run(|graph| Ok(graph.written_before_arrival(&server)))?;
            for users in
                halyard_history::rekeyed_since(self.txn, self.room, &before).chunks(USERS_A_JOB)
            {
                let users = users.iter().cloned().collect();
                self.txn.enqueue(&ResendDevices { server: server.clone(), users });
            }
        }
        for (server, removals) in went {
            if !self.server.identity.is_ours(&server) {
                let removals =
                    self.run(|graph| Ok(graph.removals_missed_by(&server, &removals, known)))?;
                halyard_outgoing::send_pdus(self.txn, vec![server], removals);
            }
        }
        Ok(())
    }

    /// A server that comes into the room is owed our own sticky events.
    fn pass_on_sticky(&mut self, server: &ServerName) -> Result<()> {
        let ours = &self.server.identity.server_name;
        let ids = halyard_history::sticky_from(self.txn, self.room, ours);
        self.pass_on(server, &ids)
    }

    /// Sends a server these events as it could find them in our history.
    pub fn pass_on(&mut self, server: &ServerName, ids: &[OwnedEventId]) -> Result<()> {
        if !ids.is_empty() && !self.server.identity.is_ours(server) {
            let events = self.run(|graph| {
                let alone = |id: &OwnedEventId| Walk::Backfill { from: vec![id.clone()], limit: 1 };
                let served = ids.iter().flat_map(|id| graph.serve(server, &alone(id)));
                Ok(served.flat_map(|served| served.events).collect())
            })?;
            unsent::pass_on(self.txn, self.room, server.to_owned(), events);
        }
        Ok(())
    }

    /// Returns what [`halyard_history::commit`] does.
    fn publish(
        &mut self,
        change: Change,
        is_federated: bool,
        has_local_members: bool,
        memo: &mut HistoryMemo,
    ) -> Vec<OwnedEventId> {
        let Change {
            timeline,
            gaps,
            presumed: _,
            gap,
            deltas,
            redacted,
            has_sent_originals,
            restated,
            doubted,
            outgoing,
            departing,
            addressed,
            contested,
            lapsed: _,
            kicked,
            unkicked,
            is_ours: _,
            follows_others: _,
            late_news,
        } = change;
        errands::ask_authors(self.txn, self.room, doubted);
        self.report_kicks(kicked);
        if has_local_members {
            self.report_unkicked(&unkicked);
        }
        contested.into_iter().for_each(|it| contested::note(self.txn, self.room, it));
        if is_federated {
            invites::forget_arrived(self.txn, self.room, &deltas);
            receipts::wake(self.txn, self.room, &deltas);
            self.introduce_newcomers(&timeline, &deltas);
        }
        let ours = &self.server.identity.server_name;
        halyard_accounts::note_newcomers(self.txn, ours, self.room, &timeline, &deltas);
        upgrades::note_links(self.txn, ours, self.room, &deltas);
        metrics::counter!("halyard_room_events_total").increment(timeline.len() as u64);
        let late_news = has_local_members.then_some(late_news);
        let change = RoomChange {
            timeline,
            gaps,
            gap,
            late_news,
            deltas,
            redacted,
            has_sent_originals,
            restated,
        };
        let (keys, events) = (RedactedKeys::of(&change), change.redacted.clone());
        let dropped = halyard_history::commit(self.txn, ours, self.room, change, memo);
        invites::erase_redacted(self.txn, self.room, &keys, &events);

        let mut destinations = departing;
        if is_federated && !outgoing.is_empty() {
            destinations.extend(halyard_history::servers(self.txn, self.room));
        }
        destinations.retain(|server| server != ours);
        destinations.sort_unstable();
        destinations.dedup();
        halyard_outgoing::send_pdus(self.txn, destinations, outgoing);
        for (server, events) in addressed {
            halyard_outgoing::send_pdus(self.txn, vec![server], events);
        }
        dropped
    }

    /// No timeline of ours shows such a kick, and its sender has not asked for it. The report names no intruder,
    /// so that a flood of them makes only one.
    fn report_kicks(&mut self, kicked: Vec<(OwnedUserId, OwnedUserId)>) {
        let mut senders = BTreeSet::new();
        for (sender, intruder) in kicked {
            tracing::warn!(room = %self.room, %intruder, %sender, "kicked an intruder in a member's name");
            senders.insert(sender);
        }
        for sender in senders {
            let reason = format!(
                "Someone joined under rules that no longer applied, and was kicked in the name of {sender}"
            );
            halyard_accounts::report_to_operator(self.txn, self.room, reason);
        }
    }

    fn report_unkicked(&mut self, intruders: &[OwnedUserId]) {
        if !intruders.is_empty() {
            tracing::warn!(room = %self.room, ?intruders, "none of our users may kick an intruder");
            let reason = "Someone joined under rules that no longer applied, and none of this server's users may kick them";
            halyard_accounts::report_to_operator(self.txn, self.room, reason.into());
        }
    }

    /// An invite counts too, unless we have just made it: others encrypt for the invitee before it
    /// reaches our state, or before a merge brings it back.
    fn introduce_newcomers(&mut self, timeline: &[TimelineEvent], deltas: &[Delta]) {
        let arrivals = deltas.iter().filter(|Delta { old, new, .. }| {
            let was = old.as_ref().and_then(|old| old.membership);
            new.as_ref().is_some_and(|new| match new.membership {
                now if now == was => false,
                Some(Membership::Join) => true,
                Some(Membership::Invite) => {
                    !self.server.identity.is_ours(new.sender.server_name())
                        || timeline.iter().all(|it| it.event.id != new.id)
                }
                _ => false,
            })
        });
        let users = arrivals.filter_map(|it| UserId::parse(&it.key.key).ok());
        let users =
            Vec::from_iter(users.filter(|user| self.server.identity.is_ours(user.server_name())));
        if !users.is_empty() {
            self.txn.enqueue(&IntroduceDevices { room: self.room.to_owned(), users });
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if let Some(mut cache) = self.cache.take() {
            let bytes = cache.trim();
            self.txn.keep_memo(cache, bytes);
        }
    }
}

pub fn unknown_room() -> Error {
    Error::not_found("this server does not know the room")
}
