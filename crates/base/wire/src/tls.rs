//! Mutual TLS from the cluster's secret.
//!
//! Every node derives the same key and self-signed certificate, and trusts nothing else. So there
//! are no certificates to hand out or renew, and a node of another cluster fails the handshake.

use std::{io, sync::Arc, time::Duration};

use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    pki_types::{PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::WebPkiClientVerifier,
    time_provider::TimeProvider,
    version::TLS13,
};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

use crate::greeting::agree_on_format;

const CERTIFIED_NAME: &str = "node.halyard.invalid";
/// The DER that makes a 32-byte Ed25519 seed a PKCS#8 key (RFC 8410, section 7).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Certificates are judged at one fixed moment, so that a wrong clock cannot cut a node off.
#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(1_800_000_000)))
    }
}

#[derive(Clone)]
pub struct Tls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Tls {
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
        let client = ClientConfig::builder_with_details(crypto.clone(), Arc::new(FixedTime))
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key().into())?;
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots, crypto.clone()).build()?;
        let mut server = ServerConfig::builder_with_details(crypto, Arc::new(FixedTime))
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain, key.into())?;
        server.send_tls13_tickets = 0;
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }

    pub async fn connect(&self, address: &str) -> io::Result<client::TlsStream<TcpStream>> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let name = ServerName::try_from(CERTIFIED_NAME).expect("the name is a valid DNS name");
        let mut stream = self.connector.connect(name, socket).await.map_err(explain)?;
        agree_on_format(&mut stream).await?;
        Ok(stream)
    }

    pub async fn accept(&self, socket: TcpStream) -> io::Result<server::TlsStream<TcpStream>> {
        socket.set_nodelay(true)?;
        let mut stream = self.acceptor.accept(socket).await.map_err(explain)?;
        agree_on_format(&mut stream).await?;
        Ok(stream)
    }
}

fn explain(error: io::Error) -> io::Error {
    if error.kind() != io::ErrorKind::InvalidData {
        return error;
    }
    let advice =
        "the peer is not a node of this cluster; check its address, secret and server name";
    io::Error::new(error.kind(), format!("{advice} ({error})"))
}
