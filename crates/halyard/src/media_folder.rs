//! Makes the folder for files, unless it may be on a disk that is away.

use std::{path::Path, time::Duration};

use futures::future::join_all;
use halyard_cluster::{Cluster, Feed};
use halyard_media::create_folder_once;
use halyard_model::CommitNo;
use halyard_protocol::accounts::HasUploads;
use tokio::time::{sleep, timeout};

const NOTE: &str = "media-folder";
/// A partition that is down delays a start by no more than this.
const PATIENCE: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// If that takes long, it goes on after this returns. Files get 503 meanwhile.
pub async fn prepare(folder: &Path, data_dir: &Path, cluster: &Cluster, feed: &Feed) {
    let (folder, note) = (folder.to_owned(), data_dir.join(NOTE));
    let asking = has_uploads(cluster.clone(), feed.clone());
    let mut creating = Box::pin(async move { create_folder_once(&folder, &note, asking).await });
    if timeout(PATIENCE, &mut creating).await.is_err() {
        cluster.network().spawn(creating);
    }
}

async fn has_uploads(cluster: Cluster, feed: Feed) -> bool {
    loop {
        let log = feed.tail().borrow().frontier.clone();
        // A new cluster need not wait for its partitions.
        let used =
            log.map.partition_ids().filter(|id| log.horizon(*id).ordered.commit > CommitNo(0));
        let reads = Vec::from_iter(used.map(|id| cluster.read_partition(&log, id, HasUploads)));
        let answers = join_all(reads).await;
        let has_any = answers.iter().any(|answer| matches!(answer, Ok(true)));
        if has_any || answers.iter().all(Result::is_ok) {
            return has_any;
        }
        sleep(RETRY_PAUSE).await;
    }
}
