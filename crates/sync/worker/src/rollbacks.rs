//! Tells the log of a token that shows a loss of history which it has not recorded.
//!
//! When every disk returns to a snapshot of its filesystem, nothing else tells.

use std::time::Duration;

use halyard_answer::SyncToken;
use halyard_cluster::{Cluster, calls::ReportLoss};
use halyard_model::Frontier;
use tokio::{sync::watch, time::sleep};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Rollbacks(watch::Sender<Option<ReportLoss>>);

impl Rollbacks {
    pub fn note(&self, token @ &SyncToken { era, position, .. }: &SyncToken, fenced: &Frontier) {
        if !token.is_of_synapse() && fenced.shows_new_loss(era, position) {
            self.0.send_replace(Some(ReportLoss { era, position }));
        }
    }

    pub fn report_to(&self, cluster: Cluster) {
        let mut reports = self.0.subscribe();
        cluster.clone().network().spawn(async move {
            while reports.changed().await.is_ok() {
                let Some(report) = *reports.borrow() else { continue };
                while cluster.report_loss(report).await.is_err() {
                    sleep(RETRY_PAUSE).await;
                }
            }
        });
    }
}
