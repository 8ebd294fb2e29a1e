//! Parks or answers a device that keeps up, without waiting, in either sync.
//!
//! All that its [`Changes`] name is then in memory, and its rooms have only [`Talk`] to tell. It checks
//! in as any attempt does. At anything else it gives up, with nothing changed that an attempt would not
//! change too, and the attempt is made.
//!
//! Only an answer needs the fence. A poll that has nothing to hear parks before that has passed.

use std::sync::{Arc, LazyLock, atomic::Ordering::Relaxed};

use halyard_answer::{
    Body, Few, Filter, Lately, Prepared, Response, Shown, ShownTyping, SyncToken, Talk, Update,
    Viewer,
    sliding::{Answer, Claim, Claims, Labels, ListState, Placing, Window},
};
use halyard_model::{Frontier, Membership, Position, ToDeviceMessage, Unread};
use halyard_protocol::At;
use ruma::{OwnedUserId, RoomId};

use super::{
    attempt::{Outcome, Own},
    changes::Changes,
    poll::Poll,
    presence::{Prospect, Scene},
    sliding::Sliding,
};
use crate::{
    Backend,
    cache::{account::Owed, memberships::OwnRoom, room::Talked, typing::Typist, user::User},
};

/// These bound the time for which the user is locked, and the memory that no budget knows of.
const MOST_ROOMS: usize = 8;
const MOST_TO_DEVICE_BYTES: usize = 32 << 10;

pub struct Usual {
    pub outcome: Outcome,
    /// The token of an answer that has left nothing untold. A poll with that has nothing to hear until
    /// its user is woken.
    pub caught_up: Option<SyncToken>,
}

/// An answer's range, and what the account has for it.
struct Outset<'a, 'r> {
    user: &'a User,
    frontier: &'a Frontier,
    since: Position,
    own: &'a Own<'a>,
    messages: Vec<ToDeviceMessage>,
    changes: &'a Changes<'r>,
    is_fenced: bool,
}

struct Opened<'a> {
    id: &'a RoomId,
    viewer: Viewer<'a>,
    range: (Position, Position),
    talked: Talked,
}

