//! Tells a retry from a new request, where Matrix has no transaction id.
//!
//! Equal requests may ask for two things. So one is taken for a retry only if an earlier one ended
//! without its answer: with an error, or because its client hung up.

use std::{pin::pin, time::Duration};

use halyard_cluster::Cluster;
use halyard_http::{Connection, Services};
use halyard_model::{Error, Result};
use halyard_protocol::unanswered::{FindUnanswered, LeaveUnanswered, Made, SINCE, TakeUnanswered};
use ruma::OwnedUserId;
use tokio::time::{sleep, timeout};

/// What took the answer away may also keep the note from being written.
const NOTE_WITHIN: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(50);

/// One try of a request. If it is dropped unanswered, what it has made is left for the next.
pub struct Attempt {
    cluster: Cluster,
    user: OwnedUserId,
    request: String,
    made: Option<String>,
}

impl Attempt {
    pub fn new(services: &Services, user: OwnedUserId, request: &str) -> Self {
        let request = blake3::hash(request.as_bytes()).to_string();
        Self { cluster: services.cluster.clone(), user, request, made: None }
    }

    /// What an earlier try may have made.
    pub async fn earlier(&self, services: &Services) -> Result<Option<Made>> {
        if self.cluster.format() < SINCE {
            return Ok(None);
        }
        let (user, request) = (self.user.clone(), self.request.clone());
        services.read(FindUnanswered { user, request }).await
    }

    /// False if another try has.
    pub async fn adopt(&mut self, Made { attempt, id }: Made) -> Result<bool> {
        let (user, request) = (self.user.clone(), self.request.clone());
        let is_ours = self.cluster.write(TakeUnanswered { user, request, attempt }).await?;
        self.made = is_ours.then_some(id);
        Ok(is_ours)
    }

    /// Unless `write` is refused, it counts as having made that.
    pub async fn make(
        &mut self,
        made: &str,
        write: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        // Its retry may be under way already, and would not see the note.
        if Connection::has_own_ended() {
            return Err(Error::unavailable("the client has hung up"));
        }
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
        let Some(id) = self.made.take().filter(|_| self.cluster.format() >= SINCE) else {
            return;
        };
        let made = Made { attempt: rand::random(), id };
        let note = LeaveUnanswered { user: self.user.clone(), request: self.request.clone(), made };
        let cluster = self.cluster.clone();
        let write = async move {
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
