//! Hashes and checks passwords with Argon2id. An imported account may bring a bcrypt or PBKDF2 hash instead.
//!
//! Each hash takes 19 MiB and tens of milliseconds, so it runs off the async threads, on at most
//! half of the cores. A flood of logins is refused rather than left to starve sync, and askers take turns.

use std::{net::IpAddr, ops::RangeInclusive, sync::LazyLock, thread::available_parallelism};

use argon2::{
    ARGON2ID_IDENT, Argon2, Params,
    password_hash::{PasswordHasher, PasswordVerifier, phc::PasswordHash},
};
use aws_lc_rs::pbkdf2;
use base64::{Engine, engine::general_purpose::STANDARD};
use halyard_budget::{Principal, principal};
use halyard_model::{Error, Result};
use halyard_runner::{Bounds, Places};
use icu_normalizer::ComposingNormalizerBorrowed;
use tokio::sync::Semaphore;

const MAX_PASSWORD_BYTES: usize = 512;
/// An imported hash sets the cost of checking it, which anyone can cause by trying to log in.
const BCRYPT_COSTS: RangeInclusive<u32> = 4..=14;
const MAX_ARGON2_KIB: u32 = 128 << 10;
const MAX_ARGON2_PASSES: u32 = 8;

static WAITING: Semaphore = Semaphore::const_new(512);
static RUNNING: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(threads()));
/// Only so many of one user's or address's are in line for a thread.
static IN_LINE: LazyLock<Places<Option<Principal>>> =
    LazyLock::new(|| Places::new(Bounds::each(threads())));

fn threads() -> usize {
    available_parallelism().map_or(1, usize::from).div_ceil(2)
}

/// For a request without a token, whose checks then take turns with other addresses'.
pub fn ask_from(address: IpAddr) {
    halyard_budget::answer_for(Principal::named(halyard_http::client_of(address)));
}

pub async fn hash(password: String) -> Result<String> {
    hash_with_salt(password, rand::random()).await
}

pub async fn hash_with_salt(password: String, salt: u128) -> Result<String> {
    if password.is_empty() || password.len() > MAX_PASSWORD_BYTES {
        let message = format!("A password has 1 to {MAX_PASSWORD_BYTES} bytes");
        return Err(Error::refused(400, "M_WEAK_PASSWORD", message));
    }
    with_permit(move || hash_now(&password, salt)).await
}

/// Synapse hashes a password's NFKC form, in which `²` is `2`, and other servers hash it as typed.
/// An imported hash does not say which, so both are tried.
pub async fn verify(password: String, hash: Option<String>) -> Result<bool> {
    with_permit(move || {
        let normal = ComposingNormalizerBorrowed::new_nfkc().normalize(&password);
        let matches = |password| verify_now(password, hash.as_deref());
        matches(&password) || (normal != password && matches(&normal))
    })
    .await
}

/// Takes as long when there is no hash to check against, so timing doesn't tell the two apart.
fn verify_now(password: &str, hash: Option<&str>) -> bool {
    let Some(hash) = hash else {
        std::hint::black_box(hash_now(password, 0));
        return false;
    };
    // Synapse's pepper follows its hash as text.
    let (hash, pepper) = match (hash.split_once(' '), hash.split_once('\t')) {
        (Some((hash, pepper)), _) => (hash, pepper.into()),
        (None, Some((hash, pepper))) => (hash, STANDARD.decode(pepper).unwrap_or_default()),
        (None, None) => (hash, Vec::new()),
    };
    let with_pepper = [password.as_bytes(), &pepper].concat();
    match PasswordHash::new(hash) {
        Ok(hash) if hash.algorithm == ARGON2ID_IDENT => {
            let argon2 = Argon2::new_with_secret(
                &pepper,
                Default::default(),
                Default::default(),
                Params::default(),
            );
            argon2.is_ok_and(|it| it.verify_password(password.as_bytes(), &hash).is_ok())
        }
        Ok(hash) if hash.algorithm.as_str() == "pbkdf2-sha256" => {
            verify_pbkdf2(&with_pepper, &hash).is_some()
        }
        _ => bcrypt::verify(with_pepper, hash).unwrap_or(false),
    }
}

fn verify_pbkdf2(password: &[u8], hash: &PasswordHash) -> Option<()> {
    let rounds = hash.params.get_decimal("i")?.try_into().ok()?;
    pbkdf2::verify(pbkdf2::PBKDF2_HMAC_SHA256, rounds, &hash.salt?, password, hash.hash?.as_bytes())
        .ok()
}

