//! Questions to bridges, for which a client waits.

use std::time::Duration;

use futures::future::join_all;
use halyard_model::{Error, Result};
use halyard_peers::Clearance;
use halyard_protocol::bridges::Registration;
use reqwest::Method;
use ruma::{RoomAliasId, UserId};
use serde_json::{Map, Value, json};
use tokio::time::{Instant, sleep};

use crate::{Bridges, Failure, calls::Call};

const ANSWERED_WITHIN: Duration = Duration::from_secs(20);
const TRIES_TO_CONNECT: usize = 3;

#[derive(Clone, Copy)]
pub enum Sought {
    Location,
    User,
}

impl Bridges {
    /// Whether a bridge has now made this user, who had no account.
    pub async fn provide_user(&self, user: &UserId) -> Result<bool> {
        self.provide(&["users", user.as_str()], |bridge| bridge.has_user(user)).await
    }

    /// Whether a bridge has now made this alias, which named no room.
    pub async fn provide_alias(&self, alias: &RoomAliasId) -> Result<bool> {
        self.provide(&["rooms", alias.as_str()], |bridge| bridge.aliases.hold(alias)).await
    }

    async fn provide(
        &self,
        path: &[&str],
        is_asked: impl Fn(&Registration) -> bool,
    ) -> Result<bool> {
        let answers = self.ask_all(path, &[], is_asked).await?;
        if answers.iter().any(|(_, answer)| answer.is_ok()) {
            return Ok(true);
        }
        match answers.iter().any(|(_, answer)| answer.as_ref().is_err_and(Failure::is_outage)) {
            true => {
                Err(Error::refused(408, "M_UNKNOWN", "The bridge for this name does not answer"))
            }
            false => Ok(false),
        }
    }

    /// With each bridge's id.
    async fn ask_all(
        &self,
        path: &[&str],
        query: &[(String, String)],
        is_asked: impl Fn(&Registration) -> bool,
    ) -> Result<Vec<(String, Result<Vec<u8>, Failure>)>> {
        let asked = Vec::from_iter(self.registry().await?.all().filter(|it| is_asked(it)).cloned());
        let answers = asked.iter().map(|bridge| async move {
            let mut tries = 1;
            loop {
                let call =
                    Call { method: Method::GET, path, query, json: None, timeout: ANSWERED_WITHIN };
                match self.caller.call(bridge, call).await {
                    Err(Failure::Unreachable(_)) if tries < TRIES_TO_CONNECT => tries += 1,
                    answer => return (bridge.id.clone(), answer),
                }
                sleep(halyard_runner::back_off(Duration::ZERO)).await;
            }
        });
        Ok(join_all(answers).await)
    }

    pub async fn ping(
        &self,
        bridge: &Registration,
        transaction: Option<&str>,
    ) -> Result<Duration, Failure> {
        let body = transaction.map_or_else(|| json!({}), |id| json!({ "transaction_id": id }));
        let (body, began) = (body.to_string(), Instant::now());
        let call = Call {
            method: Method::POST,
            path: &["ping"],
            query: &[],
            json: Some((body.as_bytes(), Clearance::unconditional())),
            timeout: ANSWERED_WITHIN,
        };
        self.caller.call(bridge, call).await.map(|_| began.elapsed())
    }

    /// All of them, or only the one named, each with the instances of all its bridges that answer.
    pub async fn protocols(&self, only: Option<&str>) -> Result<Map<String, Value>> {
        let registry = self.registry().await?;
        let mut names = std::collections::BTreeSet::from_iter(
            registry.all().flat_map(|it| it.protocols.clone()),
        );
        names.retain(|name| only.is_none_or(|only| only == name));
        let described = join_all(names.iter().map(|name| self.protocol(name))).await;
        let each = names.into_iter().zip(described);
        each.filter_map(|(name, it)| Some(it.transpose()?.map(|it| (name, it)))).collect()
    }

    async fn protocol(&self, name: &String) -> Result<Option<Value>> {
        let path = ["thirdparty", "protocol", name];
        let (mut first, mut instances) = (None, Vec::new());
        for (bridge, answer) in self.ask_all(&path, &[], |it| it.protocols.contains(name)).await? {
            let Some::<Map<_, _>>(mut described) = parsed(answer) else { continue };
            if let Some(Value::Array(own)) = described.remove("instances") {
                instances.extend(own.into_iter().filter_map(|mut instance| {
                    instance["instance_id"] =
                        format!("{bridge}|{}", instance["network_id"].as_str()?).into();
                    Some(instance)
                }));
            }
            first.get_or_insert(described);
        }
        Ok(first.map(|it| it.into_iter().chain([("instances".into(), instances.into())]).collect()))
    }

    /// What the bridges of one protocol, or of any, find for these fields.
    pub async fn look_up(
        &self,
        sought: Sought,
        protocol: Option<&str>,
        fields: &[(String, String)],
    ) -> Result<Vec<Value>> {
        let (kind, id) = match sought {
            Sought::Location => ("location", "alias"),
            Sought::User => ("user", "userid"),
        };
        let path = Vec::from_iter(["thirdparty", kind].into_iter().chain(protocol));
        let speaks =
            |it: &Registration| it.protocols.iter().any(|own| protocol.is_none_or(|it| it == own));
        let answers = self.ask_all(&path, fields, speaks).await?.into_iter();
        let found = answers.filter_map(|(_, answer)| parsed::<Vec<Value>>(answer)).flatten();
        Ok(found
            .filter(|it| {
                it[id].is_string() && it["protocol"].is_string() && it["fields"].is_object()
            })
            .collect())
    }
}

fn parsed<T: serde::de::DeserializeOwned>(answer: Result<Vec<u8>, Failure>) -> Option<T> {
    serde_json::from_slice(&answer.ok()?).ok()
}
