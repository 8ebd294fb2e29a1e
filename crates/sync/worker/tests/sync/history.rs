//! Every commit so far, and the store's queries answered from them by plain scans.

use std::{
    any::Any,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halyard_model::*;
use halyard_protocol::{At, Query, accounts::*, history::*, relations::ReadBundles, writers::*};
use ruma::{OwnedDeviceId, OwnedUserId, RoomId, UserId};

use crate::counter::Counter;

#[derive(Default)]
pub struct History {
    pub commits: Vec<At<Commit>>,
    pub filters: BTreeMap<String, Json>,
    pub acknowledged: BTreeMap<OwnedDeviceId, u64>,
    pub counter: Option<Counter>,
}

fn all_at<T: Clone>(position: Position, values: &[T]) -> impl Iterator<Item = At<T>> {
    values.iter().map(move |value| At { position, value: value.clone() })
}

impl History {
    pub fn of_room(
        &self,
        room: &RoomId,
        upto: Position,
    ) -> impl DoubleEndedIterator<Item = (Position, &RoomCommit)> {
        self.commits.iter().filter_map(move |commit| match &commit.value {
            Commit::Room(body) if body.room == room && commit.position <= upto => {
                Some((commit.position, &**body))
            }
            _ => None,
        })
    }

    /// The last delta of each key.
    pub fn slots(&self, room: &RoomId, at: Position) -> BTreeMap<StateKey, Delta> {
        let deltas = self.of_room(room, at).flat_map(|(_, commit)| &commit.deltas);
        deltas.map(|delta| (delta.key.clone(), delta.clone())).collect()
    }

    pub fn state(&self, room: &RoomId, at: Position) -> BTreeMap<StateKey, Arc<Event>> {
        self.slots(room, at)
            .into_iter()
            .filter_map(|(key, delta)| Some((key, delta.new?)))
            .collect()
    }

    pub fn answer<Q: Query>(
        &self,
        frontier: &Frontier,
        partition: PartitionId,
        query: &Q,
    ) -> Q::Reply {
        let (query, now): (&dyn Any, _) = (query, frontier.position);
        macro_rules! dispatch {
            ($($kind:ident: $answer:expr),* $(,)?) => {$(
                if let Some(query) = query.downcast_ref::<$kind>() {
                    let answer: &dyn Fn(&$kind) -> <$kind as Query>::Reply = &$answer;
                    return *(Box::new(answer(query)) as Box<dyn Any>).downcast().unwrap();
                }
            )*};
        }
        let here = || {
            let bodies = self.commits.iter().filter_map(|commit| match &commit.value {
                Commit::Room(body) if commit.position <= now => Some(body),
                _ => None,
            });
            bodies.filter(|body| frontier.map.partition_of(body.room.as_str()) == partition)
        };
        let rooms_of = |user: &OwnedUserId| {
            let here: BTreeSet<_> = here().map(|body| &body.room).collect();
            here.into_iter().filter_map(|room| self.member_room(room, user, now)).collect()
        };
        dispatch! {
            RoomsOf: |query| {
                let mut all: Vec<Vec<MemberRoom>> = query.users.iter().map(rooms_of).collect();
                for (rooms, counted) in all.iter_mut().zip(&query.counted) {
                    rooms.iter_mut().filter(|it| !counted.includes(it)).for_each(|it| it.unread = None);
                }
                all
            },
            ReadRoster: |_| {
                let mut roster = Roster::whole();
                let deltas = here().flat_map(|body| &body.deltas);
                roster.extend(deltas.map(|delta| Hint::of(&delta.key.key)));
                Arc::new(roster)
            },
            ReadPasses: |ReadPasses(Shards { shards, .. })| {
                let users = self.commits.iter().filter_map(|commit| match &commit.value {
                    Commit::Account(body) if shards.contains(&Shard::of(&body.user)) => Some(&body.user),
                    _ => None,
                });
                let here = users.filter(|user| frontier.map.partition_of(user.as_str()) == partition);
                let accounts = BTreeSet::from_iter(here).into_iter().map(|it| (it, self.account(it, now)));
                let open = accounts.filter(|(_, account)| !account.is_locked && !account.is_suspended);
                open.flat_map(|(user, it)| it.devices.into_iter().map(|it| Pass::new(user, it.session))).collect()
            },
            ReadSeats: |ReadSeats(Shards { shards, .. })| {
                let rooms = BTreeSet::from_iter(here().map(|body| &body.room)).into_iter();
                let state = rooms.flat_map(|room| self.state(room, now).into_iter().map(move |it| (room, it)));
                let joined = state.filter(|(_, (_, event))| event.membership == Some(Membership::Join));
                let seats = joined.map(|(room, (key, _))| Seat::new(&UserId::parse(key.key).unwrap(), room));
                seats.filter(|seat| shards.contains(&seat.user.shard())).collect()
            },
            RoomOf: |query| self.member_room(&query.room, &query.user, now),
            CountUnread: |query| self.unread(&query.room, &query.user, query.rules.clone(), now),
            ReadState: |query| self.read_state(query, now),
            ReadPresent: |query| {
                let state = self.state(&query.room, query.at).into_iter();
                let present = state.filter(|(_, event)| halyard_answer::is_present(event.membership));
                present.map(|(key, _)| UserId::parse(key.key).unwrap()).collect()
            },
            ReadActivity: |query| {
                let mut commits = self.of_room(&query.room, query.at);
                let last = commits.rfind(|(_, it)| !it.timeline.is_empty() || !it.deltas.is_empty());
                last.map(|(position, _)| position).unwrap_or_default()
            },
            SkipLull: |query| {
                let mut earlier = self.entries(&query.room, now).filter(|it| it.cursor < query.before);
                let last = earlier.rfind(|it| bumps(&it.event.event));
                last.map_or(Cursor::START, |it| Cursor { index: it.cursor.index + 1, ..it.cursor })
            },
            ReadDataOf: |query| {
                let data = self.data(&query.user, now).map(|data| data.value);
                data.filter(|data| query.rooms.contains(&data.room)).collect()
            },
            GetAccountData: |query| {
                let mut data = self.data(&query.user, now).map(|data| data.value);
                data.find(|it| it.room == query.room && it.kind == query.kind).map(|it| it.content)
            },
            ReadChanges: |query| self.read_changes(query),
            ReadSticky: |query| self.read_sticky(query),
            ReadTimeline: |query| self.read_timeline(query, now),
            ReadEvent: |query| self.entries(&query.room, now).find(|it| it.event.event.id == query.event),
            ReadReceipts: |query| {
                let commits = self.of_room(&query.room, query.upto).filter(|(at, _)| *at > query.after);
                commits.flat_map(|(position, commit)| all_at(position, &commit.receipts)).collect()
            },
            ReadHeroes: |query| {
                let members = self.state(&query.room, query.at).into_values();
                members.filter(|event| halyard_answer::is_present(event.membership)).take(6).collect()
            },
            LoadAccounts: |query| query.users.iter().map(|user| Some(self.account(user, now))).collect(),
            ReadAccountData: |query| {
                let data = self.data(&query.user, now).filter(|data| data.position > query.after);
                data.filter(|data| query.room.is_none() || data.value.room == query.room).collect()
            },
            ReadToDevice: |query| {
                let after = query.after.max(self.acknowledged.get(&query.device).copied().unwrap_or(0));
                let messages = self.changes(&query.user, now).filter_map(|(_, change)| match change {
                    AccountChange::ToDevice(device, message) if *device == query.device => Some(message),
                    _ => None,
                });
                messages.filter(|one| one.number > after).take(query.limit as usize).cloned().collect()
            },
            ReadBundles: |_| Vec::new(),
            ReadFilter: |query| self.filters.get(&query.id).cloned(),
        }
        panic!("a worker has no business with {}", Q::NAME);
    }

    pub fn member_room(&self, room: &RoomId, user: &UserId, now: Position) -> Option<MemberRoom> {
        let (mut memberships, mut inviters) = (Vec::<At<_>>::new(), Vec::new());
        for (position, commit) in self.of_room(room, now) {
            if let Some(own) = commit.deltas.iter().find(|delta| delta.key.key == user.as_str()) {
                let value = own.new.as_ref().and_then(|event| event.membership);
                if memberships.last().is_none_or(|last| Membership::is_change(last.value, value)) {
                    memberships.push(At { position, value });
                    match own.new.as_ref().filter(|_| value == Some(Membership::Invite)) {
                        Some(invite) => {
                            inviters.push(At { position, value: invite.sender.clone() })
                        }
                        None => inviters.clear(),
                    }
                }
            }
        }
        memberships.first()?;
        let (position, last) = self.of_room(room, now).last()?;
        let latest = At { position, value: last.totals };
        let unread = Some(self.unread(room, user, None, now));
        let forgets = |it: &RoomCommit| it.forgotten_by.as_deref() == Some(user);
        let forgot = self.of_room(room, now).rfind(|(_, it)| forgets(it)).map(|(at, _)| at);
        let (room, forgotten) =
            (room.to_owned(), forgot > memberships.last().map(|it| it.position));
        Some(MemberRoom { room, memberships, inviters, forgotten, unread, latest })
    }

    /// Without a counter, histories have no threads, and their redactions withdraw nothing.
    pub fn unread(
        &self,
        room: &RoomId,
        user: &UserId,
        rules: Option<Arc<CountingRules>>,
        now: Position,
    ) -> Unread {
        if let Some(counter) = &self.counter {
            let (room, user, threads_listed) = (room.to_owned(), user.to_owned(), THREADS_LISTED);
            return counter.unread(CountUnread { room, user, rules, threads_listed }, now);
        }
        let commits = || self.of_room(room, now).map(|(_, commit)| commit);
        let mut marks = commits().flat_map(|commit| &commit.read_marks);
        let mark = marks.rfind(|(reader, _)| reader == user);
        let read = mark.map_or(0, |(_, mark)| mark.tally.notifying);
        let mut unread = Unread::default();
        for commit in commits() {
            let plain = commit.timeline.iter().filter(|shown| shown.event.state_key.is_none());
            let mut plain =
                plain.map(|it| Event { kind: "m.room.message".into(), ..(*it.event).clone() });
            for number in unread.tally.notifying + 1..=commit.totals.tally.notifying {
                let raised =
                    commit.unread.raised.iter().find(|alert| alert.number == number).cloned();
                let alert =
                    raised.or_else(|| Alert::plain(number, &plain.next()?, commit.totals.joined));
                match CountingRules::or_default(rules.as_deref()).urgency(&alert.unwrap(), user) {
                    _ if number <= read => {}
                    Urgency::Silent => unread.silenced_in_main = number,
                    urgency => unread.main.add(number - 1, number, urgency),
                }
            }
            unread.tally = commit.totals.tally;
        }
        unread
    }

    fn as_it_reads(&self, room: &RoomId, event: &Arc<Event>, now: Position) -> Arc<Event> {
        let mut redacted = self.of_room(room, now).flat_map(|(_, commit)| &commit.redacted);
        redacted.find(|other| other.id == event.id).unwrap_or(event).clone()
    }

    fn read_state(&self, query: &ReadState, now: Position) -> State {
        assert!(query.at <= now, "a read is past its horizon");
        let mut state = State::default();
        for (key, delta) in self.slots(&query.room, query.at) {
            let by_kind = if key.is_member() { query.members } else { query.non_members };
            match delta.new {
                _ if !by_kind && !query.keys.contains(&key) => {}
                Some(event) => state.events.push(self.as_it_reads(&query.room, &event, now)),
                None => {
                    state.deleted.extend(delta.old.filter(|_| query.deleted).map(|old| (key, old)))
                }
            }
        }
        state
    }

    fn read_changes(&self, query: &ReadChanges) -> Changes {
        let mut changes = Changes::default();
        for (position, commit) in self.of_room(&query.room, query.upto) {
            changes.totals = commit.totals;
            if position > query.after {
                changes.deltas.extend(all_at(position, &commit.deltas));
                let withdrawal = commit.unread.amends().then_some(position);
                changes.withdrawal = withdrawal.or(changes.withdrawal);
                changes.key_changes.extend(all_at(position, &commit.key_changes));
            }
        }
        let mut seen = std::collections::HashSet::new();
        changes.deltas.reverse();
        changes.deltas.retain(|At { value, .. }| {
            let old = value.old.as_ref().and_then(|old| old.membership);
            seen.insert((value.key.clone(), old, value.new.as_ref().and_then(|new| new.membership)))
        });
        changes.deltas.reverse();
        changes
    }

    fn entries(&self, room: &RoomId, now: Position) -> impl DoubleEndedIterator<Item = Entry> {
        self.of_room(room, now).flat_map(|(position, commit)| {
            commit.timeline.iter().enumerate().map(move |(index, event)| Entry {
                erased: None,
                cursor: Cursor { position, index: index as i64 },
                event: event.clone(),
                gap: commit.gap && index == 0,
            })
        })
    }

    fn read_sticky(&self, query: &ReadSticky) -> Vec<At<Arc<Event>>> {
        let all = self.of_room(&query.room, query.upto).flat_map(|(position, commit)| {
            commit.timeline.iter().map(move |shown| At { position, value: shown.event.clone() })
        });
        all.filter(|event| event.value.is_still_sticky()).collect()
    }

    fn read_timeline(&self, query: &ReadTimeline, now: Position) -> Page {
        let all = self.entries(&query.room, now);
        let mut within =
            all.rev().filter(|entry| query.after < entry.cursor && entry.cursor < query.before);
        let mut entries: Vec<_> = within.by_ref().take(query.limit as usize).collect();
        for Entry { event, .. } in &mut entries {
            event.event = self.as_it_reads(&query.room, &event.event, now);
        }
        Page { entries, more: within.next().is_some() }
    }

    fn changes(
        &self,
        user: &UserId,
        now: Position,
    ) -> impl Iterator<Item = (Position, &AccountChange)> {
        let own = self.commits.iter().filter_map(move |commit| match &commit.value {
            Commit::Account(body) if body.user == user && commit.position <= now => {
                Some((commit.position, body))
            }
            _ => None,
        });
        own.flat_map(|(position, body)| body.changes.iter().map(move |change| (position, change)))
    }

    fn data(&self, user: &UserId, now: Position) -> impl Iterator<Item = At<AccountData>> {
        let written = self.changes(user, now).filter_map(|(position, change)| match change {
            AccountChange::Data(data) => {
                Some(((&data.room, &data.kind), At { position, value: data.clone() }))
            }
            _ => None,
        });
        written.collect::<BTreeMap<_, _>>().into_values()
    }

    fn account(&self, user: &UserId, now: Position) -> Account {
        let mut account = Account::default();
        let mut devices = BTreeMap::new();
        for (position, change) in self.changes(user, now) {
            match change {
                AccountChange::SessionStarted(session) => {
                    let key_counts = At { position: Position(0), value: KeyCounts::default() };
                    let status =
                        DeviceStatus { session: session.clone(), key_counts, last_to_device: 0 };
                    devices.insert(&session.device, status);
                }
                AccountChange::SessionEnded(device) => drop(devices.remove(device)),
                AccountChange::ToDevice(device, message) => {
                    devices.get_mut(device).unwrap().last_to_device = message.number;
                }
                AccountChange::KeyCounts(device, counts) => {
                    devices.get_mut(device).unwrap().key_counts =
                        At { position, value: counts.clone() };
                }
                AccountChange::Data(_) => account.data_changed = position,
                AccountChange::KeysChanged => account.keys_changed = position,
                AccountChange::Locked(is_locked) => account.is_locked = *is_locked,
                AccountChange::Suspended(is_suspended) => account.is_suspended = *is_suspended,
                AccountChange::Pushers | AccountChange::Acknowledged(..) => {}
            }
        }
        let data = self.data(user, now).map(|data| data.value);
        account.settings = data.filter(halyard_answer::Settings::depend_on).collect();
        Account { devices: devices.into_values().collect(), ..account }
    }
}
