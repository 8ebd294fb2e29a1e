//! Every group's log entries, in `raft-engine`. Whatever gathered during one sync shares the next.

use std::{
    io,
    ops::Range,
    path::PathBuf,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
};

use protobuf::well_known_types::BytesValue;
use raft_engine::{Command, Config, Engine, LogBatch, MessageExt, ReadableSize};

use crate::types::{Entry, GroupId, decode, encode};

const FILE_BYTES: ReadableSize = ReadableSize::mb(64);
const PURGE_ABOVE: ReadableSize = ReadableSize::gb(4);
const SYNCS_PER_PURGE: u64 = 10_000;

type Done = Box<dyn FnOnce(io::Result<()>) + Send>;

/// The engine stores only protobuf messages. Ours is an index, and then the entry.
struct Indexed;

impl MessageExt for Indexed {
    type Entry = BytesValue;

    fn index(entry: &BytesValue) -> u64 {
        decode(&entry.value).expect("it starts with its index")
    }
}

pub struct Entries {
    engine: Arc<Engine>,
    jobs: Option<mpsc::Sender<(LogBatch, Done)>>,
    thread: Option<JoinHandle<()>>,
}

impl Entries {
    pub fn open(dir: PathBuf) -> io::Result<Self> {
        let config = Config {
            dir: dir.to_string_lossy().into_owned(),
            target_file_size: FILE_BYTES,
            purge_threshold: PURGE_ABOVE,
            ..Config::default()
        };
        let engine = Arc::new(Engine::open(config).map_err(io::Error::other)?);
        let (jobs, queue) = mpsc::channel();
        let writing = engine.clone();
        let thread =
            thread::Builder::new().name("entries".into()).spawn(move || run(&writing, queue))?;
        Ok(Self { engine, jobs: Some(jobs), thread: Some(thread) })
    }

    pub fn last_index(&self, group: GroupId) -> Option<u64> {
        self.engine.last_index(group.0.into())
    }

    pub fn read(
        &self,
        group: GroupId,
        indexes: Range<u64>,
    ) -> impl Iterator<Item = io::Result<Entry>> + use<> {
        let engine = self.engine.clone();
        let stored = indexes
            .map_while(move |index| engine.get_entry::<Indexed>(group.0.into(), index).transpose());
        stored.map(|entry| Ok(decode::<(u64, Entry)>(&entry.map_err(io::Error::other)?.value)?.1))
    }

    /// Replaces whatever the log holds from the first of `entries` on.
    pub fn append(
        &self,
        group: GroupId,
        entries: &[Entry],
        done: impl FnOnce(io::Result<()>) + Send + 'static,
    ) {
        let wrap = |entry: &Entry| BytesValue {
            value: encode(&(entry.log_id.index, entry)),
            ..BytesValue::default()
        };
        let mut batch = LogBatch::default();
        match batch
            .add_entries::<Indexed>(group.0.into(), &Vec::from_iter(entries.iter().map(wrap)))
        {
            Ok(()) => self.submit(batch, Box::new(done)),
            Err(error) => done(Err(io::Error::other(error))),
        }
    }

    /// Removes the entries before `index`, or all of them.
    pub fn remove(&self, group: GroupId, before: Option<u64>) {
        let mut batch = LogBatch::default();
        batch.add_command(
            group.0.into(),
            before.map_or(Command::Clean, |index| Command::Compact { index }),
        );
        self.submit(batch, Box::new(drop));
    }

    fn submit(&self, batch: LogBatch, done: Done) {
        let sent = self.jobs.as_ref().and_then(|jobs| jobs.send((batch, done)).ok());
        sent.expect("the thread runs until the disk is dropped");
    }
}

impl Drop for Entries {
    fn drop(&mut self) {
        self.jobs = None;
        self.thread.take().map(JoinHandle::join);
    }
}

fn run(engine: &Engine, queue: mpsc::Receiver<(LogBatch, Done)>) {
    for (syncs, (mut batch, done)) in (1..).zip(&queue) {
        let (later, waiting): (Vec<_>, Vec<_>) = queue.try_iter().unzip();
        let written = later
            .into_iter()
            .try_for_each(|mut later| batch.merge(&mut later))
            .and_then(|()| engine.write(&mut batch, true).map(drop))
            .map_err(|error| error.to_string());
        for done in [done].into_iter().chain(waiting) {
            done(written.clone().map_err(io::Error::other));
        }
        if syncs % SYNCS_PER_PURGE == 0
            && let Err(error) = engine.purge_expired_files()
        {
            tracing::warn!(%error, "cannot purge the log's files");
        }
    }
}
