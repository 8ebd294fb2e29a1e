//! Each test has two servers of its own on one port of two loopback addresses. Only the first is allowed.

use std::{
    convert::Infallible,
    io::Write,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::atomic::{AtomicUsize, Ordering::SeqCst},
};

use axum::{
    Router,
    body::Body,
    extract::RawQuery,
    response::{Html, Redirect},
    routing::get,
};
use flate2::{Compression, write::GzEncoder};
use futures::{future::BoxFuture, stream};
use halyard_peers::Srv;
use tokio::{net::TcpListener, sync::Notify};

use super::*;
use crate::guard::tests::guard;

const OPEN: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 1));
const CLOSED: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 2));

/// `turns.test` has the open address at first, and the closed one ever after.
#[derive(Default)]
struct Names(AtomicUsize);

impl Dns for Names {
    fn addresses<'a>(&'a self, host: &'a str, port: u16) -> BoxFuture<'a, Vec<SocketAddr>> {
        let found = match host {
            "open.test" => vec![OPEN],
            "both.test" => vec![CLOSED, OPEN],
            "turns.test" if self.0.fetch_add(1, SeqCst) == 0 => vec![OPEN],
            "turns.test" | "closed.test" => vec![CLOSED],
            _ => vec![],
        };
        Box::pin(async move { found.into_iter().map(|it| SocketAddr::new(it, port)).collect() })
    }

    fn services<'a>(&'a self, _: &'a str) -> BoxFuture<'a, Vec<Srv>> {
        Box::pin(async { Vec::new() })
    }
}

struct Web {
    fetcher: Fetcher,
    port: u16,
    closed: std::net::TcpListener,
}

impl Web {
    async fn new(site: Router) -> Self {
        let closed = std::net::TcpListener::bind((CLOSED, 0)).unwrap();
        closed.set_nonblocking(true).unwrap();
        let port = closed.local_addr().unwrap().port();
        let to = async |RawQuery(url): RawQuery| Redirect::temporary(&url.unwrap());
        let site = site.route("/", get(Html("<title>open"))).route("/to", get(to));
        tokio::spawn(
            axum::serve(TcpListener::bind((OPEN, port)).await.unwrap(), site).into_future(),
        );
        let fetcher = Fetcher::new(guard(&["127.0.0.1/32"], &[]), Arc::new(Names::default()));
        Self { fetcher, port, closed }
    }

    async fn get(&self, url: &str) -> Result<Fetched> {
        self.fetcher.get(url.replace("PORT", &self.port.to_string()).parse().unwrap()).await
    }
}

#[tokio::test]
async fn no_name_redirect_or_second_look_up_leads_to_an_address_that_is_not_allowed() {
    let web = Web::new(Router::new()).await;
    for url in ["http://both.test:PORT/", "http://open.test:PORT/to?http://127.0.0.1:PORT/"] {
        assert!(matches!(web.get(url).await, Ok(Fetched::Page { .. })), "{url}");
    }
    for url in [
        "http://127.0.0.2:PORT/",
        "http://closed.test:PORT/",
        "http://unknown.test:PORT/",
        "http://open.test:PORT/to?http://127.0.0.2:PORT/",
        "http://open.test:PORT/to?//0x7f.2:PORT/",
        "http://open.test:PORT/to?http://[::ffff:127.0.0.2]:PORT/",
        "http://open.test:PORT/to?http://closed.test:PORT/",
        "http://turns.test:PORT/to?/",
    ] {
        assert_eq!(web.get(url).await.err(), Some(out_of_bounds()), "{url}");
    }
    assert!(web.closed.accept().is_err(), "the closed server was called");
}

#[tokio::test]
async fn what_never_ends_is_cut_off() {
    let endless = |kind| {
        let pieces = || stream::repeat(Ok::<_, Infallible>(Bytes::from_static(&[b' '; 65_536])));
        get(async move || ([(CONTENT_TYPE, kind)], Body::from_stream(pieces())))
    };
    let mut packed = GzEncoder::new(Vec::new(), Compression::fast());
    packed.write_all(&vec![b' '; 8 * PAGE_BYTES]).unwrap();
    let headers = [("content-type", "text/html"), ("content-encoding", "gzip")];
    let site = Router::new()
        .route("/page", endless("text/html"))
        .route("/picture", endless("image/png"))
        .route("/film", endless("video/mp4"))
        .route("/packed", get((headers, packed.finish().unwrap())))
        .route("/loop", get(Redirect::temporary("/loop")));
    let web = Web::new(site).await;
    for url in ["http://open.test:PORT/page", "http://open.test:PORT/packed"] {
        let page = web.get(url).await;
        assert!(
            matches!(page, Ok(Fetched::Page { start, .. }) if start.len() == PAGE_BYTES),
            "{url}"
        );
    }
    for url in ["http://open.test:PORT/picture", "http://open.test:PORT/film"] {
        assert!(matches!(web.get(url).await, Ok(Fetched::Other)), "{url}");
    }
    let looped = web.get("http://open.test:PORT/loop").await;
    assert_eq!(looped.err(), Some(failed("it redirects too often")));
}

#[tokio::test]
async fn a_page_that_stalls_is_given_up() {
    static BEGUN: Notify = Notify::const_new();
    let stall = async || {
        BEGUN.notify_one();
        Html(Body::from_stream(stream::pending::<Result<Bytes, Infallible>>()))
    };
    let web = Web::new(Router::new().route("/stall", get(stall))).await;
    let pause = async {
        BEGUN.notified().await;
        tokio::time::pause();
    };
    let (stalled, ()) = tokio::join!(web.get("http://open.test:PORT/stall"), pause);
    assert_eq!(stalled.err(), Some(failed("its server is too slow")));
}
