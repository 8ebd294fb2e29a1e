//! Lets answers that need different members of one room share a read.
//!
//! Each lazy client's first answer needs its own member event, and a large room has only three
//! replicas to ask. So one read is under way at a time, and the next is for all who came meanwhile.

use std::{pin::pin, sync::Arc};

use halyard_answer::StateList;
use halyard_budget::{SharedRead, holding};
use halyard_model::{Error, Result};
use parking_lot::Mutex;

#[derive(Default)]
pub struct Gathering {
    next: Mutex<Arc<Round>>,
    gathering: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Round {
    users: Mutex<Vec<String>>,
    read: SharedRead<Result<Arc<StateList>>>,
}

impl Gathering {
    /// Gives what some caller's `read` found for a list that includes `users`.
    pub async fn share<Reading: Future<Output = Result<Arc<StateList>>>>(
        &self,
        users: &[&str],
        read: impl FnOnce(Vec<String>) -> Reading,
    ) -> Result<Arc<StateList>> {
        let round = {
            let next = self.next.lock();
            next.users.lock().extend(users.iter().map(|&user| user.to_owned()));
            next.clone()
        };
        let read = pin!(async {
            let gathering = self.gathering.lock().await;
            // A round is closed already if the caller that began to read it has gone.
            if let mut next = self.next.lock()
                && Arc::ptr_eq(&next, &round)
            {
                *next = Arc::default();
            }
            let users = round.users.lock().clone();
            // A refusal or a lack of memory is the reader's own, and the next one tries.
            match holding(gathering, pin!(read(users))).await {
                Err(error) if !matches!(error, Error::Unavailable(_)) => Err(error),
                read => Ok(read),
            }
        });
        round.read.get_or_read(read).await?
    }
}
