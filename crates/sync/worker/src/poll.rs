//! One `/sync` request: pass the fence, try for an answer, and park until there may be one.
//!
//! A parked poll holds only its place. Everything that an attempt needs is boxed, and freed before
//! it parks.

use std::{sync::Arc, time::Duration};

use halyard_answer::{
    AccountNews, Body, DeviceTag, Dialect, Filter, Question, Response, Settings, Since, SyncToken,
    Update,
};
use halyard_model::{
    AccessToken, AccountData, Error, Frontier, KeyCounts, Position, Result, ToDeviceMessage,
};
use halyard_protocol::{
    At,
    accounts::{AcknowledgeToDevice, ReadFilter, ReadToDevice},
};
use metrics::Gauge;
use ruma::OwnedDeviceId;
use tokio::{
    task::block_in_place,
    time::{Instant, timeout, timeout_at},
};

use crate::{
    Backend,
    account::{Account, Owed},
    memo::Key,
    user::{Halt, User},
    view::View,
    worker::{Shared, reloading},
};

const LONGEST_POLL: Duration = Duration::from_secs(600);
/// Reads that wait on one another could otherwise outlast any one read's own limit.
const LONGEST_ATTEMPT: Duration = Duration::from_secs(60);
/// Rendering this many takes long enough that other deliveries must move to another thread.
const LONG_ANSWER_ROOMS: usize = 1000;
const TO_DEVICE_PER_ANSWER: u32 = 100;

#[derive(Clone, Debug, Default)]
pub struct SyncParams {
    pub since: Option<String>,
    /// A stored filter's id, or a filter's JSON.
    pub filter: Option<String>,
    pub timeout: Duration,
    pub full_state: bool,
    pub dialect: Dialect,
    /// The client accepts gzip.
    pub gzip: bool,
}

pub(crate) async fn sync<B: Backend>(
    shared: &Arc<Shared<B>>,
    access: &AccessToken,
    params: &SyncParams,
) -> Result<Body> {
    let deadline = Instant::now() + params.timeout.min(LONGEST_POLL);
    reloading(|| async { Box::pin(Poll::start(shared, access, params)).await?.run(deadline).await })
        .await
}

/// What a token says that its device holds. `frontier` must be fenced, so that a token which is
/// ahead of it cannot have come from a faster worker.
pub(crate) fn since(token: &SyncToken, frontier: &Frontier) -> Result<Since> {
    match token.position {
        _ if token.epoch != frontier.epoch => Ok(Since::LostEpoch),
        position if position <= frontier.position => Ok(Since::Position(position)),
        _ => Err(Error::invalid_param(
            "The token was never issued: it is ahead of this server's log",
        )),
    }
}

struct Poll<'a, B> {
    shared: &'a Shared<B>,
    access: &'a AccessToken,
    params: &'a SyncParams,
    user: Arc<User>,
    filter: Arc<Filter>,
    since: Since,
    /// No answer may be from before this token's position. Its cursor is the request's own.
    floor: SyncToken,
}

enum Attempt {
    Answer(Body),
    /// Nothing changed up to this position.
    Quiet(Position),
}

/// What an attempt takes from the account under its lock.
struct Own {
    device: OwnedDeviceId,
    settings: Arc<Settings>,
    key_counts: At<Arc<KeyCounts>>,
    keys_changed: Position,
    /// `None` if the store must be asked.
    data: Option<Vec<AccountData>>,
    acknowledged: u64,
    owed: Owed,
}

