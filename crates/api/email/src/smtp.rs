//! Hands a mail to the operator's mail server.

use std::{pin::pin, time::Duration};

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
        commands::{Data, Mail, Rcpt},
        extension::{ClientId, Extension, MailBodyParameter, MailParameter},
        response::{Response, Severity},
    },
};
use ruma::ServerName;
use tokio::time::{error::Elapsed, timeout};

use crate::{
    letters::Letter,
    settings::{Security, Settings},
};

const CONNECTED_WITHIN: Duration = Duration::from_secs(15);
/// Up to the mail's text, another attempt can do no harm.
const ANSWERED_WITHIN: Duration = Duration::from_secs(25);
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

enum Fault {
    Refused(String),
    Failed(String),
}

impl From<smtp::Error> for Fault {
    fn from(error: smtp::Error) -> Self {
        let is_final = error.is_permanent() || error.is_client();
        if is_final { Self::Refused(error.to_string()) } else { Self::Failed(error.to_string()) }
    }
}

impl From<Elapsed> for Fault {
    fn from(_: Elapsed) -> Self {
        Self::Failed("the mail server does not answer".into())
    }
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

    async fn hand_over(&self, message: Message, overdue: impl FnOnce()) -> Result<(), Fault> {
        let mut connection = timeout(CONNECTED_WITHIN, self.connect()).await??;
        let sent = converse(&mut connection, &message, overdue).await;
        _ = timeout(PARTED_WITHIN, connection.abort()).await;
        sent
    }

    /// A refusal is final, and any other error is worth another attempt. `overdue` is called if the
    /// server has the whole mail, and is slow to say so.
    pub async fn send(&self, to: &Address, letter: &Letter, overdue: impl FnOnce()) -> Result<()> {
        let message = self.compose(to, letter)?;
        let sent = Turn::take("mail", "").await.unless_cut(self.hand_over(message, overdue)).await;
        let (outcome, cause, error) = match sent
            .map_err(|it| Fault::Failed(it.to_string()))
            .flatten()
        {
            Ok(()) => {
                count("sent");
                return Ok(());
            }
            Err(Fault::Refused(cause)) => {
                let message =
                    "The mail server has refused the mail. Check the address, or ask the operator";
                ("refused", cause, Error::refused(403, "M_THREEPID_DENIED", message))
            }
            Err(Fault::Failed(cause)) => ("failed", cause, unreachable()),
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

/// The library's own `send` can have only one limit of time for all its steps.
async fn converse(
    connection: &mut AsyncSmtpConnection,
    message: &Message,
    overdue: impl FnOnce(),
) -> Result<(), Fault> {
    let (envelope, text, mut options) = (message.envelope(), message.formatted(), Vec::new());
    // Only an address can keep it from being ASCII, since all else is encoded.
    if !text.is_ascii() {
        let needed = [Extension::SmtpUtfEight, Extension::EightBitMime];
        if !needed.into_iter().all(|it| connection.server_info().supports_feature(it)) {
            return Err(Fault::Refused("the mail server lacks SMTPUTF8".into()));
        }
        options =
            vec![MailParameter::SmtpUtfEight, MailParameter::Body(MailBodyParameter::EightBitMime)];
    }
    let mail = Mail::new(envelope.from().cloned(), options);
    timeout(ANSWERED_WITHIN, connection.command(mail)).await??;
    for to in envelope.to() {
        timeout(ANSWERED_WITHIN, connection.command(Rcpt::new(to.clone(), Vec::new()))).await??;
    }
    let answer = timeout(ANSWERED_WITHIN, connection.command(Data)).await??;
    expect(&answer, Severity::PositiveIntermediate)?;
    let mut confirmed = pin!(timeout(CONFIRMED_WITHIN, connection.message(&text)));
    let answer = match timeout(ANSWERED_WITHIN, &mut confirmed).await {
        Ok(answer) => answer,
        Err(_) => {
            overdue();
            confirmed.await
        }
    };
    expect(&answer??, Severity::PositiveCompletion)
}

fn expect(answer: &Response, severity: Severity) -> Result<(), Fault> {
    let code = answer.code();
    let odd = || Fault::Failed(format!("the mail server answers {code} out of turn"));
    (code.severity == severity).then_some(()).ok_or_else(odd)
}

fn count(outcome: &'static str) {
    metrics::counter!("halyard_mails_total", "outcome" => outcome).increment(1);
}
