//! The registry, which one partition owns, and the copy that every partition decides its commits by.

use std::{collections::BTreeSet, io, sync::Arc};

use halyard_model::{Epoch, Error, Hint, Result};
use halyard_partition::{
    Builder, Job, Rows, Table, TableNo, Txn,
    amending::{Later, Restoring, Say, are_same},
};
use halyard_protocol::bridges::{
    AddBridge, Bridge, BridgeNo, CopyRegistry, KeepSpareRegistry, NoteFormerBridges, REGISTRY,
    ReadRegistry, ReadSpareRegistry, Registration, Registry, RemoveBridge, SettleBridge,
    SpareRegistry, sign_of_version,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::aliases;

const ORIGINAL: Table<String, Registry> = Table::new(TableNo::BridgeRegistry).undoable();
/// Only the bridges that have a URL. Neither table has a row while there never was one.
const COPY: Table<(), (Edition, Arc<Registry>)> = Table::new(TableNo::BridgeRegistryCopy);
const EDITION: Table<(), Edition> = Table::new(TableNo::BridgeRegistryEdition);
const SPARES: Table<String, SpareRegistry> = Table::new(TableNo::SpareRegistries);

/// Partitions take a new edition one after another.
const EDITIONS_KEPT: usize = 4;

/// Names a registry. A new epoch may give out its versions again.
pub type Edition = (Epoch, u32);

#[derive(Clone, Serialize, Deserialize)]
struct AnnounceBridge(BridgeNo);

impl Job for AnnounceBridge {
    const NAME: &'static str = "AnnounceBridge";
}

/// Spares each commit compiling the patterns.
#[derive(Default)]
pub struct Copies(Mutex<Vec<(Edition, Arc<Registry>)>>);

impl Copies {
    /// `None` if no bridge is sent anything.
    pub fn of(&self, rows: &Rows) -> Option<(Edition, Arc<Registry>)> {
        let (edition, mut known) = (EDITION.get(rows, ())?, self.0.lock());
        let copy = known.iter().find(|it| it.0 == edition).cloned().or_else(|| {
            known.insert(0, COPY.get(rows, ())?);
            known.truncate(EDITIONS_KEPT);
            known.first().cloned()
        });
        copy.filter(|(_, registry)| !registry.bridges.is_empty())
    }
}

pub fn register(builder: &mut Builder) {
    builder
        .roster_sources
        .write()
        .push(|rows, roster| roster.extend((1..=read(rows).version).map(sign_of_version)));
    builder
        .slow_command(keep_spare)
        .query(|view, ReadSpareRegistry { keeper }| Ok(SPARES.get(view, keeper.as_str())))
        .slow_command(add)
        .slow_command(remove)
        .slow_command(settle)
        .slow_command(|txn, NoteFormerBridges| {
            let registry = read(txn);
            if !registry.has_forgotten() {
                write(txn, &Registry { version: registry.version + 1, ..registry });
            }
            Ok(())
        })
        .command(copy)
        .query(|view, ReadRegistry| Ok(Arc::new(read(view))))
        .job(|cluster, AnnounceBridge(number)| halyard_runner::announce(cluster, number));
}

fn read(rows: &Rows) -> Registry {
    ORIGINAL.get(rows, REGISTRY).unwrap_or_default()
}

fn write(txn: &mut Txn, registry: &Registry) {
    ORIGINAL.put(txn, REGISTRY, registry);
    txn.name_in_roster(sign_of_version(registry.version));
    txn.name_in_record(Hint::of(REGISTRY));
}

fn keep_spare(txn: &mut Txn, KeepSpareRegistry { keeper, spare }: KeepSpareRegistry) -> Result<()> {
    if SPARES.get(txn, keeper.as_str()).is_none_or(|held| held.1 != spare.1 || held.2 < spare.2) {
        SPARES.put(txn, keeper.as_str(), &spare);
    }
    Ok(())
}

fn number_of(registry: &Registry, id: &str) -> Option<BridgeNo> {
    registry.numbered().find(|(_, it)| it.id == id).map(|(number, _)| number)
}

fn add(txn: &mut Txn, AddBridge(new): AddBridge) -> Result<BridgeNo> {
    txn.in_order(&["bridge", &new.id])?;
    let registry = read(txn);
    registry.admit(&new)?;
    let number = number_of(&registry, &new.id).unwrap_or(BridgeNo(registry.version + 1));
    set(txn, registry, number, Some(new));
    Ok(number)
}

fn remove(txn: &mut Txn, RemoveBridge(id): RemoveBridge) -> Result<()> {
    txn.in_order(&["bridge", &id])?;
    let registry = read(txn);
    let unknown = || Error::not_found(format!("no bridge has the id {id:?}"));
    let number = number_of(&registry, &id).ok_or_else(unknown)?;
    set(txn, registry, number, None);
    Ok(())
}

/// A bridge on whose registration two histories disagree is removed. Returns the ids that either has.
pub fn amend(later: &Later) -> io::Result<BTreeSet<String>> {
    let both = [read(&later.restored()), read(later)];
    let ids = BTreeSet::from_iter(both.iter().flat_map(Registry::all).map(|it| it.id.clone()));
    for id in &ids {
        later.amend("bridges", REGISTRY, |txn| {
            let [ours, theirs] = both.each_ref().map(|all| all.all().find(|it| it.id == *id));
            // All bridges share a row, which every new epoch writes again.
            let say = later.say(|_| None, |rows| rows.last_in_order(REGISTRY, &["bridge", id]));
            let Some(say) = say.filter(|_| !are_same(&ours, &theirs)) else { return Ok(()) };
            if say == Say::Close {
                later.tell(format!(
                    "The bridge {id:?} is not registered, since two histories of the cluster \
                     disagree on it. `halyard admin bridges add` brings it back."
                ));
            }
            let (registry, new) = (read(txn), theirs.filter(|_| say == Say::Copy).cloned());
            if ours.is_some() || new.is_some() {
                let number = number_of(&registry, id).unwrap_or(BridgeNo(registry.version + 1));
                set(txn, registry, number, new);
            }
            Ok(())
        })?;
    }
    Ok(ids)
}

/// Has a restored partition decide its first commit by the registry that `owner` has been amended to.
/// The bridges with these `ids` also lose the logins that they got for users whom they now lack.
pub fn spread(
    owner: &Restoring,
    ids: &BTreeSet<String>,
    epoch: Epoch,
    to: &Restoring,
) -> io::Result<()> {
    let registry = Arc::new(read(&owner.rows()));
    if registry.version == 0 {
        return Ok(());
    }
    let has_user = |id: &str, user: &_| registry.all().any(|it| it.id == id && it.has_user(user));
    halyard_accounts::end_bridged_sessions(to, ids, has_user)?;
    to.amend(REGISTRY, |txn| keep_copy(txn, epoch, registry.clone()))?;
    for alias in halyard_accounts::all_aliases(&to.rows()) {
        to.amend(alias.as_str(), |txn| {
            aliases::review(txn, &registry, alias.clone());
            Ok(())
        })?;
    }
    Ok(())
}

fn set(
    txn: &mut Txn,
    mut registry: Registry,
    number: BridgeNo,
    registration: Option<Arc<Registration>>,
) {
    registry.version += 1;
    registry.bridges.retain(|it| it.number != number);
    registry.bridges.push(Bridge {
        number,
        registration,
        changed_in: registry.version,
        settled_in: None,
    });
    write(txn, &registry);
    txn.enqueue(&AnnounceBridge(number));
}

fn settle(txn: &mut Txn, SettleBridge { bridge, changed_in, epoch }: SettleBridge) -> Result<()> {
    txn.check_era()?;
    let mut registry = read(txn);
    let is_meant = |it: &&mut Bridge| (it.number, it.changed_in) == (bridge, changed_in);
    if let Some(meant) = registry.bridges.iter_mut().find(is_meant) {
        meant.settled_in = Some(epoch);
        registry.bridges.retain(|it| it.registration.is_some() || it.number != bridge);
        write(txn, &registry);
    }
    Ok(())
}

fn copy(txn: &mut Txn, CopyRegistry { epoch, registry, .. }: CopyRegistry) -> Result<()> {
    txn.check_era()?;
    keep_copy(txn, epoch, registry)
}

fn keep_copy(txn: &mut Txn, epoch: Epoch, mut registry: Arc<Registry>) -> Result<()> {
    let edition = (epoch, registry.version);
    if EDITION.get(txn, ()).is_none_or(|held| held.0 != epoch || held.1 < registry.version) {
        let has_url = |it: &Bridge| it.registration.as_ref().is_some_and(|it| it.url.is_some());
        Arc::make_mut(&mut registry).bridges.retain(has_url);
        COPY.put(txn, (), &(edition, registry));
        EDITION.put(txn, (), &edition);
    }
    Ok(())
}
