//! Keeps the pictures of link previews for some days. They are downloaded like any other file.

use std::io::Cursor;

use bytes::Bytes;
use halyard_model::{Error, Result};
use image::ImageReader;

use crate::{
    Media, Size,
    file::{File, Label, MediaId},
    media_store,
};

const SIZE: Size = Size::Scale(800, 600);
const KEPT_DAYS: u64 = 7;

/// As it is stored.
pub struct Picture {
    pub id: MediaId,
    pub content_type: String,
    pub width: u32,
    pub height: u32,
    pub bytes: usize,
}

impl Media {
    /// Stores a small copy, so that nothing of a stranger's page is ever served as it came.
    pub async fn keep_preview(&self, asker: &str, original: Bytes) -> Result<Picture> {
        let (store, original) = (self.own_store()?, File::whole(Label::new(None, None), original));
        let (label, small) = self.thumbnails.shrink(asker, original, SIZE).await?;
        let reader = ImageReader::new(Cursor::new(&small)).with_guessed_format();
        let size = reader.ok().and_then(|reader| reader.into_dimensions().ok());
        let (width, height) = size.ok_or_else(|| Error::unavailable("a thumbnail has no size"))?;
        let (id, bytes) = (MediaId::of_preview(), small.len());
        store.put(&media_store::path(&id, None), &label, small).await?;
        Ok(Picture { id, content_type: label.content_type().into(), width, height, bytes })
    }

    pub async fn delete_old_previews(&self) -> Result<()> {
        let Some(store) = &self.store else { return Ok(()) };
        store.delete_previews_older_than(KEPT_DAYS).await
    }
}
