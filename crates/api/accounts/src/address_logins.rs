//! A login by email address. Its answer, and the time of that, must not show whether the address has an account.

use std::{
    fmt::LowerHex,
    net::IpAddr,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use futures::future::OptionFuture;
use halyard_http::Services;
use halyard_model::{Error, Result};
use halyard_protocol::{
    accounts::{CheckedPassword, ReadCredentials},
    email::Address,
};
use ruma::{OwnedUserId, UserId};
use tokio::time::{Instant, sleep_until};

use crate::{addresses, proofs::Proof, sessions::check_password};

/// Longer than the costliest check of an imported hash. A refusal takes this for each login to its
/// address that is under way, because their checks may run one after another.
const REFUSED_AFTER: Duration = Duration::from_secs(3);
const PLACES: usize = 1 << 12;

/// By a digest of the address.
static UNDER_WAY: [AtomicU32; PLACES] = [const { AtomicU32::new(0) }; PLACES];

struct Attempt(&'static AtomicU32);

impl Drop for Attempt {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// A name for an allowance that is no account's.
fn stand_in(digest: impl LowerHex) -> OwnedUserId {
    UserId::parse(format!("@{digest:x}:nobody.invalid")).expect("it is a user's id")
}

/// A guess that the account's limit refuses makes the same reads and does the same work as a wrong one,
/// since the asker's other logins wait behind it and would show a difference.
async fn check_if_allowed(
    services: &Services,
    from: IpAddr,
    user: &UserId,
    nobody: &UserId,
    password: &str,
) -> Result<Option<CheckedPassword>> {
    let is_familiar = services.is_familiar(user, from).await;
    let credentials = services.read(ReadCredentials { user: user.to_owned() }).await?;
    if user == nobody
        || services.guess_limiter.allows_by_email(user, from)
        || is_familiar && services.check_login(user, from).await.is_ok()
    {
        return check_password(services, user, password).await;
    }
    // The account's own hash sets the work. A directory is not asked about the account, which it might lock.
    let has_hash = credentials.is_some_and(|it| it.password_hash.is_some());
    let wrong = format!("{:x} {password}", rand::random::<u64>());
    check_password(services, if has_hash { user } else { nobody }, &wrong).await.map(|_| None)
}

pub async fn prove(
    services: &Services,
    from: IpAddr,
    address: &Address,
    password: &str,
) -> Result<Proof> {
    let (began, digest) = (Instant::now(), services.brief_seal().digest(address.id().as_ref()));
    let nobody = stand_in(digest);
    let holder = addresses::holder(&services.cluster, address).await;
    let user = holder.as_ref().ok().and_then(Option::as_ref).map_or(&nobody, |it| &it.0);
    // Every address has this limit, so it may show. The account's must not.
    if let Err(error) = services.guess_limiter.check_login(&nobody, from)
        && !services.is_familiar(user, from).await
    {
        return Err(error);
    }
    let attempt = Attempt(&UNDER_WAY[digest as usize % PLACES]);
    let refused_at = began + REFUSED_AFTER * (attempt.0.fetch_add(1, Relaxed) + 1);

    let checked = check_if_allowed(services, from, user, &nobody, password).await;
    if let Ok(Some(checked)) = checked {
        return Ok(Proof { user: user.clone(), checked });
    }
    // An account with a password needs no directory, and must fail with it all the same.
    let directory = services.sign_on.directory.as_ref().map(|it| it.find(vec![nobody.localpart()]));
    let directory = OptionFuture::from(directory.filter(|_| checked.is_ok())).await.transpose();
    sleep_until(refused_at).await;
    let wrong = "The address or password is wrong, or there have been too many attempts";
    Err(holder.err().or(checked.err()).or(directory.err()).unwrap_or(Error::forbidden(wrong)))
}
