//! Encrypts bases and slices, which are all that holds rows.
//!
//! Each of the cluster's secrets gives a key. One encrypts, and all are tried on what is read. So a
//! replaced secret opens nothing new, and the file that still has it opens everything.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Context, Result};
use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use bytes::Bytes;
use parking_lot::Mutex;

type Key = [u8; 32];

/// Its clones share their keys.
#[derive(Clone, Default)]
pub struct Cipher {
    keys: Arc<Mutex<Vec<Key>>>,
    /// Rows that are not encrypted are refused, since anyone who can write to the archive could forge them.
    pub is_required: bool,
}

/// Names a key in a cut, and gives nothing of it away.
pub type KeyId = u64;

impl Cipher {
    /// The first secret is the one that encrypts.
    pub fn new(secrets: &[[u8; 32]]) -> Self {
        let cipher = Self::default();
        cipher.set_secrets(secrets);
        cipher
    }

    pub fn set_secrets(&self, secrets: &[[u8; 32]]) {
        let keys = secrets.iter().map(|it| blake3::derive_key("halyard archive 1", it));
        *self.keys.lock() = keys.collect();
    }

    pub(crate) fn has_keys(&self) -> bool {
        !self.keys.lock().is_empty()
    }

    /// That of the key which encrypts.
    pub(crate) fn key_id(&self) -> Option<KeyId> {
        self.keys.lock().first().map(id_of)
    }

    pub(crate) fn has_all(&self, ids: &BTreeSet<KeyId>) -> bool {
        ids.is_subset(&self.keys.lock().iter().map(id_of).collect())
    }

    /// It opens only under the same `name`.
    pub(crate) fn encrypt(&self, name: &str, pieces: &[Bytes]) -> Result<Bytes> {
        let key = self.keys.lock().first().map(ready).context("there is no secret")?;
        let mut bytes = pieces.concat();
        let nonce = key.seal_in_place_append_tag(Aad::from(name), &mut bytes);
        bytes.extend(nonce.ok().context("cannot encrypt")?.as_ref());
        Ok(bytes.into())
    }

    pub(crate) fn decrypt(&self, name: &str, bytes: &[u8]) -> Option<Bytes> {
        let (text, nonce) = bytes.split_last_chunk::<NONCE_LEN>()?;
        let keys = self.keys.lock().clone();
        keys.iter().find_map(|key| {
            let mut text = text.to_vec();
            let plain = ready(key).open_in_place(Nonce::from(nonce), Aad::from(name), &mut text);
            let length = plain.ok()?.len();
            text.truncate(length);
            Some(text.into())
        })
    }
}

/// The mode survives a repeated nonce, which a snapshot of a machine's memory can cause.
fn ready(key: &Key) -> RandomizedNonceKey {
    RandomizedNonceKey::new(&AES_256_GCM_SIV, key).expect("the key has 32 bytes")
}

fn id_of(key: &Key) -> KeyId {
    xxhash_rust::xxh3::xxh3_64(&blake3::derive_key("halyard archive key id 1", key))
}
