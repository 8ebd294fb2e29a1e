//! Uploaded files, under the ids that they had. Thumbnails are made again when they are asked for.

use std::{collections::HashSet, sync::Arc};

use anyhow::{Context, Result, ensure};
use halyard_protocol::files::{FileKey, Mark, MarkFile, Marking, NoteUpload, Upload};
use ruma::ServerName;

use crate::{
    Pass,
    database::Parameter,
    entries::{self, Entry},
};

/// Starts the name of a file's owner.
const PREFIX: &str = "file/";
const COPIED: &str = "copied";
/// Each is in memory whole.
const AT_ONCE: usize = 8;
/// Not those of link previews, nor ids for which nothing was uploaded.
pub const KEPT: &str = "quarantined_by IS NULL AND url_cache IS NULL AND media_length IS NOT NULL";

type File = (String, u64, Option<String>, Option<String>, Option<String>, Option<u64>);

pub async fn copy(pass: &Arc<Pass>) -> Result<()> {
    let all = format!("SELECT count(*) FROM local_media_repository WHERE {KEPT}");
    pass.report.advance("files", 0, pass.database.number(&all, &[]).await? as usize);
    let sql = format!(
        "SELECT media_id, media_length, media_type, upload_name, user_id, created_ts
        FROM local_media_repository
        WHERE media_id > $1 AND {KEPT} ORDER BY media_id LIMIT 500"
    );
    let (mut gone, mut after) =
        (HashSet::<_>::from_iter(pass.target.moved(PREFIX).await?), String::new());
    loop {
        let files: Vec<File> = pass.database.rows(&sql, &[Parameter::Text(after)]).await?;
        let Some(last) = files.last() else { break };
        after = last.0.clone();
        let owners = Vec::from_iter(files.iter().map(|file| format!("{PREFIX}{}", file.0)));
        owners.iter().for_each(|owner| _ = gone.remove(owner));
        let (count, notes) = (files.len(), pass.target.notes(owners).await?);
        let new = files.into_iter().zip(notes).filter(|(_, notes)| notes.is_empty());
        pass.for_each(AT_ONCE, Vec::from_iter(new.map(|(file, _)| file)), copy_one).await?;
        pass.report.advance("files", count, 0);
    }
    pass.for_each(AT_ONCE, gone.clone(), take_back).await?;
    if pass.is_last { copy_marks(pass, gone).await } else { Ok(()) }
}

async fn copy_one(pass: Arc<Pass>, (id, length, kind, name, user, ts): File) -> Result<()> {
    let bytes = read(&pass, &id, length).await;
    let Some(bytes) = pass.report.sound(format!("the file {id}"), bytes) else { return Ok(()) };
    // From now on it is listed, so that it can be taken back even if this pass is cut short.
    let mut steps = pass.target.steps_for(format!("{PREFIX}{id}"));
    steps.note(COPIED, None).await?;
    if let Some(media) = pass.target.media {
        let stored = media.move_in(&id, kind.as_deref(), name.as_deref(), bytes).await;
        let upload = Upload {
            ts: ts.unwrap_or(0),
            ..stored.with_context(|| format!("cannot store the file {id}"))?
        };
        if let Some(user) = user.and_then(|it| it.try_into().ok()) {
            pass.target.write(NoteUpload { user, upload }).await?;
        }
    }
    pass.report.brought("files", 1);
    steps.note(COPIED, Some(1)).await
}

async fn read(pass: &Pass, id: &str, length: u64) -> Result<Vec<u8>> {
    let is_plain = id.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    ensure!(is_plain && id.len() > 4, "its id is not valid");
    let path =
        pass.settings.media_folder.join(["local_content", &id[..2], &id[2..4], &id[4..]].join("/"));
    let bytes =
        tokio::fs::read(&path).await.with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(
        bytes.len() as u64 == length,
        "{} has {} bytes, not {length}",
        path.display(),
        bytes.len()
    );
    Ok(bytes)
}

/// For one that Synapse has deleted or quarantined since an earlier pass.
async fn take_back(pass: Arc<Pass>, owner: String) -> Result<()> {
    if let Some((media, cluster)) = pass.target.media.zip(pass.target.cluster.as_ref()) {
        // Before the note goes, so that a pass after a take-over still finds the file.
        cluster.acting().await?.require_server()?;
        pass.target.steps_for(&owner).note(COPIED, None).await?;
        media.delete(cluster, &owner[PREFIX.len()..]).await?;
    }
    Ok(())
}

/// A quarantined file of ours stays behind. One that is `gone` is still in its user's list of uploads.
async fn copy_marks(pass: &Arc<Pass>, gone: HashSet<String>) -> Result<()> {
    let sql = "SELECT media_id, media_origin, quarantined_by FROM remote_media_cache
            WHERE quarantined_by IS NOT NULL
        UNION ALL SELECT media_id, NULL, NULL FROM local_media_repository WHERE safe_from_quarantine";
    let rows: Vec<(String, Option<String>, Option<String>)> = pass.database.rows(sql, &[]).await?;
    let ours = &pass.settings.server_name;
    let marks = rows.into_iter().filter_map(|(id, origin, by)| {
        let Some(origin) = origin else { return Some((FileKey::new(ours, &id), Mark::Protected)) };
        // Otherwise nobody can ask for it here.
        let file = FileKey::new(&ServerName::parse(origin).ok()?, &id);
        Some((file, Mark::Quarantined(by.and_then(|it| it.try_into().ok()))))
    });
    let mut marks = Vec::from_iter(marks);
    pass.report.brought("quarantines and protections of files", marks.len());
    marks.extend(gone.iter().map(|it| (FileKey::new(ours, &it[PREFIX.len()..]), Mark::Deleted)));
    let marks = marks.into_iter().map(|(file, mark)| {
        (Entry::Mark(file.clone()), MarkFile { file, marking: Marking::Set(mark) })
    });
    entries::write(pass, marks.collect()).await
}
