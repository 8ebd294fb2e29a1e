//! Each account's uploads and their total, and the marks on files.

use std::io;

use halyard_model::{Error, Hint, Result};
use halyard_partition::{Builder, Rows, Table, TableNo, Txn, amending::Later};
use halyard_protocol::{
    accounts::{CountUpload, HasUploads, RefundUpload},
    files::{
        LEAST_COUNTED_BYTES, ListUploads, Mark, MarkFile, Marking, NoteUpload, ReadMarks, Upload,
    },
    moving::Unmark,
};
use ruma::{OwnedUserId, UserId};

use crate::{
    accounts::{active, require_asking},
    oversight::require_free,
    tables::UPLOADED_BYTES,
};

const UPLOADS: Table<(OwnedUserId, String), Upload> = Table::new(TableNo::Uploads).undoable();
const MARKS: Table<String, Mark> = Table::new(TableNo::FileMarks).undoable();

const LISTED_AT_ONCE: usize = 1000;

pub fn register(builder: &mut Builder) {
    builder.roster_sources.write().push(|rows, roster| {
        let hiding = MARKS.scan(rows, ()).filter(|row| row.value.hides());
        roster.extend(hiding.map(|row| Hint::of(&row.key)));
    });
    builder
        .command(count_upload)
        .command(|txn, RefundUpload { user, id, bytes }| {
            let total = uploaded_bytes(txn, &user).saturating_sub(bytes);
            UPLOADED_BYTES.put(txn, &user, &total);
            UPLOADS.delete(txn, (&user, &id));
            Ok(())
        })
        .command(|txn, NoteUpload { user, upload }| {
            let counted = UPLOADS.get(txn, (&user, &upload.id)).map_or(0, |it| it.bytes);
            let excess = counted.saturating_sub(upload.bytes.max(LEAST_COUNTED_BYTES));
            if excess > 0 {
                let total = uploaded_bytes(txn, &user).saturating_sub(excess);
                UPLOADED_BYTES.put(txn, &user, &total);
            }
            UPLOADS.put(txn, (&user, &upload.id), &upload);
            Ok(())
        })
        .command(mark)
        .step(|txn, file, Unmark| {
            MARKS.delete(txn, file);
            Ok(())
        })
        .query(|view, HasUploads| {
            Ok(UPLOADED_BYTES.users(view, None).any(|user| uploaded_bytes(view, &user) > 0))
        })
        .query(|view, ListUploads { user, after }| {
            let rest = UPLOADS.scan_after(view, (&user,), after.map(|id| (user.clone(), id)));
            Ok(rest.take(LISTED_AT_ONCE).map(|row| row.value).collect())
        })
        .quick_query(|view, ReadMarks(files)| {
            let files = files.iter().take_while(|_| view.has_time());
            Ok(files.map(|file| MARKS.get(view, file.as_ref())).collect())
        });
}

pub fn uploaded_bytes(rows: &Rows, user: &UserId) -> u64 {
    UPLOADED_BYTES.get(rows, user).unwrap_or(0)
}

fn count_upload(txn: &mut Txn, command: CountUpload) -> Result<()> {
    let CountUpload { user, bytes, quota_bytes, upload, by } = command;
    // Its token was checked before the file came, which may have taken minutes.
    active(txn, &user)?;
    require_free(txn, &user)?;
    require_asking(txn, &user, &by)?;
    let bytes = match UPLOADS.get(txn, (&user, &upload.id)) {
        Some(listed) if listed.bytes >= upload.bytes => return Ok(()),
        Some(listed) => upload.bytes - listed.bytes,
        None => bytes,
    };
    let total = uploaded_bytes(txn, &user).saturating_add(bytes);
    if total > quota_bytes {
        let mib = quota_bytes >> 20;
        return Err(Error::forbidden(format!("An account may upload {mib} MiB in all")));
    }
    UPLOADED_BYTES.put(txn, &user, &total);
    UPLOADS.put(txn, (&user, &upload.id), &upload);
    Ok(())
}

fn mark(txn: &mut Txn, MarkFile { file, marking }: MarkFile) -> Result<Option<Mark>> {
    txn.in_order(&["mark"])?;
    let had = MARKS.get(txn, file.as_ref());
    match (&had, marking) {
        (None, Marking::Set(mark)) | (_, Marking::Set(mark @ Mark::Deleted)) => {
            MARKS.put(txn, file.as_ref(), &mark);
            if mark.hides() {
                txn.name_in_roster(file.takedown());
            }
        }
        (Some(Mark::Quarantined(_)), Marking::Unquarantine)
        | (Some(Mark::Protected), Marking::Unprotect) => MARKS.delete(txn, file.as_ref()),
        _ => {}
    }
    Ok(had)
}

/// A restore lifts no takedown.
pub fn amend(later: &Later) -> io::Result<()> {
    MARKS.scan(later, ()).filter(|row| row.value.hides()).try_for_each(|row| {
        later.amend("files taken down", &row.key, |txn| {
            later.follow(txn, &MARKS, &row.key);
            Ok(())
        })
    })
}
