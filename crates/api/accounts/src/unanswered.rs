//! Tells a retry from a new request, where Matrix has no transaction id.
//!
//! Equal requests may ask for two things. So one is taken for a retry only if an earlier one ended
//! without its answer: with an error, or because its client hung up.

use std::{collections::BTreeMap, future::ready, pin::pin, sync::Arc, time::Duration};

use futures::future::join_all;
use halyard_cluster::Cluster;
use halyard_http::{Connection, Services};
use halyard_model::{Error, Result, Role};
use halyard_protocol::unanswered::{
    AnnounceTry, FindUnanswered, HasForsakenTry, LeaveUnanswered, Made, TakeUnanswered,
};
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use ruma::OwnedUserId;
use tokio::time::{sleep, timeout};

/// What took the answer away may also keep the note from being written.
const NOTE_WITHIN: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(50);

/// How long a retry waits for the try before it.
const PATIENCE: Duration = Duration::from_secs(5);
const SILENCE: Duration = Duration::from_millis(500);
const REQUESTS_REMEMBERED: usize = 4096;
const WORKERS_A_REQUEST: usize = 4;

/// The user, the request, and a number for each try.
type TryId = (OwnedUserId, String, u64);

/// This worker's tries that are making something, or have yet to note it.
static UNDER_WAY: Mutex<BTreeMap<TryId, Caller>> = Mutex::new(BTreeMap::new());

enum Caller {
    On(Option<Connection>),
    Unanswered,
}

/// Keeps a try among those [`UNDER_WAY`].
struct Listing(TryId);

impl Drop for Listing {
    fn drop(&mut self) {
        UNDER_WAY.lock().remove(&self.0);
    }
}

fn has_forsaken_try(HasForsakenTry { user, request }: &HasForsakenTry) -> bool {
    let id = |number| (user.clone(), request.clone(), number);
    UNDER_WAY.lock().range(id(0)..=id(u64::MAX)).any(|(_, caller)| match caller {
        Caller::On(connection) => connection.is_some_and(Connection::has_ended),
        Caller::Unanswered => true,
    })
}

/// Only the worker that has a try can tell whether its client still waits.
pub fn answer_other_workers(cluster: &Cluster) {
    let announced = Mutex::new(Cache::<_, Vec<String>>::new(REQUESTS_REMEMBERED));
    cluster.network().on::<AnnounceTry>(move |AnnounceTry { user, request, address }| {
        let (mut announced, key) = (announced.lock(), (user, request));
        let mut others = announced.get(&key).cloned().unwrap_or_default();
        others.retain(|other| *other != address);
        let newest_first = [address].into_iter().chain(others.clone());
        announced.insert(key, newest_first.take(WORKERS_A_REQUEST).collect());
        ready(others)
    });
    cluster.network().on::<HasForsakenTry>(|ask| ready(has_forsaken_try(&ask)));
}

/// One try of a request. If it is dropped unanswered, what it has made is left for the next.
pub struct Attempt {
    cluster: Cluster,
    user: OwnedUserId,
    request: String,
    made: Option<String>,
    listing: Option<Arc<Listing>>,
}

impl Attempt {
    pub fn new(services: &Services, user: OwnedUserId, request: &str) -> Self {
        let request = blake3::hash(request.as_bytes()).to_string();
        Self { cluster: services.cluster.clone(), user, request, made: None, listing: None }
    }

    /// What an earlier try may have made.
    pub async fn earlier(&self, services: &Services) -> Result<Option<Made>> {
        let ask = HasForsakenTry { user: self.user.clone(), request: self.request.clone() };
        let settled = async {
            let mut others = self.saying_yes(self.announce().await, &ask, SILENCE).await;
            while has_forsaken_try(&ask) || !others.is_empty() {
                sleep(PAUSE).await;
                others = self.saying_yes(others, &ask, PATIENCE).await;
            }
        };
        let too_slow = |_| Error::unavailable("an earlier try of this request is still under way");
        timeout(PATIENCE, settled).await.map_err(too_slow)?;
        let (user, request) = (self.user.clone(), self.request.clone());
        services.read(FindUnanswered { user, request }).await
    }

