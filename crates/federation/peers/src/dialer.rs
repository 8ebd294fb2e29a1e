//! An HTTP client whose every socket, in use or idle, is within the [budget of files](halyard_files).
//!
//! `reqwest`'s client opens and keeps sockets where nobody can count or close them. Here one task owns
//! a request's turn and its connection, so the file is closed when the turn ends, whatever the host does
//! and whether or not the answer is read.

use std::{
    error::Error,
    io,
    iter::successors,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Waker},
    time::Duration,
};

use base64::{Engine, engine::general_purpose::STANDARD};
use halyard_files::{Idle, Turn};
use http::{
    HeaderValue, Uri,
    header::{ACCEPT, AUTHORIZATION, HOST, USER_AGENT},
};
use http_body_util::BodyExt;
use hyper::{body::Incoming, client::conn::http1};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::connect::{HttpConnector, dns::Name};
use percent_encoding::percent_decode_str;
use reqwest::{Body, Request, Response, Url, dns::Resolve};
use rustls::{ClientConfig, pki_types::CertificateDer};
use rustls_platform_verifier::Verifier;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout, timeout_at},
};
use tower::{BoxError, ServiceExt, service_fn};
use tower_http::decompression::Decompression;
use url::Position;

const AGENT: &str = concat!("Halyard/", env!("CARGO_PKG_VERSION"));
const KEEP_ALIVE: Duration = Duration::from_secs(15);
const UNACKNOWLEDGED_FOR: Duration = Duration::from_secs(30);

/// The system's certificate authorities, and further ones.
#[derive(Clone)]
pub struct Trust(Arc<ClientConfig>);

impl Trust {
    pub fn new(further: Vec<CertificateDer<'static>>) -> Result<Self, rustls::Error> {
        let crypto = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let verifier = Arc::new(Verifier::new_with_extra_roots(further, crypto.clone())?);
        let config =
            ClientConfig::builder_with_provider(crypto).with_safe_default_protocol_versions()?;
        // This is how any verifier but `rustls`'s own is set.
        let mut config =
            config.dangerous().with_custom_certificate_verifier(verifier).with_no_client_auth();
        config.alpn_protocols = vec![b"http/1.1".into()];
        Ok(Self(config.into()))
    }
}

/// It follows no redirect, and uses no proxy, which would resolve names out of the resolver's sight.
#[derive(Clone)]
pub struct Dialer {
    /// Another dialer may have reached the same origin at an address that this one must not.
    number: u64,
    trust: Trust,
    resolver: Arc<dyn Resolve>,
    connected_within: Duration,
}

struct Connection {
    sender: http1::SendRequest<Body>,
    /// Owns the socket, and must be polled for anything to pass.
    driver: Pin<Box<dyn Future<Output = hyper::Result<()>> + Send>>,
}

impl Idle for Connection {
    fn is_open(&mut self) -> bool {
        self.driver.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending()
            && self.sender.is_ready()
    }
}

type Reply = oneshot::Sender<io::Result<http::Response<Incoming>>>;

impl Dialer {
    pub fn new(trust: Trust, resolver: impl Resolve + 'static, connected_within: Duration) -> Self {
        static MADE: AtomicU64 = AtomicU64::new(0);
        let (number, resolver) = (MADE.fetch_add(1, Relaxed), Arc::new(resolver));
        Self { number, trust, resolver, connected_within }
    }

    /// The host has `time` for its whole answer, or the error is `TimedOut`. The wait for a
    /// [turn](Turn::take) may take as long before that. `ResourceBusy` says that the node had no file to spare.
    pub async fn send(
        &self,
        purpose: &'static str,
        request: Request,
        time: Duration,
    ) -> io::Result<Response> {
        let url = request.url().clone();
        let origin = format!("{} {}", self.number, url.origin().ascii_serialization());
        let busy = |_| io::Error::new(io::ErrorKind::ResourceBusy, "this node is too busy");
        let turn = timeout(time, Turn::take_with(purpose, &origin)).await.map_err(busy)?;
        let (deadline, mut turn) = (Instant::now() + time, Some(turn));
        let exchange = service_fn(|request| {
            let (reply, replied) = oneshot::channel();
            let turn = turn.take().expect("it is called once");
            tokio::spawn(self.clone().carry(turn, (url.clone(), request), deadline, reply));
            async { replied.await.map_err(io::Error::other)? }
        });
        let response = Decompression::new(exchange).oneshot(on_the_wire(request)?).await?;
        let explain = move |error| match Instant::now() >= deadline {
            true => too_slow(),
            false => io::Error::other(error),
        };
        Ok(response.map(|body| Body::wrap(body.map_err(explain))).into())
    }

