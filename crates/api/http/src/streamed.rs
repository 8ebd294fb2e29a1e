//! Answers that are sent as they are read. A read that fails breaks the connection, so that no client
//! takes a part for the whole.

use std::{collections::VecDeque, pin::pin};

use axum::{
    body::Body,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{
    Stream, TryFutureExt, TryStreamExt,
    stream::{BoxStream, try_unfold},
};
use halyard_budget as budget;
use halyard_model::{Error, Result};
use halyard_protocol::{
    Owned, Query,
    deferred::{AsOf, Placeholder, ReadContents, ReadStatePage, StateCursor, StateRange},
    history::State,
};
use http::header::CONTENT_TYPE;
use memchr::memmem::Finder;

use crate::{ApiResult, Ctx, Reply, Services};

const CONTENTS_A_READ: usize = 256;

/// The pieces of one JSON value.
pub struct JsonStream<S>(pub S);

impl<S: Stream<Item = Result<Bytes>> + Send + 'static> Reply for JsonStream<S> {
    fn into_reply(self) -> ApiResult<Response> {
        Ok(([(CONTENT_TYPE, "application/json")], Body::from_stream(self.0)).into_response())
    }
}

/// A reply, which is streamed if it has placeholders with this tag.
pub struct MaybeStreamed<R>(pub Ctx, pub Option<u64>, pub R);

impl<R: Reply> Reply for MaybeStreamed<R> {
    fn into_reply(self) -> ApiResult<Response> {
        let (ctx, response) = (self.0, self.2.into_reply()?);
        let Some(tag) = self.1 else { return Ok(response) };
        let text =
            axum::body::to_bytes(response.into_body(), usize::MAX).map_err(Error::unavailable);
        JsonStream(text.map_ok(move |text| fill_in(ctx, tag, [text])).try_flatten_stream())
            .into_reply()
    }
}

/// A reply that lists state, or the pieces of its text if that is [read in pages](state_pages).
pub enum Listed<R> {
    Whole(MaybeStreamed<R>),
    Paged(BoxStream<'static, Result<String>>),
}

impl<R: Reply> Reply for Listed<R> {
    fn into_reply(self) -> ApiResult<Response> {
        match self {
            Self::Whole(reply) => reply.into_reply(),
            Self::Paged(pieces) => JsonStream(pieces.map_ok(Bytes::from)).into_reply(),
        }
    }
}

/// Runs `read`, and again with contents [deferred](halyard_protocol::deferred) if it is too much.
/// Then it also returns their tag.
pub async fn whole_or_deferred<T, Reading: Future<Output = Result<T>>>(
    read: impl Fn() -> Reading,
) -> Result<(T, Option<u64>)> {
    if let Some(whole) = unless_large(read()).await? {
        return Ok((whole, None));
    }
    let tag = rand::random();
    Ok((Box::pin(budget::deferring(tag, read())).await?, Some(tag)))
}

/// `None` if the answer should be streamed.
pub async fn unless_large<T>(read: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    budget::may_stream(true);
    let whole = read.await;
    budget::may_stream(false);
    match whole {
        Err(error) if error == budget::must_stream() => Ok(None),
        whole => whole.map(Some),
    }
}

/// It fails once the history that the answer was worked out from has been lost.
pub fn state_pages(
    ctx: Ctx,
    as_of: AsOf,
    range: StateRange,
) -> impl Stream<Item = Result<State>> + Send {
    try_unfold((ctx, range, Some(StateCursor::START)), move |(ctx, range, from)| async move {
        let Some(from) = from else { return Ok(None) };
        let (page, next) = ctx.read_page(ReadStatePage { range: range.clone(), from }).await?;
        if !as_of.is_kept_by(&ctx.feed.current()) {
            return Err(Error::unavailable("history was lost during this request"));
        }
        Ok(Some((page, (ctx, range, next))))
    })
}

impl Services {
    /// For a page of a stream, which takes memory only until it has been sent.
    pub async fn read_page<Q: Query + Owned>(&self, query: Q) -> Result<Q::Reply> {
        let read = async { self.cluster.read(&self.feed.current(), query).await };
        self.cluster.network().resources().serve(budget::Class::Read, pin!(read)).await
    }
}

enum Part {
    Text(Bytes),
    Deferred(Box<Placeholder>),
}

/// Replaces each placeholder in `pieces` by its content. None may lie across two.
pub fn fill_in<Pieces: IntoIterator<Item = Bytes>>(
    ctx: Ctx,
    tag: u64,
    pieces: Pieces,
) -> impl Stream<Item = Result<Bytes>> + Send + use<Pieces> {
    try_unfold((ctx, parts_of(tag, pieces)), |(ctx, mut parts)| async move {
        Ok(next_piece(&ctx, &mut parts).await?.map(|piece| (piece, (ctx, parts))))
    })
}

fn parts_of(tag: u64, pieces: impl IntoIterator<Item = Bytes>) -> VecDeque<Part> {
    let (opening, mut parts) = (Placeholder::opening(tag), VecDeque::new());
    let finder = Finder::new(&opening);
    for mut rest in pieces {
        while let Some(start) = finder.find(&rest) {
            parts.push_back(Part::Text(rest.split_to(start)));
            let mut values = serde_json::Deserializer::from_slice(&rest).into_iter();
            let placeholder = values.next().and_then(Result::ok).expect("a placeholder is whole");
            parts.push_back(Part::Deferred(placeholder));
            rest = rest.slice(values.byte_offset()..);
        }
        parts.push_back(Part::Text(rest));
    }
    parts
}

async fn next_piece(ctx: &Ctx, parts: &mut VecDeque<Part>) -> Result<Option<Bytes>> {
    let room = match parts.pop_front_if(|part| matches!(part, Part::Text(_))) {
        Some(Part::Text(text)) => return Ok(Some(text)),
        _ if let Some(Part::Deferred(first)) = parts.front() => first.room.clone(),
        _ => return Ok(None),
    };
    let wanted = (parts.iter())
        .filter_map(|part| if let Part::Deferred(it) = part { Some(it) } else { None })
        .map_while(|it| (it.room == room).then(|| it.of.clone()))
        .take(CONTENTS_A_READ)
        .collect();
    let (contents, mut piece) = (ctx.read_page(ReadContents { room, wanted }).await?, Vec::new());
    for content in contents {
        while let Some(Part::Text(text)) = parts.pop_front() {
            piece.extend_from_slice(&text);
        }
        piece.extend_from_slice(content.as_str().as_bytes());
    }
    Ok(Some(piece.into()))
}
