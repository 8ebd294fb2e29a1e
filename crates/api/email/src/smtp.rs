//! Hands a mail to the operator's mail server.

use std::{io, time::Duration};

use halyard_files::Turn;
use halyard_model::{Error, Result};
use halyard_protocol::email::Address;
use lettre::{
    Message,
    message::{
        Mailbox,
        header::{ContentType, HeaderName, HeaderValue},
    },
    transport::smtp::{
        self,
        authentication::{Credentials, DEFAULT_MECHANISMS},
        client::{AsyncSmtpConnection, TlsParameters},
        extension::ClientId,
    },
};
use ruma::ServerName;
use tokio::time::timeout;

use crate::{
    letters::Letter,
    settings::{Security, Settings},
};

const CONNECTED_WITHIN: Duration = Duration::from_secs(15);
/// A server that is given up on may have taken the mail, which then comes twice. So RFC 5321 has a client wait this long.
const CONFIRMED_WITHIN: Duration = Duration::from_secs(600);
const PARTED_WITHIN: Duration = Duration::from_secs(1);

pub struct Smtp {
    server: (String, u16),
    hello: ClientId,
    /// From the first byte, or after the greeting.
    tls: Option<TlsParameters>,
    start_tls: Option<TlsParameters>,
    credentials: Option<Credentials>,
    from: Mailbox,
}

pub fn recipient(address: &Address) -> Result<Mailbox> {
    let parsed = address.as_str().parse::<lettre::Address>();
    parsed.map(Into::into).map_err(|_| Error::invalid_param("No mail can be sent to that address"))
}

/// The cause is for the operator's log, since it may name hosts and logins.
pub fn unreachable() -> Error {
    Error::unavailable("its mail server does not take mail. The operator's log says why")
}

impl Smtp {
    pub fn new(
        settings: &Settings,
        password: Option<String>,
        server_name: &ServerName,
    ) -> anyhow::Result<Self> {
        let encryption = || TlsParameters::new(settings.host.clone()).map(Some);
        let (tls, start_tls) = match settings.security {
            Security::StartTls => (None, encryption()?),
            Security::Tls => (encryption()?, None),
            Security::None => (None, None),
        };
        let hello = match server_name.is_ip_literal() {
            true => ClientId::default(),
            false => ClientId::Domain(server_name.host().into()),
        };
        let credentials = settings.user.clone().zip(password).map(Credentials::from);
        let server = (settings.host.clone(), settings.port());
        Ok(Self { server, hello, tls, start_tls, credentials, from: settings.sender()? })
    }

    async fn connect(&self) -> Result<AsyncSmtpConnection, smtp::Error> {
        let (server, tls) = (self.server.clone(), self.tls.clone());
        let mut connection =
            AsyncSmtpConnection::connect_tokio1(server, None, &self.hello, tls, None).await?;
        if let Some(tls) = &self.start_tls {
            connection.starttls(tls.clone(), &self.hello).await?;
        }
        if let Some(credentials) = &self.credentials {
            connection.auth(DEFAULT_MECHANISMS, credentials).await?;
        }
        Ok(connection)
    }

    /// The outer error is for a server that does not answer.
    async fn hand_over(&self, message: Message) -> io::Result<Result<(), smtp::Error>> {
        let mut connection = match timeout(CONNECTED_WITHIN, self.connect()).await? {
            Ok(connection) => connection,
            Err(error) => return Ok(Err(error)),
        };
        let sent =
            timeout(CONFIRMED_WITHIN, connection.send(message.envelope(), &message.formatted()))
                .await?;
        _ = timeout(PARTED_WITHIN, connection.abort()).await;
        Ok(sent.map(drop))
    }

    /// A refusal is final, and any other error is worth another attempt.
    pub async fn send(&self, to: &Address, letter: &Letter) -> Result<()> {
        let message = self.compose(to, letter)?;
        let sent = Turn::take("mail", "").await.unless_cut(self.hand_over(message)).await.flatten();
        let (outcome, cause, error) = match sent {
            Ok(Ok(())) => {
                count("sent");
                return Ok(());
            }
            Ok(Err(cause)) if cause.is_permanent() || cause.is_client() => {
                let message =
                    "The mail server has refused the mail. Check the address, or ask the operator";
                ("refused", cause.to_string(), Error::refused(403, "M_THREEPID_DENIED", message))
            }
            Ok(Err(cause)) => ("failed", cause.to_string(), unreachable()),
            Err(_) => ("failed", "the mail server does not answer".into(), unreachable()),
        };
        count(outcome);
        tracing::warn!(cause, "a mail was not sent");
        Err(error)
    }

    fn compose(&self, to: &Address, Letter { subject, body }: &Letter) -> Result<Message> {
        let id = format!("<{:032x}@{}>", rand::random::<u128>(), self.from.email.domain());
        // So that no absence note quotes the link back to the sender's mailbox.
        let automatic = HeaderName::new_from_ascii_str("Auto-Submitted");
        Message::builder()
            .message_id(Some(id))
            .from(self.from.clone())
            .to(recipient(to)?)
            .subject(subject)
            .raw_header(HeaderValue::new(automatic, "auto-generated".into()))
            .header(ContentType::TEXT_PLAIN)
            .body(body.clone())
            .map_err(Error::invalid_param)
    }
}

fn count(outcome: &'static str) {
    metrics::counter!("halyard_mails_total", "outcome" => outcome).increment(1);
}
