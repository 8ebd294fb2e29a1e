//! Whoever makes the stores write pays for it, however small their requests are.

use halyard_sim::Remotes;

use super::*;
use crate::site::eventually;

async fn small_site(remotes: &Remotes) -> Result<Site> {
    let mut site = Site::among(&["node-1", "sync-1"], remotes).await?;
    site.kill(&["node-1"]).await?;
    let config = fs::read_to_string(site.config("node-1"))?;
    fs::write(site.config("node-1"), config.replace("[node]", "[node]\ndisk_quota_mib = 256"))?;
    site.start(&["node-1"])?;
    site.settle().await?;
    Ok(site)
}

#[tokio::test]
async fn an_account_pays_for_its_jobs_and_is_refused_by_every_worker() -> Result<()> {
    let remotes = Remotes::start(&["far.test"]).await?;
    let site = small_site(&remotes).await?;
    let ann = site.homeserver.register("ann").await?.via(0);
    let rooms = futures::future::try_join_all((0..50).map(|_| ann.create_room(json!({})))).await?;
    let path = format!("/profile/{}/displayname", escape(&ann.user_id));
    let rename = async |via, name: &str| {
        let body = json!({ "displayname": name });
        anyhow::Ok(ann.via(via).request(Method::PUT, &path, Some(&body)).await?.status)
    };
    let member =
        format!("/rooms/{}/state/m.room.member/{}", escape(&rooms[0]), escape(&ann.user_id));
    for nth in 0.. {
        assert!(nth < 1000, "50 MB of member events have cost nothing");
        let name = format!("{nth:01000}");
        if rename(0, &name).await? == 403 {
            break;
        }
        while ann.get(&member).await?["displayname"] != name {}
    }
    eventually("the other worker refuses", async || Ok(rename(1, "Ann").await? == 403)).await?;

    let leave = format!("/rooms/{}/leave", escape(&rooms[0]));
    let (reason, mut statuses) = (json!({ "reason": "x".repeat(60_000) }), Vec::new());
    for _ in 0..100 {
        statuses.push(ann.request_once(Method::POST, &leave, Some(&reason)).await?.status);
    }
    assert!(statuses[0] == 200 && statuses.contains(&429), "{statuses:?}");
    site.homeserver.register("bob").await?.create_room(json!({})).await.map(drop)
}

/// Ann gets 20 devices, so that each of [`mail_ann`] stores 1 MB.
async fn import_ann(site: &Site) -> Result<()> {
    let devices = Vec::from_iter((0..20).map(|nth| format!("D{nth}")));
    let entry = json!({ "user": "ann", "devices": devices });
    site.admin_with_input("accounts import -", &entry.to_string()).await.map(drop)
}

async fn mail_ann(site: &Site, remotes: &Remotes, from: usize, nth: usize) -> Result<u16> {
    let from = &remotes.servers()[from];
    let noise = String::from_iter((0..50_000).map(|_| rand::random_range('a'..='z')));
    let messages = json!({ "@ann:halyard.test": { "*": { "a": noise } } });
    let content = json!({ "sender": from.user("eve"), "type": "a", "message_id": nth.to_string(), "messages": messages });
    let edus = [json!({ "edu_type": "m.direct_to_device", "content": content })];
    let body = json!({ "origin": from.name(), "origin_server_ts": 1, "pdus": [], "edus": edus });
    let path = format!("/_matrix/federation/v1/send/{nth}");
    let request = reqwest::Client::new().put(format!("{}{path}", site.homeserver.urls()[0]));
    let signature = from.authorization(&Method::PUT, &path, Some(&body))?;
    let reply = request.header("authorization", signature).body(body.to_string()).send().await?;
    Ok(reply.status().as_u16())
}

#[tokio::test]
async fn a_server_that_floods_is_put_off_while_there_is_room_for_others() -> Result<()> {
    let remotes = Remotes::start(&["flood.test", "far.test"]).await?;
    let site = small_site(&remotes).await?;
    import_ann(&site).await?;
    for nth in 0.. {
        assert!(nth < 256, "it has sent as much as the disk holds");
        match mail_ann(&site, &remotes, 0, nth).await? {
            429 => break,
            status => assert_eq!(status, 200),
        }
    }
    assert_eq!(mail_ann(&site, &remotes, 1, 0).await?, 200);
    site.homeserver.register("bob").await?.create_room(json!({})).await.map(drop)
}

#[tokio::test]
async fn many_server_names_within_their_quotas_leave_room_for_our_users() -> Result<()> {
    let names = Vec::from_iter((0..33).map(|nth| format!("flood{nth}.test")));
    let remotes = Remotes::start(&Vec::from_iter(names.iter().map(String::as_str))).await?;
    let site = small_site(&remotes).await?;
    import_ann(&site).await?;
    for nth in 0.. {
        assert!(nth < 400, "they have sent more than the disk holds");
        match mail_ann(&site, &remotes, nth % 32, nth).await? {
            429 => break,
            status => assert_eq!(status, 200),
        }
    }
    // A known issue: one that has sent nothing is put off with them.
    assert_eq!(mail_ann(&site, &remotes, 32, 0).await?, 429);
    assert!(site.metrics("node-1").await?.contains("\nhalyard_disk_full 0\n"));
    site.homeserver.register("bob").await?.create_room(json!({})).await.map(drop)
}
