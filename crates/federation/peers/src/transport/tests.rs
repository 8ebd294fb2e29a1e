//! Discovery, TLS and the address guard, against loopback listeners and a made-up DNS.

use std::{
    net::SocketAddr,
    sync::atomic::{AtomicUsize, Ordering},
};

use axum::{Router, response::Redirect, routing::get};
use futures::future::BoxFuture;
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
    service::TowerToHyperService,
};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use tempfile::NamedTempFile;
use tokio::net::TcpListener;
use tokio_rustls::{TlsAcceptor, rustls};

use super::*;
use crate::{address::is_public, dns::Srv};

const ANYWHERE: Guard = |_| true;

/// Maps a host and port to the listener that stands in for them.
#[derive(Clone, Default)]
struct FakeDns {
    hosts: HashMap<(&'static str, u16), SocketAddr>,
    services: HashMap<&'static str, (&'static str, u16)>,
}

impl Dns for FakeDns {
    fn addresses<'a>(&'a self, host: &'a str, port: u16) -> BoxFuture<'a, Vec<SocketAddr>> {
        let found = self.hosts.iter().filter(|(key, _)| **key == (host, port));
        Box::pin(std::future::ready(found.map(|(_, address)| *address).collect()))
    }

    fn services<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Vec<Srv>> {
        let srv = |&(target, port): &(&str, u16)| Srv {
            priority: 0,
            weight: 0,
            target: target.into(),
            port,
        };
        Box::pin(std::future::ready(self.services.get(name).map(srv).into_iter().collect()))
    }
}

struct Internet {
    authority: CertifiedIssuer<'static, KeyPair>,
    authority_file: NamedTempFile,
    dns: FakeDns,
    connections: Arc<AtomicUsize>,
}

impl Internet {
    fn new() -> Self {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.distinguished_name.push(rcgen::DnType::CommonName, "test authority");
        let authority = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
        let authority_file = NamedTempFile::new().unwrap();
        std::fs::write(&authority_file, authority.pem()).unwrap();
        Self { authority, authority_file, dns: FakeDns::default(), connections: Arc::default() }
    }

    /// Serves `routes`, and the `Host` header at `/host`, with a certificate for `name`.
    async fn listen(&self, name: &str, routes: Router) -> SocketAddr {
        let key = KeyPair::generate().unwrap();
        let params = CertificateParams::new([name.to_owned()]).unwrap();
        let certificate = params.signed_by(&key, &self.authority).unwrap();
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let config = rustls::ServerConfig::builder_with_provider(provider.into());
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let key = key.serialize_der().try_into().unwrap();
        let config = config.with_single_cert(vec![certificate.into()], key).unwrap();
        let (tls, connections) = (TlsAcceptor::from(Arc::new(config)), self.connections.clone());
        let host = async |headers: http::HeaderMap| headers["host"].as_bytes().to_vec();
        let service = TowerToHyperService::new(routes.route("/host", get(host)));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                connections.fetch_add(1, Ordering::SeqCst);
                let Ok(stream) = tls.accept(socket).await else { continue };
                let (server, service) = (auto::Builder::new(TokioExecutor::new()), service.clone());
                tokio::spawn(async move {
                    server.serve_connection(TokioIo::new(stream), service).await
                });
            }
        });
        address
    }

    async fn host(
        &mut self,
        at: (&'static str, u16),
        certified: &str,
        routes: Router,
    ) -> SocketAddr {
        let address = self.listen(certified, routes).await;
        self.dns.hosts.insert(at, address);
        address
    }

    fn settings(&self) -> PeerSettings {
        PeerSettings { private_ca: Some(self.authority_file.path().into()), ..Default::default() }
    }

    async fn ask_with(&self, settings: &PeerSettings, guard: Guard, server: &str) -> Result<Bytes> {
        let transport = Transport::new(settings, Arc::new(self.dns.clone()), guard).unwrap();
        let identity = Identity::new("us.test".try_into().unwrap(), &[1; 32]);
        let (server, request) = (server.try_into().unwrap(), (Method::GET, "/host", Bytes::new()));
        let response = transport.begin(&identity, server, request, Limits::USUAL.time).await?;
        Ok(response.bytes().await.unwrap())
    }

    async fn ask(&self, guard: Guard, server: &str) -> Result<Bytes> {
        self.ask_with(&self.settings(), guard, server).await
    }
}

