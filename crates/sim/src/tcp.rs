//! Connections to the server. A machine that vanishes closes none, so the kernel is told to give up.

use std::{io, net::SocketAddr, time::Duration};

use http::uri::Authority;
use hyper_util::client::legacy::connect::HttpConnector;
use nix::errno::Errno;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::{net::TcpStream, time::timeout};

/// Longer than a long poll, so that a live worker is never probed.
const PROBE_AFTER: Duration = Duration::from_secs(32);
const PROBE_EVERY: Duration = Duration::from_secs(1);
const UNACKNOWLEDGED_LIMIT: Duration = Duration::from_secs(10);

pub async fn connect(address: &Authority) -> io::Result<TcpStream> {
    let connecting = TcpStream::connect((address.host(), address.port_u16().unwrap_or(80)));
    let stream = timeout(UNACKNOWLEDGED_LIMIT, connecting).await??;
    set_options(SockRef::from(&stream))?;
    Ok(stream)
}

/// Does not wait for a server that is named by its address, as a balancer does not. A failure to
/// connect then shows in the first request.
pub async fn begin_connecting(address: &Authority) -> io::Result<TcpStream> {
    let Ok(server) = address.as_str().parse::<SocketAddr>() else { return connect(address).await };
    let socket = Socket::new(Domain::for_address(server), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    set_options(SockRef::from(&socket))?;
    match socket.connect(&server.into()) {
        Err(error) if error.raw_os_error() != Some(Errno::EINPROGRESS as i32) => Err(error),
        _ => TcpStream::from_std(socket.into()),
    }
}

fn set_options(socket: SockRef<'_>) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(PROBE_AFTER).with_interval(PROBE_EVERY),
    )?;
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_LIMIT))
}

/// Makes the same connections for a pool.
pub fn connector() -> HttpConnector {
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    connector.set_keepalive(Some(PROBE_AFTER));
    connector.set_keepalive_interval(Some(PROBE_EVERY));
    connector.set_tcp_user_timeout(Some(UNACKNOWLEDGED_LIMIT));
    connector
}
