//! A rate limit for each of many keys, in bounded memory.

pub(crate) mod familiar;

use std::{
    convert::Infallible,
    net::{IpAddr, Ipv6Addr},
    num::NonZeroU32,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use governor::{
    DefaultDirectRateLimiter, Quota, clock::Clock, middleware::StateInformationMiddleware,
};
use halyard_model::{Error, Result};
use quick_cache::sync::Cache;
use ruma::UserId;

const KEYS_REMEMBERED: usize = 100_000;

pub struct Limiter {
    quota: Option<Quota>,
    buckets: Cache<String, Arc<Bucket>>,
}

struct Bucket {
    pace: DefaultDirectRateLimiter<StateInformationMiddleware>,
    /// Requests that have been given back.
    refunds: AtomicU32,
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

    pub fn check_address(&self, address: IpAddr) -> Result<()> {
        self.check(&client_of(address).to_string())
    }

    /// Gives back one request that [`Self::check_address`] allowed.
    pub fn refund_address(&self, address: IpAddr) {
        if let Some(bucket) = self.buckets.get(&client_of(address).to_string()) {
            bucket.refunds.fetch_add(1, Relaxed);
        }
    }

    pub fn check(&self, key: &str) -> Result<()> {
        self.check_many(key, 1)
    }

    /// At least one request, and at most half a burst, so that any request can be let in.
    pub fn check_many(&self, key: &str, requests: u32) -> Result<()> {
        self.spend(key, requests).map(drop)
    }

    /// Counts a request, and says whether so many more would be allowed.
    fn leaves(&self, key: &str, requests: u32) -> bool {
        self.spend(key, 1).is_ok_and(|left| left.is_none_or(|left| left >= requests))
    }

    /// What is left of the burst, if the requests were taken from it.
    fn spend(&self, key: &str, requests: u32) -> Result<Option<u32>> {
        let Some(quota) = self.quota else { return Ok(None) };
        let requests = NonZeroU32::new(requests.min(quota.burst_size().get() / 2));
        let Ok(bucket) = self.buckets.get_or_insert_with(key, || {
            let pace = DefaultDirectRateLimiter::direct(quota).with_middleware();
            Ok::<_, Infallible>(Arc::new(Bucket { pace, refunds: AtomicU32::new(0) }))
        });
        let requests = requests.unwrap_or(NonZeroU32::MIN);
        let spend = |refunds: u32| refunds.checked_sub(requests.get());
        if bucket.refunds.fetch_update(Relaxed, Relaxed, spend).is_ok() {
            return Ok(None);
        }
        let verdict = bucket.pace.check_n(requests).expect("they fit in a burst");
        verdict.map(|state| Some(state.remaining_burst_capacity())).map_err(|until| {
            let wait = until.wait_time_from(bucket.pace.clock().now());
            Error::Overloaded { retry_after_ms: wait.as_millis() as u64 + 1 }
        })
    }
}

/// An IPv6 client can pick any address in its /64, so those count as one.
pub fn client_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// An allowance of logins to each account, which its name and its email addresses share.
///
/// A login by name must not show that somebody has guessed at an address, so it has a limit of its own.
/// A login by address gets only what those by name leave of one that is a little larger.
struct Logins {
    by_name: Limiter,
    in_all: Limiter,
    burst: u32,
}

impl Logins {
    const MORE_BY_EMAIL: u32 = 10;

    fn new(limiter: impl Fn(u32, u64) -> Limiter, burst: u32) -> Self {
        let in_all = limiter(burst + Self::MORE_BY_EMAIL, 5000);
        Self { by_name: limiter(burst, 5000), in_all, burst }
    }

    fn check(&self, user: &UserId) -> Result<()> {
        self.by_name.check(user.as_str()).inspect(|()| _ = self.in_all.check(user.as_str()))
    }

    fn allow_by_email(&self, user: &UserId) -> bool {
        self.in_all.leaves(user.as_str(), self.burst)
    }
}

/// Paces the password checks on each account, so that others' guesses don't keep its owner out.
pub struct GuessLimiter {
    by_account: Logins,
    /// Says whether an address has been trying an account.
    by_pair: Limiter,
    /// Each account's further allowance, for the addresses that have not.
    reserve: Logins,
}

impl GuessLimiter {
    /// `limiter` takes a burst and an interval in milliseconds.
    pub fn new(limiter: impl Fn(u32, u64) -> Limiter) -> Self {
        let (by_account, by_pair) = (Logins::new(&limiter, 30), limiter(2, 3_600_000));
        Self { by_account, by_pair, reserve: Logins::new(&limiter, 20) }
    }

    pub fn check_login(&self, user: &UserId, address: IpAddr) -> Result<()> {
        let is_new = self.by_pair.check(&format!("{} {user}", client_of(address))).is_ok();
        match self.by_account.check(user) {
            Err(_) if is_new => self.reserve.check(user),
            verdict => verdict,
        }
    }

    /// For a login by one of the account's email addresses. It changes nothing for those by its name.
    pub fn allows_by_email(&self, user: &UserId, address: IpAddr) -> bool {
        let is_new = self.by_pair.check(&format!("{} email of {user}", client_of(address))).is_ok();
        self.by_account.allow_by_email(user) || is_new && self.reserve.allow_by_email(user)
    }

    /// One for all such addresses, since a stolen token can make any number of them.
    pub(crate) fn check_familiar(&self, user: &UserId) -> Result<()> {
        self.reserve.by_name.check(&format!("familiar to {user}"))
    }

    /// For a request with the user's token, whose allowance no stranger can touch.
    pub fn check_logged_in(&self, user: &UserId) -> Result<()> {
        self.by_account.by_name.check(&format!("session of {user}"))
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
    fn only_requests_that_are_not_given_back_use_the_burst_up() {
        let (limiter, office) = (Limiter::new(2, Duration::from_secs(3600)), [192, 0, 2, 1].into());
        for _ in 0..1000 {
            limiter.check_address(office).unwrap();
            limiter.refund_address(office);
        }
        assert_eq!([(); 3].map(|()| limiter.check_address(office).is_ok()), [true, true, false]);
    }

    #[test]
    fn guesses_by_email_get_what_those_by_name_leave_and_take_nothing_from_them() {
        let limiter = GuessLimiter::new(|burst, _| Limiter::new(burst, Duration::from_secs(3600)));
        let hosts = || (0..100).map(|host| IpAddr::from([192, 0, 2, host]));
        let by_name = |user| hosts().filter(|it| limiter.check_login(user, *it).is_ok()).count();
        let by_email = |user| hosts().filter(|it| limiter.allows_by_email(user, *it)).count();
        let (ann, bob) = (ruma::user_id!("@ann:a"), ruma::user_id!("@bob:a"));
        assert_eq!((by_name(ann), by_email(ann)), (50, 0));
        assert_eq!((by_email(bob), by_name(bob)), (20, 50));
    }

    /// A known issue.
    #[test]
    fn guesses_from_many_addresses_delay_a_login_from_a_new_one() {
        let limiter = GuessLimiter::new(|burst, _| Limiter::new(burst, Duration::from_secs(3600)));
        let from = |host| limiter.check_login(ruma::user_id!("@ann:a"), [192, 0, 2, host].into());
        assert!((0..50).all(|host| from(host).is_ok()) && from(50).is_err());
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
