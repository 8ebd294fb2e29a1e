//! Takes connections from the [door](crate::door), up to a limit, until the node drains.

use std::{
    io,
    net::{IpAddr, SocketAddr, TcpListener},
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use halyard_budget::Class;
use halyard_files::{most_clients, serve_clients, shares};
use halyard_http::{ApiError, Ctx, PeerAddress, Refusal, Tally, client_behind, client_of};
use halyard_media::Media;
use halyard_model::Error;
use http::{Method, StatusCode};
use nix::sys::socket::{Shutdown, shutdown};
use serde_json::json;
use tokio::{
    net::TcpSocket,
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::{
    alarm::Drain,
    connection::{Connection, Server},
    door::{Door, HEALTH_CHECK},
    head,
    partings::let_devices_follow,
    pickup::Pickup,
    routed,
    rows::Rows,
    sliding,
    slow::SlowReaders,
    socket::{REFUSAL_TIMEOUT, Socket},
    sync::SyncRequest,
};

/// After a failover, thousands of clients connect at once. The kernel caps this at `somaxconn`.
const BACKLOG: u32 = 65_535;
/// The rest of a slow reader's response stays in blocks that responses share. The kernel would
/// otherwise take a copy of up to 4 MiB for each connection.
#[cfg(target_os = "linux")]
const MOST_UNSENT_BYTES: u32 = 128 << 10;
const SLOW_READERS_BYTES: u32 = 512 << 20;
const REFUSAL_RETRY_MS: u64 = 5000;
/// An OAuth app takes any 4xx to this for a logout.
const TOKEN_REQUEST: &[u8] = b"POST /_matrix/sign-on/token";
/// Of a backlog, many clients have gone. So a full listener pauses once for each so many that
/// it has taken, before it turns anyone away.
const BACKLOG_TO_SETTLE: usize = 64;
const MOST_UNSETTLED: usize = 8 * BACKLOG_TO_SETTLE;
const SETTLING: Duration = Duration::from_millis(20);

pub struct Listener(TcpListener, Arc<Pickup>);

pub fn listen(address: SocketAddr) -> io::Result<Listener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Its connections inherit this.
    socket.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MOST_UNSENT_BYTES)?;
    socket.bind(address)?;
    Ok(Listener(socket.listen(BACKLOG)?.into_std()?, Pickup::new()?))
}

/// Once `draining` is cancelled, it stops accepting, answers every parked poll, and returns when
/// the requests under way have been answered.
pub async fn serve(
    Listener(listener, pickup): Listener,
    ctx: Ctx,
    media: &'static Media,
    sign_on: axum::Router,
    draining: CancellationToken,
) {
    ctx.cluster.report_serving_clients();
    ctx.quotas.listen(&ctx.cluster);
    ctx.tell_of_familiar_addresses();
    halyard_federation::run_errands(ctx.clone());
    halyard_room_api::settle_upgrades(ctx.clone());
    let slow_readers = SlowReaders::new(SLOW_READERS_BYTES);
    let routes = crate::routes();
    let server = Arc::new(Server {
        shortcuts: routes.shortcuts(),
        router: crate::router(routes, ctx.clone(), media, sign_on, draining.clone()),
        syncs: Tally::new(&Method::GET, SyncRequest::PATHS[0]),
        sliding_syncs: sliding::DIALECTS.map(|it| Tally::new(&Method::POST, sliding::path(it))),
        sliding_bodies: Default::default(),
        holders: Default::default(),
        is_crowded: Default::default(),
        are_stores_far: Default::default(),
        slow_readers,
        ctx,
        drain: Drain::new(),
        pickup,
    });
    let easing = server.clone();
    server.ctx.cluster.after_handover(async move { easing.drain.ease().await });
    server.ctx.cluster.network().spawn(let_devices_follow(server.clone()));
    let picking = server.clone();
    let pickups = tokio::spawn(async move {
        let note = |are_far| picking.are_stores_far.store(are_far, Relaxed);
        let measuring = picking.ctx.cluster.measure_distances(note);
        tokio::join!(picking.pickup.run(|| picking.next_pickup()), measuring)
    });
    let (connections, spare_files) = (serve_clients(), Arc::new(Semaphore::new(shares().refused)));
    let refused = metrics::counter!("halyard_connections_refused_total");
    // A displaced connection stays open for as long as its request is being handled.
    let has_room_for = |peer| match connections.len().checked_sub(most_clients()) {
        None => true,
        Some(displaced) => displaced < shares().displaced && server.displace_for(peer),
    };
    let network = server.ctx.cluster.network();
    let waits = metrics::histogram!("halyard_sync_answers_wait_seconds");
    let meter = network.meter().clone();
    // A full worker's threads stay prompt, so only this wait shows that it needs relief.
    let note_wait = move |wait| {
        waits.record(wait);
        meter.note_wait(wait);
    };
    let (rows, mut unsettled) = (Rows::new(network.resources(), note_wait), 0);
    let (worker, open) = (server.ctx.worker.clone(), connections.clone());
    let checks = Tally::new(&Method::GET, "/health");
    let door = Door {
        is_healthy: move || {
            worker.hindrance().is_none().then(|| checks.count(StatusCode::OK)).is_some()
        },
        room: move || most_clients().saturating_sub(open.len()),
        spare_files: shares().arriving,
    };
    let mut entrants = door.open(listener).expect("a node that starts has a thread to spare");
    // Those that have come through the door are under way.
    while let Some((stream, peer, _)) =
        draining.run_until_cancelled(entrants.recv()).await.unwrap_or_else(|| {
            entrants.close();
            entrants.try_recv().ok()
        })
    {
        while unsettled >= BACKLOG_TO_SETTLE && connections.len() >= most_clients() {
            unsettled -= BACKLOG_TO_SETTLE;
            sleep(SETTLING).await;
        }
        server.is_crowded.store(2 * connections.len() >= shares().clients, Relaxed);
        match Socket::new(stream, server.next_pickup().map(|_| &server.pickup)) {
            Ok(socket) if has_room_for(peer.ip()) => {
                unsettled = MOST_UNSETTLED.min(unsettled + 1);
                let peer = PeerAddress(peer.ip());
                rows.add(Connection::new(server.clone(), socket, peer, connections.token()));
            }
            Ok(socket) => {
                refused.increment(1);
                // A balancer's may be a check, and one that is dropped would move every device away.
                let file = match server.ctx.settings.is_proxy(peer.ip()) {
                    true => spare_files.clone().acquire_owned().await.ok(),
                    false => spare_files.clone().try_acquire_owned().ok(),
                };
                if let Some(file) = file {
                    let turning = turn_away(server.clone(), socket, PeerAddress(peer.ip()));
                    tokio::spawn(async move { drop((turning.await, file)) });
                }
            }
            Err(error) => tracing::warn!(%error, "cannot take a client's connection"),
        }
    }
    // A request that has arrived is under way too.
    server.pickup.wake_readers();
    server.drain.begin();
    connections.close();
    connections.wait().await;
    pickups.abort();
}

