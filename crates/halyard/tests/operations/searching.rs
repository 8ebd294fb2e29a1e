//! Searches give the whole answer or none, whatever becomes of the stores and their indexes.

use std::{collections::BTreeSet, fs, path::Path};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use halyard_sim::{Device, escape};
use serde_json::json;

use crate::{
    site::{LOGS, STORES, SYNCS, Site, copy_dir, eventually},
    splits::{HURRY, split_to},
};

const NODE: [&str; 1] = ["node-1"];

/// Each of its rooms has more than a search would read without an index.
struct Library {
    ann: Device,
    rooms: Vec<String>,
    said: BTreeSet<String>,
}

impl Library {
    async fn new(site: &Site, rooms: usize) -> Result<Self> {
        let ann = site.homeserver.register("ann").await?;
        let rooms = try_join_all((0..rooms).map(|_| ann.create_room(json!({})))).await?;
        let (long, mut said) = (format!("needle{}", " ".repeat(60_000)), BTreeSet::new());
        for _ in 0..20 {
            said.extend(try_join_all(rooms.iter().map(|room| ann.say(room, &long))).await?);
        }
        Ok(Self { ann, rooms, said })
    }

    /// Says `word` and the one that is searched in each room, and takes back one earlier message.
    async fn change(&mut self, word: &str) -> Result<()> {
        for room in &self.rooms {
            let path = format!("/rooms/{room}/messages?dir=b&limit=1");
            let last = self.ann.get(&path).await?["chunk"][0]["event_id"].take();
            let last = last.as_str().unwrap_or_default();
            self.ann
                .put(&format!("/rooms/{room}/redact/{}/{word}", escape(last)), json!({}))
                .await?;
            self.said.remove(last);
            self.said.insert(self.ann.say(room, &format!("needle {word}")).await?);
        }
        Ok(())
    }

    /// The client repeats a request that gets 503. Any other answer must be right.
    async fn require_found(&self) -> Result<()> {
        let criteria = json!({ "search_term": "needle", "filter": { "limit": 25 } });
        let body = json!({ "search_categories": { "room_events": criteria } });
        let (mut found, mut batch) = (Vec::new(), Some(String::new()));
        while let Some(from) = batch {
            let answer = self.ann.post(&format!("/search?next_batch={from}"), body.clone()).await?;
            let page = &answer["search_categories"]["room_events"];
            ensure!(page["count"] == self.said.len(), "{} of {}", page["count"], self.said.len());
            let results = page["results"].as_array().into_iter().flatten();
            found.extend(
                results.filter_map(|it| it["result"]["event_id"].as_str().map(String::from)),
            );
            batch = page["next_batch"].as_str().map(Into::into);
        }
        found.sort();
        ensure!(found.iter().eq(&self.said), "{found:?} are not {:?}", self.said);
        Ok(())
    }
}

async fn indexed(site: &Site, node: &str) -> Result<usize> {
    let metrics = site.metrics(node).await?;
    let mut counts =
        metrics.lines().filter_map(|it| it.strip_prefix("halyard_search_events_indexed_total "));
    Ok(counts.next().map_or(Ok(0), str::parse)?)
}

#[tokio::test]
async fn a_search_outlives_a_dead_store_an_old_disk_a_lost_index_and_a_split() -> Result<()> {
    let nodes = [&LOGS[..1], &STORES, &SYNCS[..1]].concat();
    let mut site = Site::planned(&nodes).await?;
    site.environment.insert("FAILPOINTS", HURRY.into());
    site.start(&nodes)?;
    site.settle().await?;
    let mut library = Library::new(&site, 4).await?;
    assert!(STORES.iter().all(|store| !site.data(store).join("search").exists()));
    library.require_found().await?;
    for store in STORES {
        let is_ready = async || Ok(indexed(&site, store).await? >= library.said.len());
        eventually("each store has an index, though one was asked", is_ready).await?;
    }

    let [first, second, third] = STORES;
    site.kill(&[first]).await?;
    library.require_found().await?;
    copy_dir(&site.data(first), &site.path("old")).await?;
    site.start(&[first])?;
    library.change("one").await?;
    site.settle().await?;
    site.kill(&[first]).await?;
    fs::remove_dir_all(site.data(first))?;
    fs::rename(site.path("old"), site.data(first))?;
    site.start(&[first])?;
    site.settle().await?;

    // Whichever store a worker prefers, it has to go to another.
    for (store, word) in [(second, "two"), (third, "three"), (first, "four")] {
        site.kill(&[store]).await?;
        library.change(word).await?;
        library.require_found().await?;
        fs::remove_dir_all(site.data(store).join("search"))?;
        site.start(&[store])?;
        site.settle().await?;
    }
    library.require_found().await?;

    tokio::select! {
        split = split_to(&site, 8) => split?,
        failed = async { loop { library.require_found().await? } } => return failed,
    }
    library.change("five").await?;
    library.require_found().await
}

#[tokio::test]
async fn an_index_from_before_a_restore_is_not_believed() -> Result<()> {
    let mut site = Site::of(&NODE).await?;
    let mut library = Library::new(&site, 1).await?;
    site.admin("backup kept").await?;
    let restored = library.said.clone();
    library.change("lost").await?;
    library.require_found().await?;
    site.kill(&NODE).await?;
    let index = site.data(NODE[0]).join("search");
    fs::rename(&index, site.path("index"))?;
    fs::remove_dir_all(site.data(NODE[0]))?;
    site.admin("restore kept").await?;
    fs::rename(site.path("index"), &index)?;
    site.start(&NODE)?;
    site.settle().await?;
    library.said = restored;
    // The commits that the index knew now have other events.
    for _ in 0..4 {
        library.said.insert(library.ann.say(&library.rooms[0], "needle").await?);
    }
    library.require_found().await
}

/// Whether any dictionary of the indexes in `folder` has `word`, which must be long and not ASCII.
fn has_word(folder: &Path, word: &str) -> bool {
    let children =
        |folder| fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let files = children(folder.to_owned()).flat_map(children);
    let dictionaries = files.filter(|it| it.extension().is_some_and(|it| it == "term"));
    dictionaries.flat_map(fs::read).any(|bytes| {
        // They are written from a word's end, with another byte after each of its own.
        let backwards = || word.bytes().rev().skip(2).take(12);
        (0..bytes.len()).any(|at| bytes[at..].iter().step_by(2).take(12).copied().eq(backwards()))
    })
}

#[tokio::test]
async fn a_restart_keeps_the_index_and_a_redacted_word_leaves_it_within_five_days() -> Result<()> {
    const WORD: &str = "секретное";
    let mut site = Site::of(&NODE).await?;
    let mut library = Library::new(&site, 1).await?;
    let said = library.ann.say(&library.rooms[0], WORD).await?;
    library.require_found().await?;
    let index = site.data(NODE[0]).join("search");
    eventually("the word is indexed", async || Ok(has_word(&index, WORD))).await?;
    let path = format!("/rooms/{}/redact/{}/1", library.rooms[0], escape(&said));
    library.ann.put(&path, json!({})).await?;
    library.said.insert(library.ann.say(&library.rooms[0], "needle").await?);

    site.kill(&NODE).await?;
    site.environment.insert("FAILPOINTS", "erasure.days_ahead=return(5)".into());
    site.start(&NODE)?;
    site.settle().await?;
    eventually("the word has gone", async || Ok(!has_word(&index, WORD))).await?;
    library.require_found().await?;
    assert_eq!(indexed(&site, NODE[0]).await?, 1);
    Ok(())
}
