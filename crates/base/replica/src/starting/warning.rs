//! Has the log's running replicas share the doubt of one for which too few could vouch.
//!
//! A replica that ran on may have lagged while the others went back, so it knows no more than they.

use std::{convert::Infallible, future::pending, io, time::Duration};

use futures::future::join_all;
use tokio::time::sleep;

use crate::{replica::Replica, survey::Survey};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub async fn warn_peers(replica: &Replica) -> io::Result<Infallible> {
    let peers = replica.unwarned.lock().clone();
    let warn = peers.into_iter().map(|(id, node)| async move {
        while replica.doubts.now().is_some() {
            let node = replica.members.borrow().locate(&node).clone();
            if Survey::by(replica).warn(&node).await.is_some() {
                break;
            }
            sleep(RETRY_INTERVAL).await;
        }
        replica.unwarned.lock().remove(&id);
    });
    join_all(warn).await;
    pending().await
}
