//! A TCP proxy with which tests hold back what passes between two nodes.
//!
//! Held bytes arrive when they are let go, as retransmitted packets would. So does a close.

use std::{io, net::SocketAddr};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    ToCallee,
    ToCaller,
}

/// Decides when one connection's bytes pass.
pub trait Valve: Send + Sync + 'static {
    /// Returns when what has just been read may go on. With `false` the connection ends instead.
    fn pass(&self, way: Way) -> impl Future<Output = bool> + Send;
}

/// Passes each connection on to `callee`, through the valve that is made for its caller's address.
pub async fn serve<V: Valve>(
    entrance: TcpListener,
    callee: SocketAddr,
    valve_for: impl Fn(SocketAddr) -> V,
) {
    while let Ok((caller, source)) = entrance.accept().await {
        tokio::spawn(connect(caller, callee, valve_for(source)));
    }
}

async fn connect(mut caller: TcpStream, callee: SocketAddr, valve: impl Valve) -> io::Result<()> {
    let mut callee = TcpStream::connect(callee).await?;
    caller.set_nodelay(true).and(callee.set_nodelay(true))?;
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
    tokio::select! {
        ended = forward(from_caller, to_callee, &valve, Way::ToCallee) => ended,
        ended = forward(from_callee, to_caller, &valve, Way::ToCaller) => ended,
    }
}

async fn forward(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    valve: &impl Valve,
    way: Way,
) -> io::Result<()> {
    let mut buffer = vec![0; 1 << 16];
    loop {
        let length = from.read(&mut buffer).await?;
        if !valve.pass(way).await || length == 0 {
            return Ok(());
        }
        to.write_all(&buffer[..length]).await?;
    }
}
