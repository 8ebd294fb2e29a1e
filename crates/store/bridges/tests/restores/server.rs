//! One partition with accounts, bridges and rooms, what can be done to its access, and what then works.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halyard_model::{Json, Life, Membership, Session};
use halyard_partition::{Builder, testing::MemoryPartition};
use halyard_protocol::{
    Command,
    accounts::*,
    backing::{EndBacking, RemoveLink},
    bridges::*,
    email::{AddAddress, Address, ListAddresses, ListedAddress, Listing, RemoveAddress},
    server_policy::{ChangePolicy, ReadPolicy},
    sign_on::{
        CreateAccountFor, EndBridgedSessions, ExternalId, GotBy, Lineage, Link, ReadLink, Refresh,
        Renew,
    },
};
use rand::prelude::*;
use ruma::{OwnedUserId, server_name};

use crate::{
    rooms::{self, Departure, ROOMS, Seat},
    traces::{self, Kind, Trace},
};

pub const USERS: [&str; 3] = ["ann", "bob", "cy"];
const NAMES: [&str; 2] = ["one", "two"];
/// Begins the id of a dehydrated device.
const DRY: &str = "dry ";
const ALGORITHM: &str = "signed_curve25519";

/// Something that lets somebody in. A number is the time at which it was made.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Right {
    Password(&'static str, u64),
    /// The last is the bridge that got it.
    Token(&'static str, u64, Option<&'static str>),
    Admin(&'static str),
    Unlocked(&'static str),
    Unsuspended(&'static str),
    /// An email address, by which a password can be reset.
    Address(&'static str, u64),
    Link(&'static str, &'static str),
    /// The nth use of a registration token.
    Use(u64, u32),
    Bridge(&'static str, u64),
    Server(&'static str),
    /// A device that others encrypt for.
    Dehydrated(&'static str, u64),
}

#[derive(Clone, Copy, Debug)]
pub enum Deed {
    Register,
    RegisterByProvider,
    Refresh,
    SetSuspended(bool),
    SetAddress(bool),
    Add(Kind),
    LogIn,
    LogInAgain,
    LogOut,
    LogOutAll,
    SetPassword,
    Rename,
    Unlink,
    Deactivate,
    SetAdmin(bool),
    SetLocked(bool),
    SetLink(bool),
    MakeToken,
    SpendToken,
    LimitToken,
    DeleteToken,
    AddBridge,
    LogInByBridge,
    RemoveBridge,
    Deny(bool),
    AllowOnly,
    Finalize,
    Dehydrate,
    DeleteDehydrated,
    Become(Membership),
}

#[rustfmt::skip]
pub const DEEDS: [Deed; 53] = {
    use {Deed::*, Membership::*};
    [
        Register, Register, Register, LogIn, LogIn, LogIn, LogInAgain, LogOut, LogOutAll, SetPassword,
        Rename, Unlink, Deactivate, SetAdmin(true), SetAdmin(false), SetLocked(true), SetLocked(false),
        SetLink(true), SetLink(false), MakeToken, SpendToken, LimitToken, DeleteToken, AddBridge,
        LogInByBridge, RemoveBridge, Deny(true), Deny(false), AllowOnly, Finalize, Finalize, Finalize,
        Dehydrate, Dehydrate, DeleteDehydrated, Become(Join), Become(Join), Become(Join),
        Become(Invite), Become(Knock), Become(Leave), Become(Ban), RegisterByProvider, Refresh,
        SetSuspended(true), SetSuspended(false), SetAddress(true), SetAddress(true), SetAddress(false),
        Add(Kind::Upload), Add(Kind::Filter), Add(Kind::Takedown), Add(Kind::Ticket),
    ]
};

/// What all histories share.
#[derive(Default)]
pub struct World {
    pub now: u64,
    /// All that ever worked.
    pub rights: BTreeSet<Right>,
    /// The devices that somebody has logged out, in whichever history.
    pub logged_out: BTreeSet<String>,
    devices: BTreeSet<String>,
    pub traces: BTreeSet<Trace>,
}

pub struct Server {
    pub rows: RefCell<MemoryPartition>,
    /// The time of each commit.
    pub commits: Vec<u64>,
    /// When each right was last granted or ended on purpose, and whether it was granted.
    pub fates: BTreeMap<Right, (u64, bool)>,
    pub departures: BTreeSet<Departure>,
}

fn register(builder: &mut Builder) {
    halyard_accounts::register(builder, server_name!("hs.test"));
    halyard_bridge_queues::register(builder);
    halyard_history::register(builder, server_name!("hs.test"));
}

pub fn id_of(name: &str) -> OwnedUserId {
    format!("@{name}:hs.test").try_into().unwrap()
}

pub fn token_hash(made: u64, bridge: Option<&str>) -> [u8; 32] {
    let last = bridge.map_or(made, |id| Life::of_bridge(id).0);
    [made, made, made, last].map(u64::to_le_bytes).concat().try_into().unwrap()
}

/// Its namespaces hold every user, and one room that no other registration has.
fn bridge(id: &str, made: u64) -> Arc<Registration> {
    let holding = |text: String| {
        Namespaces(vec![Namespace { regex: text.try_into().unwrap(), exclusive: false }])
    };
    Arc::new(Registration {
        id: id.into(),
        url: Some("http://bridge.test".into()),
        as_token_hash: token_hash(0, Some(id)),
        hs_token: made.to_string(),
        sender: id_of(id),
        users: holding("@".into()),
        aliases: Namespaces::default(),
        rooms: holding(format!("!{made}:")),
        protocols: Vec::new(),
        is_rate_limited: false,
        wants_ephemeral: false,
        wants_keys: false,
    })
}

impl Clone for Server {
    fn clone(&self) -> Self {
        let rows = self.rows.borrow().copy(register).into();
        let (fates, departures) = (self.fates.clone(), self.departures.clone());
        Self { rows, commits: self.commits.clone(), fates, departures }
    }
}

impl Server {
    pub fn new() -> Self {
        let rows = MemoryPartition::new(register).into();
        Self { rows, commits: vec![], fates: [].into(), departures: [].into() }
    }

    fn write<C: Command>(&self, now: u64, command: C) -> bool {
        self.rows.borrow_mut().write_as_of(now, command).is_ok()
    }

    fn read<Q: halyard_protocol::Query>(&self, query: Q) -> Q::Reply {
        self.rows.borrow().read(query).unwrap()
    }

    pub fn password(&self, user: &str) -> Option<String> {
        self.read(ReadCredentials { user: id_of(user) })?.password_hash
    }

    fn account(&self, user: &str) -> Option<Account> {
        self.read(LoadAccounts { users: vec![id_of(user)] }).remove(0)
    }

    fn sessions(&self, user: &str) -> Vec<Session> {
        self.account(user).into_iter().flat_map(|it| it.devices).map(|it| it.session).collect()
    }

    /// Those that somebody has logged in.
    pub fn devices(&self) -> BTreeSet<String> {
        let all = USERS.iter().flat_map(|it| self.sessions(it)).map(|it| it.device.into());
        all.filter(|it: &String| !it.starts_with(DRY)).collect()
    }

    /// When each was made.
    fn dehydrated(&self, user: &str) -> Vec<u64> {
        let made = |it: Session| it.device.as_str().strip_prefix(DRY)?.parse().ok();
        // A login that names one makes it an ordinary device.
        let all = self.sessions(user).into_iter().filter(|it| !Session::has_token(&it.token_hash));
        all.filter_map(made).collect()
    }

    /// Whether each user has one dehydrated device at most, which others can encrypt for and they can read.
    pub fn are_dehydrated_devices_usable(&self) -> bool {
        USERS.into_iter().all(|name| {
            let served = self.read(ReadDehydrated { user: id_of(name) }).map(|it| it.0);
            let all = Vec::from_iter(self.dehydrated(name).iter().map(|it| format!("{DRY}{it}")));
            let algorithms = served.iter().map(|it| (it.clone(), ALGORITHM.into())).collect();
            let claim = ClaimKeys { user: id_of(name), algorithms };
            let keys = self.rows.borrow().copy(register).write(claim).unwrap();
            keys.into_iter().map(|it| it.0.to_string()).eq(all)
        })
    }

    pub fn membership(&self, seat: Seat) -> Option<Membership> {
        rooms::membership(&self.rows.borrow(), seat)
    }

    /// Does what a restore has left to the rooms' jobs.
    pub fn start(&mut self, world: &mut World) {
        world.now += 1;
        for seat in rooms::finish_restore(self.rows.get_mut()) {
            self.move_to(world.now, seat, Membership::Leave);
        }
        self.date_commits(world.now);
    }

    pub fn move_to(&mut self, now: u64, seat: Seat, to: Membership) {
        if rooms::move_to(self.rows.get_mut(), now, seat, to) {
            self.departures.insert((seat, now));
        }
    }

    pub fn date_commits(&mut self, now: u64) {
        let commits = self.rows.borrow().position().0 / 10;
        self.commits.resize(commits as usize, now);
    }

    pub fn working(&self) -> BTreeSet<Right> {
        let mut all = BTreeSet::new();
        for name in USERS {
            let Some(account) = self.account(name) else { continue };
            all.extend(
                self.password(name).and_then(|it| Some(Right::Password(name, it.parse().ok()?))),
            );
            for hash in
                self.sessions(name).into_iter().map(|it| it.token_hash).filter(Session::is_open)
            {
                let by =
                    NAMES.into_iter().find(|it| Session::was_got_by(&hash, Life::of_bridge(it)));
                all.insert(Right::Token(
                    name,
                    u64::from_le_bytes(*hash.first_chunk().unwrap()),
                    by,
                ));
            }
            all.extend(self.dehydrated(name).into_iter().map(|it| Right::Dehydrated(name, it)));
            let facts = self.read(DescribeAccounts(vec![id_of(name)])).remove(0).unwrap();
            all.extend(facts.is_admin.then_some(Right::Admin(name)));
            all.extend(
                (!account.is_locked && !facts.is_deactivated()).then_some(Right::Unlocked(name)),
            );
            let is_free = !account.is_suspended && !facts.is_deactivated();
            all.extend(is_free.then_some(Right::Unsuspended(name)));
            let addresses = self.read(ListAddresses { user: id_of(name) });
            all.extend(addresses.iter().map(|it| Right::Address(name, it.listing.0)));
        }
        for token in self.read(ListRegistrationTokens) {
            let left = token.completed..token.uses_allowed.unwrap();
            all.extend(left.map(|nth| Right::Use(token.token.parse().unwrap(), nth)));
        }
        let (registry, policy) = (self.read(ReadRegistry), self.read(ReadPolicy));
        for name in NAMES {
            let linked = self.read(ReadLink { id: ExternalId::new("idp", name) });
            let user = USERS.into_iter().find(|it| Some(id_of(it)) == linked);
            all.extend(user.map(|user| Right::Link(name, user)));
            let bridge = registry.all().find(|it| it.id == name);
            all.extend(bridge.map(|it| Right::Bridge(name, it.hs_token.parse().unwrap())));
            all.extend(policy.admit(name.try_into().unwrap()).ok().map(|()| Right::Server(name)));
        }
        all
    }

    /// The registrations by which the partition decides what bridges are sent.
    pub fn followed(&self, world: &World) -> BTreeSet<Right> {
        let numbers = 1..=self.read(ReadRegistry).version;
        let is_followed = |right: &&Right| {
            let Right::Bridge(_, made) = right else { return false };
            let rooms = vec![format!("!{made}:hs.test").try_into().unwrap()];
            let query = |it| ReadFollowed { bridge: BridgeNo(it), rooms: Vec::clone(&rooms) };
            numbers.clone().any(|it| self.read(query(it))[0])
        };
        world.rights.iter().filter(is_followed).cloned().collect()
    }

    /// Does nothing if the server refuses it.
    pub fn perform(&mut self, world: &mut World, deed: Deed, who: &'static str, rng: &mut StdRng) {
        world.now += 1;
        let before = self.working();
        let also_ends = self.send(world, deed, who, rng).unwrap_or_default();
        let after = self.working();
        let ended = before.difference(&after).chain(&also_ends).filter(|it| !after.contains(it));
        self.fates.extend(ended.map(|it| (it.clone(), (world.now, false))));
        self.fates.extend(after.difference(&before).map(|it| (it.clone(), (world.now, true))));
        world.rights.extend(after);
        world.devices.extend(self.devices());
        self.date_commits(world.now);
    }

    /// Returns what the deed is meant to end even if this history has never had it.
    fn send(
        &mut self,
        world: &mut World,
        deed: Deed,
        who: &'static str,
        rng: &mut StdRng,
    ) -> Option<Vec<Right>> {
        let (now, user, name) = (world.now, id_of(who), *NAMES.choose(rng)?);
        let login = |device: String, by| Login {
            session: Session { device: device.into(), token_hash: token_hash(now, by) },
            display_name: None,
            ts: now,
            life: Life::default(),
        };
        let (new_device, device) =
            (format!("{who} {now}"), self.sessions(who).choose(rng).cloned());
        let token_hash = self.read(ListRegistrationTokens).choose(rng).map(|it| it.token.clone());
        let (id, server) = (ExternalId::new("idp", name), vec![name.parse().unwrap()]);
        let is_done = match deed {
            Deed::Register => {
                let password_hash = Some(now.to_string());
                self.write(now, CreateForOwner(CreateAccount { user, password_hash, login: None }))
            }
            Deed::RegisterByProvider => {
                self.write(now, CreateAccountFor { user, id, display_name: None })
            }
            Deed::Refresh => {
                let Session { device, token_hash } = device?;
                let lineage = Lineage { generation: 2 * now, id: now, parent: 0 };
                let refresh = Refresh { user: user.clone(), device, token_hash, lineage };
                self.write(now, Renew { user, key: now.into(), ts: now, lifetime_ms: 1, refresh })
            }
            Deed::SetSuspended(is_suspended) => {
                self.write(now, SetSuspended { user, is_suspended })
            }
            Deed::SetAddress(is_listed) => {
                let address = Address::parse(&format!("{name}@{who}.test")).unwrap();
                let (id, listing) = (address.id(), Listing(now));
                let listed = ListedAddress { address, listing, added_ts: now, validated_ts: now };
                match is_listed {
                    true => self.write(now, AddAddress { user, checked: None, listed }),
                    false => self.write(now, RemoveAddress { user, id }),
                }
            }
            Deed::Add(kind) => world.traces.insert(traces::leave(self, now, kind, who)?),
            Deed::LogIn | Deed::LogInAgain => {
                let device =
                    if matches!(deed, Deed::LogIn) { new_device } else { device?.device.into() };
                let checked = CheckedPassword(self.password(who)?);
                self.write(now, StartSession { user, checked, login: login(device, None) })
            }
            Deed::LogOut => {
                let device = device?.device;
                world.logged_out.insert(device.to_string());
                self.write(
                    now,
                    DeleteDevices { user, checked: None, devices: Devices::These(vec![device]) },
                )
            }
            Deed::LogOutAll => {
                self.account(who)?;
                self.write(now, DeleteDevices { user, checked: None, devices: Devices::All })
            }
            Deed::SetPassword => {
                let (password_hash, log_out) = (now.to_string(), Devices::These(Vec::new()));
                self.write(now, SetPassword { user, checked: None, password_hash, log_out })
            }
            Deed::Rename => self.write(
                now,
                SetProfile { user, field: ProfileField::DisplayName(Some(new_device)) },
            ),
            Deed::Unlink => self.account(who).is_some() && self.write(now, EndBacking { user }),
            Deed::Deactivate => {
                rng.random_bool(0.2)
                    && self.write(now, DeactivateAsOperator { user, erases: rng.random() })
            }
            Deed::SetAdmin(is_admin) => self.write(now, SetAdmin { user, is_admin }),
            Deed::SetLocked(is_locked) => self.write(now, SetLocked { user, is_locked }),
            Deed::SetLink(true) => self.write(now, Link { id, user, replaces: true }),
            Deed::SetLink(false) => self.write(now, RemoveLink { id, user }),
            Deed::MakeToken => {
                let (token_hash, uses_allowed) = (now.to_string(), Some(3));
                let token = RegistrationToken {
                    token: token_hash.clone(),
                    uses_allowed,
                    completed: 0,
                    expiry_time: None,
                };
                self.write(now, CreateRegistrationToken { token_hash, token, replaces: false })
            }
            Deed::SpendToken => {
                let user = id_of(&now.to_string());
                self.write(now, SpendRegistrationToken { token_hash: token_hash?, user, now_ts: 0 })
            }
            Deed::LimitToken => {
                let uses_allowed = Some(Some(rng.random_range(0..4)));
                self.write(
                    now,
                    LimitRegistrationToken {
                        token_hash: token_hash?,
                        uses_allowed,
                        expiry_time: None,
                    },
                )
            }
            Deed::DeleteToken => {
                self.write(now, DeleteRegistrationToken { token_hash: token_hash? })
            }
            Deed::AddBridge => self.write(now, AddBridge(bridge(name, now))),
            Deed::LogInByBridge => {
                self.read(ReadRegistry).all().any(|it| it.id == name)
                    && self.write(
                        now,
                        StartSessionForBridge { user, login: login(new_device, Some(name)) },
                    )
            }
            Deed::RemoveBridge => {
                let bridge = || GotBy::Bridge(Life::of_bridge(name));
                let end = |user| EndBridgedSessions { user: id_of(user), bridge: bridge() };
                self.write(now, RemoveBridge(name.into()))
                    && USERS.iter().all(|it| self.write(now, end(it)))
            }
            Deed::Deny(true) => self.write(now, ChangePolicy::Deny(server)),
            Deed::Deny(false) => self.write(now, ChangePolicy::Undeny(server)),
            Deed::AllowOnly => {
                self.write(now, ChangePolicy::AllowOnly(server[..rng.random_range(0..2)].into()))
            }
            Deed::Finalize => {
                self.rows.borrow_mut().finalize();
                true
            }
            Deed::Dehydrate => {
                let mut login = login(format!("{DRY}{now}"), None);
                login.session = Session::without_token(login.session.device, now.into());
                let (device, data) = (login.session.device.clone(), Json::empty_object());
                let key =
                    PreKey { algorithm: ALGORITHM.into(), name: "a".into(), key: data.clone() };
                let (one_time, fallback) = (vec![key.clone()], vec![key]);
                let keys = UploadKeys { user, device, device_keys: None, one_time, fallback };
                self.write(now, Dehydrate { login, data, keys, by: Default::default() })
            }
            Deed::DeleteDehydrated => {
                self.account(who).is_some() && self.write(now, DeleteDehydrated { user })
            }
            Deed::Become(membership) => {
                self.move_to(now, (who, ROOMS.choose(rng)?), membership);
                true
            }
        };
        is_done.then_some(())?;
        if matches!(deed, Deed::LogOutAll | Deed::Deactivate) {
            world.logged_out.extend(world.devices.iter().filter(|it| it.starts_with(who)).cloned());
        }
        let is_meant = |right: &&Right| match (deed, right) {
            (Deed::LogOutAll | Deed::Unlink | Deed::Deactivate, Right::Token(of, ..))
            | (Deed::SetPassword | Deed::Deactivate, Right::Password(of, _))
            | (Deed::LogOutAll | Deed::Deactivate, Right::Dehydrated(of, _))
            | (Deed::Deactivate, Right::Address(of, _))
            | (Deed::SetAdmin(false), Right::Admin(of)) => *of == who,
            (Deed::AddBridge | Deed::RemoveBridge, Right::Bridge(of, _))
            | (Deed::RemoveBridge, Right::Token(_, _, Some(of))) => *of == name,
            _ => false,
        };
        Some(world.rights.iter().filter(is_meant).cloned().collect())
    }
}
