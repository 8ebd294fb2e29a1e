//! What a cluster remembers of its standing, and the file in which each log node keeps that.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use halyard_replica::Generation;
use serde::{Deserialize, Serialize};

use super::Site;
use crate::Kept;

const FILE: &str = "standing";

/// Of two, the greater counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Record {
    /// Grows with each change by the log's leader. A node that doubts its own folder leaves it as it
    /// is, so any node on an original outranks the copies.
    pub serial: u64,
    pub standing: Standing,
    pub mandate: Mandate,
    /// Those that the cluster has written to, by their folder or bucket.
    pub archives: BTreeMap<String, Known>,
    /// Of the last restore.
    pub kept: Option<Kept>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// It was restored or copied to another site than the server's.
    Rehearsal,
    /// The archive has shown that another cluster is the server.
    Displaced,
    /// It is the server, unless the archive shows that the original still runs.
    Heir,
    #[default]
    Server,
}

/// Counts the times that an operator has named the server. The cluster with the higher one is it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Mandate {
    /// Whichever the archive's claim has.
    #[default]
    Inherited,
    /// One more than that.
    New,
    Number(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Known {
    /// From the archive's label.
    pub id: u64,
    /// Differs in a copy of the archive.
    pub print: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Saved {
    pub site: Site,
    pub record: Record,
    /// The addresses of the cluster from which a rehearsal was copied.
    #[serde(default)]
    pub shunned: BTreeSet<String>,
}

impl Saved {
    /// One that is damaged counts as absent, so the other nodes' counts.
    pub fn read(data_dir: &Path) -> io::Result<Option<Self>> {
        match fs::read(data_dir.join(FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            text => Ok(serde_json::from_slice(&text?).ok()),
        }
    }

    pub fn write(&self, data_dir: &Path) -> io::Result<()> {
        let draft = data_dir.join(FILE).with_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(&serde_json::to_vec(self)?)?;
        file.sync_all()?;
        fs::rename(draft, data_dir.join(FILE))?;
        File::open(data_dir)?.sync_all()
    }

    /// For a node that starts at `site`. A folder that is no copy may have moved with its disk, or be
    /// a snapshot of one that still runs.
    pub fn record_at(self, site: &Site, is_copy: bool) -> Record {
        let at_most = match (is_copy, site.replaces(&self.site)) {
            (false, true) => return self.record,
            (true, false) => Standing::Rehearsal,
            (true, true) | (false, false) => Standing::Heir,
        };
        let mandate = if is_copy { Mandate::Inherited } else { self.record.mandate };
        Record { standing: self.record.standing.min(at_most), mandate, ..self.record }
    }
}

/// Gives a restored folder its standing. That of a server comes from the operator.
pub fn note_restore(
    data_dir: &Path,
    site: Site,
    standing: Standing,
    replaced: Generation,
    kept: Option<Kept>,
) -> io::Result<()> {
    // If the nodes were told different things, it is a rehearsal.
    let serial = replaced.next().first_term() + u64::from(standing == Standing::Rehearsal);
    let mandate = if standing == Standing::Server { Mandate::New } else { Mandate::Inherited };
    let record = Record { serial, standing, mandate, kept, ..Record::default() };
    Saved { site, record, shunned: BTreeSet::new() }.write(data_dir)
}
