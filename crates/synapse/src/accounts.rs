//! Accounts, a batch at a time. Each is cut into named parts, and a part is sent if its digest is new.

mod data;
mod email;
mod keys;
mod sending;
pub mod sign_on;
mod stores;

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use anyhow::Result;
use futures::future::try_join_all;
use halyard_http::moved_tokens;
use halyard_model::{AccessToken, Json, Session, now_ms};
use halyard_protocol::{
    accounts::{AccountStatus, DeactivateAsOperator, LoadAccounts, Profile},
    moving::{AccountPart, Notes},
};
use itertools::Itertools;
use parking_lot::Mutex;
use ruma::{OwnedDeviceId, OwnedUserId};
use serde_json::Value;

use crate::{
    Pass,
    database::Parameter,
    files,
    target::{Steps, unless_refused},
};

const USERS_A_BATCH: usize = 100;
const BATCHES_AT_ONCE: usize = 8;
const IDENTITY: &str = "identity";
/// Notes that a bridge's file named the account, so that it needs no row, even once that file is gone.
const BOT: &str = "bot";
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
    unsent: Vec<sending::Unsent>,
    /// The names of which the cluster has refused a part.
    refused: HashSet<String>,
    /// Neither deactivated nor a guest's.
    may_have_devices: bool,
    /// It is [unfinished](Unfinished).
    is_closing: bool,
    is_erased: bool,
    /// Each with its number of one-time keys.
    devices: HashMap<OwnedDeviceId, usize>,
}

/// The accounts that the cluster has taken, each with whether anyone can log in to it. Any other name may
/// be somebody else's here.
type Taken = HashMap<OwnedUserId, bool>;

/// What Matrix Authentication Service has ended, and Synapse still has.
#[derive(Default)]
pub struct Unfinished {
    /// They come locked and empty, and are deactivated as the move ends, since they must leave their rooms.
    accounts: Vec<OwnedUserId>,
    /// They do not come.
    pub devices: HashSet<(OwnedUserId, OwnedDeviceId)>,
}

struct Batch<'a> {
    pass: &'a Pass,
    /// The users, as a query's one parameter.
    users: [Parameter; 1],
    names: Vec<String>,
    /// Those of Matrix Authentication Service, which do not name their users.
    nameless_tokens: Vec<(OwnedUserId, String)>,
    accounts: HashMap<OwnedUserId, Account<'a>>,
}

pub async fn copy(pass: &Arc<Pass>) -> Result<()> {
    let rows: Vec<(OwnedUserId,)> = pass.database.rows("SELECT name FROM users", &[]).await?;
    for file in &pass.settings.unread_bridges {
        let file = file.display();
        pass.report.changed(format!("{file} cannot be read, so that bridge's name may be free"));
    }
    let users = rows.into_iter().map(|(user,)| user).chain(pass.settings.bots.clone());
    let users = users.map(String::from).chain(pass.target.moved("@").await?);
    let (users, taken) = (Vec::<String>::from_iter(users.unique()), Arc::<Mutex<Taken>>::default());
    pass.report.advance("accounts", 0, users.len());
    let batches = Vec::from_iter(users.chunks(USERS_A_BATCH).map(Vec::from));
    pass.for_each(BATCHES_AT_ONCE, batches, |pass, users| copy_batch(pass, users, taken.clone()))
        .await?;
    let taken = std::mem::take(&mut *taken.lock());
    // Any pass reports a provider that is missing, so that the last is not the first to.
    let providers = match &pass.mas {
        Some(mas) => {
            mas.list_unprovisioned(&users).await?;
            mas.providers().await?
        }
        None => Vec::new(),
    };
    if pass.is_last {
        email::copy(pass, &taken).await?;
        sign_on::copy_links(pass, &providers, &taken).await?;
    }
    Ok(())
}

pub async fn close_unfinished(pass: &Pass) -> Result<()> {
    let users = std::mem::take(&mut pass.unfinished.lock().accounts);
    let Some(mas) = pass.mas.as_ref().filter(|_| !users.is_empty()) else { return Ok(()) };
    let erased = mas.to_be_erased().await?;
    for user in users {
        pass.target.write(DeactivateAsOperator { erases: erased.contains(&user), user }).await?;
    }
    Ok(())
}