    /// What an operator needs to know of an error.
    pub fn cause(error: &(dyn Error + 'static)) -> String {
        successors(Some(error), |&it| it.source()).last().unwrap_or(error).to_string()
    }

    async fn carry(
        self,
        (turn, kept): (Turn, Option<Box<Connection>>),
        (url, request): (Url, http::Request<Body>),
        deadline: Instant,
        reply: Reply,
    ) {
        let mut reply = Some(reply);
        let exchange = async {
            let asking = async {
                let mut connection = match kept {
                    Some(connection) => connection,
                    None => timeout(self.connected_within, self.connect(&turn, &url))
                        .await
                        .map_err(|_| too_slow())?
                        .map_err(io::Error::other)?,
                };
                let answer = connection.sender.send_request(request);
                tokio::pin!(answer);
                let (answer, connection) = tokio::select! {
                    biased;
                    answer = &mut answer => (answer, Some(connection)),
                    // It may have brought the whole answer before it ended.
                    _ = &mut connection.driver => {
                        drop(connection);
                        (answer.await, None)
                    }
                };
                io::Result::Ok((answer.map_err(io::Error::other)?, connection))
            };
            let (answer, connection) = tokio::select! {
                biased;
                () = reply.as_mut().expect("it is taken below").closed() => return Ok(None),
                asked = asking => asked?,
            };
            turn.note_answer();
            _ = reply.take().map(|reply| reply.send(Ok(answer)));
            let Some(mut connection) = connection else { return Ok(None) };
            // It is ready for another request once the body has been read.
            let is_ready = tokio::select! {
                biased;
                _ = &mut connection.driver => false,
                ready = connection.sender.ready() => ready.is_ok(),
            };
            Ok(is_ready.then_some(connection))
        };
        let ended = timeout_at(deadline, turn.unless_cut(exchange)).await.map_err(|_| too_slow());
        match ended.flatten().flatten() {
            Ok(Some(connection)) => turn.keep(connection),
            Ok(None) => {}
            Err(error) => drop(reply.map(|reply| reply.send(Err(error)))),
        }
    }

    async fn connect(&self, turn: &Turn, url: &Url) -> Result<Box<Connection>, BoxError> {
        let addresses = match url.domain() {
            Some(name) => Vec::from_iter(self.resolver.resolve(name.parse()?).await?),
            None => Vec::new(),
        };
        // An address of each kind is tried at once.
        turn.shrink_to(
            1 + usize::from(addresses.windows(2).any(|it| it[0].is_ipv4() != it[1].is_ipv4())),
        );
        let found =
            move |_: Name| std::future::ready(io::Result::Ok(addresses.clone().into_iter()));
        let mut tcp = HttpConnector::new_with_resolver(service_fn(found));
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(self.connected_within));
        tcp.set_keepalive(Some(KEEP_ALIVE));
        tcp.set_keepalive_interval(Some(KEEP_ALIVE));
        tcp.set_keepalive_retries(Some(3));
        #[cfg(target_os = "linux")]
        tcp.set_tcp_user_timeout(Some(UNACKNOWLEDGED_FOR));
        let origin: Uri = url.origin().ascii_serialization().parse()?;
        let stream = HttpsConnector::from((tcp, self.trust.0.clone())).oneshot(origin).await?;
        turn.shrink_to(1);
        let (sender, driver) = http1::handshake(stream).await?;
        Ok(Box::new(Connection { sender, driver: Box::pin(driver) }))
    }
}

fn too_slow() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "no answer")
}

fn on_the_wire(mut request: Request) -> io::Result<http::Request<Body>> {
    let (url, body) = (request.url().clone(), request.body_mut().take().unwrap_or_default());
    let mut sent = http::Request::builder()
        .method(request.method())
        .uri(&url[Position::BeforePath..Position::AfterQuery])
        .header(HOST, &url[Position::BeforeHost..Position::AfterPort])
        .header(USER_AGENT, HeaderValue::from_static(AGENT))
        .header(ACCEPT, HeaderValue::from_static("*/*"))
        .body(body)
        .map_err(io::Error::other)?;
    if !url.username().is_empty() || url.password().is_some() {
        let login = format!("{}:{}", url.username(), url.password().unwrap_or_default());
        let basic =
            format!("Basic {}", STANDARD.encode(Vec::from_iter(percent_decode_str(&login))));
        sent.headers_mut().insert(AUTHORIZATION, basic.try_into().map_err(io::Error::other)?);
    }
    for (name, value) in request.headers() {
        sent.headers_mut().append(name, value.clone());
    }
    Ok(sent)
}
