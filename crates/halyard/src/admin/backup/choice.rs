//! What `verify` and `restore` are to read.

use std::path::PathBuf;

use anyhow::{Context, Result};
use halyard_archive::Moment;

use super::{Backup, Source};
use crate::{admin::parse_time, config::Archive};

#[derive(clap::Args)]
pub struct Choice {
    /// A folder that `backup` wrote. With --archive, an archive's folder in place of the configured one
    #[arg(required_unless_present = "archive")]
    folder: Option<PathBuf>,
    /// Read the archive's latest restore point
    #[arg(long)]
    archive: bool,
    /// Take the last restore point up to this time, such as 2027-01-08T13:05:00Z or "2027-01-08 14:05:00+01:00"
    #[arg(long, value_name = "TIME", requires = "archive", value_parser = parse_time)]
    at: Option<u64>,
}

impl Choice {
    pub async fn open(
        self,
        configured: impl FnOnce() -> Result<Option<Archive>>,
    ) -> Result<Source> {
        let archive = match self.folder {
            Some(folder) if !self.archive => return Ok(Source::Backup(Backup::open(&folder)?)),
            Some(folder) => Archive { folder: Some(folder), ..Archive::default() },
            None => configured()?.context("the configuration has no [archive]")?,
        };
        Ok(Source::Archive(Moment::find(archive.open()?, self.at).await?))
    }
}
