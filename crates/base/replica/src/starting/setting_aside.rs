//! Keeps the rows of an outvoted replica for the operator, before it starts again as a new member.

use std::{
    convert::Infallible,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use tokio::time::{sleep, timeout};

use crate::{
    disk::{Disk, View, blocking},
    replica::Replica,
    storage::Storage,
    types::GroupId,
};

const FOLDER: &str = "outvoted";
const RETRY_INTERVAL: Duration = Duration::from_secs(600);
const ROOM_CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub async fn set_rows_aside(replica: &Replica) -> Infallible {
    let group = replica.group;
    loop {
        let room = replica.disk.spare_bytes();
        match replica.storage.save_for_operator(&replica.disk, group).await {
            Ok(path) => {
                tracing::warn!(
                    "this node's copy of {group} is being replaced by that of the others, which \
                     hold all its acknowledged commits. Its rows are in {}",
                    path.display()
                );
                replica.spent.cancel();
                return std::future::pending().await;
            }
            Err(error) => tracing::error!(%group, %error, "cannot set an outvoted copy aside"),
        }
        // Each attempt writes until the disk is full, so the next needs far more room.
        let freed = async {
            while replica.disk.spare_bytes() / 2 <= room {
                sleep(ROOM_CHECK_INTERVAL).await;
            }
        };
        drop(timeout(RETRY_INTERVAL, freed).await);
    }
}

impl Storage {
    pub async fn save_for_operator(&self, disk: &Disk, group: GroupId) -> io::Result<PathBuf> {
        let (disk, rows) = (disk.clone(), self.rows.view());
        let name = format!("{group}-{:016x}.rows", rand::random::<u64>());
        blocking(move || save(&disk, &rows, &name)).await
    }
}

fn save(disk: &Disk, rows: &View, name: &str) -> io::Result<PathBuf> {
    let folder = disk.dir().join(FOLDER);
    fs::create_dir_all(&folder)?;
    let path = folder.join(name);
    export(disk, rows, &path).inspect_err(|_| drop(fs::remove_file(&path)))?;
    [&*folder, disk.dir()].into_iter().try_for_each(|dir| File::open(dir)?.sync_all())?;
    Ok(path)
}

fn export(disk: &Disk, rows: &View, path: &Path) -> io::Result<()> {
    let mut file = File::create(path)?;
    for chunk in rows.export() {
        if disk.is_full() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        file.write_all(&chunk?)?;
    }
    file.sync_all()
}