    /// Returns the other workers that may have a try. A worker that is silent stops no request.
    async fn announce(&self) -> Vec<String> {
        let (map, network) = (self.cluster.map(), self.cluster.network());
        let Some((_, node)) = map.owner_among(Role::Sync, self.user.as_str()) else {
            return Vec::new();
        };
        let (user, request) = (self.user.clone(), self.request.clone());
        let announce = AnnounceTry { user, request, address: network.address().into() };
        network.call_unless_silent(&node.address, announce, SILENCE).await.unwrap_or_default()
    }

    async fn saying_yes(
        &self,
        workers: Vec<String>,
        ask: &HasForsakenTry,
        silence: Duration,
    ) -> Vec<String> {
        let call =
            |it: &String| self.cluster.network().call_unless_silent(it, ask.clone(), silence);
        let replies = join_all(Vec::from_iter(workers.iter().map(call))).await;
        workers
            .into_iter()
            .zip(replies)
            .filter(|it| matches!(it.1, Ok(true)))
            .map(|it| it.0)
            .collect()
    }

    /// Refuses a try whose client has gone. Its retry may be under way already, and would not wait for it.
    fn list(&mut self) -> Result<()> {
        let id = (self.user.clone(), self.request.clone(), rand::random());
        UNDER_WAY.lock().insert(id.clone(), Caller::On(Connection::own()));
        self.listing = Some(Arc::new(Listing(id)));
        Self::require_client()
    }

    fn require_client() -> Result<()> {
        match Connection::has_own_ended() {
            true => Err(Error::unavailable("the client has hung up")),
            false => Ok(()),
        }
    }

    /// False if another try has.
    pub async fn adopt(&mut self, made: Made) -> Result<bool> {
        self.list()?;
        let is_ours = self.take(&made).await?;
        self.listing.take_if(|_| !is_ours);
        self.made = is_ours.then_some(made.id);
        Ok(is_ours)
    }

    /// No later try finds that. False if another has taken it.
    pub async fn take(&self, &Made { attempt, .. }: &Made) -> Result<bool> {
        Self::require_client()?;
        let (user, request) = (self.user.clone(), self.request.clone());
        self.cluster.write(TakeUnanswered { user, request, attempt }).await
    }

    /// Unless `write` is refused, it counts as having made that.
    pub async fn make(
        &mut self,
        made: &str,
        write: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        self.list()?;
        self.made = Some(made.into());
        let written = self.during(write).await;
        if let Err(Error::Refused { .. } | Error::Overloaded { .. }) = written {
            self.made = None;
        }
        written
    }

    /// A client that hangs up may try again long before `work` has ended.
    pub async fn during<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            match timeout(PAUSE, &mut work).await {
                Ok(done) => return done,
                Err(_) if Connection::has_own_ended() => self.leave(),
                Err(_) => {}
            }
        }
    }

    pub fn answer<T>(mut self, answer: T) -> T {
        self.made.take_if(|_| !Connection::has_own_ended());
        answer
    }

    fn leave(&mut self) {
        let Some(id) = self.made.take() else { return };
        let made = Made { attempt: rand::random(), id };
        let note = LeaveUnanswered { user: self.user.clone(), request: self.request.clone(), made };
        let (cluster, listing) = (self.cluster.clone(), self.listing.clone());
        if let Some(listing) = &listing {
            UNDER_WAY.lock().insert(listing.0.clone(), Caller::Unanswered);
        }
        let write = async move {
            let _until_noted = listing;
            while cluster.write(note.clone()).await.is_err_and(|error| !error.is_refusal()) {
                sleep(PAUSE).await;
            }
        };
        self.cluster.network().spawn(async { drop(timeout(NOTE_WITHIN, write).await) });
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        self.leave();
    }
}
