//! A sync that is too large to be built whole, and whose contents and state are [filled in](fill_in) as it is sent.

use std::{future::ready, io, pin::pin, sync::Arc};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use halyard_budget as budget;
use halyard_http::{Ctx, fill_in, state_pages};
use halyard_model::Result;
use halyard_worker::{Gaps, PageReader, UnreadState};

use crate::{connection::Server, response::JSON_HEADERS, socket::Socket, sync::Asked};

pub async fn answer(ctx: &Ctx, asked: &Asked) -> Result<impl Stream<Item = Result<Bytes>> + use<>> {
    let (tag, mut plain) = (rand::random(), asked.clone());
    plain.params.gzip = false;
    let body = budget::deferring(tag, plain.answer(ctx, pin!(ready(())))).await?;
    let (ctx, mut pieces, mut taken) = (ctx.clone(), body.pieces.into_iter(), 0);
    let mut parts = Vec::new();
    if let Some(Gaps { unread, reader }) = body.gaps.map(|gaps| *gaps) {
        let reader = Arc::new(reader);
        for (place, unread) in unread {
            let before = pieces.by_ref().take(place - std::mem::replace(&mut taken, place));
            parts.push((Vec::from_iter(before), Some((reader.clone(), unread))));
        }
    }
    parts.push((pieces.collect(), None));
    Ok(stream::iter(parts)
        .flat_map(move |(pieces, gap)| {
            let pages = gap.map(|(reader, unread)| fill_gap(ctx.clone(), reader, unread));
            fill_in(ctx.clone(), tag, pieces).chain(stream::iter(pages).flatten())
        })
        .boxed())
}

fn fill_gap(
    ctx: Ctx,
    reader: Arc<PageReader>,
    unread: UnreadState,
) -> impl Stream<Item = Result<Bytes>> {
    let pages = state_pages(ctx, reader.as_of, unread.range.clone()).boxed();
    stream::try_unfold((pages, reader, unread), |(mut pages, reader, mut unread)| async move {
        let Some(page) = pages.try_next().await? else { return Ok(None) };
        Ok(Some((reader.render(&mut unread, page).await, (pages, reader, unread))))
    })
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
