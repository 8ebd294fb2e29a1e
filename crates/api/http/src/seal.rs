//! State that a client carries for us. It can neither read nor change it, and any worker can open it.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use halyard_identity::Identity;
use ruma::signatures::KeyPair;
use serde::{Serialize, de::DeserializeOwned};

pub struct Seal {
    cipher: RandomizedNonceKey,
    digest_key: [u8; 32],
}

impl Seal {
    pub fn new(secret: &[u8]) -> Self {
        let key = blake3::derive_key("halyard seal 1", secret);
        let cipher = RandomizedNonceKey::new(&AES_256_GCM_SIV, &key).expect("the key has 32 bytes");
        Self { cipher, digest_key: blake3::derive_key("halyard digest 1", secret) }
    }

    /// It changes with the signing key. An Ed25519 signature is the same on every node, and this
    /// one is secret, as all others are of JSON.
    pub fn of(identity: &Identity) -> Self {
        Self::new(identity.key_pair().sign(b"seal").as_bytes())
    }

    /// One that takes the secrets of both.
    pub fn and(&self, other: &Self) -> Self {
        Self::new([self.digest_key, other.digest_key].as_flattened())
    }

    /// A hash that only we can compute.
    pub fn digest(&self, text: &str) -> u128 {
        let hash = blake3::keyed_hash(&self.digest_key, text.as_bytes());
        u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("it is half as long"))
    }

    /// The text is fit for a URL, and opens only for the same `purpose`.
    pub fn close(&self, purpose: impl AsRef<[u8]>, value: &impl Serialize) -> String {
        let mut sealed = postcard::to_stdvec(value).expect("our own types can be encoded");
        let nonce = self.cipher.seal_in_place_append_tag(Aad::from(purpose), &mut sealed);
        sealed.extend(nonce.expect("a short text can be encrypted").as_ref());
        URL_SAFE_NO_PAD.encode(sealed)
    }

    pub fn open<T: DeserializeOwned>(&self, purpose: impl AsRef<[u8]>, text: &str) -> Option<T> {
        let mut bytes = URL_SAFE_NO_PAD.decode(text).ok()?;
        let (sealed, nonce) = bytes.split_last_chunk_mut::<NONCE_LEN>()?;
        let plain =
            self.cipher.open_in_place(Nonce::from(&*nonce), Aad::from(purpose), sealed).ok()?;
        postcard::from_bytes(plain).ok()
    }
}
