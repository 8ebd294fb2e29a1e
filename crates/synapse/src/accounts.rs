//! Accounts, a batch at a time. Each is cut into named parts, and a part is sent if its digest is new.

mod data;
mod keys;
mod sign_on;
mod stores;

use std::{collections::HashMap, sync::Arc};

use anyhow::Result;
use futures::future::try_join_all;
use halyard_model::{AccessToken, Json, now_ms};
use halyard_protocol::{
    accounts::{AccountStatus, LoadAccounts, Profile},
    moving::{AccountPart, Notes},
};
use itertools::Itertools;
use ruma::{OwnedDeviceId, OwnedUserId};
use serde_json::Value;

use crate::{
    Pass,
    database::Parameter,
    files,
    target::{NewNotes, STEP_BYTES, Steps, digest, unless_refused},
};

const USERS_A_BATCH: usize = 100;
const BATCHES_AT_ONCE: usize = 8;
/// Starts the name of a device's part. Its id ends that, and the names of its other parts.
const DEVICE: &str = "device ";

/// Halyard has no shadow bans, so they become suspensions.
const USERS: &str = "SELECT u.name, u.password_hash, u.deactivated,
        EXISTS (SELECT 1 FROM erased_users e WHERE e.user_id = u.name),
        u.locked OR NOT u.approved, u.suspended OR u.shadow_banned, u.admin, u.creation_ts, u.is_guest,
        (SELECT expiration_ts_ms FROM account_validity v WHERE v.user_id = u.name),
        p.displayname, p.avatar_url,
        (SELECT max(stream_id) FROM device_lists_stream s WHERE s.user_id = u.name),
        (SELECT CAST(sum(media_length) AS BIGINT) FROM local_media_repository m
            WHERE m.user_id = u.name AND {files})
    FROM users u LEFT JOIN profiles p ON p.full_user_id = u.name WHERE u.name = ANY($1)";
/// A hidden one stands for a cross-signing key.
const DEVICES: &str = "SELECT d.user_id, d.device_id, d.display_name, d.last_seen, k.key_json
    FROM devices d LEFT JOIN e2e_device_keys_json k USING (user_id, device_id)
    WHERE d.user_id = ANY($1) AND NOT COALESCE(d.hidden, FALSE) AND NOT EXISTS
        (SELECT 1 FROM dehydrated_devices x WHERE x.user_id = d.user_id AND x.device_id = d.device_id)";
const TOKENS: &str = "SELECT user_id, device_id, token, valid_until_ms, puppets_user_id IS NOT NULL
    FROM access_tokens WHERE user_id = ANY($1) ORDER BY id";

/// An account as Synapse has it, and what of that is to be sent.
struct Account<'a> {
    user: OwnedUserId,
    notes: Notes,
    steps: Steps<'a>,
    unsent: Vec<(Vec<AccountPart>, NewNotes)>,
    /// Neither deactivated nor a guest's.
    may_have_devices: bool,
    is_erased: bool,
    /// Each with its number of one-time keys.
    devices: HashMap<OwnedDeviceId, usize>,
}

struct Batch<'a> {
    pass: &'a Pass,
    /// The users, as a query's one parameter.
    users: [Parameter; 1],
    accounts: HashMap<OwnedUserId, Account<'a>>,
}

pub async fn copy(pass: &Arc<Pass>) -> Result<()> {
    let users: Vec<(OwnedUserId,)> = pass.database.rows("SELECT name FROM users", &[]).await?;
    pass.report.advance("accounts", 0, users.len());
    let batches =
        users.chunks(USERS_A_BATCH).map(|some| some.iter().map(|it| it.0.to_string()).collect());
    pass.for_each(BATCHES_AT_ONCE, Vec::from_iter(batches), copy_batch).await
}

async fn copy_batch(pass: Arc<Pass>, users: Vec<String>) -> Result<()> {
    let mut batch = Batch::read(&pass, &users).await?;
    let signatures = batch.signatures().await?;
    batch.add_devices(&signatures).await?;
    batch.add_pre_keys().await?;
    batch.add_signing_keys(&signatures).await?;
    batch.add_data().await?;
    batch.add_push_rules().await?;
    batch.add_filters().await?;
    let mut stores = batch.stores().await?;
    let sending = batch.accounts.values_mut().map(|account| {
        let (stores, pass) = (stores.remove(&account.user).unwrap_or_default(), &*pass);
        async move {
            let sent = account.send_with(pass, stores).await;
            unless_refused(pass, &account.user, sent)
        }
    });
    try_join_all(Vec::from_iter(sending)).await?;
    batch.link_external_ids().await?;
    if pass.is_last {
        batch.compare().await?;
    }
    pass.report.advance("accounts", users.len(), 0);
    Ok(())
}