impl<B: Backend> Poll<'_, B> {
    pub fn at_once(&self, user: &User, quiet_upto: Position) -> Option<Outcome> {
        Some(self.as_usual(user, quiet_upto)?.outcome)
    }

    pub fn as_usual(&self, user: &User, quiet_upto: Position) -> Option<Usual> {
        let Ok(Some(token @ SyncToken { typing: ShownTyping::Listed(_), .. })) = self.token else {
            return None;
        };
        // In this order, so that the frontier includes the fence.
        let is_fenced = self.shared.published.has_passed(self.ticket);
        let published = self.shared.published.now();
        let (frontier, quiet_upto) = (&**published, self.heeded(quiet_upto));
        let is_known =
            frontier.vouches_for(token.era, token.position) && token.position <= frontier.position;
        (is_known && (is_fenced || !self.must_answer) && !self.params.full_state).then_some(())?;
        let usual = user.if_settled(frontier.position, |account, all, loaded_at| {
            let cursor = self.receipt().map_or(0, |it| it.to_device);
            let acknowledges =
                cursor > account.device_with(&self.access.hash)?.inbox.acknowledged();
            let is_ahead = account.settings_changed.max(all.followed_upto) > frontier.position;
            (!is_ahead && (is_fenced || !acknowledges)).then_some(())?;
            let mut own = self.check_in(account, frontier, quiet_upto).ok()?;
            let since = own.since.position().filter(|since| *since >= loaded_at)?;
            (own.filter.is_some() && self.check_pos(&own).is_ok()).then_some(())?;
            let messages = self.usual_messages(&mut own)?;
            let data = if self.wants_data() { &own.data.as_ref()?[..] } else { &[] };
            let changes = &self.changes(&own, data, all, frontier);
            let (filter, settings) = (&own.filter.as_ref()?.filter, &own.settings);
            let scene = Scene { user, frontier, filter, settings };
            let presence = self.look_at_presence(scene, all)?;
            if changes.is_empty() && messages.is_empty() && !presence.is_due() && !self.must_answer
            {
                return self.park_as_usual(frontier);
            }
            (self.shared.config.has_short_way
                && !changes.has_account_news
                && !frontier.may_have_lost_after(since))
            .then_some(())?;
            let outset = Outset { user, frontier, since, own: &own, messages, changes, is_fenced };
            match self.sliding {
                None => self.sync_as_usual(outset, scene, presence),
                Some(sliding) => self.slide_as_usual(sliding, outset),
            }
        })?;
        if matches!(usual.outcome, Outcome::Answer(_)) {
            self.shared.counters.answers.increment(1);
            self.shared.counters.usual_answers.increment(1);
        }
        Some(usual)
    }

    fn usual_messages(&self, own: &mut Own<'_>) -> Option<Vec<ToDeviceMessage>> {
        let Some(limit) = self.most_messages() else { return Some(Vec::new()) };
        let Owed::Here(messages) = &mut own.owed else { return None };
        messages.truncate(limit);
        let bytes: usize = messages.iter().map(|message| message.event.as_str().len()).sum();
        (bytes <= MOST_TO_DEVICE_BYTES).then(|| std::mem::take(messages))
    }

    fn sync_as_usual(&self, outset: Outset, scene: Scene, presence: Prospect) -> Option<Usual> {
        let Outset { user, frontier, own, changes, is_fenced, .. } = outset;
        let (filter, typing) = (&own.filter.as_ref()?.filter, &changes.typing);
        let (terms, mut opened) = (filter.terms()?, Few::new());
        for room in &changes.rooms {
            (opened.len() < MOST_ROOMS).then_some(())?;
            opened.push(outset.open(room)?);
        }
        let device = self.access.life.of(&own.device);
        let question = &own.question(user, &device, frontier, typing, filter, opened.len());
        let mut talk = Few::new();
        for room in &opened {
            talk.extend(Some(Talk::of(question, terms, room)?).filter(Talk::has_news));
        }
        if talk.is_empty()
            && outset.messages.is_empty()
            && !changes.has_key_counts
            && !presence.is_due()
            && !self.must_answer
        {
            return self.park_as_usual(frontier);
        }
        (self.may_answer(is_fenced) && !presence.is_early()).then_some(())?;
        let shown = typing.after(Talk::sent_typing(&talk), opened.iter().flat_map(Opened::notices));
        let mut next_batch = own.next_token(frontier, own.cursor_after(&outset.messages), shown);
        let presence = &self.tell_of_presence(scene, presence, &mut next_batch);
        let response = Response {
            question,
            dialect: self.params.dialect,
            tokens: self.shared.tokens(),
            frontier,
            next_batch,
            presence,
            key_counts: &own.key_counts.value,
        };
        let is_paged = !(outset.messages.is_empty() && presence.is_empty());
        let body = response.render(Update::of(outset.messages), &talk, self.params.gzip);
        Some(Usual::answer(body, response.next_batch, is_paged))
    }

    fn slide_as_usual(&self, sliding: &Sliding, outset: Outset) -> Option<Usual> {
        static NO_FILTER: LazyLock<Filter> = LazyLock::new(Filter::default);
        let Sliding { request, connection, .. } = sliding;
        let Outset { user, frontier, own, changes, is_fenced, .. } = outset;
        let lists = connection.is_repeated_by(request).then(|| outset.lists(sliding))??;
        let (typing, mut opened, mut all_terms) = (&changes.typing, Few::new(), Few::new());
        for room in &changes.rooms {
            let claims = outset.claims(sliding, room);
            if claims.is_empty() {
                outset.is_unmoved(room).then_some(())?;
                continue;
            }
            (opened.len() < MOST_ROOMS).then_some(())?;
            opened.push(outset.open(room)?);
            all_terms.push((claims.terms()?, claims.lists));
        }
        let device = self.access.life.of(&own.device);
        let question = &own.question(user, &device, frontier, typing, &NO_FILTER, opened.len());
        let (mut talk, mut placing) = (Few::new(), Placing::default());
        for (room, (terms, lists)) in opened.iter().zip(all_terms) {
            let news = Talk::of(question, terms, room)?;
            if news.has_news() {
                talk.push(news);
                placing.of_talk.extend(request.dialect.is_stable().then_some(lists));
            }
        }
        let typing_ended =
            sliding.untold(changes.typing_ended.iter().copied(), Talk::sent_typing(&talk));
        if talk.is_empty()
            && outset.messages.is_empty()
            && typing_ended.is_empty()
            && !changes.has_key_counts
            && !self.must_answer
        {
            return self.park_as_usual(frontier);
        }
        self.may_answer(is_fenced).then_some(())?;
        let shown = typing.after(Talk::sent_typing(&talk), opened.iter().flat_map(Opened::notices));
        let has_messages = !outset.messages.is_empty();
        let answer = Answer {
            request,
            question,
            tokens: self.shared.tokens(),
            frontier,
            token: own.next_token(frontier, own.cursor_after(&outset.messages), shown),
            began: sliding.connection.began(own.since, frontier.position),
            owes_removals: sliding.connection.owes_removals,
            key_counts: &own.key_counts.value,
            update: Update::of(outset.messages),
            entries: Vec::new(),
            typing_ended,
            placing,
        };
        let body = answer.render(&lists, &talk, self.params.gzip);
        Some(Usual::answer(body, answer.token, has_messages))
    }

    fn park_as_usual(&self, frontier: &Frontier) -> Option<Usual> {
        let outcome = Outcome::Quiet { upto: frontier.position, may_park: true };
        (!self.shared.is_stalled.load(Relaxed)).then_some(Usual { outcome, caught_up: None })
    }

    /// A poll whose time is up must not be told "nothing changed" by a worker that cannot know.
    fn may_answer(&self, is_fenced: bool) -> bool {
        is_fenced && !(self.must_answer && self.shared.backend.is_silent())
    }
}

