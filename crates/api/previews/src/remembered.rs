//! What has been made of links. A whole room asks for a new one at once, and shares one fetch.

use std::{sync::Arc, time::Duration};

use halyard_model::{Error, Result};
use quick_cache::{Weighter, sync::Cache};
use tokio::time::Instant;
use url::Url;

const MOST_BYTES: usize = 16 << 20;
/// What an entry takes besides its texts, rounded up.
const ENTRY_BYTES: usize = 1024;
const USUAL_LINKS: usize = 4096;
const WHOLE_FOR: Duration = Duration::from_secs(3600);
const FAULTY_FOR: Duration = Duration::from_secs(60);

pub struct Made<T> {
    pub value: T,
    /// Otherwise it is remembered no longer than a failure.
    pub is_whole: bool,
}

pub trait Weighed {
    fn bytes_of_text(&self) -> usize;
}

/// With the time until which it holds.
type Entry<T> = (Instant, Result<Arc<T>>);

#[derive(Clone)]
struct ByBytes;

impl<T: Weighed> Weighter<Url, Entry<T>> for ByBytes {
    fn weight(&self, url: &Url, (_, made): &Entry<T>) -> u64 {
        let made = made.as_ref().map_or_else(|it| it.to_string().len(), |it| it.bytes_of_text());
        (ENTRY_BYTES + url.as_str().len() + made) as u64
    }
}

pub struct Remembered<T>(Cache<Url, Entry<T>, ByBytes>);

impl<T: Weighed> Remembered<T> {
    pub fn new() -> Self {
        Self(Cache::with_weighter(USUAL_LINKS, MOST_BYTES as u64, ByBytes))
    }

    pub fn get(&self, url: &Url) -> Option<Result<Arc<T>>> {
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
    ) -> Result<Arc<T>> {
        if let Some(known) = self.get(url) {
            return known;
        }
        let make = async {
            let (holds_for, made) = match make.await {
                Err(own @ Error::Overloaded { .. }) => return Err(own),
                Ok(Made { value, is_whole: true }) => (WHOLE_FOR, Ok(value)),
                faulty => (FAULTY_FOR, faulty.map(|made| made.value)),
            };
            Ok((Instant::now() + holds_for, made.map(Arc::new)))
        };
        self.0.get_or_insert_async(url, make).await?.1
    }
}

#[cfg(test)]
mod tests {
    use halyard_budget::overloaded;
    use tokio::time::advance;

    use super::*;

    impl Weighed for usize {
        fn bytes_of_text(&self) -> usize {
            *self
        }
    }

    #[tokio::test]
    async fn long_links_values_and_errors_count_by_their_bytes() {
        const LONG: usize = 16 << 10;
        let long = "a".repeat(LONG);
        for (path, made) in [(&*long, Ok(0)), ("", Ok(LONG)), ("", Err(Error::forbidden(&long)))] {
            let known = Remembered::new();
            for nth in 0..2 * MOST_BYTES / LONG {
                let url = format!("http://a.test/{nth}/{path}").parse().unwrap();
                let made = made.clone().map(|value| Made { value, is_whole: true });
                drop(known.get_or_make(&url, async { made }).await);
            }
            assert!((MOST_BYTES / 2..MOST_BYTES).contains(&(known.0.len() * LONG)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_fault_is_remembered_for_a_minute_and_one_askers_limit_not_at_all() {
        let (known, url) = (Remembered::<usize>::new(), &"http://a.test".parse().unwrap());
        let ask = async |made| known.get_or_make(url, async { made }).await.map(|it| *it);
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
