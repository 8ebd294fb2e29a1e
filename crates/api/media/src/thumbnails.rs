//! Makes a thumbnail the first time that it is asked for, and stores it.
//!
//! The decoding is done by a child process. A decoder that crashes or hangs on some picture then
//! costs one thumbnail, and its memory goes when it ends.

use std::{io, os::unix::process::ExitStatusExt, path::PathBuf, process::Stdio, time::Duration};

use bytes::Bytes;
use futures::TryStreamExt;
use halyard_model::{Error, Result};
use halyard_runner::{Bounds, Places};
use quick_cache::sync::Cache;
use rustix::process::Signal;
use tokio::{io::AsyncWriteExt, process::Command, task::spawn_blocking, time::timeout};

use crate::{
    Size,
    download::no_such_file,
    file::{File, Label, MediaId},
    media_store::{self, MediaStore},
    permits::wait_for,
    picture::{MOST_MEMORY_BYTES, MOST_PIXELS, TOO_MANY_PIXELS, is_picture},
};

const CHILDREN: Bounds = Bounds { all: 2, each: 1, spare: 0 };
const LONGEST_TIME: Duration = Duration::from_secs(60);
const REFUSALS_REMEMBERED: usize = 10_000;

pub struct Thumbnails {
    /// By asker.
    children: Places<String>,
    /// Those that cannot be made, and why. One size may need more memory than another.
    refused: Cache<(MediaId, Size), Error>,
}

impl Thumbnails {
    pub fn new() -> Self {
        Self { children: Places::new(CHILDREN), refused: Cache::new(REFUSALS_REMEMBERED) }
    }

    pub async fn make(
        &self,
        store: &MediaStore,
        asker: &str,
        id: &MediaId,
        size: Size,
    ) -> Result<File> {
        let _place = wait_for(self.children.take(asker.into())).await?;
        if let Some(refusal) = self.refused.get(&(id.clone(), size)) {
            return Err(refusal);
        }
        // A whole room asks for a new picture at once, and one of them has made it by now.
        if let Some(made) = store.thumbnail(id, size).await? {
            return Ok(made);
        }
        let original = store.file(id).await?.ok_or_else(no_such_file)?;
        let (label, bytes) = shrink_in_time(original, size).await.inspect_err(|error| {
            if error.is_refusal() {
                self.refused.insert((id.clone(), size), error.clone());
            }
        })?;
        // If it cannot be stored, it is made again next time.
        _ = store.put(&media_store::path(id, Some(size)), &label, bytes.clone()).await;
        Ok(File::whole(label, bytes))
    }

    /// Of a picture that is not stored.
    pub async fn shrink(&self, asker: &str, original: File, size: Size) -> Result<(Label, Bytes)> {
        let _place = wait_for(self.children.take(asker.into())).await?;
        shrink_in_time(original, size).await
    }
}

async fn shrink_in_time(original: File, size: Size) -> Result<(Label, Bytes)> {
    let shrunk = timeout(LONGEST_TIME, shrink_in_child(original, size)).await;
    shrunk.map_err(|_| Error::unavailable("the thumbnail takes too long"))?
}

async fn shrink_in_child(mut original: File, size: Size) -> Result<(Label, Bytes)> {
    let unreadable = || {
        let most = MOST_MEMORY_BYTES / 1_000_000;
        let message = format!(
            "Only a whole JPEG, PNG, GIF or WebP picture that decodes in {most} MB has thumbnails"
        );
        Error::refused(400, "M_UNKNOWN", message)
    };
    let mut piece = original.pieces.try_next().await?;
    if !piece.as_deref().is_some_and(is_picture) {
        return Err(unreadable());
    }

    let failed = |error| Error::unavailable(format!("cannot make thumbnails: {error}"));
    let mut command = Command::new(own_program().map_err(failed)?);
    command.args(["thumbnail", &size.to_string()]).kill_on_drop(true);
    // It serves no connections, and needs no thread for each core.
    command.env_clear().env("TOKIO_WORKER_THREADS", "1");
    // What its allocator reserved in advance would escape its limit on memory.
    command.env("MIMALLOC_ARENA_RESERVE", "0");
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
    // Starting it copies the table of this node's sockets.
    let started = spawn_blocking(move || command.spawn()).await;
    let mut child = started.map_err(io::Error::other).flatten().map_err(failed)?;
    let mut input = child.stdin.take().expect("it has a pipe");
    while let Some(bytes) = piece {
        input.write_all(&bytes).await.map_err(failed)?;
        piece = original.pieces.try_next().await?;
    }
    drop(input);
    let output = child.wait_with_output().await.map_err(failed)?;
    let from_outside = [Signal::KILL, Signal::TERM, Signal::INT].map(|it| Some(it.as_raw()));
    if from_outside.contains(&output.status.signal()) {
        return Err(Error::unavailable("the making of the thumbnail was stopped"));
    }
    if output.status.code() == Some(TOO_MANY_PIXELS.into()) {
        let most = MOST_PIXELS / 1_000_000;
        return Err(Error::too_large(format!(
            "A picture of over {most} megapixels has no thumbnails"
        )));
    }
    let format = image::guess_format(&output.stdout).ok().filter(|_| output.status.success());
    let label = Label::new(Some(format.ok_or_else(unreadable)?.to_mime_type().as_bytes()), None);
    Ok((label, output.stdout.into()))
}

/// On Linux, this very program even after an upgrade has replaced its file.
fn own_program() -> io::Result<PathBuf> {
    if cfg!(target_os = "linux") { Ok("/proc/self/exe".into()) } else { std::env::current_exe() }
}