impl<'a, B: Backend> Poll<'a, B> {
    async fn start(
        shared: &'a Arc<Shared<B>>,
        access: &'a AccessToken,
        params: &'a SyncParams,
    ) -> Result<Self, Halt> {
        let (user, frontier) = shared.fenced(&access.user).await?;
        let token = params.since.as_deref().filter(|text| !text.is_empty());
        let token = token.map(|text| shared.tokens().parse_sync(text)).transpose();
        let check_in = |account: &mut Account| -> Result<(Since, DeviceTag, u64)> {
            let device = account.session(&access.hash).ok_or_else(AccessToken::unknown)?;
            let token = token.clone()?;
            let since =
                token.as_ref().map_or(Ok(Since::Nothing), |token| since(token, &frontier))?;
            let own = token.filter(|token| token.device == device.tag && since != Since::LostEpoch);
            let upto = own.map_or(0, |token| token.to_device);
            if device.inbox.acknowledge(upto) {
                let (user, device) = (access.user.clone(), device.id.clone());
                delete_delivered(shared, AcknowledgeToDevice { user, device, upto });
            }
            Ok((since, device.tag, upto))
        };
        let (since, device, to_device) = user.with_account(frontier.position, check_in).await??;
        shared.follow_rooms(&user);
        let filter = filter(shared, &frontier, &user, params.filter.as_deref()).await?;
        let floor =
            SyncToken { epoch: frontier.epoch, position: frontier.position, to_device, device };
        Ok(Self { shared, access, params, user, filter, since, floor })
    }

    async fn run(mut self, deadline: Instant) -> Result<Body, Halt> {
        let user = self.user.clone();
        let may_wait = self.since.position().is_some() && !self.params.full_state;
        let mut is_last = !may_wait || self.params.timeout.is_zero();
        loop {
            let rung = user.bell.notified();
            let attempt = Box::pin(timeout(LONGEST_ATTEMPT, self.attempt(is_last))).await;
            match attempt.map_err(|_| Error::unavailable("the store is too slow"))?? {
                Attempt::Answer(body) => {
                    self.shared.counters.answers.increment(1);
                    return Ok(body);
                }
                Attempt::Quiet(upto) => self.since = Since::Position(upto),
            }
            if self.since.position() >= Some(self.floor.position) {
                let _parked = Parked::new(&self.shared.counters.parked);
                is_last = timeout_at(deadline, rung).await.is_err();
            }
            is_last |= Instant::now() >= deadline;
        }
    }

    async fn attempt(&mut self, must_answer: bool) -> Result<Attempt, Halt> {
        let (shared, user, since) = (self.shared, &*self.user, self.since);
        // The epoch ended while the poll was parked, so its position will never be reached.
        if shared.published.borrow().epoch != self.floor.epoch {
            return Err(Halt::Reload);
        }
        let frontier = shared.reach(self.floor.epoch, self.floor.position).await?;
        let (after, upto) = (since.position().unwrap_or_default(), frontier.position);
        let own = user.with_account(upto, |account| self.own(account, after, upto)).await??;
        let data = match own.data {
            Some(data) => data,
            None => Box::pin(shared.account_data(&frontier, user, after)).await?,
        };
        let messages = match own.owed {
            Owed::Here(messages) => messages,
            Owed::InStore => {
                Box::pin(self.stored_messages(&frontier, &own.device, own.acknowledged)).await?
            }
        };
        let changed_after = if self.params.full_state { Position(0) } else { after };
        let rooms = user.with_rooms(upto, |rooms| {
            let with_data = data.iter().filter_map(|data| data.room.as_deref());
            (rooms.changed_since(changed_after, with_data), rooms.followed_upto)
        });
        let (rooms, followed_upto) = rooms.await?;
        let views = View::open_all(shared, user, &frontier, rooms).await;

        let to_device = messages.last().map_or(self.floor.to_device, |last| last.number);
        let news = AccountNews {
            data,
            to_device: messages.into_iter().map(|message| message.event).collect(),
            own_keys_changed: own.keys_changed > after,
        };
        let question = &Question {
            user: &user.id,
            device: &own.device,
            since,
            upto,
            full_state: self.params.full_state,
            filter: &self.filter,
            settings: &own.settings,
        };
        let update = Update::work_out(question, &views, news).await?;
        if update.is_empty() && own.key_counts.position <= after {
            if shared.backend.is_stalled() {
                return Err(Error::unavailable("this worker is out of touch with the log").into());
            }
            if !must_answer {
                self.floor.position = followed_upto.max(upto);
                return Ok(Attempt::Quiet(upto));
            }
        }
        let response = Response {
            question,
            dialect: self.params.dialect,
            tokens: shared.tokens(),
            next_batch: SyncToken { position: upto, to_device, ..self.floor },
            key_counts: &own.key_counts.value,
        };
        let is_long = update.rooms.len() >= LONG_ANSWER_ROOMS;
        let render = || response.render(update, self.params.gzip);
        Ok(Attempt::Answer(if is_long { block_in_place(render) } else { render() }))
    }

