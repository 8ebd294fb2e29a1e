//! The table in `docs/credentials.md`: each event is played on one worker, and each credential then tried on both.

use halyard::config::Config;
use halyard_http::{Seal, sign_on::Envelope};
use halyard_protocol::sign_on::Lineage;

use super::*;
use crate::site::eventually;

/// In the order of a row of [`TABLE`].
const TOKENS: [&str; 4] = ["LASTING", "EXPIRING", "IMPORTED", "BRIDGED"];

/// What each of [`TOKENS`], the refresh token, the password and the bridge's `as_token` then get:
/// `+` is success, `s` a soft logout and `-` any other refusal.
const TABLE: [(&str, &str); 15] = [
    ("nothing", "+++++++"),
    ("logout", "-----++"),
    ("logout of all", "-----++"),
    ("deletion", "-----++"),
    ("revocation", "-----++"),
    ("login on the device", "-----++"),
    ("refresh", "+s+++++"),
    ("new password", "+-----+"),
    ("reset-password", "------+"),
    ("lock", "sssssss"),
    ("suspend", "+++++++"),
    ("deactivate --for-good", "-------"),
    ("unlink", "sssss++"),
    ("make-admin", "+++++++"),
    ("removal of the bridge", "+++s++s"),
];

struct Account {
    name: String,
    /// Those of [`TOKENS`].
    devices: Vec<Device>,
    refresh: Value,
    room: String,
}

async fn two_workers(sign_on: &str) -> Result<Site> {
    let nodes = ["node-1", "sync-1"];
    let mut site = Site::planned(&nodes).await?;
    for node in nodes {
        let mut config: toml::Table = fs::read_to_string(site.config(node))?.parse()?;
        let url = format!("http://{}", site.machine(node).for_clients());
        let provider = format!(
            "id = 'id', name = 'ID', issuer = '{url}', client_id = 'halyard', offline_access = false"
        );
        let sign_on = format!("oauth = true\nproviders = [{{ {provider} }}]\n{sign_on}");
        config.insert("sign_on".into(), sign_on.parse::<toml::Table>()?.into());
        let clients = config["clients"].as_table_mut().expect("a table");
        clients.insert("public_url".into(), url.into());
        clients.insert("rate_limits".into(), false.into());
        fs::write(site.config(node), config.to_string())?;
    }
    site.start(&nodes)?;
    site.settle().await?;
    Ok(site)
}

fn password_of(name: &str) -> Value {
    let identifier = json!({ "type": "m.id.user", "user": name });
    json!({ "type": "m.login.password", "identifier": identifier, "password": Device::PASSWORD })
}

fn holding(device: &Device, token: &Value) -> Device {
    let mut device = device.via(0);
    device.access_token = token.as_str().expect("a token").into();
    device
}

async fn log_in(by: &Device, name: &str, device: &str) -> Result<Value> {
    let mut login = password_of(name);
    (login["device_id"], login["refresh_token"]) = (device.into(), (device == "EXPIRING").into());
    if by.access_token == name {
        login["type"] = "m.login.application_service".into();
    }
    by.post("/login", login).await
}

/// Both workers must agree.
async fn outcome(
    device: &Device,
    method: Method,
    path: &str,
    body: Option<&Value>,
) -> Result<char> {
    let mut outcomes = Vec::new();
    for worker in [1, 0] {
        let reply = device.via(worker).request(method.clone(), path, body).await?;
        outcomes.push(match reply.status {
            _ if reply.body["errcode"] == "M_USER_SUSPENDED" => '+',
            200 => '+',
            401 if reply.body["soft_logout"] == true => 's',
            401 | 403 => '-',
            _ => anyhow::bail!("{path}: {reply:?}"),
        });
    }
    assert_eq!(outcomes[0], outcomes[1], "{path}");
    Ok(outcomes[0])
}

impl Account {
    /// It has a bridge of its own, whose id and token are its name.
    async fn new(site: &Site, name: String) -> Result<Self> {
        let entry = json!({ "user": name, "password_hash": BCRYPT_HASH, "devices": ["IMPORTED"] });
        let printed = site.admin_with_input("accounts import -", &entry.to_string()).await?;
        site.admin(&format!("accounts link {name} --provider id --subject {name}")).await?;
        credentials::write_bridge(site, &name, &format!("{name}-bot"))?;
        site.admin(&format!("bridges add {name}")).await?;
        let any = site.homeserver.login(&name).await?;
        let expiring = log_in(&any, &name, "EXPIRING").await?;
        let tokens = [
            &log_in(&any, &name, "LASTING").await?["access_token"],
            &expiring["access_token"],
            &printed.split_whitespace().last().into(),
            &log_in(&holding(&any, &json!(name)), &name, "BRIDGED").await?["access_token"],
        ];
        Ok(Self {
            devices: tokens.map(|token| holding(&any, token)).into(),
            refresh: json!({ "refresh_token": expiring["refresh_token"] }),
            room: any.create_room(json!({})).await?,
            name,
        })
    }

    /// A message, a sync and any other request each check a token in a way of their own.
    async fn try_token(&self, device: &Device) -> Result<char> {
        let send = format!("/rooms/{}/send/a/{}", escape(&self.room), rand::random::<u64>());
        let sent = outcome(device, Method::PUT, &send, Some(&json!({}))).await?;
        for path in ["/sync", "/account/whoami"] {
            assert_eq!(outcome(device, Method::GET, path, None).await?, sent, "{path}");
        }
        Ok(sent)
    }

