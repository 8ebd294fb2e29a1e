//! Accepts connections and serves HTTP/1.1 on each.

use std::{convert::Infallible, time::Duration};

use axum::Router;
use halyard_http::{Ctx, PeerAddress};
use hyper::{Request, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::{TcpListener, TcpStream};
use tower::ServiceExt;

use crate::sync;

/// How long a connection may sit between requests, or take to send a request's head.
const HEAD_TIMEOUT: Duration = Duration::from_secs(75);
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);

pub async fn serve(listener: TcpListener, ctx: Ctx) {
    let router = crate::router(ctx.clone());
    loop {
        match listener.accept().await {
            Ok((stream, peer)) => {
                tokio::spawn(converse(stream, PeerAddress(peer.ip()), ctx.clone(), router.clone()));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client's connection");
                tokio::time::sleep(ACCEPT_BACKOFF).await;
            }
        }
    }
}

async fn converse(stream: TcpStream, peer: PeerAddress, ctx: Ctx, router: Router) {
    let _ = stream.set_nodelay(true);
    let service = service_fn(|mut request: Request<Incoming>| {
        let (ctx, router) = (&ctx, &router);
        async move {
            if sync::is_sync(&request) {
                return Ok::<_, Infallible>(sync::answer(ctx, request.map(drop)).await);
            }
            request.extensions_mut().insert(peer);
            router.clone().oneshot(request).await
        }
    });
    let served = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEAD_TIMEOUT)
        .serve_connection(TokioIo::new(stream), service);
    if let Err(error) = served.await {
        tracing::debug!(%error, "a client's connection ended");
    }
}
