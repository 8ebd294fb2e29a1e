//! What has been made of links. A whole room asks for a new one at once, and shares one fetch.

use std::time::Duration;

use halyard_model::{Error, Result};
use quick_cache::sync::Cache;
use tokio::time::Instant;
use url::Url;

const LINKS: usize = 4096;
const WHOLE_FOR: Duration = Duration::from_secs(3600);
const FAULTY_FOR: Duration = Duration::from_secs(60);

pub struct Made<T> {
    pub value: T,
    /// Otherwise it is remembered no longer than a failure.
    pub is_whole: bool,
}

/// Each with the time until which it holds.
pub struct Remembered<T>(Cache<Url, (Instant, Result<T>)>);

impl<T: Clone> Remembered<T> {
    pub fn new() -> Self {
        Self(Cache::new(LINKS))
    }

    pub fn get(&self, url: &Url) -> Option<Result<T>> {
        let is_current = |(until, _): &(Instant, _)| Instant::now() < *until;
        let known = self.0.get(url)?;
        if !is_current(&known) {
            self.0.remove_if(url, |known| !is_current(known));
            return None;
        }
        Some(known.1)
    }

    /// A 429 is the asker's own, so the next who waits for this link tries for themselves.
    pub async fn get_or_make(
        &self,
        url: &Url,
        make: impl Future<Output = Result<Made<T>>>,
    ) -> Result<T> {
        if let Some(known) = self.get(url) {
            return known;
        }
        let make = async {
            let (holds_for, made) = match make.await {
                Err(own @ Error::Overloaded { .. }) => return Err(own),
                Ok(Made { value, is_whole: true }) => (WHOLE_FOR, Ok(value)),
                faulty => (FAULTY_FOR, faulty.map(|made| made.value)),
            };
            Ok((Instant::now() + holds_for, made))
        };
        self.0.get_or_insert_async(url, make).await?.1
    }
}

#[cfg(test)]
mod tests {
    use halyard_budget::overloaded;
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_fault_is_remembered_for_a_minute_and_one_askers_limit_not_at_all() {
        let (known, url) = (Remembered::new(), &"http://a.test".parse().unwrap());
        let ask = async |made| known.get_or_make(url, async { made }).await;
        let made = |value, is_whole| Ok(Made { value, is_whole });
        assert_eq!(ask(Err(overloaded())).await, Err(overloaded()));
        let away = Error::unavailable("the store is away");
        for (first, expected) in [(Err(away.clone()), Err(away)), (made(1, false), Ok(1))] {
            assert_eq!(ask(first).await, expected);
            assert_eq!(ask(made(2, true)).await, expected);
            advance(FAULTY_FOR).await;
        }
        assert_eq!(ask(made(3, true)).await, Ok(3));
        advance(FAULTY_FOR).await;
        assert_eq!(ask(made(4, true)).await, Ok(3));
    }
}
