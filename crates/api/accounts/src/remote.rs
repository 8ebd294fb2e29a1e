//! Asks other homeservers about their users, on a client's behalf and within its patience.

use std::{
    collections::{BTreeMap, VecDeque},
    net::IpAddr,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream};
use halyard_answer::may_be_named;
use halyard_http::{Entries, Services};
use halyard_model::{Error, Result};
use halyard_peers::Limits;
use itertools::Itertools;
use ruma::{
    OwnedServerName, OwnedUserId, ServerName,
    api::{OutgoingRequest, path_builder::SinglePath},
    serde::Raw,
};
use serde::{
    Deserialize, Deserializer,
    de::{self, DeserializeOwned},
};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{FAN_OUT, to_device::check_content};

const DEFAULT_PATIENCE: Duration = Duration::from_secs(10);
const MAX_PATIENCE: Duration = Duration::from_secs(60);
const SHORT_ANSWER_BYTES: usize = 256 << 10;
const PARTS_OF_A_BATCH: usize = 8;
/// Of one server, for one request of a client's.
const MOST_PARTS_ASKED: usize = 64;

pub type ByUser<T> = BTreeMap<OwnedUserId, T>;
/// The servers that gave no answer, as a client is told of them.
pub type Failures = BTreeMap<String, Value>;

/// Our own users' entries, and each other server's. A user whom no client may be told of has none.
pub fn split_by_server<T>(
    services: &Services,
    entries: ByUser<T>,
) -> (ByUser<T>, BTreeMap<OwnedServerName, ByUser<T>>) {
    let mut by_server = BTreeMap::<OwnedServerName, ByUser<T>>::new();
    let entries = entries.into_iter().filter(|(user, _)| may_be_named(user, &services.server_name));
    for (user, entry) in entries {
        by_server.entry(user.server_name().to_owned()).or_default().insert(user, entry);
    }
    (by_server.remove(&services.server_name).unwrap_or_default(), by_server)
}

/// Profiles and aliases need no login, so the requests that they cause are paced by address.
pub fn pace_stranger(services: &Services, address: IpAddr, about: &ServerName) -> Result<()> {
    if about == services.server_name {
        return Ok(());
    }
    services.write_limiter.check_address(address)
}

/// For a profile or an alias, which anyone can make us fetch from any server, many at once.
///
/// Another server's status is passed on only if it is 404: its 401 would log our client out.
pub async fn ask<R: OutgoingRequest<PathBuilder = SinglePath, IncomingResponse: Send + 'static>>(
    services: &Services,
    server: &ServerName,
    request: R,
) -> Result<R::IncomingResponse> {
    let limits = Limits { response_bytes: SHORT_ANSWER_BYTES, ..Limits::USUAL };
    match timeout(DEFAULT_PATIENCE, services.peers.send_within(server, request, limits)).await {
        Ok(Ok(response)) => Ok(response),
        Ok(Err(Error::Refused { status: 404, .. })) => {
            Err(Error::not_found(format!("{server} does not know it")))
        }
        _ => Err(Error::refused(502, "M_UNKNOWN", format!("{server} gave no answer"))),
    }
}

/// Asks each server about its batch of users, with a `request` whose answer is an `A`.
pub async fn ask_each<T: Clone, R, A>(
    services: &Services,
    batches: BTreeMap<OwnedServerName, ByUser<T>>,
    request: fn(ByUser<T>) -> R,
    patience: Option<Duration>,
) -> (Vec<(OwnedServerName, A)>, Failures)
where
    R: OutgoingRequest<PathBuilder = SinglePath>,
    A: DeserializeOwned + Send + 'static,
{
    let turns = &Turns::new(batches.len(), patience.unwrap_or(DEFAULT_PATIENCE).min(MAX_PATIENCE));
    let mut asking = stream::iter(batches)
        .map(|(server, batch)| {
            let turn_ends = turns.begin();
            async move {
                let mut answers = Vec::new();
                let ask = |part| services.peers.send_for(&server, request(part));
                let is_reached = tokio::select! {
                    outcome = in_parts(batch, ask, &mut answers) => outcome.is_ok(),
                    () = turn_ends => false,
                };
                (server, answers, is_reached)
            }
        })
        .buffer_unordered(FAN_OUT);
    let (mut all, mut failures) = (Vec::new(), Failures::new());
    while let Some((server, answers, is_reached)) = asking.next().await {
        all.extend(answers.into_iter().map(|answer| (server.clone(), answer)));
        if !is_reached {
            let failure = json!({ "message": format!("{server} gave no answer") });
            failures.insert(server.into(), failure);
        }
    }
    (all, failures)
}

/// Shares a client's patience among more servers than can be asked at once.
struct Turns {
    deadline: Instant,
    /// Every server gets at least so long.
    turn: Duration,
    waiting: AtomicUsize,
}

impl Turns {
    fn new(servers: usize, patience: Duration) -> Self {
        let turn = patience / servers.div_ceil(FAN_OUT).max(1) as u32;
        let turn = turn.max(Duration::from_millis(1));
        Self { deadline: Instant::now() + patience, turn, waiting: servers.into() }
    }

