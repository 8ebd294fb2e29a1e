//! Finds the key documents that we give as a [notary].
//!
//! We repeat only what a server has told us itself, never another notary's word.
//!
//! [notary]: https://spec.matrix.org/latest/server-server-api/#querying-keys-through-another-server

use std::time::Duration;

use halyard_model::{Json, Result};
use halyard_protocol::notary::{KeyDocument, SaveKeyDocument};
use ruma::{ServerName, api::federation::discovery::ServerSigningKeys, serde::Raw};
use tokio::time::{Instant, timeout};

use crate::{Peers, entry, keys};

/// Well within the time for which others wait, so that they get what we hold of a server that hangs.
const FETCH_WITHIN: Duration = Duration::from_secs(5);
/// Enough for as many keys as we keep of one server.
const MAX_DOCUMENT_BYTES: usize = 8 << 10;

impl Peers {
    /// A server's documents, newest first. It is asked for a new one unless those held `suffice`.
    pub async fn key_documents(
        &self,
        server: &ServerName,
        suffice: impl Fn(&[KeyDocument]) -> bool,
    ) -> Result<Vec<KeyDocument>> {
        let load = || self.0.keyring.archive.load_documents(server.to_owned());
        let held = load().await?;
        if suffice(&held) {
            return Ok(held);
        }
        let (peers, server) = (self.clone(), server.to_owned());
        // It runs to its end, so that a failure is remembered.
        let fetching = tokio::spawn(async move { peers.fetch_document(&server).await });
        match timeout(FETCH_WITHIN, fetching).await {
            Ok(_) => load().await,
            Err(_) => Ok(held),
        }
    }

    async fn fetch_document(&self, server: &ServerName) -> Result<()> {
        let known = entry(&self.0.keyring.servers, server);
        let mut fetching = known.fetching.lock().await;
        if fetching.not_before.is_none_or(|time| time <= Instant::now()) {
            let published = self.ask_server(server).await;
            if let Ok(published) = &published {
                self.learn(server, |held| keys::merge(&held, published.clone())).await?;
            }
            fetching.note(server, published.err());
        }
        Ok(())
    }

    /// For a document whose signature has been checked. A failure costs only a later fetch.
    pub(super) async fn keep_document(&self, server: &ServerName, raw: &Raw<ServerSigningKeys>) {
        let is_small = raw.json().get().len() <= MAX_DOCUMENT_BYTES;
        let (Ok(listed), true) = (raw.deserialize(), is_small) else { return };
        let document = KeyDocument {
            signed: Json::from(raw.json()),
            valid_until_ms: listed.valid_until_ts.get().into(),
            current: listed.verify_keys.keys().map(ToString::to_string).collect(),
            old: listed.old_verify_keys.keys().map(ToString::to_string).collect(),
        };
        let save = SaveKeyDocument { server: server.to_owned(), document };
        if let Err(error) = self.0.keyring.archive.save_document(save).await {
            tracing::debug!(%server, %error, "cannot keep a key document");
        }
    }
}
