//! Mutual TLS from the cluster's secret.
//!
//! Every node derives the same key and self-signed certificate, and trusts nothing else. So there
//! are no certificates to hand out or renew, and a node of another cluster fails the handshake.
//!
//! While the secret is being changed a node has two. The caller names the one that it tries as its
//! application protocol, and tries the other if the peer lacks that.

use std::{io, sync::Arc, time::Duration};

use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    pki_types::{PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{Acceptor, WebPkiClientVerifier},
    time_provider::TimeProvider,
    version::TLS13,
};
use serde::{Deserialize, Serialize};
use tokio::{io::BufReader, net::TcpStream};
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, client, server};

use crate::{
    Terms,
    frame::BUFFER_BYTES,
    greeting::{Age, agree_on_format, ask_age},
    kin::Side,
    terms::Lapse,
};

const CERTIFIED_NAME: &str = "node.halyard.invalid";
/// The DER that makes a 32-byte Ed25519 seed a PKCS#8 key (RFC 8410, section 7).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// By itself rustls reads 4 KiB at a time, which makes several system calls of one append.
type Socket = BufReader<TcpStream>;

fn prepare(socket: TcpStream) -> io::Result<Socket> {
    socket.set_nodelay(true)?;
    Ok(BufReader::with_capacity(BUFFER_BYTES / 2, socket))
}

/// Certificates are judged at one fixed moment, so that a wrong clock cannot cut a node off.
#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(1_800_000_000)))
    }
}

/// Names a secret, and tells nothing of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecretId([u8; 8]);

/// What one secret gives.
pub struct Key {
    pub id: SecretId,
    connector: TlsConnector,
    server: Arc<ServerConfig>,
}

impl Key {
    pub fn new(secret: &[u8; 32]) -> Self {
        Self::derive(secret).expect("any 32 bytes make a valid Ed25519 identity")
    }

    fn derive(secret: &[u8; 32]) -> Result<Self, Box<dyn std::error::Error>> {
        let seed = blake3::derive_key("halyard wire identity 1", secret);
        let key = PrivatePkcs8KeyDer::from([PKCS8_PREFIX, &seed].concat());
        let pair = rcgen::KeyPair::from_pkcs8_der_and_sign_algo(&key, &rcgen::PKCS_ED25519)?;
        let signed = rcgen::CertificateParams::new([CERTIFIED_NAME.into()])?.self_signed(&pair)?;
        let chain = vec![signed.der().clone()];
        let mut roots = RootCertStore::empty();
        roots.add(signed.der().clone())?;
        let roots = Arc::new(roots);

        let crypto = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut client = ClientConfig::builder_with_details(crypto.clone(), Arc::new(FixedTime))
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key().into())?;
        let id = SecretId(blake3::derive_key("halyard wire name 1", secret)[..8].try_into()?);
        client.alpn_protocols = vec![id.0.into()];
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots, crypto.clone()).build()?;
        let mut server = ServerConfig::builder_with_details(crypto, Arc::new(FixedTime))
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain, key.into())?;
        server.send_tls13_tickets = 0;
        Ok(Self { id, connector: Arc::new(client).into(), server: Arc::new(server) })
    }

    async fn connect(&self, socket: TcpStream) -> io::Result<client::TlsStream<Socket>> {
        let socket = prepare(socket)?;
        let name = ServerName::try_from(CERTIFIED_NAME).expect("the name is a valid DNS name");
        self.connector.connect(name, socket).await.map_err(explain)
    }
}

/// Calls `reached` once the peer's machine has answered, and the handshake begins.
pub async fn connect(
    address: &str,
    terms: &Terms,
    reached: impl Fn(),
) -> io::Result<(client::TlsStream<Socket>, Lapse)> {
    let (mut stream, secret) = secure(address, terms, reached).await?;
    let format = agree_on_format(&mut stream, terms, Side::Caller).await?;
    Ok((stream, terms.keep(secret, format)))
}

/// Only greets the node at this address.
pub async fn age_of(address: &str, terms: &Terms) -> io::Result<Age> {
    ask_age(&mut secure(address, terms, || {}).await?.0, terms).await
}

async fn secure(
    address: &str,
    terms: &Terms,
    reached: impl Fn(),
) -> io::Result<(client::TlsStream<Socket>, SecretId)> {
    let mut keys = terms.keys().into_iter();
    loop {
        let key = keys.next().expect("a node has a secret");
        let socket = TcpStream::connect(address).await?;
        reached();
        match key.connect(socket).await {
            Err(error) if error.kind() == io::ErrorKind::InvalidData && keys.len() > 0 => {}
            connected => return Ok((connected?, key.id)),
        }
    }
}

pub async fn accept(
    socket: TcpStream,
    terms: &Terms,
) -> io::Result<(server::TlsStream<Socket>, Lapse)> {
    let socket = prepare(socket)?;
    let begun = LazyConfigAcceptor::new(Acceptor::default(), socket).await.map_err(explain)?;
    let (keys, named) = (terms.keys(), begun.client_hello().alpn().and_then(|mut it| it.next()));
    let key = keys.iter().find(|key| named == Some(&key.id.0)).unwrap_or(&keys[0]);
    let mut stream = begun.into_stream(key.server.clone()).await.map_err(explain)?;
    let format = agree_on_format(&mut stream, terms, Side::Callee).await?;
    Ok((stream, terms.keep(key.id, format)))
}

fn explain(error: io::Error) -> io::Error {
    if error.kind() != io::ErrorKind::InvalidData {
        return error;
    }
    let advice =
        "the peer is not a node of this cluster; check its address, secret and server name";
    io::Error::new(error.kind(), format!("{advice} ({error})"))
}
