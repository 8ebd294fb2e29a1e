//! What every endpoint needs of sign-on: its settings, and access tokens that expire.
//!
//! A session has one token of its own. A client that can refresh never sees that one, but gets it in an
//! [`Envelope`] with a date and a secret: `hly_<shard>_.<sealed>`. The stored hash covers both, and each
//! refresh replaces it. So whoever can open an old envelope finds nothing that opens the session.

use std::{sync::OnceLock, time::Duration};

use futures::future::BoxFuture;
use halyard_model::{AccessToken, Added, Result, Session, Shard};
use halyard_protocol::{backing::Inquiry, sign_on::ExternalId};
use ruma::UserId;
use serde::{Deserialize, Serialize};

use crate::{Seal, Services, moved_tokens};

/// A process is one node, and so has one secret.
static LASTING_SEAL: OnceLock<Seal> = OnceLock::new();

pub struct SignOn {
    /// The [brief seal](Services::brief_seal).
    pub seal_of_both_keys: Seal,
    /// For what must outlast a change of keys. Nothing under it may be worth forging.
    pub lasting_seal: &'static Seal,
    pub token_lifetime: Duration,
    /// The id and name of each OpenID Connect provider.
    pub providers: Vec<(String, String)>,
    pub directory: Option<Box<dyn Directory>>,
    /// The address of the account page, if the OAuth API is on.
    pub account_page: Option<String>,
}

impl Services {
    /// For what proves who someone is. That lasts minutes, and ends with the signing key. Forging it
    /// takes the founding secret too.
    pub fn brief_seal(&self) -> &Seal {
        &self.sign_on.seal_of_both_keys
    }
}

/// Checks the passwords that we do not keep.
pub trait Directory: Send + Sync {
    /// `None` if the name or the password is wrong.
    fn check<'a>(
        &'a self,
        name: &'a str,
        password: &'a str,
    ) -> BoxFuture<'a, Result<Option<Person>>>;

    /// The entries of these names that may log in.
    fn find<'a>(&'a self, names: Vec<&'a str>) -> BoxFuture<'a, Result<Vec<ExternalId>>>;
}

/// Someone whom a provider or the directory has vouched for.
#[derive(Clone, Serialize, Deserialize)]
pub struct Person {
    pub id: ExternalId,
    pub display_name: Option<String>,
    /// A page carries it beside the person.
    #[serde(skip)]
    pub inquiry: Inquiry,
}

/// From now on envelopes can be opened.
pub fn lasting_seal(founding_secret: &[u8]) -> &'static Seal {
    LASTING_SEAL.get_or_init(|| Seal::new(founding_secret))
}

pub fn opened_lasting_seal() -> &'static Seal {
    LASTING_SEAL.get().expect("a worker or `halyard admin` opens it at its start")
}

#[derive(Serialize, Deserialize)]
pub struct Envelope {
    pub token: String,
    pub expires_ts: u64,
    pub is_of_oauth: bool,
    /// Without one, the stored hash is that of `token`.
    pub secret: Added<u128, 6>,
}

impl Envelope {
    pub fn close(&self, seal: &Seal, user: &UserId) -> String {
        format!("hly_{}_.{}", Shard::of(user), seal.close("access", self))
    }

    /// Also one that has expired.
    pub fn open(text: &str) -> Option<Self> {
        let sealed = text.strip_prefix("hly_")?.split_once('_')?.1.strip_prefix('.')?;
        LASTING_SEAL.get()?.open("access", sealed)
    }
}

/// With or without an envelope.
pub fn parse_token(text: &str) -> Result<AccessToken> {
    match Envelope::open(text) {
        Some(Envelope { token, expires_ts, secret, .. }) => {
            let own = AccessToken::parse(&token)?;
            let in_turn = |secret| Session::hash_in_turn(&own.hash, secret, expires_ts);
            Ok(AccessToken {
                expires_ts,
                hash: secret.into_inner().map_or(own.hash, in_turn),
                ..own
            })
        }
        None => AccessToken::parse(text).or_else(|error| moved_tokens::parse(text).ok_or(error)),
    }
}
