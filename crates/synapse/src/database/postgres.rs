//! Connects to PostgreSQL as Synapse does, and puts a query to it.
//!
//! A pooler may give the same connection to Synapse between any two transactions. So nothing here
//! outlasts one: no setting of the session, and no named statement.

use std::{env, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use rustls::{
    ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::aws_lc_rs::default_provider,
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
};
use serde_norway::Value;
use tokio_postgres::{
    Client, Config, Row,
    config::SslMode,
    types::{ToSql, Type},
};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::{Cell, Parameter, backend_key};
use crate::settings::text;

pub const APPLICATION_NAME: &str = "halyard";
const DEFAULT_HOST: &str = "/var/run/postgresql";

pub struct Address {
    config: Config,
    tls: MakeRustlsConnect,
}

pub struct Connection(Client);

impl Address {
    /// From `database.args`, which are [libpq's](https://www.postgresql.org/docs/current/libpq-connect.html).
    pub fn of(arguments: &Value) -> Result<Self> {
        let given = |name: &str| {
            text(&arguments[name]).or_else(|| env::var(format!("PG{}", name.to_uppercase())).ok())
        };
        let mut config = Config::new();
        config.application_name(APPLICATION_NAME).connect_timeout(Duration::from_secs(30));
        config.host(given("host").as_deref().unwrap_or(DEFAULT_HOST));
        if let Some(port) = given("port") {
            config.port(port.parse().context("the database's `port` is not valid")?);
        }
        given("user").map(|user| config.user(user));
        given("password").map(|password| config.password(password));
        given("dbname").or_else(|| given("database")).map(|name| config.dbname(name));
        let mode = given("sslmode").unwrap_or_default();
        config.ssl_mode(match mode.as_str() {
            "disable" => SslMode::Disable,
            "" | "allow" | "prefer" => SslMode::Prefer,
            _ => SslMode::Require,
        });

        let mut roots = RootCertStore::empty();
        if mode.starts_with("verify") {
            let file = given("sslrootcert").context("that `sslmode` needs `sslrootcert`")?;
            roots.add_parsable_certificates(certificates(&file)?);
        }
        let tls = ClientConfig::builder_with_provider(default_provider().into());
        let tls = tls.with_safe_default_protocol_versions()?.with_root_certificates(roots);
        let mut tls = match given("sslcert").zip(given("sslkey")) {
            Some((own, key)) => {
                let key = PrivateKeyDer::from_pem_file(&key).context("cannot read `sslkey`")?;
                tls.with_client_auth_cert(certificates(&own)?, key)?
            }
            None => tls.with_no_client_auth(),
        };
        if !mode.starts_with("verify") {
            tls.dangerous().set_certificate_verifier(Arc::new(AnyServer));
        }
        Ok(Self { config, tls: MakeRustlsConnect::new(tls) })
    }

    pub async fn connect(&self) -> Result<Connection> {
        let (client, socket) = self.config.connect(self.tls.clone()).await?;
        tokio::spawn(socket);
        Ok(Connection(client))
    }

    /// PostgreSQL names the process that serves a new connection. A pooler has none for it yet, and makes a number up.
    pub async fn is_of_a_pooler(&self) -> Result<bool> {
        let mut connection = self.connect().await?;
        let named = i64::from(backend_key::process_id(&connection.0).await?);
        let serving = connection.query("SELECT pg_backend_pid()", &[]).await?.concat();
        Ok(!matches!(serving[..], [Cell::Number(serving)] if serving == named))
    }
}

fn certificates(file: &str) -> Result<Vec<CertificateDer<'static>>> {
    let all = CertificateDer::pem_file_iter(file).and_then(Iterator::collect);
    all.with_context(|| format!("cannot read {file}"))
}

impl Connection {
    pub async fn query(&mut self, sql: &str, parameters: &[Parameter]) -> Result<Vec<Vec<Cell>>> {
        // It is rolled back when it is dropped.
        let reading = self.0.build_transaction().read_only(true).start().await?;
        reading.batch_execute("SET LOCAL jit = off").await?;
        let rows = reading.query_typed(sql, &Vec::from_iter(parameters.iter().map(typed))).await?;
        rows.into_iter().map(|row| (0..row.len()).map(|nth| cell(&row, nth)).collect()).collect()
    }
}

fn typed(parameter: &Parameter) -> (&(dyn ToSql + Sync), Type) {
    match parameter {
        Parameter::Number(number) => (number, Type::INT8),
        Parameter::Text(text) => (text, Type::TEXT),
        Parameter::Numbers(list) => (list, Type::INT8_ARRAY),
        Parameter::Texts(list) => (list, Type::TEXT_ARRAY),
    }
}

fn cell(row: &Row, nth: usize) -> Result<Cell> {
    macro_rules! get {
        ($type:ty, $variant:path) => {
            row.try_get::<_, Option<$type>>(nth)?.map_or(Cell::Null, |it| $variant(it.into()))
        };
    }
    Ok(match *row.columns()[nth].type_() {
        Type::BOOL => get!(bool, Cell::Number),
        Type::INT2 => get!(i16, Cell::Number),
        Type::INT4 => get!(i32, Cell::Number),
        Type::INT8 => get!(i64, Cell::Number),
        Type::BYTEA => get!(&[u8], Cell::Bytes),
        _ => get!(&str, Cell::Bytes),
    })
}

/// In its other modes libpq encrypts, and does not ask to whom.
#[derive(Debug)]
struct AnyServer;

impl ServerCertVerifier for AnyServer {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        default_provider().signature_verification_algorithms.supported_schemes()
    }
}
