//! Uploads, downloads and thumbnails, for our clients and other homeservers.
//!
//! Files go to a folder or a bucket, and never through a partition or the log. The cluster keeps
//! who uploaded each, and which are taken down. Other servers' files are held in memory for a while, not stored.

mod download;
mod file;
mod folder;
mod intake;
mod media_store;
mod multipart;
mod permits;
mod picture;
mod previews;
mod remote;
mod thumbnails;
mod upload;

use bytes::Bytes;
pub use file::MediaId;
pub use folder::create_folder_once;
use futures::stream::BoxStream;
use halyard_bucket::Place;
use halyard_budget::Budget;
use halyard_cluster::Cluster;
use halyard_http::Routes;
use halyard_model::{Error, Result};
use halyard_protocol::files::Upload;
pub use picture::{Size, is_picture, shrink_standard_input};
pub use previews::Picture;
use ruma::UserId;
pub use upload::route as upload_route;

use crate::{
    file::Label, media_store::MediaStore, permits::Permits, remote::Remote, thumbnails::Thumbnails,
};

const UPLOADS_AT_ONCE_AN_ACCOUNT: usize = 2;
const UPLOADS_BYTES: u32 = 256 << 20;
/// An account's or a server's downloads that wait for an upload. Further ones are answered at once.
const WAITS_AT_ONCE: usize = 32;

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
    uploads: Budget,
    waiters: Permits,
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
            uploads: Budget::new(UPLOADS_BYTES, permits::PATIENCE),
            waiters: Permits::new(WAITS_AT_ONCE),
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
    ) -> Result<Upload> {
        let (id, label) =
            (MediaId::parse(id.into())?, Label::new(content_type.map(str::as_bytes), name));
        let (path, upload) = (media_store::path(&id, None), label.upload(&id, bytes.len() as u64));
        let store = self.own_store()?;
        store.put(&path, &label, bytes.into()).await?;
        store.give_to_owner(&path).map(|()| upload)
    }

    /// Those that their ids show to be the user's. It lists the whole store.
    pub async fn uploaded_by(&self, user: &UserId) -> Result<Vec<MediaId>> {
        let Some(store) = &self.store else { return Ok(Vec::new()) };
        store.find(|id| id.was_made_for(user)).await
    }

    /// Deletes one of our files, and its thumbnails. A rehearsal may not, since it may share the store.
    pub async fn delete(&self, cluster: &Cluster, id: &str) -> Result<()> {
        cluster.acting().await?.require_server()?;
        let id = MediaId::parse(id.into())?;
        for size in [None].into_iter().chain(picture::SIZES.map(Some)) {
            self.own_store()?.delete(&media_store::path(&id, size)).await?;
        }
        Ok(())
    }

    /// The pieces of one of our files, even if it is quarantined.
    pub async fn read(&self, id: &str) -> Result<Option<BoxStream<'static, Result<Bytes>>>> {
        Ok(self.own_store()?.file(&MediaId::parse(id.into())?).await?.map(|file| file.pieces))
    }

    pub async fn is_failing(&self) -> bool {
        match &self.store {
            Some(store) => store.is_failing().await,
            None => false,
        }
    }

    fn own_store(&self) -> Result<&MediaStore> {
        self.store.as_ref().ok_or_else(|| {
            Error::forbidden(
                "Uploads are off, because this server's operator has configured no S3 bucket or \
                 folder for them",
            )
        })
    }
}

/// All but the [upload](upload_route).
pub fn routes(media: &'static Media) -> Routes {
    download::routes(media).merge(upload::reserving(media))
}