async fn copy_batch(pass: Arc<Pass>, users: Vec<String>, taken: Arc<Mutex<Taken>>) -> Result<()> {
    let mut batch = Batch::read(&pass, &users).await?;
    let signatures = batch.signatures().await?;
    batch.add_devices(&signatures).await?;
    batch.add_pre_keys().await?;
    batch.add_signing_keys(&signatures).await?;
    batch.add_data().await?;
    batch.add_push_rules().await?;
    batch.add_filters().await?;
    batch.add_profile_fields().await?;
    let mut stores = batch.stores().await?;
    let sending = batch.accounts.values_mut().map(|account| {
        let (stores, pass) = (stores.remove(&account.user).unwrap_or_default(), &*pass);
        let taken = &taken;
        async move {
            let sent = account.send_with(pass, stores).await;
            taken
                .lock()
                .extend(sent.is_ok().then(|| (account.user.clone(), account.may_have_devices)));
            if sent.is_ok() && account.is_closing {
                pass.unfinished.lock().accounts.push(account.user.clone());
            }
            unless_refused(pass, &account.user, sent)
        }
    });
    try_join_all(Vec::from_iter(sending)).await?;
    if pass.is_last {
        pass.nameless_tokens.lock().append(&mut batch.nameless_tokens);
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
        let sql = USERS.replace("{files}", files::KEPT);
        let mut rows = pass.database.rows::<Row>(&sql, &users).await?;
        let is_bot = |user: &OwnedUserId, notes: Option<&Notes>| {
            pass.settings.bots.contains(user) || notes.is_some_and(|it| it.contains_key(BOT))
        };
        // A name whose row has been deleted, or cannot be read, comes deactivated. A bridge needs none.
        for name in names.iter().filter(|name| rows.iter().all(|row| row.0 != **name)).collect_vec()
        {
            let (no, user) = (false, name.as_str().try_into()?);
            let gone = !is_bot(&user, notes.get(name.as_str()));
            rows.push((user, None, gone, no, no, no, no, None, no, None, None, None, None, None));
        }
        let mut standings = match &pass.mas {
            Some(mas) => mas.standings(names).await?,
            None => HashMap::new(),
        };
        for row in rows {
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
            let standing = standings.remove(&user);
            let is_closing = !is_closed && standing.as_ref().is_some_and(|it| it.is_closed);
            let has_expired =
                pass.settings.accounts_expire && expiry.is_some_and(|it| it < now_ms());
            let is_barred = standing.as_ref().map_or(is_barred || has_expired, |it| it.is_locked);
            let is_admin = is_admin && pass.mas.is_none();
            let status = match is_closed {
                true if is_erased => AccountStatus::Erased,
                true => AccountStatus::Deactivated,
                false if is_barred || is_closing => AccountStatus::Locked,
                false => AccountStatus::Active,
            };
            let may_have_devices = !is_closed && !is_closing && !is_guest;
            let hash = hash.filter(|hash| may_have_devices && !hash.is_empty());
            let password_hash = hash.zip(pass.settings.pepper.as_ref()).map(|(hash, pepper)| {
                if pepper.is_empty() { hash } else { format!("{hash} {pepper}") }
            });
            let password_hash = match pass.mas {
                Some(_) => standing.and_then(|it| it.password_hash).filter(|_| may_have_devices),
                None => password_hash,
            };
            let mut account = Account {
                notes: notes.remove(user.as_str()).unwrap_or_default(),
                steps: pass.target.steps_for(&user),
                user: user.clone(),
                unsent: Vec::new(),
                refused: HashSet::new(),
                may_have_devices,
                is_closing,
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
            if account.is_erased {
                account.spoil(|it| data::NAMES.contains(&&**it) || it.starts_with(stores::BACKUP));
            }
            pass.report.brought("accounts", account.set(IDENTITY, vec![identity]).into());
            if pass.settings.bots.contains(&user) && !account.notes.contains_key(BOT) {
                account.note(BOT.into(), Some(1));
            }
            if is_closing {
                pass.report.changed(format!(
                    "{user} is closed only at the service, and leaves their rooms as the move ends"
                ));
            } else if status == AccountStatus::Locked {
                pass.report.changed(format!("{user} is under a sanction, and comes locked"));
            }
            accounts.insert(user, account);
        }
        Ok(Self { pass, users, names: names.into(), nameless_tokens: Vec::new(), accounts })
    }

    /// A device has one session here, so it keeps its newest token.
    async fn tokens(&mut self) -> Result<HashMap<(OwnedUserId, OwnedDeviceId), [u8; 32]>> {
        type Row = (OwnedUserId, Option<OwnedDeviceId>, String, Option<u64>, bool);
        let (Pass { database, mas, report, settings, .. }, mut tokens) =
            (self.pass, HashMap::new());
        let rows = match mas {
            Some(mas) => {
                let all = mas.access_tokens(&self.names).await?.into_iter();
                all.map(|it| (it.user, it.device, it.text, it.expires_ts, false)).collect()
            }
            None => database.rows::<Row>(TOKENS, &self.users).await?,
        };
        for (user, device, token, expiry, is_puppet) in rows {
            let is_nameless = mas.is_some() && moved_tokens::is_nameless(&token);
            let names_user = is_nameless
                || AccessToken::user_of_foreign(&token, &settings.server_name).as_ref()
                    == Some(&user);
            let is_open = self.accounts.get(&user).is_some_and(|it| it.may_have_devices);
            let Some(device) = device.filter(|_| names_user && is_open && !is_puppet) else {
                report.left_behind(
                    "access tokens of guests, made by an admin, or without a device",
                    1,
                );
                continue;
            };
            let hash = Session::hash_until(AccessToken::hash(&token), expiry);
            self.nameless_tokens.extend(is_nameless.then(|| (user.clone(), token)));
            if expiry.is_some_and(|it| it < now_ms()) {
                report.left_behind("access tokens that have expired", 1);
            } else if tokens.insert((user, device), hash).is_some() {
                report.left_behind("access tokens of devices that have a newer one", 1);
            }
        }
        Ok(tokens)
    }

    async fn add_devices(&mut self, signatures: &keys::Signatures) -> Result<()> {
        type Row = (OwnedUserId, OwnedDeviceId, Option<String>, Option<u64>, Option<Value>);
        let (tokens, mut refresh_tokens) = (self.tokens().await?, self.refresh_tokens().await?);
        let logged_out = match &self.pass.mas {
            Some(mas) => mas.logged_out(&self.names).await?,
            None => HashSet::new(),
        };
        for (user, device, display_name, seen, keys) in
            self.pass.database.rows::<Row>(DEVICES, &self.users).await?
        {
            let own = (user.clone(), device.clone());
            if logged_out.contains(&own) || self.accounts.get(&user).is_some_and(|it| it.is_closing)
            {
                self.pass.report.left_behind("devices that were logged out at the service", 1);
                self.pass.unfinished.lock().devices.insert(own);
                continue;
            }
            let Some(account) = self.accounts.get_mut(&user).filter(|it| it.may_have_devices)
            else {
                continue;
            };
            let refreshes = refresh_tokens.remove(&own);
            let refreshes =
                refreshes.map(|it| AccountPart::LimitedRefreshTokens(device.clone(), it));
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
        for account in self.accounts.values_mut() {
            let sent = account.notes.keys().filter_map(|it| Some(it.strip_prefix(DEVICE)?.into()));
            let is_gone = |device: &OwnedDeviceId| !account.devices.contains_key(device);
            for gone in Vec::from_iter(sent.filter(is_gone)) {
                let [own, others @ ..] = names_of(gone.as_str());
                account.spoil(|name| others.contains(name));
                account.push(&own, AccountPart::NoDevice(gone));
                account.note(own, None);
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

/// Those of all a device's parts.
fn names_of(device: &str) -> [String; 3] {
    [DEVICE, keys::PRE_KEYS, stores::MAIL].map(|start| format!("{start}{device}"))
}
