//! The registry, which one partition owns, and the copy that every partition decides its commits by.

use std::{io, sync::Arc};

use halyard_model::{AccountChange, Epoch, Error, Format, Hint, Result};
use halyard_partition::{Builder, Job, Rows, Table, TableNo, Txn, amending::Later};
use halyard_protocol::bridges::{
    AddBridge, Bridge, BridgeNo, CopyRegistry, KeepSpareRegistry, NoteFormerBridges, REGISTRY,
    ReadRegistry, ReadSpareRegistry, Registration, Registry, RemoveBridge, SettleBridge,
    SpareRegistry, sign_of_version,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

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
    if txn.format() >= Format(6) {
        txn.name_in_roster(sign_of_version(registry.version));
        txn.name_in_record(Hint::of(REGISTRY));
    } else {
        let owner = REGISTRY.try_into().expect("it is spelt as an account");
        txn.publish_account(owner, AccountChange::SessionEnded("".into()));
    }
}

fn keep_spare(txn: &mut Txn, KeepSpareRegistry { keeper, spare }: KeepSpareRegistry) -> Result<()> {
    if txn.format() < Format(6) {
        return Err(Error::unavailable("the upgrade is being finalized"));
    }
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

fn reach(bridge: &Registration) -> impl PartialEq {
    let patterns = [&bridge.users, &bridge.aliases, &bridge.rooms]
        .map(|all| Vec::from_iter(all.0.iter().map(|it| String::from(it.regex.clone()))));
    (bridge.sender.clone(), patterns)
}

/// A restore brings back no bridge's token that has ended, and no namespace that it has lost.
pub fn amend(later: &Later) -> io::Result<()> {
    later.amend("lists of bridges", REGISTRY, |txn| {
        let base: &Rows = if later.is_doubtful() { later.original() } else { txn };
        let before = read(base);
        let Some(Some(new)) = later.change(base, |rows| ORIGINAL.stamped(rows, REGISTRY)) else {
            return Ok(());
        };
        for (number, old) in read(txn).numbered() {
            if before.all().all(|it| it.as_token_hash != old.as_token_hash) {
                continue;
            }
            // One that the later history never had goes too, since nothing tells it from a removed one.
            let new = new.all().find(|it| it.id == old.id).cloned();
            let is_redrawn = |it| !later.is_doubtful() && reach(it) != reach(old);
            if new
                .as_deref()
                .is_none_or(|it| it.as_token_hash != old.as_token_hash || is_redrawn(it))
            {
                set(txn, read(txn), number, new.filter(|_| !later.is_doubtful()));
            }
        }
        Ok(())
    })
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

fn copy(txn: &mut Txn, CopyRegistry { epoch, mut registry, .. }: CopyRegistry) -> Result<()> {
    txn.check_era()?;
    let edition = (epoch, registry.version);
    if EDITION.get(txn, ()).is_none_or(|held| held.0 != epoch || held.1 < registry.version) {
        let has_url = |it: &Bridge| it.registration.as_ref().is_some_and(|it| it.url.is_some());
        Arc::make_mut(&mut registry).bridges.retain(has_url);
        COPY.put(txn, (), &(edition, registry));
        EDITION.put(txn, (), &edition);
    }
    Ok(())
}