impl<'a> Batch<'a> {
    async fn read(pass: &'a Pass, names: &[String]) -> Result<Self> {
        type Text = Option<String>;
        type Number = Option<u64>;
        type Row = (
            OwnedUserId,
            Text,
            bool,
            bool,
            bool,
            bool,
            bool,
            Number,
            bool,
            Number,
            Text,
            Text,
            Number,
            Number,
        );
        let mut notes: HashMap<_, _> = names
            .iter()
            .map(String::as_str)
            .zip(pass.target.notes(names.to_vec()).await?)
            .collect();
        let (users, mut accounts) = ([Parameter::texts(names)], HashMap::new());
        for row in pass.database.rows::<Row>(&USERS.replace("{files}", files::KEPT), &users).await?
        {
            let (
                user,
                hash,
                is_closed,
                is_erased,
                is_barred,
                is_suspended,
                is_admin,
                created_s,
                is_guest,
                expiry,
                name,
                avatar,
                keys,
                bytes,
            ) = row;
            let has_expired =
                pass.settings.accounts_expire && expiry.is_some_and(|it| it < now_ms());
            let status = match is_closed {
                true if is_erased => AccountStatus::Erased,
                true => AccountStatus::Deactivated,
                false if is_barred || has_expired => AccountStatus::Locked,
                false => AccountStatus::Active,
            };
            let may_have_devices = !is_closed && !is_guest;
            let hash = hash.filter(|hash| may_have_devices && !hash.is_empty());
            let password_hash = hash.zip(pass.settings.pepper.as_ref()).map(|(hash, pepper)| {
                if pepper.is_empty() { hash } else { format!("{hash} {pepper}") }
            });
            let mut account = Account {
                notes: notes.remove(user.as_str()).unwrap_or_default(),
                steps: pass.target.steps_for(&user),
                user: user.clone(),
                unsent: Vec::new(),
                may_have_devices,
                is_erased: status == AccountStatus::Erased,
                devices: HashMap::new(),
            };
            let profile = (!is_closed).then_some(Profile { displayname: name, avatar_url: avatar });
            let identity = AccountPart::Identity {
                password_hash,
                status,
                is_suspended,
                is_admin,
                created_ts: created_s.map(|it| it.saturating_mul(1000)),
                profile: profile.unwrap_or_default(),
                uploaded_bytes: bytes.unwrap_or(0),
                key_stream: keys.unwrap_or(0),
            };
            pass.report.brought("accounts", account.set("identity", vec![identity]).into());
            if status == AccountStatus::Locked {
                pass.report.changed(format!("{user} is under a sanction, and comes locked"));
            }
            accounts.insert(user, account);
        }
        Ok(Self { pass, users, accounts })
    }

    /// A device has one session here, so it keeps its newest token.
    async fn tokens(&self) -> Result<HashMap<(OwnedUserId, OwnedDeviceId), [u8; 32]>> {
        type Row = (OwnedUserId, Option<OwnedDeviceId>, String, Option<u64>, bool);
        let (Pass { database, report, settings, .. }, mut tokens) = (self.pass, HashMap::new());
        for (user, device, token, expiry, is_puppet) in
            database.rows::<Row>(TOKENS, &self.users).await?
        {
            let names_user =
                AccessToken::user_of_foreign(&token, &settings.server_name).as_ref() == Some(&user);
            let is_open = self.accounts.get(&user).is_some_and(|it| it.may_have_devices);
            let Some(device) = device.filter(|_| names_user && is_open && !is_puppet) else {
                report.left_behind(
                    "access tokens of guests, made by an admin, or without a device",
                    1,
                );
                continue;
            };
            if expiry.is_some_and(|it| it < now_ms()) {
                report.left_behind("access tokens that have expired", 1);
            } else if tokens.insert((user, device), AccessToken::hash(&token)).is_some() {
                report.left_behind("access tokens of devices that have a newer one", 1);
            }
        }
        Ok(tokens)
    }

