//! Keeps the admin listener's connections within the [budget of files](halyard_files).

use std::{
    io,
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use axum::serve::Listener;
use halyard_files::Visit;
use tokio::{
    io::{AsyncRead, Join, ReadBuf, join},
    net::{
        TcpListener,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
};

/// It closes a connection for which there is no room.
pub struct Counted(TcpListener, Arc<()>);

impl From<TcpListener> for Counted {
    fn from(listener: TcpListener) -> Self {
        Self(listener, Arc::default())
    }
}

pub struct Reading {
    half: OwnedReadHalf,
    _visit: Visit,
}

impl AsyncRead for Reading {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.half).poll_read(cx, buffer)
    }
}

impl Listener for Counted {
    type Io = Join<Reading, OwnedWriteHalf>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, SocketAddr) {
        loop {
            let (socket, peer) = Listener::accept(&mut self.0).await;
            if let Some(_visit) = Visit::admit(&self.1) {
                let (half, writing) = socket.into_split();
                return (join(Reading { half, _visit }, writing), peer);
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}
