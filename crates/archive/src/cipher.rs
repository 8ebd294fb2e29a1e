//! Encrypts bases and slices, which are all that holds rows.
//!
//! The key follows from the secret that the cluster was founded with. A restore has always needed
//! that, and no change of secret or signing key touches it.

use anyhow::{Context, Result};
use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use bytes::Bytes;

pub struct Cipher(RandomizedNonceKey);

impl Cipher {
    /// The mode survives a repeated nonce, which a snapshot of a machine's memory can cause.
    pub fn new(founding_secret: &[u8; 32]) -> Self {
        let key = blake3::derive_key("halyard archive 1", founding_secret);
        Self(RandomizedNonceKey::new(&AES_256_GCM_SIV, &key).expect("the key has 32 bytes"))
    }

    /// It opens only under the same `name`.
    pub fn encrypt(&self, name: &str, pieces: &[Bytes]) -> Result<Bytes> {
        let mut bytes = pieces.concat();
        let nonce = self.0.seal_in_place_append_tag(Aad::from(name), &mut bytes);
        bytes.extend(nonce.ok().context("cannot encrypt")?.as_ref());
        Ok(bytes.into())
    }

    pub fn decrypt(&self, name: &str, mut bytes: Vec<u8>) -> Option<Bytes> {
        let (text, nonce) = bytes.split_last_chunk_mut::<NONCE_LEN>()?;
        let length = self.0.open_in_place(Nonce::from(&*nonce), Aad::from(name), text).ok()?.len();
        bytes.truncate(length);
        Some(bytes.into())
    }
}
