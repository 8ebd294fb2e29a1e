//! Mounts handlers on every path that `ruma` knows for their endpoint, `/r0` included.

use std::{collections::BTreeMap, net::IpAddr, sync::Arc};

use axum::{
    Router,
    body::Body,
    extract::{FromRequestParts, Path, Request, State},
    response::{IntoResponse, Response},
    routing::{MethodFilter, on},
};
use bytes::{Bytes, BytesMut};
use futures::future::BoxFuture;
use halyard_model::Error;
use http_body_util::BodyExt;
use ruma::api::{Metadata, OutgoingResponse, OutgoingResponseExt, path_builder::PathBuilder};
use serde::Serialize;
use serde_json::value::RawValue;
use tokio::time::Instant;

use crate::{
    ApiError, ApiResult, Ctx, Extract, Incoming, Shortcuts, Tally,
    body::{self, Charge},
    extract::token_in,
    interactive_auth::{self, AuthSession},
    ordering::handle_in_order,
    shortcuts::{Shortcut, is_frequent},
};

/// The other end of a request's connection. The server puts it in the request's extensions.
#[derive(Clone, Copy)]
pub struct PeerAddress(pub IpAddr);

/// What a handler returns: the endpoint's `ruma` response, or a [`JsonReply`].
pub trait Reply: Send {
    /// It is always `{}`.
    const IS_EMPTY: bool = false;

    fn into_reply(self) -> ApiResult<Response>;
}

async fn body_of<R: Reply>(reply: R) -> ApiResult<Bytes> {
    if R::IS_EMPTY {
        return Ok(Bytes::from_static(b"{}"));
    }
    let body = reply.into_reply()?.into_body();
    Ok(body.collect().await.map_err(cannot_encode)?.to_bytes())
}

impl<T: OutgoingResponse + Send> Reply for T {
    const IS_EMPTY: bool = size_of::<T>() == 0;

    fn into_reply(self) -> ApiResult<Response> {
        let response = self.try_into_http_response::<BytesMut>().map_err(cannot_encode)?;
        Ok(response.map(|body| Body::from(body.freeze())))
    }
}

fn cannot_encode(error: impl ToString) -> Error {
    Error::refused(500, "M_UNKNOWN", error.to_string())
}

