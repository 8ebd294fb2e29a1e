//! A sync that is too large to be built whole, and whose contents are [filled in](fill_in) as it is sent.

use std::{future::ready, io, pin::pin};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use halyard_budget as budget;
use halyard_http::{Ctx, fill_in};
use halyard_model::Result;

use crate::{connection::Server, response::JSON_HEADERS, socket::Socket, sync::Asked};

pub async fn answer(ctx: &Ctx, asked: &Asked) -> Result<impl Stream<Item = Result<Bytes>> + use<>> {
    let (tag, mut plain) = (rand::random(), asked.clone());
    plain.params.gzip = false;
    let body = budget::deferring(tag, plain.answer(ctx, pin!(ready(())))).await?;
    Ok(fill_in(ctx.clone(), tag, body.pieces))
}

/// The connection must end afterwards, even on failure, when the last chunk is missing.
pub async fn send(
    server: &Server,
    socket: &mut Socket,
    pieces: impl Stream<Item = Result<Bytes>>,
) -> io::Result<()> {
    let sending = async {
        let end = "transfer-encoding: chunked\r\nconnection: close\r\n\r\n";
        socket.write_all(["HTTP/1.1 200 OK", JSON_HEADERS, end].map(str::as_bytes)).await?;
        let mut pieces = pin!(pieces.try_filter(|piece| ready(!piece.is_empty())));
        while let Some(piece) = pieces.try_next().await.map_err(io::Error::other)? {
            socket
                .write_all([format!("{:x}\r\n", piece.len()).as_bytes(), &piece, b"\r\n"])
                .await?;
        }
        socket.write_all([&b"0\r\n\r\n"[..]]).await
    };
    tokio::select! {
        biased;
        sent = sending => sent,
        error = server.slow_readers.overflow(|| budget::charged() / budget::memory_for(1)) => Err(error),
    }
}