fn delegating_to(server: impl ToString) -> Router {
    let answer = format!(r#"{{"m.server": "{}"}}"#, server.to_string());
    Router::new().route("/.well-known/matrix/server", get(async || answer))
}

#[tokio::test]
async fn a_server_is_found_by_each_step_of_discovery() {
    let mut net = Internet::new();
    net.host(("plain.test", 8448), "plain.test", Router::new()).await;
    assert_eq!(net.ask(ANYWHERE, "plain.test").await.unwrap(), "plain.test");

    // The certificate and the Host header are for the name, not for the record's target.
    for (name, record) in
        [("new.test", "_matrix-fed._tcp.new.test"), ("old.test", "_matrix._tcp.old.test")]
    {
        net.dns.services.insert(record, ("target.test", 1234));
        net.host(("target.test", 1234), name, Router::new()).await;
        assert_eq!(net.ask(ANYWHERE, name).await.unwrap(), name);
    }

    net.host(("front.test", 443), "front.test", delegating_to("plain.test")).await;
    assert_eq!(net.ask(ANYWHERE, "front.test").await.unwrap(), "plain.test");

    let port = net.host(("port.test", 443), "port.test", Router::new()).await.port();
    let with_port = format!("port.test:{port}");
    net.host(("front.test", 443), "front.test", delegating_to(&with_port)).await;
    assert_eq!(net.ask(ANYWHERE, "front.test").await.unwrap(), with_port);

    let literal = net.listen("127.0.0.1", Router::new()).await.to_string();
    assert_eq!(net.ask(ANYWHERE, &literal).await.unwrap(), literal);
}

#[tokio::test]
async fn a_certificate_must_be_for_the_name_and_from_a_trusted_authority() {
    let mut net = Internet::new();
    net.host(("a.test", 8448), "a.test", Router::new()).await;
    net.host(("b.test", 8448), "a.test", Router::new()).await;
    assert!(net.ask(ANYWHERE, "a.test").await.is_ok());
    assert!(net.ask(ANYWHERE, "b.test").await.is_err());
    assert!(net.ask_with(&PeerSettings::default(), ANYWHERE, "a.test").await.is_err());
}

#[tokio::test]
async fn only_a_listed_peer_is_dialled_at_a_private_address() {
    let mut net = Internet::new();
    let inside = net.listen("127.0.0.1", Router::new()).await;
    let names = [("name.test", 443), ("name.test", 8448), ("target.test", 1234)];
    net.dns.hosts.extend(names.map(|name| (name, inside)));
    net.dns.services.insert("_matrix-fed._tcp.srv.test", ("target.test", 1234));
    let ported = ["127.0.0.1", "0x7f.1", "2130706433", "[::ffff:127.0.0.1]", "name.test"];
    let ported = ported.map(|host| format!("{host}:{}", inside.port()));
    for server in ported.iter().map(String::as_str).chain(["name.test", "srv.test"]) {
        assert!(net.ask(is_public, server).await.is_err(), "{server}");
    }
    assert_eq!(net.connections.load(Ordering::SeqCst), 0);

    let mut settings = net.settings();
    settings.peers.insert("name.test".try_into().unwrap(), format!("https://{inside}"));
    assert!(net.ask_with(&settings, is_public, "name.test").await.is_ok());
}

#[tokio::test]
async fn neither_a_delegation_nor_a_redirect_leads_past_the_guard() {
    // The same listener under the one spelling of its address that this guard forbids.
    const ONLY_IPV4: Guard = |address| address.is_ipv4();
    let mut net = Internet::new();
    let mut inside = Internet::new();
    let port = inside.host(("inside.test", 443), "inside.test", Router::new()).await.port();
    let forbidden = format!("[::ffff:127.0.0.1]:{port}");
    let redirect = Redirect::temporary(&format!("https://{forbidden}/.well-known/matrix/server"));
    net.host(("a.test", 443), "a.test", delegating_to(&forbidden)).await;
    net.host(("b.test", 443), "b.test", Router::new().fallback(async || redirect)).await;
    assert!(net.ask(ONLY_IPV4, "a.test").await.is_err());
    assert!(net.ask(ONLY_IPV4, "b.test").await.is_err());
    assert_eq!(net.connections.load(Ordering::SeqCst), 2);
    assert_eq!(inside.connections.load(Ordering::SeqCst), 0);
}

#[tokio::test]
async fn only_an_answer_is_too_large_for_good_and_a_web_page_is_not() {
    for (body, is_refusal) in [(r#" {"pdus":[]}"#, true), ("<html></html>", false)] {
        let read = read_body(http::Response::new(body).into(), 8).await;
        assert_eq!(read.unwrap_err().is_refusal(), is_refusal, "{body}");
    }
}

#[tokio::test]
async fn a_connection_is_used_again_unless_its_host_has_closed_it() {
    let mut net = Internet::new();
    let closing = Router::new().route("/close", get(async || [("connection", "close")]));
    net.host(("a.test", 8448), "a.test", closing).await;
    let transport = Transport::new(&net.settings(), Arc::new(net.dns.clone()), ANYWHERE).unwrap();
    let identity = Identity::new("us.test".try_into().unwrap(), &[1; 32]);
    for (path, connections) in [("/host", 1), ("/host", 1), ("/close", 1), ("/host", 2)] {
        let (server, request) = ("a.test".try_into().unwrap(), (Method::GET, path, Bytes::new()));
        let response = transport.begin(&identity, server, request, Limits::USUAL.time).await;
        response.unwrap().bytes().await.unwrap();
        assert_eq!(net.connections.load(Ordering::SeqCst), connections);
    }
}

/// Its end would otherwise pass for that of an answer without a length.
#[tokio::test]
async fn a_connection_is_closed_on_time_though_nobody_reads_and_its_answer_then_fails() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap()).parse().unwrap();
    let host = async {
        let (mut socket, _) = listener.accept().await.unwrap();
        socket.read_u8().await.unwrap();
        socket.write_all(b"HTTP/1.1 200 OK\r\n\r\nthe start").await.unwrap();
        socket
    };
    let time = Duration::from_secs(600);
    let dialer = Dialer::new(Trust::new(Vec::new()).unwrap(), OperatorsNames, time);
    let (response, mut socket) =
        tokio::join!(dialer.send("test", Request::new(Method::GET, url), time), host);
    tokio::time::pause();
    tokio::time::sleep(time).await;
    socket.read_to_end(&mut Vec::new()).await.unwrap();
    assert!(response.unwrap().bytes().await.unwrap_err().is_timeout());
}

#[tokio::test]
async fn a_password_in_a_listed_url_is_sent_beside_the_signature() {
    let net = Internet::new();
    let logins = async |headers: http::HeaderMap| {
        let logins = headers.get_all(AUTHORIZATION).iter().map(|it| &it.to_str().unwrap()[..14]);
        Vec::from_iter(logins).join(", ")
    };
    let address = net.listen("127.0.0.1", Router::new().route("/in/host", get(logins))).await;
    let mut settings = net.settings();
    settings.peers.insert("a.test".try_into().unwrap(), format!("https://ann:p%40@{address}/in"));
    let sent = net.ask_with(&settings, ANYWHERE, "a.test").await.unwrap();
    assert_eq!(sent, "Basic YW5uOnBA, X-Matrix origi");
}