/// A `ruma` response, and a JSON object of the fields to put back if `ruma` leaves them out as
/// empty. The spec makes them optional, but stock clients read them without looking.
pub struct SpeltOut<T>(pub T, pub &'static str);

impl<T: OutgoingResponse + Send> Reply for SpeltOut<T> {
    fn into_reply(self) -> ApiResult<Response> {
        let response = self.0.try_into_http_response::<Vec<u8>>().map_err(cannot_encode)?;
        let parse = serde_json::from_slice::<BTreeMap<&str, &RawValue>>;
        let mut fields = parse(self.1.as_bytes()).map_err(cannot_encode)?;
        fields.extend(parse(response.body()).map_err(cannot_encode)?);
        JsonReply(fields).into_reply()
    }
}

/// With another status than 200.
pub struct WithStatus<R>(pub http::StatusCode, pub R);

impl<R: Reply> Reply for WithStatus<R> {
    fn into_reply(self) -> ApiResult<Response> {
        Ok((self.0, self.1.into_reply()?).into_response())
    }
}

pub struct JsonReply<T>(pub T);

impl<T: Serialize + Send> Reply for JsonReply<T> {
    fn into_reply(self) -> ApiResult<Response> {
        Ok(axum::Json(self.0).into_response())
    }
}

impl From<halyard_model::Json> for JsonReply<ruma::serde::Raw<()>> {
    fn from(json: halyard_model::Json) -> Self {
        Self((&json).into())
    }
}

type Respond = Arc<dyn Fn(Ctx, Incoming) -> BoxFuture<'static, ApiResult<Response>> + Send + Sync>;

#[derive(Default)]
pub struct Routes(Router<Ctx>, Vec<Shortcut>);

impl Routes {
    pub fn new() -> Self {
        Self::default()
    }

    /// Serves the endpoint that the handler's extractor names.
    pub fn ruma<X, F, Fut, R>(self, handler: F) -> Self
    where
        X: Extract,
        F: Fn(Ctx, X) -> Fut + Copy + Send + Sync + 'static,
        Fut: Future<Output = ApiResult<R>> + Send + 'static,
        R: Reply,
    {
        let paths: Vec<_> = X::Request::PATH_BUILDER.all_paths().collect();
        paths.into_iter().fold(self, |routes, path| routes.ruma_at(path, handler))
    }

    /// Serves the endpoint at one further spelling of its path.
    pub fn ruma_at<X, F, Fut, R>(mut self, path: &str, handler: F) -> Self
    where
        X: Extract,
        F: Fn(Ctx, X) -> Fut + Copy + Send + Sync + 'static,
        Fut: Future<Output = ApiResult<R>> + Send + 'static,
        R: Reply,
    {
        let handle = move |ctx: Ctx, mut incoming: Incoming| async move {
            let resume = || AuthSession::resume::<X::Request>(ctx.brief_seal(), &mut incoming);
            let session = interactive_auth::is_asked_by::<X::Request>().then(resume).transpose()?;
            let handle = |extracted| handler(ctx.clone(), extracted);
            let answer = match X::IS_ORDERED && X::Request::METHOD != http::Method::GET {
                true => handle_in_order(&ctx, incoming, handle).await,
                false => async { handle(X::extract(&ctx, incoming).await?).await }.await,
            };
            halyard_budget::leave_gate();
            match session {
                Some(session) => answer.map_err(|error| session.name_in(error)),
                None => answer,
            }
        };
        let handle = move |ctx, incoming| halyard_cluster::paid_by(None, handle(ctx, incoming));
        if is_frequent::<X::Request>() {
            self.1.push(Shortcut {
                method: X::Request::METHOD,
                path: path.to_owned(),
                body_limit: X::BODY_LIMIT,
                is_signal: crate::admission::is_signal::<X::Request>(),
                tally: Arc::new(Tally::new(&X::Request::METHOD, path)),
                handle: Arc::new(move |ctx, incoming| {
                    Box::pin(async move { body_of(handle(ctx, incoming).await?).await })
                }),
            });
        }
        let respond: Respond = Arc::new(move |ctx, incoming| {
            Box::pin(async move { handle(ctx, incoming).await?.into_reply() })
        });
        self.mount(X::Request::METHOD, path, X::BODY_LIMIT, respond)
    }

    /// Not generic, so that `axum`'s part is compiled once and not for each endpoint.
    fn mount(self, method: http::Method, path: &str, body_limit: usize, respond: Respond) -> Self {
        let tally = Arc::new(Tally::new(&method, path));
        let method = MethodFilter::try_from(method).expect("a standard method");
        let serve = move |State(ctx): State<Ctx>, request: Request| async move {
            let arrived = Instant::now();
            let answer = async {
                let (incoming, _charge) = read(&ctx, request, body_limit).await?;
                respond(ctx, incoming).await
            };
            let response = match answer.await {
                Ok(response) => response,
                Err(error) => error.into_refusal(arrived).await.into_response(),
            };
            tally.time(arrived.elapsed());
            response
        };
        Self(self.0.route(path, on(method, serve)), self.1)
    }

    pub fn merge(self, other: Self) -> Self {
        Self(self.0.merge(other.0), [self.1, other.1].concat())
    }

    pub fn shortcuts(&self) -> Shortcuts {
        Shortcuts::new(&self.1)
    }

    /// It also answers for every path that nothing serves.
    pub fn into_router(self, ctx: Ctx) -> Router {
        self.into_part(ctx).fallback(|| unrecognized(404, "This endpoint is not served"))
    }

    /// For merging with another's [router](Self::into_router).
    pub fn into_part(self, ctx: Ctx) -> Router {
        let no_such_method = || unrecognized(405, "This endpoint has no such method");
        self.0.method_not_allowed_fallback(no_such_method).with_state(ctx)
    }
}

async fn unrecognized(status: u16, message: &str) -> crate::Refusal {
    let error = Error::refused(status, "M_UNRECOGNIZED", message);
    ApiError::from(error).into_refusal(Instant::now()).await
}

async fn read(ctx: &Ctx, request: Request, limit: usize) -> ApiResult<(Incoming, Charge)> {
    let (mut parts, body) = request.into_parts();
    let Path(path_args) = Path::<Vec<String>>::from_request_parts(&mut parts, &())
        .await
        .map_err(|error| Error::invalid_param(error.body_text()))?;
    let (body, charge) = body::read(ctx, &parts, body, limit).await?;
    let token = token_in(&parts.headers, &parts.uri);
    let request = http::Request::from_parts(parts, body);
    Ok((Incoming::new(request, path_args, token, &charge), charge))
}
