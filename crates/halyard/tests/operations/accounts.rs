//! Accounts that an operator makes while registration is closed.

use std::fs;

use anyhow::Result;
use halyard_sim::{Device, Method};
use serde_json::json;

use crate::site::{Site, assert_refused};

async fn closed_site() -> Result<Site> {
    let mut site = Site::planned(&["node-1"]).await?;
    let config = fs::read_to_string(site.config("node-1"))?;
    fs::write(site.config("node-1"), config.replace("open_registration = true", ""))?;
    site.start(&["node-1"])?;
    site.settle().await?;
    Ok(site)
}

#[tokio::test]
async fn a_password_comes_from_standard_input_and_resetting_it_logs_devices_out() -> Result<()> {
    let site = closed_site().await?;
    assert_refused(site.admin("accounts create ann").await, "the password is empty");
    let line = format!("{}\r\n", Device::PASSWORD);
    assert_eq!(site.admin_with_input("accounts create Ann", &line).await?, "@ann:halyard.test\n");
    let ann = site.homeserver.login("ann").await?;

    site.admin_with_input("accounts reset-password @ann:halyard.test", "another").await?;
    assert_eq!(ann.request(Method::GET, "/account/whoami", None).await?.status, 401);
    assert!(site.homeserver.login("ann").await.is_err());
    assert!(site.admin_with_input("accounts reset-password nobody", "another").await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_list_of_names_gives_working_tokens_and_names_the_lines_that_were_refused() -> Result<()>
{
    let site = closed_site().await?;
    fs::write(site.path("names"), "\u{feff}ann\r\n\r\n @bob:halyard.test \r\n")?;
    let printed = site.admin("accounts create --from names").await?;
    assert_eq!(printed.lines().count(), 2);
    for (line, name) in printed.lines().zip(["@ann:halyard.test", "@bob:halyard.test"]) {
        let [user, device, token] = Vec::from_iter(line.split('\t'))[..] else { panic!("{line}") };
        let path = format!("/_matrix/client/v3/account/whoami?access_token={token}");
        let me = site.homeserver.request(Method::GET, &path, None).await?.ok()?;
        assert_eq!((user, &me["user_id"], &me["device_id"]), (name, &json!(name), &json!(device)));
    }
    let again = site.admin_with_input("accounts create --from -", "cara\n\nann\n").await;
    assert!(again.as_ref().is_err_and(|error| error.to_string().starts_with("@cara:")));
    assert_refused(again, "line 3: M_USER_IN_USE");
    Ok(())
}

#[tokio::test]
async fn a_registration_token_lets_in_as_many_people_as_it_was_made_for() -> Result<()> {
    let site = closed_site().await?;
    let token = site.admin("accounts registration-token --uses 2").await?;
    let auth = json!({ "type": "m.login.registration_token", "token": token.trim() });
    for (name, is_let_in) in [("ann", true), ("bob", true), ("cara", false)] {
        let body = json!({ "username": name, "password": Device::PASSWORD, "auth": auth });
        let path = "/_matrix/client/v3/register";
        let reply = site.homeserver.request(Method::POST, path, Some(&body)).await?;
        assert_eq!(reply.status == 200, is_let_in, "{reply:?}");
    }
    Ok(())
}
