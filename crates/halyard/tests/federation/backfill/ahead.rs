//! Paging back in a room whose state is larger than a page.

use std::sync::{Arc, Mutex};

use anyhow::Result;
use halyard_sim::{Draft, Topology, escape};
use serde_json::json;

use super::{chat, history};
use crate::{FAY, Stage};

/// Each request for history (`b`) or for a state (`s`), in order.
type Requests = Arc<Mutex<String>>;

/// A room of 600 keys with 500 messages after them, which Alice has just joined. Its server answers 500 to a request if
/// `fails` says so of the requests up to it.
async fn large_room(s: &Stage, fails: fn(&str) -> bool) -> Result<(String, Vec<String>, Requests)> {
    let room = s.far.create_room(FAY, "12", "public")?;
    for key in 0..600 {
        s.far.build(&room, Draft::state(FAY, "a", &key.to_string(), json!({}))).await?;
    }
    let said = chat(s, &room, "", 500).await?;
    s.alice.join_via(&room, s.far.name()).await?;
    let requests = Requests::default();
    let noted = requests.clone();
    s.far.put_behind(move |path, _| {
        let kinds = [("/backfill/", 'b'), ("/state_ids/", 's')];
        let (_, letter) = kinds.into_iter().find(|(part, _)| path.contains(part))?;
        let mut noted = noted.lock().unwrap();
        noted.push(letter);
        fails(&noted).then(|| (500, "{}".into()))
    });
    Ok((room, said, requests))
}

#[tokio::test]
async fn the_first_page_comes_alone_and_later_ones_share_a_fetch_of_state() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (room, said, requests) = large_room(&s, |_| false).await?;
    s.alice.get(&format!("/rooms/{}/messages?dir=b&limit=20", escape(&room))).await?;
    assert_eq!(*requests.lock().unwrap(), "bs");
    assert_eq!(history(&s.alice, &room, 70).await?, said);
    let requests = requests.lock().unwrap();
    assert!(requests.starts_with("bsbbs"), "{requests}");
    Ok(())
}

#[tokio::test]
async fn a_failure_behind_a_page_does_not_cost_the_page() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let further_pages: fn(&str) -> bool = |requests| requests.ends_with("bb");
    for fails in [further_pages, |requests| requests.ends_with("bbs")] {
        let (room, said, requests) = large_room(&s, fails).await?;
        assert_eq!(history(&s.alice, &room, 70).await?, said);
        assert!(requests.lock().unwrap().contains("bbs"));
    }
    Ok(())
}