/// Another server's hash as it is stored here. A pepper may be any bytes, and the result has one line.
pub fn peppered(hash: String, pepper: &[u8]) -> String {
    if pepper.is_empty() { hash } else { format!("{hash}\t{}", STANDARD.encode(pepper)) }
}

/// Refuses a hash made elsewhere that [`verify`] could not check, or not in reasonable time.
pub fn check_foreign(hash: &str) -> Result<()> {
    let is_bcrypt = |parts: bcrypt::HashParts| BCRYPT_COSTS.contains(&parts.get_cost());
    let is_argon2id = |hash: PasswordHash| {
        let is_affordable =
            |it: Params| it.m_cost() <= MAX_ARGON2_KIB && it.t_cost() <= MAX_ARGON2_PASSES;
        hash.algorithm == ARGON2ID_IDENT
            && hash.hash.is_some()
            && Params::try_from(&hash).is_ok_and(is_affordable)
    };
    if hash.parse().is_ok_and(is_bcrypt) || PasswordHash::new(hash).is_ok_and(is_argon2id) {
        return Ok(());
    }
    Err(Error::invalid_param(format!(
        "`password_hash` must be bcrypt with a cost of at most {}, or Argon2id with m at most \
         {MAX_ARGON2_KIB} and t at most {MAX_ARGON2_PASSES}",
        BCRYPT_COSTS.end()
    )))
}

fn hash_now(password: &str, salt: u128) -> String {
    let hash = Argon2::default().hash_password_with_salt(password.as_bytes(), &salt.to_le_bytes());
    hash.expect("the default parameters hash any password").to_string()
}

async fn with_permit<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    let _place = WAITING.try_acquire().map_err(|_| Error::Overloaded { retry_after_ms: 2000 })?;
    let _own = IN_LINE.take(principal()).await;
    let permit = RUNNING.acquire().await.expect("the semaphore is never closed");
    // The permit moves into the task, which runs on even if the client hangs up.
    let task = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        work()
    });
    task.await.map_err(Error::unavailable)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn one_askers_many_checks_let_anothers_pass() {
        let (resources, done) = (halyard_budget::Resources::default(), &std::cell::Cell::new(0));
        let check = |asker: &'static str| {
            resources.on_a_tab(async move {
                halyard_budget::answer_for(Principal::named(asker));
                with_permit(|| ()).await.unwrap();
                done.replace(done.get() + 1)
            })
        };
        let busy = RUNNING.acquire_many(threads() as u32).await;
        let mut all = futures::future::join_all(["eve"; 400].into_iter().chain(["ann"]).map(check));
        for _ in 0..50 {
            assert!(futures::poll!(&mut all).is_pending());
            tokio::task::yield_now().await;
        }
        drop(busy);
        assert!(all.await[400] < 300);
    }

    #[tokio::test]
    async fn only_the_same_password_matches_its_hash() {
        let stored = hash("open sesame".into()).await.unwrap();
        assert!(stored.starts_with("$argon2id$"));
        assert_eq!(verify("open sesame".into(), Some(stored.clone())).await, Ok(true));
        assert_eq!(verify("open barley".into(), Some(stored)).await, Ok(false));
        assert_eq!(verify(String::new(), None).await, Ok(false));
    }

    #[tokio::test]
    async fn an_imported_hash_matches_whether_or_not_its_server_normalised_the_password() {
        for (hashed, matches) in [("E=mc2...", true), ("E=mc²…", true), ("E=mc3...", false)] {
            let stored = bcrypt::hash(hashed, 4).unwrap();
            assert_eq!(verify("E=mc²…".into(), Some(stored)).await, Ok(matches), "{hashed}");
        }
    }

    #[tokio::test]
    async fn an_imported_hash_is_taken_only_if_it_can_be_checked_in_reasonable_time() {
        let bcrypt = bcrypt::hash("open sesame", 4).unwrap();
        let argon2 = hash_now("open sesame", 1);
        for stored in [&bcrypt, &argon2] {
            assert_eq!(check_foreign(stored), Ok(()));
            assert_eq!(verify("open sesame".into(), Some(stored.clone())).await, Ok(true));
            assert_eq!(verify("open barley".into(), Some(stored.clone())).await, Ok(false));
        }
        let costly = [bcrypt.replace("$04$", "$31$"), argon2.replace("m=19456", "m=4000000")];
        let cut_short = [&bcrypt[..40], argon2.rsplit_once('$').unwrap().0, "", "open sesame"];
        for stored in costly.iter().map(String::as_str).chain(cut_short) {
            assert!(check_foreign(stored).is_err(), "{stored}");
        }
    }
}
