//! Hands a mail to the operator's mail server.

use std::{io, time::Duration};

use halyard_files::Turn;
use halyard_model::{Error, Result};
use halyard_protocol::email::Address;
use lettre::{
    AsyncSmtpTransport, AsyncTransport, Message, Tokio1Executor,
    message::{
        Mailbox,
        header::{ContentType, HeaderName, HeaderValue},
    },
    transport::smtp::{authentication::Credentials, extension::ClientId},
};
use ruma::ServerName;
use tokio::time::timeout;

use crate::{
    letters::Letter,
    settings::{Security, Settings},
};

const ANSWERED_WITHIN: Duration = Duration::from_secs(15);

type Transport = AsyncSmtpTransport<Tokio1Executor>;

pub struct Smtp {
    transport: Transport,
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
        let mut builder = match settings.security {
            Security::StartTls => Transport::starttls_relay(&settings.host)?,
            Security::Tls => Transport::relay(&settings.host)?,
            Security::None => Transport::builder_dangerous(&settings.host),
        };
        if let Some((user, password)) = settings.user.clone().zip(password) {
            builder = builder.credentials(Credentials::new(user, password));
        }
        if !server_name.is_ip_literal() {
            builder = builder.hello_name(ClientId::Domain(server_name.host().into()));
        }
        Ok(Self { transport: builder.port(settings.port()).build(), from: settings.sender()? })
    }

    /// A refusal is final, and any other error is worth another attempt.
    pub async fn send(&self, to: &Address, letter: &Letter) -> Result<()> {
        let message = self.compose(to, letter)?;
        let sending =
            async { Turn::take("mail", "").await.unless_cut(self.transport.send(message)).await };
        let sent = timeout(ANSWERED_WITHIN, sending).await.map_err(io::Error::from).flatten();
        let (outcome, cause, error) = match sent {
            Ok(Ok(_)) => {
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
