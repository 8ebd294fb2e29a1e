//! Wakes many users at once, without holding up the answers to the first of them.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::SeqCst},
};

use halyard_budget::requeue;
use tokio::runtime::Handle;

use super::{pending::News, prefetch::prefetch, user::User};

/// A mass wake-up gives way to other work after this many users.
const USERS_PER_CHUNK: usize = 512;

/// Wakes a few users at once, and many in chunks on every thread.
pub fn wake(users: Vec<Arc<User>>, news: News) {
    let ring = move |users: &[Arc<User>]| {
        users.iter().for_each(|user| prefetch(&user.polls));
        users.iter().for_each(|user| user.ring(news));
    };
    if users.len() <= USERS_PER_CHUNK {
        return ring(&users);
    }
    let threads = Handle::current().metrics().num_workers();
    let wakers = threads.min(users.len() / USERS_PER_CHUNK);
    for chunks in std::iter::repeat_n(Arc::new((users, AtomicUsize::new(0))), wakers) {
        tokio::spawn(async move {
            let (users, next) = &*chunks;
            while let Some(chunk) = users.chunks(USERS_PER_CHUNK).nth(next.fetch_add(1, SeqCst)) {
                ring(chunk);
                requeue().await;
            }
        });
    }
}
