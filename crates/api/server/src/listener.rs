//! Accepts connections, up to a limit, until the node drains.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use halyard_http::{Ctx, PeerAddress};
use nix::sys::resource::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    connection::{Server, converse},
    slow::SlowReaders,
    socket::Socket,
};

/// After a failover, thousands of clients connect at once. The kernel caps this at `somaxconn`.
const BACKLOG: u32 = 65_535;
/// Clients may not use these, which the disk, other nodes and other homeservers need.
const RESERVED_FILES: usize = 1500;
/// The rest of a slow reader's response stays in blocks that responses share. The kernel would
/// otherwise take a copy of up to 4 MiB for each connection.
#[cfg(target_os = "linux")]
const MOST_UNSENT_BYTES: u32 = 128 << 10;
const SLOW_READERS_BYTES: u32 = 512 << 20;
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);
const TURN_AWAY_TIMEOUT: Duration = Duration::from_millis(200);
const FULL: &str = "HTTP/1.1 429 Too Many Requests\r\n\
    content-type: application/json\r\naccess-control-allow-origin: *\r\n\
    retry-after: 5\r\nconnection: close\r\n\r\n\
    {\"errcode\":\"M_LIMIT_EXCEEDED\",\"error\":\"Too many connections\",\"retry_after_ms\":5000}";

pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MOST_UNSENT_BYTES)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Once `draining` is cancelled, it stops accepting, answers every parked poll, and returns when
/// the requests under way have been answered.
pub async fn serve(listener: TcpListener, ctx: Ctx, draining: CancellationToken) {
    let slow_readers = SlowReaders::new(SLOW_READERS_BYTES);
    let server = Arc::new(Server { router: crate::router(ctx.clone()), slow_readers, ctx });
    let files = getrlimit(Resource::RLIMIT_NOFILE).map_or(usize::MAX, |(soft, _)| soft as usize);
    let reserved = RESERVED_FILES.min(files / 2);
    let (connections, refusals) = (TaskTracker::new(), TaskTracker::new());
    while let Some(accepted) = draining.run_until_cancelled(listener.accept()).await {
        match accepted {
            Ok((stream, peer)) if connections.len() < files - reserved => {
                // A token of its own, so that connections share no lock.
                let (server, draining) = (server.clone(), draining.child_token());
                connections.spawn(async move {
                    let (socket, peer) = (Socket::new(stream), PeerAddress(peer.ip()));
                    if let Err(error) = converse(&server, socket, peer, &draining).await {
                        tracing::debug!(%error, "a client's connection ended");
                    }
                });
            }
            Ok((stream, _)) => {
                metrics::counter!("halyard_refusals_total", "status" => "429").increment(1);
                if refusals.len() < reserved / 4 {
                    refusals.spawn(tokio::time::timeout(TURN_AWAY_TIMEOUT, turn_away(stream)));
                }
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client's connection");
                tokio::time::sleep(ACCEPT_BACKOFF).await;
            }
        }
    }
    drop(listener);
    connections.close();
    connections.wait().await;
}

/// Reads on after answering, because closing on unread bytes would reset the connection.
async fn turn_away(stream: TcpStream) -> io::Result<()> {
    let mut socket = Socket::new(stream);
    socket.send(&[Bytes::from_static(FULL.as_bytes())]).await?;
    tokio::io::AsyncWriteExt::shutdown(&mut socket).await?;
    tokio::io::copy(&mut socket, &mut tokio::io::sink()).await.map(drop)
}
