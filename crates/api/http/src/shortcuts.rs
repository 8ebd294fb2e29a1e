//! A way past `hyper` and the router for the frequent writes, whose answers are a few bytes.
//!
//! It takes only a request that is whole, plain and small. Any other goes the long way, to the same handler.

use std::{any::TypeId, pin::Pin, sync::Arc};

use axum::response::Response;
use bytes::Bytes;
use halyard_model::Error;
use http::{HeaderValue, Method, StatusCode, Uri, header::AUTHORIZATION};
use http_body_util::BodyExt;
use percent_encoding::percent_decode_str;
use ruma::api::client::{message::send_message_event, to_device::send_event_to_device};
use tokio::time::Instant;

use crate::{
    ApiResult, Connection, Ctx, Incoming, Refusal, Tally, admission::is_signal, body::Charge,
};

pub(crate) type Handling = Pin<Box<dyn Future<Output = ApiResult<Response>> + Send>>;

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
        let path = plain.target.split('?').next()?;
        let matchit::Match { value: shortcut, params } = self.0.at(path).ok()?;
        if shortcut.method != plain.method || plain.body.len() > shortcut.body_limit {
            return None;
        }
        let decode = |(_, arg)| Some(percent_decode_str(arg).decode_utf8().ok()?.into_owned());
        let path_args = params.iter().map(decode).collect::<Option<_>>()?;
        let charge = Charge::for_ordinary(plain.body)?;

        let authorization = plain.authorization.unwrap_or_default();
        let mut bytes = Bytes::from([plain.target.as_bytes(), authorization, plain.body].concat());
        let uri = Uri::from_maybe_shared(bytes.split_to(plain.target.len())).ok()?;
        let token = HeaderValue::from_maybe_shared(bytes.split_to(authorization.len())).ok()?;
        let mut request = http::Request::new(bytes);
        (*request.method_mut(), *request.uri_mut()) = (shortcut.method.clone(), uri);
        if plain.authorization.is_some() {
            request.headers_mut().insert(AUTHORIZATION, token);
        }
        let incoming = Incoming::new(request, path_args, &charge);
        Some(Box::new(Call { shortcut, incoming }))
    }
}

impl Call<'_> {
    /// The body of a 200, or else the refusal.
    pub async fn answer(
        mut self: Box<Self>,
        ctx: &Ctx,
        connection: Connection,
    ) -> Result<Bytes, Refusal> {
        let (arrived, shortcut) = (Instant::now(), self.shortcut);
        self.incoming.request.extensions_mut().insert(connection);
        let answering = async {
            let body = (shortcut.handle)(ctx.clone(), self.incoming).await?.into_body();
            ApiResult::Ok(body.collect().await.map_err(Error::unavailable)?.to_bytes())
        };
        let answer = match answering.await {
            Ok(body) => Ok(body),
            Err(error) => Err(Box::pin(error.into_refusal(arrived)).await),
        };
        shortcut.tally.count(answer.as_ref().map_or_else(|it| it.status, |_| StatusCode::OK));
        answer
    }
}
