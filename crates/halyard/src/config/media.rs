//! Where uploaded files are kept, and how much may be uploaded.

use std::{
    num::{NonZeroU8, NonZeroU32},
    path::{Path, PathBuf},
};

use anyhow::{Result, anyhow, ensure};
use halyard_media::{Bucket, Limits, Place};
use serde::{Deserialize, Deserializer, Serialize};

use super::{WebUrl, literal_path, read_text};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Media {
    #[serde(deserialize_with = "some_path")]
    pub folder: Option<PathBuf>,
    /// A file is held in memory while it arrives.
    pub largest_file_mib: NonZeroU8,
    pub account_quota_mib: NonZeroU32,
    pub s3: Option<S3>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct S3 {
    pub bucket: String,
    pub region: String,
    pub endpoint: Option<WebUrl>,
    pub access_key_id: String,
    #[serde(deserialize_with = "literal_path")]
    pub secret_key_file: PathBuf,
}

fn some_path<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<PathBuf>, D::Error> {
    literal_path(deserializer).map(Some)
}

impl Default for Media {
    fn default() -> Self {
        let largest_file_mib = 50.try_into().expect("not zero");
        let account_quota_mib = 5120.try_into().expect("not zero");
        Self { folder: None, largest_file_mib, account_quota_mib, s3: None }
    }
}

impl Media {
    /// As in a folder of `serve` or `cluster up`.
    pub fn or_in_own_folder(self) -> Self {
        let own = self.s3.is_none().then(|| "../media".into());
        Self { folder: self.folder.or(own), ..self }
    }

    pub(super) fn check(&self) -> Result<()> {
        ensure!(
            self.folder.is_none() || self.s3.is_none(),
            "[media] has both `folder` and [media.s3]"
        );
        if let Some(S3 { bucket, region, access_key_id, .. }) = &self.s3 {
            let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
            for (key, value) in [("bucket", bucket), ("region", region)] {
                ensure!(
                    !value.is_empty() && value.chars().all(is_plain),
                    "`{key}` under [media.s3] must be a plain name, not {value:?}"
                );
            }
            ensure!(
                !access_key_id.is_empty() && access_key_id.chars().all(|c| c.is_ascii_graphic()),
                "`access_key_id` under [media.s3] is empty, or holds a space or an odd character"
            );
        }
        Ok(())
    }

    pub(super) fn start_paths_from(&mut self, base: &Path) {
        for path in self.folder.iter_mut().chain(self.s3.as_mut().map(|s3| &mut s3.secret_key_file))
        {
            *path = base.join(&*path);
        }
    }

    pub fn open(&self) -> Result<&'static halyard_media::Media> {
        let place = match self.s3.clone() {
            None => self.folder.clone().map(Place::Folder),
            Some(S3 { bucket, region, endpoint, access_key_id, secret_key_file }) => {
                // Without the path, which may be the secret itself.
                let unread = |error: anyhow::Error| {
                    anyhow!("cannot read `secret_key_file`: {}", error.root_cause())
                };
                let secret_key = read_text(&secret_key_file).map_err(unread)?.trim().to_owned();
                ensure!(!secret_key.is_empty(), "{} is empty", secret_key_file.display());
                let endpoint = endpoint.map(String::from);
                Some(Place::Bucket(Bucket {
                    name: bucket,
                    region,
                    endpoint,
                    access_key_id,
                    secret_key,
                }))
            }
        };
        let limits = Limits {
            file_bytes: u64::from(self.largest_file_mib.get()) << 20,
            account_bytes: u64::from(self.account_quota_mib.get()) << 20,
        };
        halyard_media::Media::open(place, limits)
    }
}