    async fn try_all(&self) -> Result<String> {
        let (mut row, any) = (String::new(), &self.devices[0]);
        for device in &self.devices {
            row.push(self.try_token(device).await?);
        }
        row.push(outcome(any, Method::POST, "/refresh", Some(&self.refresh)).await?);
        row.push(outcome(any, Method::POST, "/login", Some(&password_of(&self.name))).await?);
        let whoami = format!("/account/whoami?user_id={}", escape(&any.user_id));
        row.push(outcome(&holding(any, &json!(self.name)), Method::GET, &whoami, None).await?);
        Ok(row)
    }

    async fn undergo(&self, site: &Site, event: &str) -> Result<()> {
        let Self { name, devices, refresh, .. } = self;
        let post = async |path, body| devices[0].post(path, body).await.map(drop);
        let admin =
            async |words: String| site.admin_with_input(&words, "another one").await.map(drop);
        let change =
            json!({ "auth": password_of(name), "devices": TOKENS, "new_password": "another" });
        for (device, id) in devices.iter().zip(TOKENS) {
            match event {
                "logout" => drop(device.post("/logout", json!({})).await?),
                "login on the device" => drop(log_in(device, name, id).await?),
                "revocation" => {
                    let url = format!("{}/_matrix/sign-on/revoke", site.homeserver.urls()[0]);
                    let request = reqwest::Client::new()
                        .post(url)
                        .body(format!("token={}", device.access_token));
                    request.send().await?.error_for_status()?;
                }
                _ => {}
            }
        }
        match event {
            "nothing" | "logout" | "login on the device" | "revocation" => Ok(()),
            "logout of all" => post("/logout/all", json!({})).await,
            "deletion" => post("/delete_devices", change).await,
            "refresh" => post("/refresh", refresh.clone()).await,
            "new password" => post("/account/password", change).await,
            "unlink" => {
                admin(format!("accounts unlink {name} --provider id --subject {name}")).await
            }
            "removal of the bridge" => admin(format!("bridges remove {name}")).await,
            command => admin(format!("accounts {command} {name}")).await,
        }
    }
}

#[tokio::test]
async fn each_event_ends_the_credentials_that_the_table_says_and_no_others() -> Result<()> {
    let site = two_workers("").await?;
    let bystander = Account::new(&site, "bob".into()).await?;
    for (nth, (event, row)) in TABLE.into_iter().enumerate() {
        let account = Account::new(&site, format!("ann{nth}")).await?;
        for device in &account.devices {
            assert_eq!(account.try_token(device).await?, '+');
        }
        account.undergo(&site, event).await?;
        assert_eq!(account.try_all().await?, row, "after {event}");
    }
    site.admin("secret add").await?;
    site.until("secret drop-old", "").await?;
    assert_eq!(bystander.try_all().await?, "++-++++", "only the imported token follows from it");
    Ok(())
}

#[tokio::test]
async fn the_founding_secret_makes_nothing_of_an_expired_token() -> Result<()> {
    let site = two_workers("token_lifetime_s = 1").await?;
    let ann = Account::new(&site, "ann".into()).await?;
    let expired = &ann.devices[1];
    let whoami =
        async || Ok(expired.request(Method::GET, "/account/whoami", None).await?.status == 401);
    eventually("it expires", whoami).await?;

    let seal = Seal::new(&Config::load(&site.config("node-1"))?.cluster_key()?.founding);
    let sealed = expired.access_token.split_once('.').expect("an envelope").1;
    let inside: Envelope = seal.open("access", sealed).expect("it opens");
    let own = inside.token.clone();
    let extended = Envelope { expires_ts: u64::MAX - 1, ..inside };
    for token in [own.clone(), extended.close(&seal, expired.user_id.as_str().try_into()?)] {
        assert_eq!(ann.try_token(&holding(expired, &token.into())).await?, 's');
    }
    let forged = (own, "EXPIRING", None::<u128>, Lineage { generation: 9, id: 0, parent: 0 });
    let forged = json!({ "refresh_token": format!("hlr_{}", seal.close("refresh", &forged)) });
    assert_eq!(outcome(expired, Method::POST, "/refresh", Some(&forged)).await?, '-');
    assert_eq!(ann.try_all().await?, "+s+++++");
    Ok(())
}

#[tokio::test]
async fn the_founding_secret_makes_no_refresh_token_of_an_access_token() -> Result<()> {
    let site = two_workers("").await?;
    let ann = site.homeserver.register("ann").await?;
    let config = Config::load(&site.config("node-1"))?;
    let cluster =
        halyard_cluster::Cluster::visit(config.network("operator")?, config.log_addresses())
            .await?;
    // As a move from Synapse brings it.
    let (user, moved) = (ruma::owned_user_id!("@bob:halyard.test"), "syt_Ym9i_secret_0");
    let session = halyard_model::Session {
        device: "OLD".into(),
        token_hash: halyard_model::AccessToken::hash(moved),
    };
    let login = Some(halyard_protocol::accounts::Login {
        session,
        display_name: None,
        ts: 0,
        life: Default::default(),
    });
    cluster
        .write(halyard_protocol::accounts::CreateAccount { user, password_hash: None, login })
        .await?;

    let seal = Seal::new(&config.cluster_key()?.founding);
    for (token, device) in [(moved, "OLD"), (&ann.access_token, &ann.device_id)] {
        let forged = (token, device, None::<u128>, Lineage { generation: 9, id: 0, parent: 0 });
        let forged = json!({ "refresh_token": format!("hlr_{}", seal.close("refresh", &forged)) });
        assert_eq!(outcome(&ann, Method::POST, "/refresh", Some(&forged)).await?, '-');
        holding(&ann, &token.into()).get("/account/whoami").await?;
    }
    Ok(())
}
