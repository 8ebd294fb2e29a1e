//! How the last attempts to send to each server went, for operators. It is only in memory.

use std::{future::ready, sync::Arc};

use halyard_model::Error;
use halyard_peers::now_ms;
use halyard_protocol::operating::{Failure, ListReachabilities, Reachability};
use halyard_wire::Network;
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use ruma::OwnedServerName;

const SERVERS_REMEMBERED: usize = 20_000;
/// Another server chooses part of it.
const LONGEST_CAUSE_CHARS: usize = 200;

#[derive(Clone)]
pub struct Reachabilities(Arc<Mutex<Cache<OwnedServerName, Reachability>>>);

impl Reachabilities {
    pub fn serve(network: &Network) -> Self {
        let all = Self(Arc::new(Mutex::new(Cache::new(SERVERS_REMEMBERED))));
        let asked = all.clone();
        network.on(move |ListReachabilities| {
            ready(
                asked
                    .0
                    .lock()
                    .iter()
                    .map(|(name, it)| (name.clone(), it.clone()))
                    .collect::<Vec<_>>(),
            )
        });
        all
    }

    pub fn note_success(&self, server: &OwnedServerName) {
        let ms = now_ms();
        let known = Reachability { last_attempt_ms: ms, last_success_ms: Some(ms), failure: None };
        self.0.lock().insert(server.clone(), known);
    }

    pub fn note_failure(
        &self,
        server: &OwnedServerName,
        error: &Error,
        owed_since_ms: Option<u64>,
    ) {
        let cause = error
            .to_string()
            .replace(char::is_control, " ")
            .chars()
            .take(LONGEST_CAUSE_CHARS)
            .collect();
        let (ms, mut all) = (now_ms(), self.0.lock());
        let known = all.get(server).cloned().unwrap_or_default();
        let since_ms = known.failure.map_or(ms, |it| it.since_ms);
        let failure = Some(Failure { since_ms, owed_since_ms, cause });
        all.insert(server.clone(), Reachability { last_attempt_ms: ms, failure, ..known });
    }
}
