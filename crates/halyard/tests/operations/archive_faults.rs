//! The archive's own folder is emptied, copied or damaged.

use std::fs;

use anyhow::{Context, Result};

use crate::{
    archive::{ONE, archived, archiving, files_of, restore},
    load::Load,
    site::{Site, assert_refused, copy_dir},
};

async fn assert_restores_all(site: &mut Site, load: &mut Load) -> Result<()> {
    load.step().await?;
    let said = load.said();
    site.settle().await?;
    archived(site).await?;
    restore(site, &ONE, "").await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    Ok(())
}

#[tokio::test]
async fn an_emptied_folder_is_begun_again_only_on_the_operators_word() -> Result<()> {
    let mut site = archiving(&ONE).await?;
    let mut load = Load::new(&site.homeserver).await?;
    site.kill(&ONE).await?;
    fs::rename(site.path("archive"), site.path("away"))?;
    fs::create_dir(site.path("archive"))?;
    site.start(&ONE)?;
    site.until("status", "accept-archive").await?;
    assert!(files_of(&site, "").is_empty());
    site.admin("accept-archive").await?;
    assert_restores_all(&mut site, &mut load).await
}

#[tokio::test]
async fn no_new_moment_builds_on_a_copy_of_the_archive() -> Result<()> {
    let mut site = archiving(&ONE).await?;
    let mut load = Load::new(&site.homeserver).await?;
    archived(&site).await?;
    site.kill(&ONE).await?;
    fs::rename(site.path("archive"), site.path("old"))?;
    copy_dir(&site.path("old"), &site.path("archive")).await?;
    files_of(&site, "slices/").iter().try_for_each(fs::remove_file)?;
    site.start(&ONE)?;
    assert_restores_all(&mut site, &mut load).await
}

#[tokio::test]
async fn a_damaged_label_claim_and_last_cut_stop_neither_a_restore_nor_the_archive() -> Result<()> {
    let mut site = archiving(&ONE).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let moment = archived(&site).await?;
    load.step().await?;
    archived(&site).await?;
    site.kill(&ONE).await?;
    let cuts = files_of(&site, "cuts/").into_iter();
    let last = cuts.filter(|it| !it.to_string_lossy().contains('#')).max().context("no cut")?;
    for path in [last, site.path("archive/halyard-archive"), site.path("archive/claim")] {
        fs::write(path, "damaged")?;
    }
    let said =
        site.admin(&format!("verify --archive --at {moment}")).await.unwrap_err().to_string();
    assert!(said.contains("halyard.test") && said.contains("is intact, but only"), "{said}");
    assert_refused(
        site.admin("verify --archive").await,
        "is damaged. For the restore point before it",
    );
    site.start(&ONE)?;
    assert_restores_all(&mut site, &mut load).await
}

#[tokio::test]
async fn the_latest_moment_is_refused_while_it_is_of_a_history_that_was_given_up() -> Result<()> {
    let mut site = archiving(&ONE).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let moment = archived(&site).await?;
    load.step().await?;
    archived(&site).await?;
    site.kill(&ONE).await?;
    fs::remove_dir_all(site.path("data"))?;
    site.admin(&format!("restore --archive --at {moment} --take-over")).await?;
    site.environment.insert("FAILPOINTS", "archive.end_of_base=return".into());
    site.start(&ONE)?;
    site.until("status", "its full copy: a test refuses it").await?;
    assert_refused(site.admin("verify --archive").await, "what was given up");
    Ok(())
}
