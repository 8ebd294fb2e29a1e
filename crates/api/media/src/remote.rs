//! Fetches other servers' files, and keeps the busiest in memory.
//!
//! A thumbnail too is asked of the file's own server, so no foreign picture is decoded here.

use std::time::Duration;

use bytes::Bytes;
use halyard_budget::Budget;
use halyard_model::{Error, Result};
use halyard_peers::{Download, Peers, bad_answer, not_yet_uploaded};
use halyard_runner::{Bounds, Places, PlacesAt};
use http::HeaderValue;
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};
use ruma::{OwnedServerName, ServerName};
use tokio::time::{Instant, timeout};

use crate::{
    Size,
    file::{File, Label, MediaId},
    intake,
    multipart::{self, Part},
    permits::{PATIENCE, wait_for},
};

const KEPT_BYTES: u64 = 128 << 20;
/// An entry's key and label, and the lines around a file in an answer.
const OVERHEAD_BYTES: u64 = 4 << 10;
/// From one server, by asker.
const FETCHES: Bounds = Bounds { all: 8, each: 4, spare: 8 };
const LONGEST_WAIT: Duration = Duration::from_secs(150);
/// However many wait for a file, its server is asked only so often.
const ASKED_EVERY: Duration = Duration::from_millis(500);
const AWAITED_REMEMBERED: usize = 4096;
const FETCHES_BYTES: u32 = 256 << 20;

type Key = (OwnedServerName, MediaId, Option<Size>);

#[derive(Clone)]
struct ByLength;

impl Weighter<Key, (Label, Bytes)> for ByLength {
    fn weight(&self, _: &Key, (_, bytes): &(Label, Bytes)) -> u64 {
        OVERHEAD_BYTES + bytes.len() as u64
    }
}

pub struct Remote {
    most_bytes: u64,
    kept: Cache<Key, (Label, Bytes), ByLength>,
    /// Files that were still to come, with when we asked and when we were told.
    awaited: Cache<Key, (Instant, Instant)>,
    /// Taken before a fetch is shared, so that nobody waits behind another's own fetches.
    own: Places<(OwnedServerName, String)>,
    servers: PlacesAt<OwnedServerName, String>,
    fetches: Budget,
}

impl Remote {
    pub fn new(most_bytes: u64) -> Self {
        let mut options = OptionsBuilder::new();
        // One shard, since nothing larger than a shard is kept.
        options.shards(1).weight_capacity(KEPT_BYTES).estimated_items_capacity(4096);
        let options = options.build().expect("both capacities are set");
        let kept = Cache::with_options(options, ByLength, Default::default(), Default::default());
        let fetches = Budget::new(FETCHES_BYTES, PATIENCE);
        let (own, servers) = (Places::new(Bounds::each(FETCHES.each)), PlacesAt::new(FETCHES));
        Self { most_bytes, kept, awaited: Cache::new(AWAITED_REMEMBERED), own, servers, fetches }
    }

    /// All who ask at once share one fetch. It does not wait for a file that is still to come.
    /// `began` is when the asker's request did.
    pub async fn get(&self, peers: &Peers, asker: &str, key: Key, began: Instant) -> Result<File> {
        if let Some((label, bytes)) = self.kept.get(&key) {
            return Ok(File::whole(label, bytes));
        }
        let server = &key.0;
        let _own = wait_for(self.own.take((server.clone(), asker.into()))).await?;
        let fetch =
            async {
                if self.awaited.get(&key).is_some_and(|(asked, answered)| {
                    asked >= began && answered.elapsed() < ASKED_EVERY
                }) {
                    return Err(not_yet_uploaded());
                }
                let _place = wait_for(self.servers.take(server.clone(), asker.into())).await?;
                let (asked_at, fetched) = (Instant::now(), self.fetch(peers, &key).await);
                if fetched.as_ref().is_err_and(|error| *error == not_yet_uploaded()) {
                    self.awaited.insert(key.clone(), (asked_at, Instant::now()));
                }
                fetched
            };
        // If one fetch fails, the next who waits tries again, and so on down the line.
        let fetched = timeout(LONGEST_WAIT, self.kept.get_or_insert_async(&key, fetch)).await;
        let (label, bytes) = fetched.map_err(|_| bad_answer(format!("{server} is too slow")))??;
        Ok(File::whole(label, bytes))
    }

    async fn fetch(&self, peers: &Peers, (server, id, size): &Key) -> Result<(Label, Bytes)> {
        let (kind, query) = match size {
            None => ("download", "?timeout_ms=0".into()),
            Some(size) => ("thumbnail", format!("{}&animated=false&timeout_ms=0", size.query())),
        };
        let uri = format!("/_matrix/federation/v1/media/{kind}/{id}{query}");
        let answer = match peers.download(server, &uri).await {
            Err(Error::Refused { code, .. }) if code == "M_UNRECOGNIZED" => {
                // A server from before version 1.11 of the spec.
                let uri =
                    format!("/_matrix/media/v3/{kind}/{server}/{id}{query}&allow_remote=false");
                return self.read(server, peers.download(server, &uri).await).await;
            }
            answer => answer,
        };
        let (envelope, body) = self.read(server, answer).await?;
        match multipart::unwrap(envelope.content_type(), &body) {
            // A copy if the rest is large, or the cache would hold more than it counts.
            Some(Part::File(label, file)) if (body.len() - file.len()) as u64 > OVERHEAD_BYTES => {
                Ok((label, Bytes::copy_from_slice(&file)))
            }
            Some(Part::File(label, file)) => Ok((label, file)),
            Some(Part::Location(url)) => {
                self.read(server, peers.download_from(server, &url).await).await
            }
            None => Err(bad_answer(format!("{server}'s answer holds no file"))),
        }
    }

    async fn read(&self, server: &ServerName, answer: Result<Download>) -> Result<(Label, Bytes)> {
        // A 503 would tell clients and proxies that this server is the one in trouble.
        let answer =
            answer.map_err(|error| if error.is_refusal() { error } else { bad_answer(error) });
        let (head, mut body) = answer?.into_parts();
        let read = intake::read(&mut body, self.most_bytes + OVERHEAD_BYTES, &self.fetches).await;
        let (bytes, _share) = read.map_err(|error| match error {
            Error::Refused { code, message, .. } => {
                Error::refused(502, &code, format!("From {server}: {message}"))
            }
            error => error,
        })?;
        Ok((multipart::label(|name| head.headers.get(name).map(HeaderValue::as_bytes)), bytes))
    }
}
