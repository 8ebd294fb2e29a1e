//! A rate limit for each of many keys, in bounded memory.

use std::{convert::Infallible, net::IpAddr, num::NonZeroU32, sync::Arc, time::Duration};

use governor::{DefaultDirectRateLimiter, Quota, clock::Clock};
use halyard_model::{Error, Result};
use quick_cache::sync::Cache;

const KEYS_REMEMBERED: usize = 100_000;

pub struct Limiter {
    quota: Option<Quota>,
    buckets: Cache<String, Arc<DefaultDirectRateLimiter>>,
}

impl Limiter {
    /// Allows `burst` requests at once, then one each `interval`.
    pub fn new(burst: u32, interval: Duration) -> Self {
        let burst = NonZeroU32::new(burst).expect("a burst is at least one request");
        let quota = Quota::with_period(interval).expect("the interval is not zero");
        Self { quota: Some(quota.allow_burst(burst)), buckets: Cache::new(KEYS_REMEMBERED) }
    }

    pub fn unlimited() -> Self {
        Self { quota: None, buckets: Cache::new(0) }
    }

    /// An IPv6 client can pick any address in its /64, so those share one allowance.
    pub fn check_address(&self, address: IpAddr) -> Result<()> {
        match address.to_canonical() {
            IpAddr::V4(address) => self.check(&address.to_string()),
            IpAddr::V6(address) => self.check(&format!("{:x}::", address.to_bits() >> 64)),
        }
    }

    pub fn check(&self, key: &str) -> Result<()> {
        self.check_many(key, 1)
    }

    /// At least one request, and at most half a burst, so that any request can be let in.
    pub fn check_many(&self, key: &str, requests: u32) -> Result<()> {
        let Some(quota) = self.quota else { return Ok(()) };
        let requests = NonZeroU32::new(requests.min(quota.burst_size().get() / 2));
        let Ok(bucket) = self.buckets.get_or_insert_with(key, || {
            Ok::<_, Infallible>(Arc::new(DefaultDirectRateLimiter::direct(quota)))
        });
        let verdict = bucket.check_n(requests.unwrap_or(NonZeroU32::MIN));
        verdict.expect("they fit in a burst").map_err(|until| {
            let wait = until.wait_time_from(bucket.clock().now());
            Error::Overloaded { retry_after_ms: wait.as_millis() as u64 + 1 }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_that_used_its_burst_waits_and_others_do_not() {
        let limiter = Limiter::new(2, Duration::from_secs(3600));
        assert_eq!((limiter.check("ann"), limiter.check("ann")), (Ok(()), Ok(())));
        assert!(matches!(limiter.check("ann"), Err(Error::Overloaded { retry_after_ms: 1.. })));
        assert_eq!(limiter.check("bob"), Ok(()));
    }

    #[test]
    fn addresses_that_one_client_can_use_share_an_allowance() {
        let limiter = Limiter::new(1, Duration::from_secs(3600));
        let addresses =
            ["2001:db8::1", "2001:db8::2", "2001:db8:0:1::1", "192.0.2.1", "::ffff:192.0.2.1"];
        let allowed = addresses.map(|it| limiter.check_address(it.parse().unwrap()).is_ok());
        assert_eq!(allowed, [true, false, true, true, false]);
    }
}