    /// Fails if the device was logged out while its poll was parked.
    fn own(&self, account: &mut Account, after: Position, upto: Position) -> Result<Own> {
        let (settings, keys_changed) = (account.settings.clone(), account.keys_changed);
        let data = account.data_between(after, upto);
        let device = account.session(&self.access.hash).ok_or_else(AccessToken::unknown)?;
        let (acknowledged, owed) = (device.inbox.acknowledged(), device.inbox.owed(upto));
        let (device, key_counts) = (device.id.clone(), device.key_counts.clone());
        Ok(Own { device, settings, key_counts, keys_changed, data, acknowledged, owed })
    }

    async fn stored_messages(
        &self,
        frontier: &Frontier,
        device: &OwnedDeviceId,
        after: u64,
    ) -> Result<Vec<ToDeviceMessage>, Halt> {
        let (user, device) = (self.user.id.clone(), device.clone());
        let query = ReadToDevice { user, device, after, limit: TO_DEVICE_PER_ANSWER };
        let messages = self.shared.read(frontier, query).await?;
        if messages.is_empty() {
            let note = |account: &mut Account| {
                if let Some(device) = account.session(&self.access.hash) {
                    device.inbox.found_empty(frontier.position);
                }
            };
            self.user.with_account(frontier.position, note).await?;
        }
        Ok(messages)
    }
}

/// No answer waits for this. If it is skipped or fails, the device's next one covers it.
fn delete_delivered<B: Backend>(shared: &Arc<Shared<B>>, held: AcknowledgeToDevice) {
    let Ok(permit) = shared.acknowledgements.clone().try_acquire_owned() else { return };
    let shared = shared.clone();
    tokio::spawn(async move {
        if let Err(error) = shared.backend.acknowledge(held).await {
            tracing::debug!(%error, "cannot delete delivered to-device messages yet");
        }
        drop(permit);
    });
}

async fn filter<B: Backend>(
    shared: &Shared<B>,
    frontier: &Frontier,
    user: &User,
    text: Option<&str>,
) -> Result<Arc<Filter>> {
    let text = text.filter(|text| !text.is_empty()).unwrap_or("{}");
    let is_inline = text.starts_with('{');
    let key = if is_inline { text.to_owned() } else { [&user.name, " ", text].concat() };
    let parse =
        |json: &str| Ok((Arc::new(Filter::parse(json)?), size_of::<Filter>() + 4 * json.len()));
    let read = || async {
        if is_inline {
            return parse(text);
        }
        let stored =
            shared.read(frontier, ReadFilter { user: user.id.clone(), id: text.to_owned() });
        parse(
            stored.await?.ok_or_else(|| Error::invalid_param("There is no such filter"))?.as_str(),
        )
    };
    shared.memo.get_or_read(Some(Key::Filter(key)), read).await
}

/// Counts a poll for as long as it is parked, even if its client hangs up.
struct Parked<'a>(&'a Gauge);

impl<'a> Parked<'a> {
    fn new(gauge: &'a Gauge) -> Self {
        gauge.increment(1);
        Self(gauge)
    }
}

impl Drop for Parked<'_> {
    fn drop(&mut self) {
        self.0.decrement(1);
    }
}
