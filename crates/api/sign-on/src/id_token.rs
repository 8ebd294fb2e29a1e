//! An ID token as its provider signed it.
//!
//! `openidconnect` refuses a whole token for one standard claim of another type, even one that we never
//! use. So it is shown a [trimmed](Signed::trimmed) one, and the signature is checked here.

use anyhow::{Context, Result, ensure};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use openidconnect::{
    JsonWebKey, JwsSigningAlgorithm,
    core::{CoreJsonWebKey, CoreJwsSigningAlgorithm, CoreProviderMetadata},
};
use serde::Deserialize;
use serde_json::{Map, Value};

const JUDGED: [&str; 8] = ["aud", "auth_time", "azp", "exp", "iat", "iss", "nonce", "sub"];
const WISHES: [&str; 2] = ["name", "preferred_username"];

pub struct Signed(pub String);

impl Signed {
    fn parts(&self) -> Result<[&str; 3]> {
        Vec::from_iter(self.0.split('.')).try_into().ok().context("its ID token is no signed JWT")
    }

    /// With only the claims that we use.
    pub fn trimmed(&self) -> Result<String> {
        let [header, claims, signature] = self.parts()?;
        let mut claims: Map<_, _> = serde_json::from_slice(&URL_SAFE_NO_PAD.decode(claims)?)?;
        claims.retain(|name, value| {
            JUDGED.contains(&&**name) || WISHES.contains(&&**name) && value.is_string()
        });
        Ok([header, &URL_SAFE_NO_PAD.encode(Value::from(claims).to_string()), signature].join("."))
    }

    pub fn check(&self, metadata: &CoreProviderMetadata, secret: Option<&str>) -> Result<()> {
        #[derive(Deserialize)]
        struct Header {
            alg: CoreJwsSigningAlgorithm,
        }
        let [header, claims, signature] = self.parts()?;
        let Header { alg } = serde_json::from_slice(&URL_SAFE_NO_PAD.decode(header)?)?;
        ensure!(
            alg != CoreJwsSigningAlgorithm::None
                && metadata.id_token_signing_alg_values_supported().contains(&alg),
            "its ID token is not signed in a way that it lists"
        );
        let keys = match alg.uses_shared_secret() {
            true => Vec::from_iter(secret.map(|it| CoreJsonWebKey::new_symmetric(it.into()))),
            false => metadata.jwks().keys().clone(),
        };
        let (signed, signature) =
            (format!("{header}.{claims}"), URL_SAFE_NO_PAD.decode(signature)?);
        ensure!(
            keys.iter()
                .any(|key| key.verify_signature(&alg, signed.as_bytes(), &signature).is_ok()),
            "its ID token is signed by none of its keys"
        );
        Ok(())
    }
}