/// A full worker still serves those whom it has, so its health is answered as ever.
async fn turn_away(server: Arc<Server>, mut socket: Socket, peer: PeerAddress) -> io::Result<()> {
    timeout(REFUSAL_TIMEOUT, socket.receive_until(HEALTH_CHECK.len())).await.unwrap_or(Ok(()))?;
    if socket.unread().starts_with(HEALTH_CHECK) {
        let answering = pin!(routed::serve(&server, &mut socket, peer, None, 0));
        return timeout(
            REFUSAL_TIMEOUT,
            server.ctx.cluster.network().resources().serve(Class::Delivery, answering),
        )
        .await?
        .map(drop);
    }
    if socket.unread().starts_with(&TOKEN_REQUEST[..HEALTH_CHECK.len()]) {
        timeout(REFUSAL_TIMEOUT, socket.receive_until(TOKEN_REQUEST.len()))
            .await
            .unwrap_or(Ok(()))?;
    }
    if socket.unread().starts_with(TOKEN_REQUEST) {
        let (status, retry_after_s) =
            (StatusCode::SERVICE_UNAVAILABLE, Some(REFUSAL_RETRY_MS / 1000));
        let body = json!({ "error": "temporarily_unavailable" });
        return socket.refuse(Refusal { status, retry_after_s, body }).await;
    }
    let full = Error::Overloaded { retry_after_ms: REFUSAL_RETRY_MS };
    socket.refuse(ApiError::from(full).into_refusal(Instant::now()).await).await
}

impl Server {
    pub fn holder(&self, PeerAddress(peer): PeerAddress) -> Option<IpAddr> {
        (!self.ctx.settings.is_proxy(peer)).then(|| client_of(peer))
    }

    /// Counts a proxy's connection for the client whose request has just come by it, once that may matter.
    pub fn note_client(&self, socket: &Socket, peer: PeerAddress) {
        if self.is_crowded.load(Relaxed)
            && self.holder(peer).is_none()
            && let Some(holder) = self.holder(PeerAddress(self.client(socket, peer)))
        {
            self.holders.lock().add(holder, socket.connection().0);
        }
    }

    /// Who sent the head that the unread bytes start with.
    pub fn client(&self, socket: &Socket, peer: PeerAddress) -> IpAddr {
        client_behind(&self.ctx.settings, peer.0, head::forwarded_for(socket.unread()).into_iter())
    }

    /// Ends a connection of an address that has more than `peer`, as if its client had hung up.
    fn displace_for(&self, peer: IpAddr) -> bool {
        // The lock keeps the socket open.
        let mut holders = self.holders.lock();
        let socket = holders.displace_for(self.holder(PeerAddress(peer)));
        socket.inspect(|socket| _ = shutdown(*socket, Shutdown::Both)).is_some()
    }
}