    async fn add_devices(&mut self, signatures: &keys::Signatures) -> Result<()> {
        type Row = (OwnedUserId, OwnedDeviceId, Option<String>, Option<u64>, Option<Value>);
        let (tokens, mut refresh_tokens) = (self.tokens().await?, self.refresh_tokens().await?);
        for (user, device, display_name, seen, keys) in
            self.pass.database.rows::<Row>(DEVICES, &self.users).await?
        {
            let Some(account) = self.accounts.get_mut(&user).filter(|it| it.may_have_devices)
            else {
                continue;
            };
            let hashes = refresh_tokens.remove(&(user.clone(), device.clone()));
            let refreshes = hashes.map(|it| AccountPart::RefreshTokens(device.clone(), it));
            let part = AccountPart::Device {
                device: device.clone(),
                keys: keys.map(|keys| {
                    Json::of(&signatures.added_to(keys, &user, &user, device.as_str()))
                }),
                token_hash: tokens.get(&(user, device.clone())).copied(),
                display_name,
                last_seen_ts: seen.unwrap_or(0),
            };
            let parts = [part].into_iter().chain(refreshes).collect();
            self.pass
                .report
                .brought("devices", account.set(format!("{DEVICE}{device}"), parts).into());
            account.devices.insert(device, 0);
        }
        for Account { notes, devices, unsent, .. } in self.accounts.values_mut() {
            let sent =
                notes.keys().filter_map(|name| name.strip_prefix(DEVICE)).map(OwnedDeviceId::from);
            for gone in sent.filter(|device| !devices.contains_key(device)) {
                let names =
                    [DEVICE, keys::PRE_KEYS, stores::MAIL].map(|it| (format!("{it}{gone}"), None));
                unsent.push((vec![AccountPart::NoDevice(gone)], names.into()));
            }
        }
        Ok(())
    }

    /// Reads each account back as a worker would.
    async fn compare(&self) -> Result<()> {
        let users = Vec::from_iter(self.accounts.keys().cloned());
        let loaded = self.pass.target.read_each(&users, |users| LoadAccounts { users }).await?;
        for (user, loaded) in users.iter().zip(loaded) {
            let devices = loaded.map(|account| {
                let count =
                    |it: &halyard_model::KeyCounts| it.one_time.values().sum::<u32>() as usize;
                account
                    .devices
                    .into_iter()
                    .map(|it| (it.session.device, count(&it.key_counts.value)))
                    .collect()
            });
            if devices.as_ref() != Some(&self.accounts[user].devices) {
                self.pass.report.damaged(user, "its devices or their keys differ from Synapse's");
            }
        }
        Ok(())
    }
}

impl Account<'_> {
    /// Has `parts` sent, unless they are what was last sent under this name. Says whether they are new.
    fn set(&mut self, name: impl Into<String>, parts: Vec<AccountPart>) -> bool {
        let (name, digest) = (name.into(), digest(&parts));
        let is_new = !parts.is_empty() && self.notes.get(&name) != Some(&digest);
        if is_new {
            self.unsent.extend(parts.into_iter().map(|part| (vec![part], Vec::new())));
            self.note(name, Some(digest));
        }
        is_new
    }

    /// It is left with the last part, and only if that is taken.
    fn note(&mut self, name: String, value: Option<i64>) {
        match self.unsent.last_mut() {
            Some((_, notes)) => notes.push((name, value)),
            None => self.unsent.push((Vec::new(), vec![(name, value)])),
        }
    }

    /// Sends many parts in each step. If one is refused, the rest go one by one.
    async fn flush(&mut self, pass: &Pass) -> Result<()> {
        let (unsent, mut bytes) = (std::mem::take(&mut self.unsent), 0);
        let (mut steps, mut starts) = (Vec::<(Vec<_>, NewNotes)>::new(), Vec::new());
        for (nth, (parts, notes)) in unsent.iter().enumerate() {
            if nth == 0 || bytes > STEP_BYTES {
                steps.push(Default::default());
                starts.push(nth);
                bytes = 0;
            }
            bytes += postcard::experimental::serialized_size(parts)?;
            let step = steps.last_mut().expect("one has been begun");
            step.0.extend_from_slice(parts);
            step.1.extend_from_slice(notes);
        }
        let Some((nth, _)) = self.steps.send(&steps).await? else { return Ok(()) };
        let mut rest = &unsent[starts[nth]..];
        while let Some((nth, refusal)) = self.steps.send(rest).await? {
            if matches!(rest[nth].0[..], [AccountPart::Identity { .. }]) {
                return Err(refusal.into());
            }
            let name = rest[nth..].iter().flat_map(|it| &it.1).take(1).map(|it| &it.0).join("");
            pass.report.damaged(format!("{}, {name}", self.user), refusal);
            rest = &rest[nth + 1..];
        }
        Ok(())
    }
}
