//! Where a cluster runs. Two cannot run at one site, so what starts at the server's has replaced it.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use halyard_model::ClusterMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Site {
    /// The addresses of the log's nodes.
    pub log: Vec<String>,
    /// Release 0.4.0 noted none.
    pub seat: Option<Seat>,
}

/// Where one node is, since every machine has the addresses of loopback.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seat {
    machine: String,
    node: String,
    folder: PathBuf,
}

impl Seat {
    pub fn here(node: &str, data_dir: &Path) -> Self {
        let names = ["/etc/machine-id", "/etc/hostname"].map(|it| fs::read(it).unwrap_or_default());
        let folder = data_dir.canonicalize().unwrap_or_else(|_| data_dir.into());
        Self { machine: format!("{:016x}", xxh3_64(&names.concat())), node: node.into(), folder }
    }
}

impl Site {
    pub fn of(map: &ClusterMap, seat: Option<Seat>) -> Self {
        let nodes = map.log.replicas.iter().filter_map(|name| map.nodes.get(name));
        Self { log: nodes.map(|node| node.address.clone()).collect(), seat }
    }

    /// Whether it has the addresses of a majority of the `old` log.
    pub fn replaces(&self, old: &Self) -> bool {
        // With no seat to compare, loopback says nothing of where the old one ran.
        let is_elsewhere = self.seat.as_ref().zip(old.seat.as_ref()).is_none_or(|(new, old)| {
            new.machine != old.machine || (new.node == old.node && new.folder != old.folder)
        });
        let is_taken = |it: &&String| self.log.contains(it) && !(is_elsewhere && is_loopback(it));
        2 * old.log.iter().filter(is_taken).count() > old.log.len()
    }
}

fn is_loopback(address: &str) -> bool {
    address.starts_with("localhost:")
        || address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn site(log: &str, machine: &str, folder: &str) -> Site {
        let seat = Seat { machine: machine.into(), node: "node".into(), folder: folder.into() };
        Site { log: log.split(' ').map(String::from).collect(), seat: Some(seat) }
    }

    #[test]
    fn a_site_replaces_one_that_could_not_run_beside_it() {
        let three = site("a:1 b:1 c:1", "m", "/data");
        assert!(site("a:1 b:1 x:1", "new", "/new").replaces(&three));
        assert!(!site("a:1", "m", "/data").replaces(&three));

        let alone = site("127.0.0.1:1", "m", "/data");
        assert!(site("127.0.0.1:1 127.0.0.1:2 127.0.0.1:3", "m", "/data").replaces(&alone));
        assert!(!site("127.0.0.1:1", "other", "/data").replaces(&alone));
        assert!(!site("127.0.0.1:1", "m", "/trial").replaces(&alone));

        assert!(three.replaces(&Site { seat: None, ..three.clone() }));
        assert!(!alone.replaces(&Site { seat: None, ..alone.clone() }));
    }
}
