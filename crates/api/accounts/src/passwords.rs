//! Hashes and checks passwords with Argon2id.
//!
//! Each hash takes 19 MiB and tens of milliseconds, so it runs off the async threads, on at most
//! half of the cores. A flood of logins is refused rather than left to starve sync.

use std::{sync::LazyLock, thread::available_parallelism};

use argon2::{
    Argon2,
    password_hash::{PasswordHasher, PasswordVerifier, phc::PasswordHash},
};
use halyard_model::{Error, Result};
use tokio::sync::Semaphore;

const MAX_PASSWORD_BYTES: usize = 512;

static WAITING: Semaphore = Semaphore::const_new(512);
static RUNNING: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(available_parallelism().map_or(1, usize::from).div_ceil(2)));

pub async fn hash(password: String) -> Result<String> {
    if password.is_empty() || password.len() > MAX_PASSWORD_BYTES {
        let message = format!("A password has 1 to {MAX_PASSWORD_BYTES} bytes");
        return Err(Error::refused(400, "M_WEAK_PASSWORD", message));
    }
    in_turn(move || hash_now(&password)).await
}

/// Takes as long when there is no hash to check against, so timing doesn't tell the two apart.
pub async fn verify(password: String, hash: Option<String>) -> Result<bool> {
    in_turn(move || {
        let Some(hash) = hash else {
            std::hint::black_box(hash_now(&password));
            return false;
        };
        let hash = PasswordHash::new(&hash).expect("a stored hash is one that we made");
        Argon2::default().verify_password(password.as_bytes(), &hash).is_ok()
    })
    .await
}

fn hash_now(password: &str) -> String {
    let hash = Argon2::default().hash_password(password.as_bytes());
    hash.expect("the default parameters hash any password").to_string()
}

async fn in_turn<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    let _place = WAITING.try_acquire().map_err(|_| Error::Overloaded { retry_after_ms: 2000 })?;
    let turn = RUNNING.acquire().await.expect("the semaphore is never closed");
    // The turn moves into the task, which runs on even if the client hangs up.
    let task = tokio::task::spawn_blocking(move || {
        let _turn = turn;
        work()
    });
    task.await.map_err(Error::unavailable)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_the_same_password_matches_its_hash() {
        let stored = hash("open sesame".into()).await.unwrap();
        assert!(stored.starts_with("$argon2id$"));
        assert_eq!(verify("open sesame".into(), Some(stored.clone())).await, Ok(true));
        assert_eq!(verify("open barley".into(), Some(stored)).await, Ok(false));
        assert_eq!(verify(String::new(), None).await, Ok(false));
    }
}
