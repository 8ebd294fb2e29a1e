//! The HTTP listener on `admin_listen`, which every role has.

use std::sync::{Arc, OnceLock};

use axum::{http::StatusCode, routing::get};
use halyard_account_api::import::Importer;
use halyard_cluster::{Cluster, Feed};
use halyard_http::{Ctx, admin_post};
use halyard_model::Error;
use halyard_replica::{GroupId, Host, Phase, Status};
use halyard_status::Monitor;
use tokio::net::TcpListener;

use crate::visits::Counted;

const HUNG_DISK_SECONDS: u64 = 5;

/// What a node can say about itself, from the moment that it listens.
#[derive(Clone)]
pub struct Vitals {
    pub name: String,
    pub host: Option<Host>,
    /// Set once all of its roles run.
    pub cluster: Arc<OnceLock<Cluster>>,
    /// Set on a node that follows the log.
    pub feed: Arc<OnceLock<Feed>>,
    /// Set before `cluster`, on a node that serves clients.
    pub services: Arc<OnceLock<Ctx>>,
    pub media: Arc<OnceLock<&'static halyard_media::Media>>,
}

impl Vitals {
    pub fn replicas(&self) -> Vec<Status> {
        self.host.as_ref().map(Host::statuses).unwrap_or_default()
    }

    pub fn hindrance(&self) -> Option<String> {
        let waited = self.host.as_ref().map(|host| host.disk().waited().as_secs());
        match waited.filter(|seconds| *seconds >= HUNG_DISK_SECONDS) {
            Some(seconds) => Some(format!("its disk has not answered for {seconds} s")),
            None => Some(self.services.get()?.worker.hindrance()?.to_string()),
        }
    }

    fn serving_clients(&self) -> Result<Ctx, Error> {
        self.cluster.get().ok_or_else(|| Error::unavailable("this node is starting"))?;
        let advice = || Error::not_found("Only a node with the sync role takes this request");
        self.services.get().cloned().ok_or_else(advice)
    }

    /// Whether it has started, and counts in every group that the map gives it.
    fn is_healthy(&self) -> bool {
        let Some(cluster) = self.cluster.get() else { return false };
        let (map, replicas) = (cluster.map(), self.replicas());
        let groups = (0..).map(GroupId).zip(&map.partitions).chain([(GroupId::LOG, &map.log)]);
        // After a wipe, its name is among the voters as its former self, and among the learners.
        let counts = |replica: &Status| {
            replica.phase == Phase::Ready
                && replica.voters.contains(&self.name)
                && !replica.learners.contains(&self.name)
        };
        groups
            .filter(|(_, placement)| placement.replicas.contains(&self.name))
            .all(|(group, _)| replicas.iter().any(|it| it.group == group && counts(it)))
    }
}

pub async fn serve(listener: TcpListener, vitals: Vitals, monitor: Monitor, importer: Importer) {
    let node = vitals.clone();
    let members = move |members| async move {
        halyard_room_api::import_members(node.serving_clients()?, members).await
    };
    let imports = importer.router(vitals.cluster.clone()).route("/members", admin_post(members));
    let node = vitals.clone();
    let rooms = move |rooms| async move {
        halyard_room_api::import_rooms(node.serving_clients()?, rooms).await
    };
    let router = monitor.router(imports.route("/rooms", admin_post(rooms)));
    let health = move || async move {
        match vitals.is_healthy() {
            true => (StatusCode::OK, "ok\n"),
            false => (StatusCode::SERVICE_UNAVAILABLE, "starting or catching up\n"),
        }
    };
    let _ = axum::serve(Counted::from(listener), router.route("/health", get(health))).await;
}
