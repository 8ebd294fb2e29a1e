//! Registration tokens, by the names under which they are listed.

use halyard_account_api::{registration_token_hash, token_texts};
use halyard_cluster::Cluster;
use halyard_model::{Error, Result};
use halyard_protocol::accounts::{
    CreateRegistrationToken, DeleteRegistrationToken, ListRegistrationTokens,
    ReadRegistrationToken, RegistrationToken, SealRegistrationToken,
};
use rand::distr::{Alphanumeric, SampleString};

use crate::{read, read_all, write_all};

/// As the spec says.
const LONGEST: usize = 64;

fn check(token: &str) -> Result<()> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._~-".contains(&byte);
    match (1..=LONGEST).contains(&token.len()) && token.bytes().all(is_allowed) {
        true => Ok(()),
        false => {
            Err(Error::invalid_param(format!("A token is 1 to {LONGEST} letters, digits and ._~-")))
        }
    }
}

pub(crate) fn random(length: u8) -> String {
    Alphanumeric.sample_string(&mut rand::rng(), length.into())
}

/// Gives a random token, of which only the hash is stored, so that no backup admits anyone.
pub async fn issue(cluster: &Cluster, uses: u32, expires_ts: u64) -> Result<String> {
    let secret = random(32);
    let token_hash = registration_token_hash(&secret);
    let token = RegistrationToken {
        token: token_hash.clone(),
        uses_allowed: Some(uses),
        completed: 0,
        expiry_time: Some(expires_ts),
    };
    cluster.write(CreateRegistrationToken { token_hash, token, replaces: false }).await?;
    Ok(secret)
}

/// Its text is kept, since the admin API's tools read it back.
pub(crate) async fn create(cluster: &Cluster, token: RegistrationToken) -> Result<()> {
    check(&token.token)?;
    // Its path would be the one at which tokens are made.
    if token.token == "new" {
        return Err(Error::invalid_param("A token cannot be named `new`"));
    }
    let token_hash = registration_token_hash(&token.token);
    let token = RegistrationToken { token: token_texts::seal(token.token), ..token };
    cluster.write(CreateRegistrationToken { token_hash, token, replaces: false }).await
}

/// Seals those that a release before format 6 stored in the clear.
pub async fn seal_earlier(cluster: &Cluster) -> Result<()> {
    let all = read_all(cluster, ListRegistrationTokens).await?.concat();
    let seals =
        all.into_iter().filter(|it| !token_texts::is_sealed(it)).map(|it| SealRegistrationToken {
            token_hash: registration_token_hash(&it.token),
            sealed: token_texts::seal(it.token),
        });
    write_all(cluster, seals.collect()).await.map(drop)
}

pub async fn list(cluster: &Cluster) -> Result<Vec<RegistrationToken>> {
    let all = read_all(cluster, ListRegistrationTokens).await?.concat();
    let mut all = Vec::from_iter(all.into_iter().map(token_texts::open));
    all.sort_unstable_by(|a, b| a.token.cmp(&b.token));
    Ok(all)
}

/// With its hash, which is the only name that some have.
pub(crate) async fn find(cluster: &Cluster, name: &str) -> Result<(String, RegistrationToken)> {
    check(name)?;
    for hash in [registration_token_hash(name), name.to_owned()] {
        if let Some(token) =
            read(cluster, ReadRegistrationToken { token_hash: hash.clone() }).await?
        {
            return Ok((hash, token_texts::open(token)));
        }
    }
    Err(unknown())
}

pub(crate) fn unknown() -> Error {
    Error::not_found("There is no such registration token")
}

pub async fn delete(cluster: &Cluster, name: &str) -> Result<()> {
    cluster.write(DeleteRegistrationToken { token_hash: find(cluster, name).await?.0 }).await
}
