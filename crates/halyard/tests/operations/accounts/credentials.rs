//! Nothing but its own credentials opens an account, or gives its rights.

use halyard::config::Config;
use halyard_account_api::import::Importer;
use halyard_cluster::Cluster;
use halyard_model::{Life, Session};
use halyard_protocol::accounts::{CreateAccount, Login};

use super::*;

const WHOAMI: &str = "/_matrix/client/v3/account/whoami";

async fn status(site: &Site, path: &str, token: &str) -> Result<u16> {
    let path = format!("{path}?access_token={token}");
    Ok(site.homeserver.request(Method::GET, &path, None).await?.status)
}

async fn imported_token(site: &Site, name: &str) -> Result<String> {
    let printed = site.admin_with_input("accounts import -", name).await?;
    Ok(printed.split_whitespace().last().expect("a token").into())
}

/// Its namespace holds every user.
pub fn write_bridge(site: &Site, id: &str, sender: &str) -> Result<()> {
    let registration = json!({
        "id": id, "url": null, "as_token": id, "hs_token": "b", "sender_localpart": sender,
        "namespaces": { "users": [{ "regex": "@.*", "exclusive": false }] },
    });
    Ok(fs::write(site.path(id), registration.to_string())?)
}

#[tokio::test]
async fn a_token_that_a_bridge_may_have_got_is_no_admins() -> Result<()> {
    let (site, api) = (closed_site().await?, "/_synapse/admin/v1/server_version");
    let entry = json!([{ "user": "ann", "password_hash": BCRYPT_HASH, "devices": ["OLD"] }]);
    let made = import(&admin_listener(&site).await?, &entry).await?.1;
    let unmarked = made["accounts"][0]["devices"][0]["access_token"].as_str().expect("a token");
    site.admin("accounts make-admin ann").await?;
    assert_eq!(status(&site, api, unmarked).await?, 200);

    write_bridge(&site, "puppets", "bot")?;
    site.admin("bridges add puppets").await?;
    assert_eq!(status(&site, api, unmarked).await?, 403);
    let narrowed = fs::read_to_string(site.path("puppets"))?.replace("@.*", "@puppet_.*");
    fs::write(site.path("puppets"), narrowed)?;
    for command in ["add", "remove"] {
        site.admin(&format!("bridges {command} puppets")).await?;
        assert_eq!(status(&site, api, unmarked).await?, 403);
    }
    assert_eq!(status(&site, api, &site.homeserver.login("ann").await?.access_token).await?, 200);
    Ok(())
}

#[tokio::test]
async fn no_token_that_follows_from_an_old_secret_outlives_it() -> Result<()> {
    let site = closed_site().await?;
    let config = Config::load(&site.config("node-1"))?;
    let cluster = Cluster::visit(config.network("operator")?, config.log_addresses()).await?;
    // As 0.4.0 imported it.
    let (user, life) = (ruma::owned_user_id!("@old:halyard.test"), Life::default());
    let importer = Importer::new(config.server_name.clone(), config.cluster_key()?.newest());
    let session = Session {
        device: "CRON".into(),
        token_hash: importer.token_hash(&user, "CRON".into(), life),
    };
    let login = Some(Login { session, display_name: None, ts: 0, life });
    cluster.write(CreateAccount { user, password_hash: None, login }).await?;
    let before = imported_token(&site, "ann").await?;

    assert_refused(site.admin("secret log-out-imported").await, "there is no old secret");
    site.admin("secret add").await?;
    site.until("secret drop-old --keep-imported", "CRON of @old:halyard.test is logged out")
        .await?;
    assert!(site.admin("accounts list").await?.contains("@old:halyard.test\tactive\t0"));
    assert_eq!(status(&site, WHOAMI, &before).await?, 200);

    let after = imported_token(&site, "bob").await?;
    site.admin("secret log-out-imported").await?;
    assert_eq!(status(&site, WHOAMI, &before).await?, 401);
    assert_eq!(status(&site, WHOAMI, &after).await?, 200);

    site.admin("secret add").await?;
    site.until("secret drop-old", "of @bob:halyard.test is logged out").await?;
    assert_eq!(status(&site, WHOAMI, &after).await?, 401);
    Ok(())
}

#[tokio::test]
async fn the_signing_key_alone_makes_no_proof_of_who_someone_is() -> Result<()> {
    let (real, mut thief) = (Site::of(&["node-1"]).await?, Site::planned(&["node-1"]).await?);
    fs::copy(real.signing_key("node-1")?, thief.signing_key("node-1")?)?;
    thief.start(&["node-1"])?;
    thief.settle().await?;
    for (maker, due) in [(&real, 200), (&thief, 401)] {
        let ann = maker.homeserver.register("ann").await?;
        let path = format!("/user/{}/openid/request_token", escape(&ann.user_id));
        let proof = ann.post(&path, json!({})).await?;
        let proof = proof["access_token"].as_str().expect("a token");
        assert_eq!(status(&real, "/_matrix/federation/v1/openid/userinfo", proof).await?, due);
    }
    Ok(())
}

#[tokio::test]
async fn a_bridge_gets_somebodys_account_only_if_the_operator_says_so() -> Result<()> {
    let site = closed_site().await?;
    site.admin_with_input("accounts create ann", Device::PASSWORD).await?;
    imported_token(&site, "cron").await?;
    write_bridge(&site, "first", "bot")?;
    for command in ["add", "add", "remove", "add"] {
        site.admin(&format!("bridges {command} first")).await?;
    }
    for (name, sign) in [("ann", "a password"), ("bot", "another bridge's"), ("cron", "devices")] {
        write_bridge(&site, "second", name)?;
        assert_refused(site.admin("bridges add second").await, sign);
        assert_eq!(status(&site, WHOAMI, "second").await?, 401);
    }
    site.admin("bridges add second --take-over").await?;
    assert_eq!(status(&site, WHOAMI, "second").await?, 200);
    Ok(())
}

#[tokio::test]
async fn no_backup_holds_a_registration_token() -> Result<()> {
    const TOKEN: &str = "Zq8xW3vKj7mR2tYp";
    let site = Site::of(&["node-1"]).await?;
    let (ann, api) =
        (site.homeserver.register("ann").await?, "/_synapse/admin/v1/registration_tokens");
    site.admin("accounts make-admin ann").await?;
    for (method, name) in [(Method::POST, "new"), (Method::PUT, TOKEN)] {
        let (path, body) =
            (format!("{api}/{name}?access_token={}", ann.access_token), json!({ "token": TOKEN }));
        assert_eq!(
            site.homeserver.request(method, &path, Some(&body)).await?.ok()?["token"],
            TOKEN
        );
    }
    assert!(site.admin("accounts registration-tokens").await?.contains(TOKEN));
    site.admin("backup copy").await?;
    let holds = |text: &str| {
        std::process::Command::new("grep").args(["-rqF", text]).arg(site.path("copy")).status()
    };
    assert!(holds(&ann.device_id)?.success() && !holds(TOKEN)?.success());
    Ok(())
}
