//! The status page's guard and its answers. `tests/clients/test_status_page.py` uses it in a browser.

use anyhow::{Context, Result};
use halyard_sim::{Dialect, Draft};
use serde_json::json;

use crate::{BOB, MODERATOR, Stage};

async fn ask(stage: &Stage, query: &[(&str, &str)]) -> Result<(u16, String)> {
    let request = stage.get("room")?.basic_auth("admin", Some(stage.admin("password")?));
    let response = request.query(query).send().await?;
    Ok((response.status().as_u16(), response.text().await?))
}

#[tokio::test]
async fn only_this_clusters_admin_password_opens_the_page() -> Result<()> {
    let (stage, other) = futures::try_join!(Stage::new(&[]), Stage::new(&[]))?;
    let password = stage.admin("password")?;
    for path in ["", "room"] {
        let wrong = [
            stage.get(path)?,
            stage.get(path)?.basic_auth("admin", Some("")),
            stage.get(path)?.basic_auth("admin", Some(other.admin("password")?)),
            stage.get(path)?.basic_auth("ann", Some(&password)),
            stage.get(path)?.bearer_auth(&stage.ann.access_token),
        ];
        for request in wrong {
            assert_eq!(request.send().await?.status(), 401);
        }
    }
    let page = stage.get("")?.basic_auth("admin", Some(password)).send().await?.text().await?;
    assert_eq!(page.matches("node-1: leads").count(), 17, "{page}");
    Ok(())
}

#[tokio::test]
async fn the_room_page_says_why_a_client_thinks_that_bob_is_here() -> Result<()> {
    let stage = Stage::new(&[]).await?;
    let sync = stage.ann.syncer(Dialect::StateAfter, false).sync().await?;
    let since = sync["next_batch"].as_str().context("no token")?;
    stage.close_room().await?;
    let markup = Draft::state(MODERATOR, "<script>", "\"><img>", json!({ "body": "a secret" }));
    stage.far.send(&stage.room, markup.after([&stage.fork])).await?;

    let (status, page) =
        ask(&stage, &[("room", &stage.room), ("user", BOB), ("since", since)]).await?;
    assert_eq!(status, 200);
    for words in ["3 extremities", "is <b>none</b>", "it was <b>join</b>", "removed by resolution"]
    {
        assert!(page.contains(words), "no {words} in {page}");
    }
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script") && !page.contains("<img"));
    assert!(!page.contains("a secret"));

    let room = ("room", &*stage.room);
    assert_eq!(ask(&stage, &[room, ("around", &stage.fork)]).await?.0, 200);
    assert_eq!(ask(&stage, &[room, ("around", "$unknown")]).await?.0, 404);
    assert_eq!(ask(&stage, &[room, ("since", "s1")]).await?.0, 400);
    assert_eq!(ask(&stage, &[("room", "!unknown:far.test")]).await?.0, 404);
    assert_eq!(ask(&stage, &[]).await?.0, 400);
    Ok(())
}
