use halyard_model::{Json, Result};
use halyard_partition::{Table, TableNo};
use halyard_protocol::accounts::*;
use ruma::{
    CanonicalJsonObject,
    serde::Base64,
    signatures::{Ed25519KeyPair, sign_json},
};
use serde_json::{Value, json};

use super::{keys::*, *};

struct Signer {
    pair: Ed25519KeyPair,
    public: String,
}

impl Signer {
    fn new(device: Option<&str>) -> Self {
        let document = Ed25519KeyPair::generate();
        let named = |name: &str| Ed25519KeyPair::from_der(&document, name.into()).unwrap();
        let public =
            Base64::<ruma::serde::base64::Standard, _>::new(named("").public_key()).encode();
        Self { pair: named(device.unwrap_or(&public)), public }
    }

    fn key(&self, owner: &OwnedUserId, usage: &str) -> Value {
        let keys = json!({ format!("ed25519:{}", self.public): self.public });
        json!({ "user_id": owner, "usage": [usage], "keys": keys })
    }

    fn sign(&self, value: Value) -> Value {
        let mut object: CanonicalJsonObject = serde_json::from_value(value).unwrap();
        sign_json(ann().as_str(), &self.pair, &mut object).unwrap();
        json!(object)
    }
}

struct Identity {
    master: Signer,
    self_signing: Signer,
    user_signing: Signer,
}

impl Identity {
    fn new() -> Self {
        let [master, self_signing, user_signing] = [None; 3].map(Signer::new);
        Self { master, self_signing, user_signing }
    }

    fn keys(&self) -> SigningKeys {
        let signed =
            |key: &Signer, usage| Some(Json::of(&self.master.sign(key.key(&ann(), usage))));
        SigningKeys {
            master: Some(Json::of(&self.master.key(&ann(), "master"))),
            self_signing: signed(&self.self_signing, "self_signing"),
            user_signing: signed(&self.user_signing, "user_signing"),
        }
    }
}

fn publish(store: &mut MemoryPartition, keys: SigningKeys, reauthenticated: bool) -> Result<bool> {
    store.write(UploadSigningKeys { user: ann(), keys, checked: reauthenticated.then(checked) })
}

fn add_signature(
    store: &mut MemoryPartition,
    owner: OwnedUserId,
    id: &str,
    key: &Value,
) -> Result<()> {
    let signed = vec![(KeyName { owner, id: id.into() }, Json::of(key))];
    let failure = store.write(UploadSignatures { user: ann(), signed }).unwrap().pop();
    failure.map_or(Ok(()), |(_, error)| Err(error))
}

fn read(store: &MemoryPartition) -> UserKeys {
    store.read(ReadKeys { users: vec![ann()], with_names: false }).unwrap().remove(0)
}

#[test]
fn only_replacing_an_identity_takes_a_password() {
    let mut store = with_devices(&[]);
    let (first, second) = (Identity::new(), Identity::new());
    assert_eq!(publish(&mut store, first.keys(), false), Ok(true));
    assert_eq!(publish(&mut store, first.keys(), false), Ok(true));
    assert_eq!(publish(&mut store, second.keys(), false), Ok(false));

    let master_alone = SigningKeys { master: second.keys().master, ..SigningKeys::default() };
    assert_eq!(publish(&mut store, master_alone, true), Ok(true));
    assert_eq!(read(&store).signing.self_signing, None);
}

#[test]
fn a_subkey_needs_the_master_keys_signature() {
    let mut store = with_devices(&[]);
    let headless = SigningKeys { master: None, ..Identity::new().keys() };
    assert_eq!(refusal(publish(&mut store, headless.clone(), true)), "M_MISSING_PARAM");
    let mixed = SigningKeys { master: Identity::new().keys().master, ..headless };
    assert_eq!(refusal(publish(&mut store, mixed, true)), "M_INVALID_SIGNATURE");
}

