//! What all the clients of one run share: the clock, the record, and the signal to stop.

use std::{
    collections::HashSet,
    mem::take,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use futures::FutureExt;
use parking_lot::{Mutex, MutexGuard};
use tokio::{
    task::JoinHandle,
    time::{self, timeout, timeout_at},
};

use crate::record::{Micros, Record, Span};

/// Three times as long as a node waits for another.
const LAST_ANSWERS: Duration = Duration::from_secs(30);

pub struct Shared {
    began: Instant,
    record: Mutex<Record>,
    labels: AtomicU64,
    /// What other servers had been sent when the cluster went back.
    pub sent_before: Mutex<HashSet<String>>,
    pub writing: AtomicBool,
    pub reading: AtomicBool,
    watched: Mutex<Vec<(Span, String, JoinHandle<()>)>>,
}

impl Shared {
    pub fn new(record: Record) -> Self {
        Self {
            began: Instant::now(),
            record: Mutex::new(record),
            labels: AtomicU64::new(0),
            sent_before: Mutex::default(),
            writing: AtomicBool::new(true),
            reading: AtomicBool::new(true),
            watched: Mutex::default(),
        }
    }

    pub fn now(&self) -> Micros {
        self.began.elapsed().as_micros() as Micros
    }

    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock()
    }

    /// A word that is unique in the run.
    pub fn label(&self) -> String {
        format!("w{}", self.labels.fetch_add(1, Relaxed))
    }

    pub fn is_writing(&self) -> bool {
        self.writing.load(Relaxed)
    }

    pub fn is_reading(&self) -> bool {
        self.reading.load(Relaxed)
    }

    pub fn break_down(&self, how: String) {
        self.writing.store(false, Relaxed);
        self.record().breakdowns.push(how);
    }

    pub fn has_broken_down(&self) -> bool {
        !self.record().breakdowns.is_empty()
    }

    /// Gives an attempt's outcome if it comes in time. Otherwise the attempt goes on, so that a
    /// retry cannot hide that it is never answered.
    pub async fn wait_or_watch<T: 'static>(
        &self,
        name: &str,
        wait: Duration,
        attempt: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let (start, mut attempt) = (self.now(), Box::pin(attempt));
        let outcome = timeout(wait, &mut attempt).await.ok();
        if outcome.is_none() {
            let span = Span { start, end: self.now() };
            self.watched.lock().push((span, name.into(), tokio::spawn(attempt.map(drop))));
        }
        outcome
    }

    /// Records the watched attempts that do not end.
    pub async fn await_watched(&self) {
        let deadline = time::Instant::now() + LAST_ANSWERS;
        let watched = take(&mut *self.watched.lock());
        for (span, name, mut attempt) in watched {
            if timeout_at(deadline, &mut attempt).await.is_err() {
                attempt.abort();
                self.record().hung.push((span, name));
            }
        }
    }
}