impl Usual {
    /// To-device messages and presence come a page at a time, and the next poll acknowledges the former.
    fn answer(body: Body, token: SyncToken, is_paged: bool) -> Self {
        let is_whole = !is_paged && matches!(token.typing, ShownTyping::Listed(_));
        Self { outcome: Outcome::Answer(body), caught_up: is_whole.then_some(token) }
    }
}

impl<'a> Outset<'a, '_> {
    fn viewer(&self, room: &'a OwnRoom) -> Option<Viewer<'a>> {
        let viewer = Viewer { user: &self.user.id, memberships: &room.standing.memberships };
        viewer.has_stayed_since(self.since).then_some(viewer)
    }

    /// Whether the user has stayed in the room, and its state and keys are as they were.
    fn is_unmoved(&self, room: &'a OwnRoom) -> bool {
        let followed = room.followed.as_ref().filter(|_| self.viewer(room).is_some());
        followed.is_some_and(|room| room.is_unmoved(self.since, self.frontier.position))
    }

    fn open(&self, room: &'a OwnRoom) -> Option<Opened<'a>> {
        let (viewer, room) = (self.viewer(room)?, room.followed.as_ref()?);
        let range = (self.since, self.frontier.position);
        let talked = room.talked(self.user, range)?;
        (talked.counted.rules == self.own.settings.counting_rules(&room.id)).then_some(())?;
        Some(Opened { id: &room.id, viewer, range, talked })
    }

    /// As the answer leaves them, if each holds all its rooms and picks them by membership alone.
    fn lists(&self, Sliding { request, connection, .. }: &Sliding) -> Option<Few<ListState>> {
        let mut lists = Few::new();
        for list in &request.lists {
            (!(list.filter.reads_labels() || list.filter.reads_state())).then_some(())?;
            let mut state = connection.state_of(list, Labels::none(), &self.own.settings);
            let is_complete = state.windows[..] == [Window::of_all(self.since)];
            (is_complete
                && !state.must_recount
                && !connection.owes_removals
                && state.count <= list.size)
                .then_some(())?;
            state.advance(Window::of_all(self.frontier.position));
            lists.push(state);
        }
        Some(lists)
    }

    /// On a room in which the user has stayed.
    fn claims<'r>(&self, Sliding { request, .. }: &'r Sliding, room: &OwnRoom) -> Claims<'r> {
        let (mut claims, base, id) = (Claims::default(), Some(self.since), &room.standing.room);
        for (number, list) in request.lists.iter().enumerate() {
            if list.filter.may_hold(id, || Some(Membership::Join), Labels::none()) {
                claims.lists.insert(number);
                claims.add_list(Claim { wants: &list.wants, base });
            }
        }
        if let Some(subscription) = request.subscription(id, room.hint) {
            claims.add_subscription(Claim { wants: &subscription.wants, base });
        }
        claims
    }
}

impl Opened<'_> {
    fn notices(&self) -> impl Iterator<Item = Position> {
        self.talked.typing.iter().flat_map(|list| &*list.value).map(|typist| typist.position)
    }
}

impl Lately for Opened<'_> {
    fn id(&self) -> &RoomId {
        self.id
    }

    fn viewer(&self) -> Viewer<'_> {
        self.viewer
    }

    fn commits(&self) -> impl Iterator<Item = &Prepared> {
        self.talked.recent.between(self.range.0, self.range.1)
    }

    fn member(&self, user: &str) -> Option<&Arc<Shown>> {
        self.talked.recent.member(self.range.1, user).ok()
    }

    fn typing(&self) -> Option<At<impl Iterator<Item = &OwnedUserId>>> {
        let At { position, value } = self.talked.typing.as_ref()?;
        Some(At { position: *position, value: value.iter().filter_map(Typist::if_still_typing) })
    }

    fn unread(&self) -> &Unread {
        &self.talked.counted.unread
    }
}
