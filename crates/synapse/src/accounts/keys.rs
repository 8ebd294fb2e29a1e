//! One-time, fallback and cross-signing keys. Synapse keeps later signatures apart from what they sign.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use halyard_model::Json;
use halyard_protocol::{
    accounts::{PreKey, SigningKeys},
    moving::AccountPart,
};
use itertools::Itertools;
use ruma::{OwnedDeviceId, OwnedUserId, UserId};
use serde_json::{Value, json};

use super::Batch;
use crate::{
    database::{FromCell, Parameter},
    target::digest,
};

pub const PRE_KEYS: &str = "one-time keys of ";

/// Key ids and signatures, by signer, then by the signed key's owner and name.
#[derive(Default)]
pub struct Signatures(BTreeMap<(OwnedUserId, OwnedUserId, String), BTreeMap<String, String>>);

impl Signatures {
    pub fn added_to(&self, mut key: Value, signer: &UserId, owner: &UserId, name: &str) -> Value {
        for (id, signature) in
            self.0.get(&(signer.into(), owner.into(), name.into())).into_iter().flatten()
        {
            let place =
                ["signatures", signer.as_str(), id].into_iter().try_fold(&mut key, |it, name| {
                    Some(it.as_object_mut()?.entry(name).or_insert(json!({})))
                });
            place.into_iter().for_each(|place| *place = json!(signature));
        }
        key
    }
}

/// A cross-signing key is named by its public part.
fn name_of(key: &Value) -> Option<String> {
    key["keys"].as_object()?.values().next()?.as_str().map(Into::into)
}

/// The keys of one step are given out by name, so a new step begins where a name is out of order.
fn oldest_first(
    device: OwnedDeviceId,
    by_age: Vec<(PreKey, i64)>,
    fallback: Vec<(PreKey, bool)>,
) -> Vec<AccountPart> {
    let runs = by_age.chunk_by(|one, next| one.0.name <= next.0.name);
    let mut runs = runs.map(|run| Vec::from_iter(run.iter().map(|it| it.0.clone())));
    let one_time = runs.next().unwrap_or_default();
    let first = AccountPart::PreKeys { device: device.clone(), one_time, fallback };
    let later = runs.map(|run| AccountPart::LaterOneTimeKeys(device.clone(), run));
    [first].into_iter().chain(later).collect()
}

impl Batch<'_> {
    pub(super) async fn signatures(&self) -> Result<Signatures> {
        let sql = "SELECT user_id, target_user_id, target_device_id, key_id, signature
            FROM e2e_cross_signing_signatures WHERE user_id = ANY($1)";
        let mut all = Signatures::default();
        for (signer, owner, name, id, signature) in
            self.pass.database.rows(sql, &self.users).await?
        {
            all.0.entry((signer, owner, name)).or_default().insert(id, signature);
        }
        Ok(all)
    }

    pub(super) async fn add_pre_keys(&mut self) -> Result<()> {
        let mut one_time = self.pre_keys("ts_added_ms FROM e2e_one_time_keys_json").await?;
        let mut fallback = self.pre_keys("used FROM e2e_fallback_keys_json").await?;
        for account in self.accounts.values_mut() {
            for device in Vec::from_iter(account.devices.keys().cloned()) {
                let (name, id) =
                    (format!("{PRE_KEYS}{device}"), (account.user.clone(), device.clone()));
                let one_time = one_time.remove(&id).unwrap_or_default();
                let (count, fallback) = (one_time.len(), fallback.remove(&id).unwrap_or_default());
                account.devices.insert(device.clone(), count);
                if count + fallback.len() == 0 && !account.notes.contains_key(&name) {
                    continue;
                }
                let parts = oldest_first(device, one_time, fallback);
                // The cluster gives out no key that it got before a loss of history.
                let digest = digest(&(&parts, self.pass.target.whole_since));
                if account.set_as(name, digest, parts) {
                    self.pass.report.brought("one-time keys", count);
                }
            }
        }
        Ok(())
    }

    async fn pre_keys<T: FromCell + Ord>(
        &self,
        source: &str,
    ) -> Result<HashMap<(OwnedUserId, OwnedDeviceId), Vec<(PreKey, T)>>> {
        let sql = format!(
            "SELECT user_id, device_id, algorithm, key_id, key_json, {source} WHERE user_id = ANY($1)"
        );
        let rows = self.pass.database.rows(&sql, &self.users).await?.into_iter();
        let keys = rows.map(|(user, device, algorithm, name, key, more): (_, _, _, _, _, T)| {
            ((user, device), (PreKey { algorithm, name, key }, more))
        });
        let mut keys = keys.into_group_map();
        for keys in keys.values_mut() {
            keys.sort_by(|one, other| (&one.1, &one.0.name).cmp(&(&other.1, &other.0.name)));
        }
        Ok(keys)
    }

    pub(super) async fn add_signing_keys(&mut self, signatures: &Signatures) -> Result<()> {
        let sql = "SELECT user_id, keytype, keydata FROM e2e_cross_signing_keys
            WHERE user_id = ANY($1) ORDER BY stream_id";
        let owners = [Parameter::texts(
            signatures.0.keys().map(|it| &it.1).chain(self.accounts.keys()).unique(),
        )];
        let rows: Vec<(OwnedUserId, String, Value)> = self.pass.database.rows(sql, &owners).await?;
        let newest = HashMap::<_, _>::from_iter(
            rows.iter().map(|(user, usage, key)| ((&**user, &**usage), key)),
        );
        let signed = |signer: &UserId, owner: &UserId, usage| {
            let key = *newest.get(&(owner, usage))?;
            let name = name_of(key).unwrap_or_default();
            Some((Json::of(&signatures.added_to(key.clone(), signer, owner, &name)), name))
        };
        let of_others = signatures.0.keys().filter_map(|(signer, owner, name)| {
            let (master, current) = signed(signer, owner, "master").filter(|_| signer != owner)?;
            (current == *name).then(|| (signer, (owner.clone(), master)))
        });
        let mut of_others = of_others.into_group_map();
        for account in self.accounts.values_mut() {
            let user = &account.user;
            let [master, self_signing, user_signing] = ["master", "self_signing", "user_signing"]
                .map(|usage| {
                    Some(signed(user, user, usage).filter(|_| account.may_have_devices)?.0)
                });
            if master.is_some() || account.notes.contains_key("cross-signing") {
                let own = SigningKeys { master, self_signing, user_signing };
                let part =
                    AccountPart::SigningKeys(own, of_others.remove(user).unwrap_or_default());
                self.pass.report.brought(
                    "cross-signing identities",
                    account.set("cross-signing", vec![part]).into(),
                );
            }
        }
        Ok(())
    }
}
