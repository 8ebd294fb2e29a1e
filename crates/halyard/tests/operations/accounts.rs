//! Accounts that an operator makes while registration is closed.

mod credentials;
mod endings;
mod quota;

use std::{fs, time::Duration};

use anyhow::Result;
use halyard_sim::{Device, Method, escape};
use itertools::Itertools;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::site::{SERVER, Site, assert_refused, halyard, output};

/// Of [`Device::PASSWORD`], made by libxcrypt.
pub const BCRYPT_HASH: &str = "$2b$04$lPBKxCNJ/c1hfHMT9OQ.2.rpcB9cdYtCsw4ivnYxmVob88csexyky";

pub async fn closed_site() -> Result<Site> {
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
    assert_refused(site.admin_with_input("accounts create ann", "a").await, "at least 8");
    let line = format!("\u{feff}{}\r\n", Device::PASSWORD);
    assert_eq!(site.admin_with_input("accounts create Ann", &line).await?, "@ann:halyard.test\n");
    let ann = site.homeserver.login("ann").await?;

    site.admin_with_input("accounts reset-password @ann:halyard.test", "another one").await?;
    assert_eq!(ann.request(Method::GET, "/account/whoami", None).await?.status, 401);
    assert!(site.homeserver.login("ann").await.is_err());
    assert!(site.admin_with_input("accounts reset-password nobody", "another one").await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_list_of_names_gives_working_tokens_and_names_the_lines_that_were_refused() -> Result<()>
{
    let site = closed_site().await?;
    fs::write(site.path("names"), "\u{feff}ann\r\n\r\n @bob:halyard.test \r\n")?;
    assert_refused(site.admin_with_input("accounts import -", "\n").await, "lists no account");
    let printed = site.admin("accounts import names").await?;
    assert_eq!(printed.lines().count(), 2);
    for (line, name) in printed.lines().zip(["@ann:halyard.test", "@bob:halyard.test"]) {
        let [user, device, token] = Vec::from_iter(line.split('\t'))[..] else { panic!("{line}") };
        let path = format!("/_matrix/client/v3/account/whoami?access_token={token}");
        let me = site.homeserver.request(Method::GET, &path, None).await?.ok()?;
        assert_eq!((user, &me["user_id"], &me["device_id"]), (name, &json!(name), &json!(device)));
    }
    assert_eq!(site.admin("accounts import names").await?, printed);
    let lines = "{\"user\": \"cara\"}\n\n{\"user\": \"ann\", \"devices\": [\"PHONE\"]}\n";
    let again = site.admin_with_input("accounts import -", lines).await;
    assert!(again.as_ref().is_err_and(|error| error.to_string().starts_with("@cara:")));
    assert_refused(again, "line 3: M_USER_IN_USE");
    Ok(())
}

#[tokio::test]
async fn an_exported_table_imports_without_its_header_and_no_error_shows_a_hash() -> Result<()> {
    let site = closed_site().await?;
    let import = async |text: &str| site.admin_with_input("accounts import -", text).await;
    assert!(import("name\nann\n").await?.starts_with("@ann:halyard.test\tIMPORTED"));
    for (name, text) in [
        ("bob", format!("name,password_hash\n@bob:{SERVER},{BCRYPT_HASH}\n")),
        ("cara", format!("@cara:{SERVER}\t{BCRYPT_HASH}\n")),
        ("dan", json!([{ "user": "dan", "password_hash": BCRYPT_HASH }]).to_string()),
    ] {
        assert_eq!(import(&text).await?, format!("@{name}:{SERVER}\n"));
        site.homeserver.login(name).await?;
    }
    for between in ["\t", " ", ":"] {
        let refusal = import(&format!("@eve:elsewhere.test{between}{BCRYPT_HASH}")).await;
        assert!(!format!("{refusal:?}").contains(&BCRYPT_HASH[7..]));
        assert_refused(refusal, "does not end in :halyard.test");
    }
    Ok(())
}

#[tokio::test]
async fn only_what_a_list_means_becomes_an_account_and_any_other_line_is_named() -> Result<()> {
    let site = closed_site().await?;
    let text = "login\ncat\n___\nAnn\nlogin\ndog\nTotal\n";
    let printed = site.admin_with_input("accounts import -", text).await.unwrap_err().to_string();
    let refused =
        printed.lines().filter_map(|it| Some(it.strip_prefix("line ")?.split_once(':')?.0));
    assert_eq!(Vec::from_iter(refused), ["3", "4", "5", "7"], "{printed}");
    let laptop = site.admin_with_input("accounts import -", "name,device\nemu,Work laptop").await?;
    assert!(laptop.starts_with("@emu:halyard.test\tWork laptop\t"), "{laptop}");

    let listed = site.admin("accounts list").await?;
    let expected = ["cat", "dog", "emu"].map(|name| format!("@{name}:{SERVER}\tactive\t1\t0"));
    assert_eq!(listed.lines().sorted().collect_vec(), expected);
    Ok(())
}

#[tokio::test]
async fn an_account_that_was_locked_or_closed_is_imported_so() -> Result<()> {
    let site = closed_site().await?;
    let table =
        format!("name,hash,status\nann,{BCRYPT_HASH},Locked\nbob,{BCRYPT_HASH},deactivated");
    for _ in 0..2 {
        site.admin_with_input("accounts import -", &table).await?;
    }
    let refusal = format!("{:?}", site.homeserver.login("ann").await.err());
    assert!(refusal.contains("M_USER_LOCKED"), "{refusal}");
    site.admin("accounts unlock ann").await?;
    site.homeserver.login("ann").await?;

    let revived = site.admin_with_input("accounts reset-password bob", Device::PASSWORD).await;
    assert_refused(revived, "not an active account");
    assert_refused(site.admin_with_input("accounts import -", "bob").await, "M_USER_IN_USE");
    assert!(site.homeserver.login("bob").await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_token_is_given_again_only_for_the_secret_that_it_was_made_with() -> Result<()> {
    let site = closed_site().await?;
    let admin = admin_listener(&site).await?;
    let outcome = async |user: &str, secret: Option<&str>| {
        let batch =
            json!({"accounts": [{"user": user, "devices": ["IMPORTED"]}], "secret": secret});
        anyhow::Ok(post(&admin, "accounts", batch).await?.1["accounts"][0].take())
    };
    let first = outcome("ann", Some("the importer's own")).await?;
    assert!(first["devices"][0]["access_token"].is_string(), "{first}");
    assert_eq!(outcome("ann", Some("the importer's own")).await?, first);
    assert!(outcome("bob", None).await?["devices"][0]["access_token"].is_string());
    site.admin_with_input("accounts import -", "cara").await?;

    for user in ["ann", "bob", "cara"] {
        for secret in [None, Some("somebody else's guess")] {
            assert_eq!(outcome(user, secret).await?["errcode"], "M_USER_IN_USE");
        }
    }
    assert_eq!(post(&admin, "accounts", json!({ "accounts": [], "secret": "123" })).await?.0, 400);
    Ok(())
}

#[tokio::test]
async fn a_token_of_the_former_server_gets_a_soft_logout_and_a_revoked_one_does_not() -> Result<()>
{
    let site = closed_site().await?;
    site.admin_with_input("accounts create ann", Device::PASSWORD).await?;
    let mut ann = site.homeserver.login("ann").await?;
    ann.post("/logout", json!({})).await?;
    for (token, is_soft) in [(ann.access_token.clone(), false), ("syt_YW5u_x_0aBcDe".into(), true)]
    {
        ann.access_token = token;
        for (method, path) in [(Method::GET, "/sync"), (Method::PUT, "/rooms/!a:b/send/m.x/1")] {
            let reply = ann.request(method, path, Some(&json!({}))).await?;
            assert_eq!((reply.status, &reply.body["errcode"]), (401, &json!("M_UNKNOWN_TOKEN")));
            assert_eq!(reply.body["soft_logout"] == true, is_soft, "{path}");
        }
    }
    Ok(())
}

/// The admin listener's URL and password.
pub async fn admin_listener(site: &Site) -> Result<[String; 2]> {
    let printed = site.admin("page").await?;
    Ok(["url: ", "password: "].map(|label| {
        printed.lines().find_map(|line| line.strip_prefix(label)).expect("it is printed").into()
    }))
}

pub async fn import(admin: &[String; 2], accounts: &Value) -> Result<(u16, Value)> {
    post(admin, "accounts", json!({ "accounts": accounts, "secret": "the importer's own" })).await
}

pub async fn post([url, password]: &[String; 2], path: &str, body: Value) -> Result<(u16, Value)> {
    let client = reqwest::Client::builder().no_proxy().build()?;
    let request = client.post(format!("{url}{path}")).basic_auth("admin", Some(password));
    let response = request.json(&body).send().await?;
    Ok((response.status().as_u16(), response.json().await.unwrap_or_default()))
}

#[tokio::test]
async fn the_admin_api_judges_each_entry_and_a_repeat_has_no_second_effect() -> Result<()> {
    let site = closed_site().await?;
    let admin = admin_listener(&site).await?;
    let accounts = json!([
        { "user": "ann", "password_hash": BCRYPT_HASH },
        { "user": "@bob:halyard.test", "devices": ["PHONE", "DESK"] },
        { "user": "@cara:elsewhere.test" },
        { "user": "dan", "password": "in the clear" },
        { "user": "eve", "password_hash": "in the clear" },
        { "user": "fay", "devices": ["PHONE", "PHONE"] },
        { "user": "not a name" },
        7,
    ]);
    assert_eq!(import(&[admin[0].clone(), "wrong".into()], &accounts).await?.0, 401);
    assert!(site.homeserver.login("ann").await.is_err());
    assert_eq!(import(&admin, &json!(vec![json!({ "user": "ann" }); 1001])).await?.0, 413);

    let (status, first) = import(&admin, &accounts).await?;
    let codes = first["accounts"].as_array().into_iter().flatten();
    let codes = Vec::from_iter(codes.map(|each| each["errcode"].as_str().unwrap_or("made")));
    let (param, json) = ("M_INVALID_PARAM", "M_BAD_JSON");
    assert_eq!(codes, ["made", "made", param, json, param, param, "M_INVALID_USERNAME", json]);
    site.homeserver.login("ann").await?;
    assert_eq!(import(&admin, &accounts).await?, (status, first.clone()));

    let token = first["accounts"][1]["devices"][1]["access_token"].as_str().unwrap();
    let as_bob = async |method, path| {
        let path = format!("/_matrix/client/v3/{path}?access_token={token}");
        site.homeserver.request(method, &path, None).await
    };
    assert_eq!(as_bob(Method::GET, "account/whoami").await?.ok()?["device_id"], "DESK");
    as_bob(Method::POST, "logout").await?.ok()?;
    assert_eq!(import(&admin, &accounts).await?.1["accounts"][1]["errcode"], "M_USER_IN_USE");
    assert_eq!(as_bob(Method::GET, "account/whoami").await?.status, 401);
    Ok(())
}

#[tokio::test]
async fn members_are_joined_all_or_none_by_the_rooms_rules_and_only_once() -> Result<()> {
    let site = closed_site().await?;
    let admin = admin_listener(&site).await?;
    let names = Vec::from_iter((0..40).map(|n| format!("@u{n}:halyard.test")));
    let accounts = names.iter().map(|name| json!({ "user": name, "password_hash": BCRYPT_HASH }));
    import(&admin, &accounts.collect()).await?;
    let (first, last) = (site.homeserver.login("u0").await?, site.homeserver.login("u39").await?);
    let closed = first.create_room(json!({ "preset": "private_chat" })).await?;
    let open = json!({ "preset": "public_chat", "room_alias_name": "open" });
    let open = first.create_room(open).await?;
    let join = |room: &str, users: &[String]| {
        post(&admin, "members", json!({ "room": room, "users": users }))
    };
    let with = |other: &str| [names[39].clone(), other.to_owned()];

    assert_eq!(join(&closed, &names).await?.0, 403);
    assert_eq!(join(&open, &with("@nobody:halyard.test")).await?.0, 404);
    assert_eq!(join(&open, &with("@u1:elsewhere.test")).await?.0, 400);
    assert_eq!(join(&open, &vec![names[1].clone(); 1001]).await?.0, 413);
    let ban = json!({ "user_id": names[1] });
    first.call(Method::POST, &format!("/rooms/{}/ban", escape(&open)), Some(&ban)).await?;
    assert_eq!(join(&open, &with(&names[1])).await?.0, 403);
    let gone = site.homeserver.login("u2").await?;
    let auth = json!({
        "type": "m.login.password",
        "identifier": { "type": "m.id.user", "user": "u2" },
        "password": Device::PASSWORD,
    });
    gone.call(Method::POST, "/account/deactivate", Some(&json!({ "auth": auth }))).await?;
    assert_eq!(join(&open, &with(&names[2])).await?.0, 403);
    let rooms = || last.call(Method::GET, "/joined_rooms", None);
    assert_eq!(rooms().await?["joined_rooms"], json!([]));

    assert_eq!(join("#open:halyard.test", &names[3..]).await?, (200, json!({ "room_id": open })));
    assert_eq!(rooms().await?["joined_rooms"], json!([open]));
    let ids = async || {
        let state = first.state(&open).await?;
        anyhow::Ok(Vec::from_iter(state.iter().map(|event| event["event_id"].clone())))
    };
    let before = ids().await?;
    assert_eq!(join(&open, &names[3..]).await?.0, 200);
    assert_eq!(ids().await?, before);
    Ok(())
}

#[tokio::test]
async fn the_simulator_needs_no_registration_if_it_has_the_admin_api() -> Result<()> {
    let site = closed_site().await?;
    let [admin_url, password] = admin_listener(&site).await?;
    let workload = "seed = 1
        duration_s = 1
        prompt_s = 25
        target = { start = 'serve' }
        rooms = [{ count = 3, members = 20, messages_per_s = 5 }]
        [population]
        accounts = 60
        devices = 90
        processes = 2
        audited = 1
        clients = [{ dialect = 'classic' }]";
    fs::write(site.path("workload.toml"), workload)?;
    let mut sim = halyard();
    sim.args(["sim", "run", "--json"]).arg(site.path("workload.toml"));
    sim.args(["--url", &site.homeserver.urls()[0], "--server-name", SERVER, "--admin", &admin_url]);
    let report = output(sim.env("HALYARD_ADMIN_PASSWORD", password), "").await?;
    assert_eq!(serde_json::from_str::<Value>(&report)?["counters"]["devices"], 90);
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
    // A retry of the last use gets as far as its name, though registration is closed by now.
    let body = json!({ "username": "bob", "password": Device::PASSWORD, "auth": auth });
    let retry = site.homeserver.request(Method::POST, "/_matrix/client/v3/register", Some(&body));
    assert_eq!(retry.await?.body["errcode"], "M_USER_IN_USE");
    Ok(())
}

#[tokio::test]
async fn only_the_winner_of_a_race_for_a_name_spends_its_token() -> Result<()> {
    let site = closed_site().await?;
    let mut tokens = Vec::new();
    for _ in 0..2 {
        tokens.push(site.admin("accounts registration-token --uses 1").await?.trim().to_owned());
    }
    let register = async |name: &str, token: &str| {
        let auth = json!({ "type": "m.login.registration_token", "token": token });
        let body = json!({ "username": name, "password": Device::PASSWORD, "auth": auth });
        let path = "/_matrix/client/v3/register";
        anyhow::Ok(site.homeserver.request(Method::POST, path, Some(&body)).await?.status == 200)
    };
    let race = futures::try_join!(register("ann", &tokens[0]), register("ann", &tokens[1]))?;
    assert_ne!(race.0, race.1);
    let again = (register("bob", &tokens[0]).await?, register("cara", &tokens[1]).await?);
    assert_eq!(again, (!race.0, !race.1));
    Ok(())
}

/// A full log passes fences and orders nothing, so the change stays replicated without a position.
#[tokio::test]
async fn a_password_is_not_refused_for_a_change_that_has_no_position_yet() -> Result<()> {
    let nodes = ["log-1", "store-1", "sync-1"];
    let mut site = Site::planned(&nodes).await?;
    let config = fs::read_to_string(site.config("log-1"))?;
    fs::write(site.config("log-1"), config.replace("[node]", "[node]\ndisk_quota_mib = 64"))?;
    site.start(&nodes)?;
    site.settle().await?;
    let ann = site.homeserver.register("ann").await?;
    let bob = site.homeserver.register("bob").await?;
    let ballast = site.data("log-1").join("ballast");
    fs::write(&ballast, vec![1; 50 << 20])?;
    let deadline = std::time::Instant::now() + crate::site::PATIENCE;
    while !site.metrics("log-1").await?.contains("\nhalyard_disk_full 1\n") {
        assert!(std::time::Instant::now() < deadline, "the disk never counts as full");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }

    let password_of = |user: &Device| {
        let identifier = json!({"type": "m.id.user", "user": user.user_id});
        json!({"type": "m.login.password", "identifier": identifier, "password": Device::PASSWORD})
    };
    let status = async |user: &Device, path, body| {
        let answer = user.request_once(Method::POST, path, Some(&body));
        timeout(Duration::from_secs(3), answer).await.ok()?.ok().map(|reply| reply.status)
    };
    for (user, path) in [(&ann, "/account/deactivate"), (&bob, "/account/password")] {
        user.get("/account/whoami").await?;
        let change = json!({"auth": password_of(user), "new_password": "another"});
        assert_ne!(status(user, path, change).await, Some(200), "the log is not full");
        assert_ne!(status(user, "/login", password_of(user)).await, Some(403), "after {path}");
        user.get("/account/whoami").await?;
    }

    fs::remove_file(ballast)?;
    site.settle().await?;
    for user in [&ann, &bob] {
        let login = user.request(Method::POST, "/login", Some(&password_of(user))).await?;
        assert_eq!(login.status, 403);
    }
    assert_eq!(ann.request(Method::GET, "/account/whoami", None).await?.status, 401);
    Ok(())
}
