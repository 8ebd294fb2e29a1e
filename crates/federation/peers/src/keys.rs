//! What a server's published keys vouch for, and for how long. No IO happens here.

use halyard_identity::Identity;
use halyard_model::Result;
use halyard_protocol::outgoing::{KeyStanding, ServerKey};
use ruma::{
    CanonicalJsonObject, CanonicalJsonValue, ServerName,
    api::federation::discovery::ServerSigningKeys,
    serde::{Base64, Raw},
    signatures::{PublicKeyMap, verify_json},
};

use crate::bad_answer;

/// The spec's limit on how far ahead a key may be trusted.
const LONGEST_TRUST_MS: u64 = 7 * 24 * 3600 * 1000;
const MAX_KEYS_A_SERVER: usize = 64;

/// A signature that is to be checked.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    Request {
        key: String,
        at_ms: u64,
    },
    /// Any one of the keys will do.
    Event {
        keys: Vec<String>,
        at_ms: u64,
    },
}

impl Need {
    pub fn is_met_by(&self, key: &ServerKey) -> bool {
        match self {
            Self::Request { key: id, at_ms } => {
                key.id == *id && key.is_current() && key.valid_until_ms >= *at_ms
            }
            Self::Event { keys, at_ms } => keys.contains(&key.id) && key.valid_until_ms >= *at_ms,
        }
    }
}

pub fn all_met(needs: &[Need], keys: &[ServerKey]) -> bool {
    needs.iter().all(|need| keys.iter().any(|key| need.is_met_by(key)))
}

pub fn own_key(identity: &Identity) -> ServerKey {
    let (id, public) = (identity.key_id().to_string(), identity.public_key().into_inner());
    ServerKey { id, public, valid_until_ms: u64::MAX, standing: KeyStanding::Current }
}

/// Our keys, once `current` has replaced any other that was in use.
pub fn rotate(mut known: Vec<ServerKey>, current: ServerKey, now_ms: u64) -> Vec<ServerKey> {
    known.iter_mut().for_each(|key| key.valid_until_ms = key.valid_until_ms.min(now_ms));
    merge(&known, vec![current])
}

/// A server's keys once it has stopped. It may have signed events after it last published them.
pub fn retire(mut keys: Vec<ServerKey>, now_ms: u64) -> Vec<ServerKey> {
    for key in keys.iter_mut().filter(|key| key.is_current()) {
        (key.valid_until_ms, key.standing) = (now_ms, KeyStanding::Retired);
    }
    keys
}

/// A restored archive retires our old key only at the restore. If the `former` keys were published
/// beside our present one, they tell when its use really ended. An older document may precede a later use.
pub fn correct_expiries(known: &mut [ServerKey], former: &[ServerKey]) {
    let listed = |key: &ServerKey, standing| {
        former
            .iter()
            .find(|it| it.id == key.id && it.public == key.public && it.standing == standing)
    };
    if known.iter().any(|key| key.is_current() && listed(key, KeyStanding::Retired).is_some()) {
        for key in known.iter_mut().filter(|key| !key.is_current()) {
            if let Some(expired) = listed(key, KeyStanding::Expired) {
                *key = expired.clone();
            }
        }
    }
}

/// Whether `signer` has signed `document` with one of `keys`.
pub fn is_signed(
    document: &Raw<ServerSigningKeys>,
    signer: &ServerName,
    keys: impl Iterator<Item = (String, Base64)>,
) -> bool {
    let Ok(mut object) = serde_json::from_str::<CanonicalJsonObject>(document.json().get()) else {
        return false;
    };
    let Some(CanonicalJsonValue::Object(signatures)) = object.get_mut("signatures") else {
        return false;
    };
    signatures.retain(|name, _| name == signer.as_str());
    !signatures.is_empty()
        && verify_json(&PublicKeyMap::from([(signer.to_string(), keys.collect())]), &object).is_ok()
}

/// In the form that `ruma` verifies with.
pub fn verifying(key: &ServerKey) -> (String, Base64) {
    (key.id.clone(), Base64::new(key.public.clone()))
}

/// The keys in a `/key/v2/server` document, which one of its current keys must have signed.
pub fn published(
    server: &ServerName,
    document: &Raw<ServerSigningKeys>,
    now_ms: u64,
) -> Result<Vec<ServerKey>> {
    let invalid = |why: &str| bad_answer(format!("{server}'s key document {why}"));
    let listed = document.deserialize().map_err(|_| invalid("is malformed"))?;
    let current = listed.verify_keys.iter().map(|(id, key)| (id.to_string(), key.key.clone()));
    if listed.server_name != server || !is_signed(document, server, current) {
        return Err(invalid("is not signed as its own"));
    }

    let current = listed.verify_keys.into_iter();
    let current =
        current.map(|(id, key)| (id, key.key, listed.valid_until_ts, KeyStanding::Current));
    let old = listed.old_verify_keys.into_iter();
    let old = old.map(|(id, key)| (id, key.key, key.expired_ts, KeyStanding::Expired));
    let keys = current.chain(old).map(|(id, public, until, standing)| ServerKey {
        id: id.to_string(),
        public: public.into_inner(),
        valid_until_ms: u64::from(until.0).min(now_ms + LONGEST_TRUST_MS),
        standing,
    });
    Ok(keys.collect())
}

/// A key that its server no longer lists still vouches for the events that it vouched for.
pub fn merge(known: &[ServerKey], mut published: Vec<ServerKey>) -> Vec<ServerKey> {
    for key in known {
        if !published.iter().any(|listed| listed.id == key.id) {
            let standing = key.standing.max(KeyStanding::Retired);
            published.push(ServerKey { standing, ..key.clone() });
        }
    }
    published.truncate(MAX_KEYS_A_SERVER);
    published
}

/// A notary's copies may be old, so they take nothing away, and move no expiry that the server has
/// told us itself. A key that only a notary knows vouches for no requests: a server that can call
/// us can be asked itself.
pub fn extend(mut known: Vec<ServerKey>, attested: Vec<ServerKey>) -> Vec<ServerKey> {
    for key in attested {
        match known.iter_mut().find(|held| held.id == key.id) {
            Some(held) if held.public == key.public && held.standing != KeyStanding::Expired => {
                held.valid_until_ms = held.valid_until_ms.max(key.valid_until_ms);
            }
            Some(_) => {}
            None => known.push(ServerKey { standing: KeyStanding::Retired, ..key }),
        }
    }
    known.truncate(MAX_KEYS_A_SERVER);
    known
}