#[test]
fn a_device_and_its_identity_sign_each_other_and_nobody_else_can() {
    let mut store = with_devices(&["PHONE"]);
    let (own, phone) = (Identity::new(), Signer::new(Some("PHONE")));
    let device = phone.sign(identity(&phone.public));
    store.write(upload(Some(&device))).unwrap();
    publish(&mut store, own.keys(), false).unwrap();

    let forged = Signer::new(None).sign(device.clone());
    assert_eq!(refusal(add_signature(&mut store, ann(), "PHONE", &forged)), "M_INVALID_SIGNATURE");
    let swapped = own.self_signing.sign(identity("another key"));
    assert_eq!(refusal(add_signature(&mut store, ann(), "PHONE", &swapped)), "M_INVALID_PARAM");

    let verified = own.self_signing.sign(device.clone());
    add_signature(&mut store, ann(), "PHONE", &verified).unwrap();
    let master = phone.sign(own.master.key(&ann(), "master"));
    add_signature(&mut store, ann(), &own.master.public, &master).unwrap();
    store.write(upload(Some(&device))).unwrap();

    let mut keys = read(&store);
    assert_eq!(keys.devices.pop_first().unwrap().1.parse::<Value>().unwrap(), verified);
    assert_eq!(keys.signing.master.unwrap().parse::<Value>().unwrap(), master);
}

#[test]
fn a_signature_on_another_user_is_shown_only_to_its_maker_and_only_on_that_key() {
    let mut store = with_devices(&[]);
    let (own, bob, bobs) = (Identity::new(), owned_user_id!("@bob:far.test"), Signer::new(None));
    publish(&mut store, own.keys(), false).unwrap();
    let signed = own.user_signing.sign(bobs.key(&bob, "master"));
    add_signature(&mut store, bob.clone(), &bobs.public, &signed).unwrap();
    // A signature on a key that he has since replaced comes late, and takes nothing away.
    let former = Signer::new(None);
    let stale = own.user_signing.sign(former.key(&bob, "master"));
    add_signature(&mut store, bob.clone(), &former.public, &stale).unwrap();

    let shown = |user, key: &Signer| {
        let master_keys = vec![(bob.clone(), Json::of(&key.key(&bob, "master")))];
        let found = store.read(AddOwnSignatures { user, master_keys }).unwrap().pop();
        found.map(|(_, key)| key.parse::<Value>().unwrap())
    };
    assert_eq!(shown(ann(), &bobs), Some(signed));
    assert_eq!(shown(ann(), &Signer::new(None)), None);
    assert_eq!(shown(owned_user_id!("@cara:hs.test"), &bobs), None);
}

#[test]
fn signatures_that_an_earlier_release_filed_by_user_are_migrated() {
    const SIGNED_USERS: Table<(OwnedUserId, OwnedUserId), Json> = Table::new(TableNo::SignedUsers);
    let (mut store, own, theirs) = (with_devices(&[]), Signer::new(None), Signer::new(None));
    let users = (0..300).map(|nth| OwnedUserId::try_from(format!("@{nth}:far.test")).unwrap());
    let keys = Vec::from_iter(users.map(|user| (theirs.key(&user, "master"), user)));
    let signed =
        Vec::from_iter(keys.iter().map(|(key, user)| (user.clone(), own.sign(key.clone()))));
    let written = store.transact(ann().as_str(), |txn| {
        signed.iter().for_each(|(user, key)| SIGNED_USERS.put(txn, (ann(), user), &Json::of(key)));
        Ok(())
    });
    written.and_then(|()| store.migrate("signed-master-keys")).unwrap();

    let master_keys = keys.into_iter().map(|(key, user)| (user, Json::of(&key))).collect();
    let shown = store.read(AddOwnSignatures { user: ann(), master_keys }).unwrap();
    assert!(shown.into_iter().map(|(user, key)| (user, key.parse::<Value>().unwrap())).eq(signed));
}

/// Otherwise each signature would be checked against every device that lists its id.
#[test]
fn a_device_signs_only_under_its_own_id() {
    let mut store = with_devices(&["PHONE"]);
    let (own, other) = (Identity::new(), Signer::new(Some("OTHER")));
    let mut device = identity("unused");
    device["keys"]["ed25519:OTHER"] = other.public.clone().into();
    store.write(upload(Some(&device))).unwrap();
    publish(&mut store, own.keys(), false).unwrap();
    let master = other.sign(own.master.key(&ann(), "master"));
    let outcome = add_signature(&mut store, ann(), &own.master.public, &master);
    assert_eq!(refusal(outcome), "M_INVALID_SIGNATURE");
}
