//! Each test has two servers of its own on one port of two loopback addresses. Only the first is allowed.

use std::{
    convert::Infallible,
    io::Write,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::atomic::{AtomicUsize, Ordering::SeqCst},
};

use axum::{
    Router,
    body::Body as Answer,
    extract::RawQuery,
    response::{Html, Redirect},
    routing::get,
};
use bytes::Bytes;
use flate2::{Compression, write::GzEncoder};
use futures::{StreamExt, future::BoxFuture, stream};
use halyard_peers::Srv;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
    sync::Notify,
};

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

    fn url(&self, url: &str) -> Url {
        url.replace("PORT", &self.port.to_string()).parse().unwrap()
    }

    async fn get(&self, url: &str) -> Result<Fetched> {
        self.fetcher.link(Principal::named("ann"), self.url(url)).await
    }

    async fn picture(&self, url: &str) -> Result<Body> {
        self.fetcher.picture(Principal::named("ann"), self.url(url)).await
    }
}

/// Serves these answers, one to each connection, and gives the last request with what was fetched.
async fn answered_with(answers: &[&[u8]]) -> (Result<Fetched>, String) {
    let (web, listener) = (Web::new(Router::new()).await, TcpListener::bind((OPEN, 0)).await);
    let (listener, mut request) = (listener.unwrap(), Vec::new());
    let url = format!("http://{}/", listener.local_addr().unwrap());
    let serve = async {
        for answer in answers {
            let mut connection = listener.accept().await.unwrap().0;
            request.clear();
            while !request.ends_with(b"\r\n\r\n") {
                request.push(connection.read_u8().await.unwrap());
            }
            connection.write_all(answer).await.unwrap();
        }
        std::future::pending().await
    };
    let fetched = tokio::select! { fetched = web.get(&url) => fetched, never = serve => never };
    (fetched, String::from_utf8(request).unwrap())
}

fn page_of(fetched: Result<Fetched>) -> (String, bool) {
    let Fetched::Page { start, .. } = fetched.unwrap() else { panic!("it is no page") };
    (String::from_utf8_lossy(start.bytes()).into(), start.is_whole)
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
    let endless = |kind, first: &'static [u8]| {
        let pieces = move || {
            let pieces = stream::iter([first]).chain(stream::repeat(&[b'>'; 65_536][..]));
            pieces.map(Ok::<_, Infallible>)
        };
        get(async move || ([(CONTENT_TYPE, kind)], Answer::from_stream(pieces())))
    };
    let mut packed = GzEncoder::new(Vec::new(), Compression::fast());
    packed.write_all(&vec![b'>'; 8 * PAGE_BYTES]).unwrap();
    let headers = [("content-type", "text/html"), ("content-encoding", "gzip")];
    let site = Router::new()
        .route("/page", endless("text/html", b"<p"))
        .route("/picture", endless("image/gif", b"GIF89a"))
        .route("/film", endless("video/mp4", b"ftyp"))
        .route("/packed", get((headers, packed.finish().unwrap())))
        .route("/loop", get(Redirect::temporary("/loop")));
    let web = Web::new(site).await;
    for url in ["http://open.test:PORT/page", "http://open.test:PORT/packed"] {
        assert_eq!(page_of(web.get(url).await).0.len(), PAGE_BYTES, "{url}");
    }
    let picture = web.picture("http://open.test:PORT/picture").await;
    assert_eq!(picture.err(), Some(failed("its picture is too large")));
    assert!(matches!(web.get("http://open.test:PORT/film").await, Ok(Fetched::Other)));
    let looped = web.get("http://open.test:PORT/loop").await;
    assert_eq!(looped.err(), Some(failed("it redirects too often")));
}

#[tokio::test]
async fn a_page_that_stalls_is_given_up() {
    static BEGUN: Notify = Notify::const_new();
    let stall = async || {
        BEGUN.notify_one();
        Html(Answer::from_stream(stream::pending::<Result<Bytes, Infallible>>()))
    };
    let web = Web::new(Router::new().route("/stall", get(stall))).await;
    let pause = async {
        BEGUN.notified().await;
        tokio::time::pause();
    };
    let (stalled, ()) = tokio::join!(web.get("http://open.test:PORT/stall"), pause);
    assert_eq!(stalled.err(), Some(failed("its server is too slow")));
}

#[tokio::test]
async fn a_picture_is_asked_for_as_one_and_told_by_its_bytes() {
    let negotiate = async |headers: http::HeaderMap| {
        let wants_a_page = headers[ACCEPT].to_str().unwrap().contains("html");
        if wants_a_page { &b"<title>Viewer"[..] } else { b"GIF89a" }
    };
    let bucket = get(([(CONTENT_TYPE, "binary/octet-stream")], "GIF89a"));
    let web = Web::new(Router::new().route("/viewer", get(negotiate)).route("/a", bucket)).await;
    for url in ["http://open.test:PORT/viewer", "http://open.test:PORT/a"] {
        assert_eq!(web.picture(url).await.unwrap().bytes(), b"GIF89a", "{url}");
    }
    assert!(matches!(web.get("http://open.test:PORT/a").await, Ok(Fetched::Picture(_))));
}

#[tokio::test]
async fn answers_that_browsers_take_are_taken() {
    for headers in [
        "",
        "Content-Type: text/html\r\nPolicy: a;\r\n b\r\n",
        "Content-Type : text/html\r\nno header\r\n",
        "Content-Type: text/plain\r\nContent-Type: text/html\r\n",
        &"Set-Cookie: a=b\r\n".repeat(120),
    ] {
        let answer = format!("HTTP/1.1 200 OK\r\n{headers}\r\n<p>");
        let (fetched, _) = answered_with(&[answer.as_bytes()]).await;
        assert_eq!(page_of(fetched), ("<p>".into(), true), "{headers}");
    }
}

#[tokio::test]
async fn a_page_that_breaks_off_is_read_up_to_its_last_tag() {
    let head = "HTTP/1.1 200 OK\r\nContent-Length: 999\r\n\r\n";
    let (fetched, _) = answered_with(&[format!("{head}<p><title>Ha").as_bytes()]).await;
    assert_eq!(page_of(fetched), ("<p><title>".into(), false));
    assert_eq!(answered_with(&[head.as_bytes()]).await.0.err(), Some(failed("it is cut short")));
}

#[tokio::test]
async fn a_redirect_keeps_its_bytes_and_a_bad_one_is_its_servers_fault() {
    let redirect = |to: &[u8]| [b"HTTP/1.1 302 Found\r\nLocation: ", to, b"\r\n\r\n"].concat();
    let (_, request) = answered_with(&[&redirect(b"/caf\xe9"), b"HTTP/1.1 200 OK\r\n\r\n"]).await;
    assert!(request.starts_with("GET /caf%E9 "), "{request}");
    let (fetched, _) = answered_with(&[&redirect(b"app:open")]).await;
    assert_eq!(fetched.err(), Some(failed("its server answers 302")));
}
