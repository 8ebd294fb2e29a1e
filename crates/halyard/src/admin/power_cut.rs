//! `halyard admin no-disk-went-back`: lets partitions go on without a dead store after a whole restart.

use std::time::Duration;

use anyhow::{Result, ensure};
use halyard_cluster::admin::{NoDiskWentBack, Request};
use tokio::time::{Instant, sleep};

use super::remote::Remote;

const PATIENCE: Duration = Duration::from_secs(60);
const ASK_INTERVAL: Duration = Duration::from_millis(200);

pub async fn run(remote: &Remote) -> Result<()> {
    // It is said once. A repeat could reach a log that has restarted again, on other disks.
    remote.tell_log(NoDiskWentBack).await?;
    let deadline = Instant::now() + PATIENCE;
    loop {
        let log = remote.ask_log(Request::Status).await?;
        if log.map.partition_ids().all(|id| log.is_sure_of(id)) {
            break;
        }
        ensure!(Instant::now() < deadline, "the log's leader has not acted on it. Run this again");
        sleep(ASK_INTERVAL).await;
    }
    println!(
        "Each partition that has a majority of its replicas now serves again. No client needs a \
         full resync.\n\
         `halyard admin status` shows what still waits."
    );
    Ok(())
}
