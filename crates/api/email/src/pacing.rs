//! Limits the mail that strangers can have sent, and tells a repeated request from a new one.
//!
//! One worker keeps count for each address, in memory, so the limit does not grow with the cluster. If that one
//! is silent, the worker that was asked counts by itself.

use std::{future::ready, sync::Arc, time::Duration};

use halyard_cluster::Cluster;
use halyard_http::{Limiter, Services};
use halyard_model::{Result, Role};
use halyard_protocol::email::AddressId;
use halyard_wire::Message;
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use serde::{Deserialize, Serialize};

use crate::{Purpose, Request};

const SILENCE: Duration = Duration::from_millis(500);
const CLIENTS_REMEMBERED: usize = 100_000;

#[derive(Clone, Serialize, Deserialize)]
struct Pace {
    purpose: Purpose,
    address: AddressId,
    /// A client's validation, and its `send_attempt`.
    attempt: Option<(u128, u64)>,
    /// Otherwise it asks for leave.
    is_sent: bool,
}

impl Message for Pace {
    const NAME: &'static str = "email.Pace";
    /// Whether a mail is due.
    type Reply = Result<bool>;
}

pub struct Pacer {
    by_client: Limiter,
    /// A link lasts six times as long as the wait for the next. So while a stranger uses the limit up, the
    /// address's owner has links that work.
    by_address: Limiter,
    /// For each purpose. It bounds the mails that wait, so it holds even without rate limits.
    in_all: Limiter,
    /// The highest `send_attempt` of each validation.
    sent: Mutex<Cache<u128, u64>>,
}

impl Pacer {
    fn new(has_rate_limits: bool) -> Self {
        let limiter = |burst, interval_s| match has_rate_limits {
            true => Limiter::new(burst, Duration::from_secs(interval_s)),
            false => Limiter::unlimited(),
        };
        Self {
            by_client: limiter(30, 20),
            by_address: limiter(5, 600),
            in_all: Limiter::new(1000, Duration::from_millis(100)),
            sent: Mutex::new(Cache::new(CLIENTS_REMEMBERED)),
        }
    }

    pub fn start(cluster: &Cluster, has_rate_limits: bool) -> Arc<Self> {
        let pacer = Arc::new(Self::new(has_rate_limits));
        let answering = pacer.clone();
        cluster.network().on(move |pace: Pace| ready(answering.decide(&pace)));
        pacer
    }

    /// False for a repeat, which is answered as the first was, and sends nothing.
    pub async fn admit(&self, services: &Services, request: &Request) -> Result<bool> {
        self.by_client.check_address(request.from)?;
        if !self.ask(services, request, false).await? {
            return Ok(false);
        }
        self.in_all.check(&format!("{:?}", request.purpose)).map(|()| true)
    }

    /// Until then a repeat sends again, since this worker may have died in between.
    pub async fn note_sent(&self, services: &Services, request: &Request) {
        if request.client.is_some() {
            drop(self.ask(services, request, true).await);
        }
    }

    async fn ask(&self, services: &Services, request: &Request, is_sent: bool) -> Result<bool> {
        let attempt = request.client.map(|(validation, attempt)| (validation.0, attempt));
        let pace =
            Pace { purpose: request.purpose, address: request.address.id(), attempt, is_sent };
        let (map, network) = (services.cluster.map(), services.cluster.network());
        if let Some((_, node)) = map.owner_among(Role::Sync, pace.address.as_ref())
            && let Ok(verdict) =
                network.call_unless_silent(&node.address, pace.clone(), SILENCE).await
        {
            return verdict;
        }
        self.decide(&pace)
    }

    fn decide(&self, Pace { purpose, address, attempt, is_sent }: &Pace) -> Result<bool> {
        if let Some((validation, attempt)) = *attempt {
            let mut sent = self.sent.lock();
            if sent.get(&validation).is_some_and(|last| attempt <= *last) {
                return Ok(false);
            }
            if *is_sent {
                sent.insert(validation, attempt);
                return Ok(false);
            }
        }
        self.by_address.check(&format!("{purpose:?} {}", address.as_ref())).map(|()| true)
    }
}

#[cfg(test)]
mod tests {
    use halyard_protocol::email::Address;

    use super::*;

    fn pace(purpose: Purpose, address: &str, attempt: u64, is_sent: bool) -> Pace {
        let address = Address::parse(address).unwrap().id();
        Pace { purpose, address, attempt: Some((7, attempt)), is_sent }
    }

    #[test]
    fn an_attempt_is_a_repeat_only_once_it_has_been_sent() {
        let pacer = Pacer::new(false);
        let decide = |attempt, is_sent| {
            pacer.decide(&pace(Purpose::Add, "a@b.c", attempt, is_sent)).unwrap()
        };
        assert!(decide(2, false) && decide(2, false));
        decide(2, true);
        assert_eq!([1, 2, 3].map(|attempt| decide(attempt, false)), [false, false, true]);
    }

    #[test]
    fn each_address_has_a_limit_for_each_purpose() {
        let pacer = Pacer::new(true);
        let is_let = |purpose, address| pacer.decide(&pace(purpose, address, 1, false)).is_ok();
        assert_eq!((0..9).filter(|_| is_let(Purpose::Add, "a@b.c")).count(), 5);
        assert!(!is_let(Purpose::Add, "A@B.c"));
        assert!(is_let(Purpose::Reset, "a@b.c") && is_let(Purpose::Add, "d@b.c"));
    }
}
