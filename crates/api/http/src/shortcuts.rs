//! A way past `hyper` and the router for the frequent writes, whose answers are a few bytes.
//!
//! It takes only a request that is whole, plain and small. Any other goes the long way, to the same handler.

use std::{any::TypeId, borrow::Cow, pin::Pin, sync::Arc, time::Duration};

use bytes::Bytes;
use http::{Method, StatusCode, header::AUTHORIZATION};
use percent_encoding::percent_decode_str;
use ruma::api::client::{message::send_message_event, to_device::send_event_to_device};
use tokio::time::Instant;

use crate::{
    ApiResult, Connection, Ctx, Incoming, Refusal, Tally, access_token, admission::is_signal,
    body::Charge, extract::token_text, moved_tokens,
};

/// Typing, receipts and markers are most of the writes, and no user waits for their answers.
const SIGNALS_GATHER: Duration = Duration::from_millis(100);
/// A busier worker has enough of them in each beat, and must be quick to refuse.
const GATHERS_UNTIL_BUSY: f32 = 0.6;

pub(crate) type Handling = Pin<Box<dyn Future<Output = ApiResult<Bytes>> + Send>>;

pub(crate) fn is_frequent<R: 'static>() -> bool {
    let messages = [
        TypeId::of::<send_message_event::v3::Request>(),
        TypeId::of::<send_event_to_device::v3::Request>(),
    ];
    is_signal::<R>() || messages.contains(&TypeId::of::<R>())
}

#[derive(Clone)]
pub(crate) struct Shortcut {
    pub method: Method,
    pub path: String,
    pub body_limit: usize,
    pub is_signal: bool,
    pub tally: Arc<Tally>,
    pub handle: Arc<dyn Fn(Ctx, Incoming) -> Handling + Send + Sync>,
}

#[derive(Default)]
pub struct Shortcuts(matchit::Router<Shortcut>);

/// A request that has arrived whole.
pub struct Plain<'a> {
    pub method: &'a str,
    pub target: &'a str,
    pub authorization: Option<&'a [u8]>,
    pub body: &'a [u8],
}

pub struct Call<'a> {
    shortcut: &'a Shortcut,
    incoming: Incoming,
}

impl Shortcuts {
    pub(crate) fn new(all: &[Shortcut]) -> Self {
        let mut paths = matchit::Router::new();
        for shortcut in all {
            paths.insert(&shortcut.path, shortcut.clone()).expect("the router has the same paths");
        }
        Self(paths)
    }

    /// `None` also for a malformed request, which the router then refuses.
    pub fn find(&self, plain: &Plain) -> Option<Box<Call<'_>>> {
        let (path, query) = plain.target.split_once('?').unwrap_or((plain.target, ""));
        let matchit::Match { value: shortcut, params } = self.0.at(path).ok()?;
        if shortcut.method != plain.method || plain.body.len() > shortcut.body_limit {
            return None;
        }
        let decode = |(_, arg)| Some(percent_decode_str(arg).decode_utf8().ok()?.into_owned());
        let path_args = params.iter().map(decode).collect::<Option<_>>()?;
        let charge = Charge::for_ordinary(plain.body)?;

        // Of the target, these handlers read only its arguments and its query.
        let mut request = http::Request::new(Bytes::copy_from_slice(plain.body));
        *request.method_mut() = shortcut.method.clone();
        if !query.is_empty() {
            *request.uri_mut() = plain.target.parse().ok()?;
        }
        let token = access_token(plain.authorization, query);
        let is_moved = |text: Cow<str>| moved_tokens::is_to_be_learnt(&text);
        if token.is_err() && token_text(plain.authorization, query).is_ok_and(is_moved) {
            return None;
        }
        if let (Err(_), Some(header)) = (&token, plain.authorization) {
            // It may be a bridge's.
            request.headers_mut().insert(AUTHORIZATION, header.try_into().ok()?);
        }
        let incoming = Incoming::new(request, path_args, token, &charge);
        Some(Box::new(Call { shortcut, incoming }))
    }
}

impl Call<'_> {
    /// The body of a 200, or else the refusal.
    pub async fn answer(
        mut self: Box<Self>,
        ctx: &Ctx,
        connection: Connection,
        hung_up: impl Future<Output = ()>,
    ) -> Result<Bytes, Refusal> {
        let (arrived, shortcut) = (Instant::now(), self.shortcut);
        self.incoming.connection = Some(connection);
        if shortcut.is_signal && ctx.cluster.network().meter().read().busy < GATHERS_UNTIL_BUSY {
            ctx.cluster.gather(SIGNALS_GATHER).await;
        }
        let answering = halyard_cluster::effects::of_request(async {
            match (shortcut.handle)(ctx.clone(), self.incoming).await {
                Ok(body) => Ok(body),
                Err(error) => Err(Box::pin(error.into_refusal_by(arrived, hung_up)).await),
            }
        });
        let answer = answering.await;
        shortcut.tally.time(arrived.elapsed());
        shortcut.tally.count(answer.as_ref().map_or_else(|it| it.status, |_| StatusCode::OK));
        answer
    }
}
