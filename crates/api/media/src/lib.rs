//! Uploads, downloads and thumbnails, for our clients and other homeservers.
//!
//! Files go to a folder or a bucket, and never through a partition or the log. Only each account's
//! total is kept in the cluster. Other servers' files are held in memory for a while, not stored.

mod download;
mod file;
mod folder;
mod intake;
mod media_store;
mod multipart;
mod permits;
mod picture;
mod remote;
mod thumbnails;
mod upload;

pub use folder::create_folder_once;
use halyard_bucket::Place;
use halyard_http::Routes;
use halyard_model::{Error, Result};
pub use picture::{Size, shrink_standard_input};
pub use upload::route as upload_route;

use crate::{
    file::{Label, MediaId},
    media_store::MediaStore,
    permits::Permits,
    remote::Remote,
    thumbnails::Thumbnails,
};

const UPLOADS_AT_ONCE_AN_ACCOUNT: usize = 2;

#[derive(Clone, Copy)]
pub struct Limits {
    pub file_bytes: u64,
    pub account_bytes: u64,
}

pub struct Media {
    /// `None` refuses uploads. Other servers' files are served all the same.
    store: Option<MediaStore>,
    limits: Limits,
    uploaders: Permits,
    thumbnails: Thumbnails,
    remote: Remote,
}

impl Media {
    /// Once for a node. It lasts as long as the process, so that handlers can borrow it.
    pub fn open(place: Option<Place>, limits: Limits) -> anyhow::Result<&'static Self> {
        Ok(Box::leak(Box::new(Self {
            store: place.map(MediaStore::open).transpose()?,
            limits,
            uploaders: Permits::new(UPLOADS_AT_ONCE_AN_ACCOUNT),
            thumbnails: Thumbnails::new(),
            remote: Remote::new(limits.file_bytes),
        })))
    }

    /// Stores a file of the homeserver that we take over from, under the id that it had there.
    pub async fn move_in(
        &self,
        id: &str,
        content_type: Option<&str>,
        name: Option<&str>,
        bytes: Vec<u8>,
    ) -> Result<()> {
        let path = media_store::path(&MediaId::parse(id.into())?, None);
        let label = Label::new(content_type.map(str::as_bytes), name);
        let store = self.own_store()?;
        store.put(&path, &label, bytes.into()).await?;
        store.give_to_owner(&path)
    }

    /// Deletes such a file, of which nobody has had a thumbnail made.
    pub async fn take_back(&self, id: &str) -> Result<()> {
        self.own_store()?.delete(&media_store::path(&MediaId::parse(id.into())?, None)).await
    }

    fn own_store(&self) -> Result<&MediaStore> {
        self.store.as_ref().ok_or_else(|| {
            Error::forbidden(
                "This server takes no files, because its operator has named no S3 bucket or folder for them",
            )
        })
    }
}

/// All but the [upload](upload_route).
pub fn routes(media: &'static Media) -> Routes {
    download::routes(media)
}
