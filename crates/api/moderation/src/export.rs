//! Writes all of one user's data into a folder, as files with one JSON value on each line.

use std::{
    fs::{DirBuilder, File},
    io::{BufWriter, Write},
    os::unix::fs::DirBuilderExt,
    path::Path,
};

use anyhow::{Context, Result};
use futures::TryStreamExt;
use halyard_answer::render_event;
use halyard_cluster::Cluster;
use halyard_media::Media;
use halyard_model::{Error, Json, Position, object};
use halyard_protocol::{
    accounts::{
        BackupScope, ListDevices, ReadAccountData, ReadBackup, ReadBackupKeys, ReadProfileFields,
    },
    listing::Window,
    oversight::FindEventsOf,
    push::ListPushers,
    reports::{Filter, ListReports},
};
use ruma::UserId;
use serde::Serialize;

use crate::{account, files, read, rooms_of};

struct Export<'a> {
    cluster: &'a Cluster,
    user: &'a UserId,
    folder: &'a Path,
}

/// `folder` must not exist yet.
pub async fn write(cluster: &Cluster, media: &Media, user: &UserId, folder: &Path) -> Result<()> {
    let account = account(cluster, user).await?;
    let made = DirBuilder::new().mode(0o700).create(folder);
    made.with_context(|| format!("cannot create {}", folder.display()))?;
    let export = Export { cluster, user, folder };
    export.settings().await?;
    export.key_backup().await?;
    export.rooms().await?;
    export.files(media).await?;
    // Last, so that it tells a whole export from one that was cut short.
    export.add("account", [account])
}

impl Export<'_> {
    fn add(&self, name: &str, lines: impl IntoIterator<Item = impl Serialize>) -> Result<()> {
        self.add_json(name, lines.into_iter().map(|line| Json::of(&line)))
    }

    fn add_json(&self, name: &str, lines: impl IntoIterator<Item = Json>) -> Result<()> {
        let path = self.folder.join(name).with_extension("jsonl");
        let mut file = BufWriter::new(File::options().create(true).append(true).open(path)?);
        for line in lines {
            // Stored JSON is as its client wrote it, and can break a line only between tokens.
            writeln!(file, "{}", line.as_str().replace(['\n', '\r'], " "))?;
        }
        Ok(file.flush()?)
    }

    async fn settings(&self) -> Result<()> {
        let (cluster, user) = (self.cluster, || self.user.to_owned());
        self.add("devices", read(cluster, ListDevices { user: user() }).await?)?;
        let fields = read(cluster, ReadProfileFields { user: user() }).await?.into_iter();
        let fields = fields.map(|(name, value)| object! { "name": name, "value": value.to_raw() });
        self.add_json("profile_fields", fields)?;
        let addresses = halyard_account_api::addresses::of(cluster, self.user).await?;
        self.add("email_addresses", addresses.iter().map(|it| &it.address))?;
        let pushers = read(cluster, ListPushers { user: user() }).await?;
        self.add_json("pushers", pushers.into_iter().map(|it| it.settings))?;

        let all = ReadAccountData { user: user(), after: Position(0), room: None };
        let data = read(cluster, all).await?.into_iter().map(|it| it.value);
        let data = data.map(
            |it| object! { "room_id": it.room, "type": it.kind, "content": it.content.to_raw() },
        );
        self.add_json("account_data", data)?;

        let filter = Filter { reporter: user().into(), ..Filter::default() };
        let all = Window { from: 0, limit: usize::MAX, backwards: false };
        let (reports, _) = read(cluster, ListReports(filter, all)).await?;
        self.add("reports", reports.iter().filter(|it| it.report.reporter == self.user))
    }

    async fn key_backup(&self) -> Result<()> {
        let (cluster, user) = (self.cluster, || self.user.to_owned());
        let backup = match read(cluster, ReadBackup { user: user(), version: None }).await {
            Err(Error::Refused { status: 404, .. }) => return Ok(()),
            backup => backup?,
        };
        let head =
            object! { "algorithm": backup.algorithm, "auth_data": backup.auth_data.to_raw() };
        self.add_json("key_backup", [head])?;
        let (version, mut after) = (backup.version, None);
        loop {
            let next = ReadBackupKeys { user: user(), version, scope: BackupScope::All, after };
            let keys = read(cluster, next).await?;
            let Some(last) = keys.last() else { return Ok(()) };
            after = Some((last.room.clone(), last.session.clone()));
            let keys = keys.iter().map(
                |it| object! { "room_id": it.room, "session_id": it.session, "key": it.data.to_raw() },
            );
            self.add_json("key_backup", keys)?;
        }
    }

    async fn rooms(&self) -> Result<()> {
        for own in rooms_of(self.cluster, self.user).await? {
            let room = object! { "room_id": own.room, "membership": own.membership() };
            self.add_json("rooms", [room])?;
            let mut next = Some(None);
            while let Some(before) = next {
                let find = FindEventsOf { room: own.room.clone(), user: self.user.into(), before };
                let (events, reached) = read(self.cluster, find).await?;
                let own_words = events.into_iter().map(|it| it.without_prev_content());
                self.add("events", own_words.map(|it| render_event(&it, Some(&own.room), None)))?;
                next = reached.map(Some);
            }
        }
        Ok(())
    }

    async fn files(&self, media: &Media) -> Result<()> {
        let (uploads, folder) =
            (files::uploads(self.cluster, self.user).await?, self.folder.join("files"));
        self.add("files", uploads.iter().map(|it| &it.0))?;
        std::fs::create_dir(&folder)?;
        for (upload, mark) in uploads {
            if !mark.is_some_and(|mark| mark.hides())
                && let Some(mut pieces) = media.read(&upload.id).await?
            {
                let mut file = File::create(folder.join(&upload.id))?;
                while let Some(piece) = pieces.try_next().await? {
                    file.write_all(&piece)?;
                }
            }
        }
        Ok(())
    }
}
