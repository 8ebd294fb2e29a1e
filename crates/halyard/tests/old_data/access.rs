//! A server on which some access was given, and some was ended again. After an upgrade or a restore,
//! what was given must still work, and what was ended must stay ended.

use std::fs;

use anyhow::{Context, Result, ensure};
use halyard_sim::{Device, Launched, Method, escape};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const WHOAMI: &str = "/account/whoami";
const SERVERS: [&str; 2] = ["servers", "list"];

#[derive(Serialize, Deserialize)]
pub struct Access {
    probes: Vec<Probe>,
    /// A session that the bridge `kept` has logged in.
    bridged: String,
    /// A refresh token that has not been used, and the one that it replaced.
    refresh: [Value; 2],
    /// What `halyard admin servers list` printed.
    servers: String,
}

/// A `GET`, and the status that it must get.
#[derive(Serialize, Deserialize)]
struct Probe {
    what: String,
    token: String,
    path: String,
    status: u16,
}

impl Probe {
    fn new(what: &str, token: &str, path: &str, status: u16) -> Self {
        Self { what: what.into(), token: token.into(), path: path.into(), status }
    }

    async fn check(&self, any: &Device) -> Result<()> {
        let reply = holding(any, &self.token).request(Method::GET, &self.path, None).await?;
        ensure!(reply.status == self.status, "{}: {reply:?}", self.what);
        Ok(())
    }
}

fn holding(device: &Device, token: &str) -> Device {
    let mut device = device.clone();
    device.access_token = token.into();
    device
}

fn text(answer: &Value, field: &str) -> Result<String> {
    Ok(answer[field].as_str().with_context(|| format!("no {field} in {answer}"))?.into())
}

/// Its token is its id, and its namespace holds the users whose names begin with `prefix`.
async fn add_bridge(server: &Launched, id: &str, prefix: &str) -> Result<()> {
    let registration = json!({
        "id": id, "url": null, "as_token": id, "hs_token": "unused", "sender_localpart": id,
        "namespaces": { "users": [{ "regex": format!("@{prefix}.*"), "exclusive": true }] },
    });
    let file = tempfile::NamedTempFile::new()?;
    fs::write(&file, registration.to_string())?;
    server.admin(&["bridges", "add", &file.path().to_string_lossy()]).await.map(drop)
}

async fn bridged_login(server: &Launched, any: &Device, id: &str) -> Result<String> {
    add_bridge(server, id, &format!("{id}_")).await?;
    let user = json!({ "type": "m.login.application_service", "username": format!("{id}_user") });
    text(&holding(any, id).post("/register", user).await?, "access_token")
}

async fn refresh(any: &Device, token: &Value) -> Result<Value> {
    let tokens = any.post("/refresh", json!({ "refresh_token": token })).await?;
    holding(any, &text(&tokens, "access_token")?).get(WHOAMI).await?;
    Ok(tokens["refresh_token"].clone())
}

pub async fn tell(server: &Launched) -> Result<Access> {
    let home = &server.homeserver;
    let (ann, bob, cat) =
        (home.register("ann").await?, home.register("bob").await?, home.register("cat").await?);
    let bobs_other = home.login("bob").await?;
    bob.post("/logout/all", json!({})).await?;
    let bobs_next = home.login("bob").await?;
    server.admin(&["accounts", "lock", "cat"]).await?;
    server.admin(&["accounts", "make-admin", "ann"]).await?;

    let bridged = bridged_login(server, &ann, "kept").await?;
    let removed = bridged_login(server, &ann, "removed").await?;
    server.admin(&["bridges", "remove", "removed"]).await?;
    let narrowed = bridged_login(server, &ann, "narrowed").await?;
    add_bridge(server, "narrowed", "narrowed_other_").await?;

    let login = json!({
        "type": "m.login.password", "identifier": { "type": "m.id.user", "user": "ann" },
        "password": Device::PASSWORD, "refresh_token": true,
    });
    let spent = ann.post("/login", login).await?["refresh_token"].take();
    let unused = refresh(&ann, &spent).await?;

    let tokens = "/_synapse/admin/v1/registration_tokens";
    for token in ["kept", "revoked"] {
        ann.post(&format!("{tokens}/new"), json!({ "token": token })).await?;
    }
    server.admin(&["accounts", "revoke-token", "revoked"]).await?;
    server.admin(&["servers", "deny", "denied.test"]).await?;
    let servers = server.admin(&SERVERS).await?;
    ensure!(servers.contains("denied.test"), "{servers}");

    let purged = ann.create_room(json!({ "room_alias_name": "purged" })).await?;
    let said = ann.say(&purged, "To be purged").await?;
    server.admin(&["rooms", "purge", &purged, "--for-good"]).await?;
    let said = format!("/rooms/{}/event/{}", escape(&purged), escape(&said));
    let alias = format!("/directory/room/%23purged:{}", home.name());

    let admin = &ann.access_token;
    let probes = vec![
        Probe::new("an admin", admin, &format!("{tokens}/kept"), 200),
        Probe::new("no admin", &bobs_next.access_token, &format!("{tokens}/kept"), 403),
        Probe::new("a revoked registration token", admin, &format!("{tokens}/revoked"), 404),
        Probe::new("a logout of all", &bobs_other.access_token, WHOAMI, 401),
        Probe::new("a login after that", &bobs_next.access_token, WHOAMI, 200),
        Probe::new("a locked account", &cat.access_token, WHOAMI, 401),
        Probe::new("a bridge", "kept", WHOAMI, 200),
        Probe::new("its login", &bridged, WHOAMI, 200),
        Probe::new("a removed bridge", "removed", WHOAMI, 401),
        Probe::new("a removed bridge's login", &removed, WHOAMI, 401),
        Probe::new("a narrowed bridge", "narrowed", WHOAMI, 200),
        Probe::new("a narrowed bridge's login", &narrowed, WHOAMI, 401),
        Probe::new("a purged message", admin, &said, 404),
        Probe::new("a purged room's alias", admin, &alias, 404),
    ];
    server.settle().await?;
    for probe in &probes {
        probe.check(&ann).await?;
    }
    Ok(Access { probes, bridged, refresh: [unused, spent], servers })
}

impl Access {
    pub async fn check(self, server: &Launched) -> Result<()> {
        let ann = server.homeserver.login("ann").await?;
        for probe in &self.probes {
            probe.check(&ann).await?;
        }
        assert_eq!(server.admin(&SERVERS).await?, self.servers);

        let [unused, spent] = self.refresh;
        refresh(&ann, &unused).await.context("the old refresh token")?;
        let again = json!({ "refresh_token": spent });
        assert_eq!(ann.request(Method::POST, "/refresh", Some(&again)).await?.status, 401);

        server.admin(&["bridges", "remove", "kept"]).await?;
        Probe::new("an old login of a bridge that goes", &self.bridged, WHOAMI, 401)
            .check(&ann)
            .await
    }
}
