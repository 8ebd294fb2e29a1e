//! A device that keeps its answers as they came, so that unpacking them delays no poll.

use std::{
    io::Read,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tokio::sync::watch;

use crate::{
    Device, Dialect, Syncer,
    client::{
        connection::{Answer, Connection},
        sliding,
    },
    clock::{self, Micros},
};

const DIALECTS: [Dialect; 5] = [
    Dialect::Classic,
    Dialect::StateAfter,
    Dialect::Msc4222,
    Dialect::Sliding,
    Dialect::StableSliding,
];
const TIMELINE_LIMIT: u32 = 10;
const TIMEOUT: Duration = Duration::from_secs(600);
/// Every answer has its token within these.
const START_BYTES: u64 = 1024;

pub struct Reader {
    pub syncer: Syncer,
    /// With the time of each one's request.
    pub answers: Vec<(Micros, Answer)>,
    worker: usize,
    connection: Option<Connection>,
}

impl Reader {
    /// Makes its first sync. A choosy one has `event_fields` of its own, and so cannot slide.
    pub async fn new(device: Device, nth: usize, is_choosy: bool) -> Result<Self> {
        let dialects = if is_choosy { &Dialect::ALL[..] } else { &DIALECTS };
        let syncer = device.syncer(dialects[nth / 2 % dialects.len()], true);
        let mut syncer = syncer.with_limit(TIMELINE_LIMIT);
        if is_choosy {
            let own = format!("x{nth}");
            syncer.filter["event_fields"] =
                json!(["type", "state_key", "event_id", "sender", "content", own]);
        }
        let mut reader = Self { syncer, answers: Vec::new(), worker: nth % 2, connection: None };
        reader.poll(Duration::ZERO).await?;
        Ok(reader)
    }

    /// It turns to the first worker if its own goes. A last sync fetches what no poll has brought.
    pub async fn poll_until(
        mut self,
        mut stopped: watch::Receiver<()>,
        answered: Arc<AtomicUsize>,
    ) -> Result<Self> {
        loop {
            let asked_at = clock::now();
            let answer = tokio::select! {
                answer = self.poll(TIMEOUT) => answer,
                _ = stopped.changed() => {
                    let answer = self.poll(Duration::ZERO).await?;
                    self.answers.push((asked_at, answer));
                    return Ok(self);
                }
            };
            match answer {
                Ok(answer) => self.answers.push((asked_at, answer)),
                Err(error) if self.worker > 0 && error.is::<std::io::Error>() => self.worker = 0,
                Err(error) => return Err(error),
            }
            answered.fetch_add(1, Relaxed);
        }
    }

    async fn poll(&mut self, timeout: Duration) -> Result<Answer> {
        let Syncer { device, since, view, .. } = &self.syncer;
        let connection = match self.connection.take() {
            Some(connection) => connection,
            None => {
                let address = device.homeserver.balancer.read().addresses[self.worker].clone();
                Connection::open(&address, &device.authorization(), true).await?
            }
        };
        let slides = view.dialect.slides();
        let begun = if slides {
            let request = sliding::request(
                view.dialect,
                since.as_deref(),
                timeout,
                TIMELINE_LIMIT.into(),
                true,
            );
            connection.send_for_head("POST", request).await?
        } else {
            connection.get_head(&[&self.syncer.poll_path(timeout)]).await?
        };
        let (answer, connection) = begun.read_as_sent().await?;
        let mut start = Vec::new();
        answer.plain().take(START_BYTES).read_to_end(&mut start)?;
        let start = String::from_utf8_lossy(&start);
        ensure!(answer.status == 200, "a poll was refused with {}: {start}", answer.status);
        let name = if slides { "pos" } else { "next_batch" };
        let token = start.split('"').skip_while(|text| *text != name).nth(2);
        let token = token.context("an answer has no token")?;
        let token = if slides { sliding::token(token, "") } else { token.to_owned() };
        (self.syncer.since, self.connection) = (Some(token), connection);
        Ok(answer)
    }
}
