//! Connections to the server. A machine that vanishes closes none, so the kernel is told to give up.

use std::{io, net::SocketAddr, os::fd::AsRawFd, time::Duration};

use http::uri::Authority;
use hyper_util::client::legacy::connect::HttpConnector;
use nix::{errno::Errno, libc};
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
    use_every_port(&socket);
    match socket.connect(&server.into()) {
        Err(error) if error.raw_os_error() != Some(Errno::EINPROGRESS as i32) => Err(error),
        _ => TcpStream::from_std(socket.into()),
    }
}

/// Linux otherwise tries all even ports first. With some 14,000 connections to one worker, each further one
/// then searches them all. A kernel before 6.8 does so regardless.
#[expect(unsafe_code, reason = "no library wraps `IP_LOCAL_PORT_RANGE`")]
fn use_every_port(socket: &Socket) {
    const IP_LOCAL_PORT_RANGE: libc::c_int = 51;
    // The system's own range still bounds this one.
    let range: u32 = u32::from(u16::MAX) << 16 | 1;
    let (value, length) = ((&raw const range).cast(), size_of::<u32>() as libc::socklen_t);
    // SAFETY: the kernel reads `length` bytes at `value`.
    unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_IP, IP_LOCAL_PORT_RANGE, value, length)
    };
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