    /// Ends at the deadline, or once a server must give its place to those that have not been asked.
    fn begin(&self) -> impl Future<Output = ()> {
        self.waiting.fetch_sub(1, Relaxed);
        let is_needed = || {
            let left = self.deadline.saturating_duration_since(Instant::now());
            let later_turns = (left.div_duration_f32(self.turn).round() as usize).saturating_sub(1);
            self.waiting.load(Relaxed) > later_turns * FAN_OUT
        };
        let giving_way = async move {
            sleep(self.turn).await;
            while !is_needed() {
                sleep(self.turn).await;
            }
        };
        timeout_at(self.deadline, giving_way).map(drop)
    }
}

/// A failure counts against a batch only if the server then answers an empty one. The batch is then
/// asked for in ever smaller parts, so that a user whose keys are huge or odd is the only one missing.
///
/// Fails if asking again may give more, or if nobody was answered for. Clients leave such a server alone for minutes.
async fn in_parts<T: Clone, A, Asking: Future<Output = Result<A>>>(
    batch: ByUser<T>,
    ask: impl Fn(ByUser<T>) -> Asking,
    answers: &mut Vec<A>,
) -> Result<()> {
    let (mut parts, mut is_up, mut outcome) = (VecDeque::from([batch]), false, Ok(()));
    for _ in 0..MOST_PARTS_ASKED {
        let Some(part) = parts.pop_front() else {
            return if answers.is_empty() { Err(Error::unavailable("all fail")) } else { outcome };
        };
        match ask(part.clone()).await {
            Ok(answer) => answers.push(answer),
            Err(error) if part.len() == 1 && !error.is_refusal() => outcome = Err(error),
            Err(_) => {
                if !std::mem::replace(&mut is_up, true) {
                    ask(ByUser::new()).await?;
                }
                if part.len() > 1 {
                    let size = part.len().div_ceil(PARTS_OF_A_BATCH);
                    parts.extend(part.into_iter().chunks(size).into_iter().map(Iterator::collect));
                }
            }
        }
    }
    Err(Error::unavailable("too many of its users fail"))
}

/// Drops whatever `server` said about users who are not its own.
pub fn own_users<T>(
    services: &Services,
    server: &ServerName,
    entries: Entries<OwnedUserId, T>,
) -> impl Iterator<Item = (OwnedUserId, T)> {
    let is_kept = move |user: &OwnedUserId| {
        user.server_name() == server && may_be_named(user, &services.server_name)
    };
    entries.0.into_iter().filter(move |(user, _)| is_kept(user))
}

/// Keys from another server, unless they could keep a client from parsing the rest of its answer.
pub struct Sound<T>(pub Raw<T>);

impl<'de, T> Deserialize<'de> for Sound<T> {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        let keys: Raw<T> = Deserialize::deserialize(json)?;
        check_content(keys.json().get()).map(|()| Self(keys)).map_err(de::Error::custom)
    }
}

pub fn sound<K: Ord, T>(keys: Entries<K, Sound<T>>) -> BTreeMap<K, Raw<T>> {
    keys.0.into_iter().map(|(id, keys)| (id, keys.0)).collect()
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future::ready};

    use super::*;

    fn user(nth: usize) -> OwnedUserId {
        format!("@{nth}:far.test").try_into().unwrap()
    }

    /// How many of 1,000 users are answered for, whether the server counts as reached, and the requests.
    async fn asked(fails: impl Fn(&ByUser<()>) -> Option<Error>) -> (usize, bool, usize) {
        let (mut answers, requests) = (Vec::new(), Cell::new(0));
        let ask = |part: ByUser<()>| {
            requests.set(requests.get() + 1);
            ready(fails(&part).map_or(Ok(part.len()), Err))
        };
        let outcome =
            in_parts((0..1000).map(|it| (user(it), ())).collect(), ask, &mut answers).await;
        (answers.iter().sum(), outcome.is_ok(), requests.get())
    }

    #[tokio::test]
    async fn a_user_who_fails_a_batch_is_found_in_a_bounded_number_of_requests() {
        let (huge, down) = (Error::too_large(""), Error::unavailable(""));
        let with_seven =
            |part: &ByUser<()>, error: &Error| part.contains_key(&user(7)).then(|| error.clone());
        assert_eq!(asked(|_| None).await, (1000, true, 1));
        assert_eq!(asked(|_| Some(down.clone())).await, (0, false, 2));
        assert!(matches!(asked(|it| with_seven(it, &huge)).await, (999, true, ..=30)));
        assert!(matches!(asked(|it| with_seven(it, &down)).await, (999, false, ..=30)));
        let always = asked(|it| (!it.is_empty()).then(|| huge.clone())).await;
        assert_eq!(always, (0, false, MOST_PARTS_ASKED + 1));
    }

    /// The second at which each server's turn ends, if so many are silent and the rest answer at once.
    async fn ends(silent: usize, all: usize) -> Vec<u64> {
        let (turns, began) = (Turns::new(all, Duration::from_secs(12)), Instant::now());
        let asking = stream::iter(0..all).map(|nth| {
            let turn_ends = turns.begin();
            async move {
                if nth < silent {
                    turn_ends.await;
                }
                (began.elapsed().as_secs(), nth)
            }
        });
        let ended: Vec<_> = asking.buffer_unordered(FAN_OUT).collect().await;
        ended.into_iter().sorted_by_key(|it| it.1).map(|it| it.0).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_server_gives_way_only_if_others_would_not_be_asked() {
        assert_eq!(ends(100, 1000).await[..101], [[12; 100].as_slice(), &[0]].concat());
        assert_eq!(ends(300, 301).await[300], 6);
        assert!(ends(999, 1000).await[999] <= 9);
    }
}
