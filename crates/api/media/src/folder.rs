//! Tells the folder for files from whatever stands in its place while its disk is away.
//!
//! The folder is there if it has `files/`, which an empty mount point lacks.

use std::{fs, io, os::unix::ffi::OsStrExt, path::Path};

use object_store::local::LocalFileSystem;

const FILES: &str = "files";

/// Creates the folder, unless the file `note` says that this was done before, or the cluster
/// `has_uploads`, which a node on a new disk has no note of. The folder may then be away.
///
/// No failure here may stop a node, whose chat needs no files. A folder that could not be made fails to [`open`].
pub async fn create_folder_once(
    folder: &Path,
    note: &Path,
    has_uploads: impl Future<Output = bool>,
) {
    let name = folder.as_os_str().as_bytes();
    if fs::read(note).is_ok_and(|noted| noted == name) {
        return;
    }
    // It was made once, and leads to a disk that is away.
    if folder.is_symlink() && !folder.exists() {
        return;
    }
    if let Err(error) = open(folder)
        && has_uploads.await
    {
        tracing::warn!(%error, "the stored files are missing, so files get 503");
        return;
    }
    if let Err(error) = fs::create_dir_all(folder.join(FILES)) {
        tracing::warn!(%error, "cannot create {}, so files get 503", folder.join(FILES).display());
        return;
    }
    for holder in [folder, &folder.join("..")] {
        if let Err(error) = fs::File::open(holder).and_then(|it| it.sync_all()) {
            tracing::warn!(%error, "cannot sync {}", holder.display());
        }
    }
    let prepared = note.parent().map_or(Ok(()), fs::create_dir_all);
    if let Err(error) = prepared.and_then(|()| fs::write(note, name)) {
        tracing::warn!(%error, "cannot write {}", note.display());
    }
}

/// The folder where its path leads now, since a link may have been pointed elsewhere.
pub fn open(folder: &Path) -> io::Result<LocalFileSystem> {
    let files = folder.join(FILES);
    fs::metadata(&files).map_err(|error| {
        let advice = "Bring its disk back, or create it to begin without the files";
        io::Error::other(format!("{}: {error}. {advice}", files.display()))
    })?;
    Ok(LocalFileSystem::new_with_prefix(folder)?.with_fsync(true))
}
