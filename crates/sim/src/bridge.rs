//! A bridge that records what it is sent. Like many real ones, it remembers only the last
//! transaction's id.

use std::{collections::HashSet, time::Instant};

use anyhow::{Context, Result, ensure};
use axum::{Json, Router, extract::Path, routing::put};
use bytes::Bytes;
use http::{HeaderMap, StatusCode, Uri, header::AUTHORIZATION};
use serde_json::{Value, json};
use tokio::{
    net::TcpListener,
    sync::{Mutex, mpsc, oneshot, watch},
    task::JoinSet,
    time::timeout,
};

use crate::{Device, Launched, escape, homeserver::PATIENCE, text};

/// That of `aiohttp`, on which many bridges run.
const LARGEST_BODY: usize = 1 << 20;

/// What it does with a transaction, once it has recorded it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Manner {
    Accepts,
    Fails,
    /// With the status 200, as a proxy in front of it may.
    ShowsWebPage,
    /// Until it is given another manner. A repeat of the one that it took last is answered at once.
    Hangs,
}

#[derive(Clone)]
pub struct Attempt {
    pub id: String,
    pub body: Bytes,
    pub at: Instant,
}

type Question = (String, oneshot::Sender<(StatusCode, Json<Value>)>);

pub struct Bridge {
    /// Its own user.
    pub bot: Device,
    pub registration: Value,
    manner: watch::Sender<Manner>,
    attempts: watch::Sender<Vec<Attempt>>,
    questions: Mutex<mpsc::UnboundedReceiver<Question>>,
    _listening: JoinSet<std::io::Result<()>>,
}

impl Bridge {
    /// It reserves the users and aliases that start with `id` and `_`, unless `settings` replace that.
    pub async fn add(server: &Launched, id: &str, settings: Value) -> Result<Self> {
        let (manner, attempts) =
            (watch::Sender::new(Manner::Accepts), watch::Sender::<Vec<_>>::default());
        let (manners, record) = (manner.subscribe(), attempts.clone());
        let taken = watch::Sender::new(String::new());
        let take = async move |Path(id): Path<String>, headers: HeaderMap, body| {
            if headers.get(AUTHORIZATION).is_none_or(|given| given != "Bearer from-server") {
                return Err(StatusCode::FORBIDDEN);
            }
            // Read first: whoever sees the record may at once set the manner for the next one.
            let mut manner = *manners.borrow();
            record
                .send_modify(|all| all.push(Attempt { id: id.clone(), body, at: Instant::now() }));
            if manner == Manner::Hangs && *taken.borrow() != id {
                let mut manners = manners.clone();
                let next = manners.wait_for(|it| *it != Manner::Hangs).await;
                manner = next.map_or(Manner::Fails, |it| *it);
            }
            match manner {
                Manner::Fails => return Err(StatusCode::INTERNAL_SERVER_ERROR),
                Manner::ShowsWebPage => return Ok("<html>We will be back soon</html>"),
                Manner::Accepts | Manner::Hangs => {}
            }
            taken.send_replace(id);
            Ok("{}")
        };
        let (ask, questions) = mpsc::unbounded_channel();
        let pass_on = async move |uri: Uri| {
            let (answer, answered) = oneshot::channel();
            _ = ask.send((uri.to_string(), answer));
            answered.await.map_err(|_| StatusCode::NOT_FOUND)
        };
        let router =
            Router::new().route("/_matrix/app/v1/transactions/{id}", put(take)).fallback(pass_on);
        let (listener, mut listening) = (TcpListener::bind("127.0.0.1:0").await?, JoinSet::new());
        let reserved = |sigil| json!([{ "regex": format!("{sigil}{id}_.*"), "exclusive": true }]);
        let mut registration = json!({
            "id": id, "url": format!("http://{}", listener.local_addr()?), "sender_localpart": id,
            "as_token": format!("from-{id}"), "hs_token": "from-server",
            "namespaces": { "users": reserved('@'), "aliases": reserved('#') },
        });
        for (key, value) in settings.as_object().into_iter().flatten() {
            registration[key] = value.clone();
        }
        listening.spawn(axum::serve(listener, router).into_future());
        let bot = Device {
            user_id: format!("@{id}:{}", server.homeserver.name()),
            device_id: String::new(),
            access_token: text(&registration, "as_token")?,
            homeserver: server.homeserver.clone(),
            route: 0,
        };
        let bridge = Self {
            bot,
            registration,
            manner,
            attempts,
            questions: questions.into(),
            _listening: listening,
        };
        bridge.register(server).await.map(|()| bridge)
    }

    pub async fn register(&self, server: &Launched) -> Result<()> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, self.registration.to_string())?;
        server.admin(&["bridges", "add", &file.path().to_string_lossy()]).await.map(drop)
    }

    /// Returns the parameter with which the bot's requests act as that user.
    pub async fn make_user(&self, name: &str) -> Result<String> {
        let body = json!({ "type": "m.login.application_service", "username": name, "inhibit_login": true });
        Ok(format!(
            "user_id={}",
            escape(&text(&self.bot.post("/register", body).await?, "user_id")?)
        ))
    }

    pub fn behave(&self, manner: Manner) {
        self.manner.send_replace(manner);
    }

    /// Waits for the next request that is no transaction, and returns its path.
    pub async fn answer(&self, with: impl Future<Output = Result<(u16, Value)>>) -> Result<String> {
        let next = timeout(PATIENCE, self.questions.lock().await.recv()).await;
        let (path, answer) = next.ok().flatten().context("the bridge was asked nothing")?;
        let (status, body) = with.await?;
        _ = answer.send((status.try_into()?, Json(body)));
        Ok(path)
    }

    /// Those that follow the first `skipped`, once there is one.
    pub async fn attempts_after(&self, skipped: usize) -> Result<Vec<Attempt>> {
        let mut attempts = self.attempts.subscribe();
        let more = timeout(PATIENCE, attempts.wait_for(|all| all.len() > skipped)).await;
        Ok(more.context("the bridge is sent nothing more")??[skipped..].to_vec())
    }

    /// Each transaction once, when one holds `text`. Fails if a repeat differs, or is not of the last.
    pub async fn transactions_until(&self, text: &str) -> Result<Vec<Value>> {
        let (mut all, mut has_come, began) = (Vec::new(), false, Instant::now());
        while !has_come {
            ensure!(began.elapsed() < PATIENCE, "no {text} in {} attempts", all.len());
            let more =
                self.attempts_after(all.len()).await.with_context(|| format!("no {text}"))?;
            has_come = more.iter().any(|it| String::from_utf8_lossy(&it.body).contains(text));
            all.extend(more);
        }
        all.dedup_by(|one, other| (&one.id, &one.body) == (&other.id, &other.body));
        let mut ids = HashSet::new();
        let parsed = all.iter().map(|Attempt { id, body, .. }| {
            ensure!(ids.insert(id), "transaction {id} came again, changed or after a later one");
            ensure!(body.len() <= LARGEST_BODY, "transaction {id} has {} bytes", body.len());
            Ok(serde_json::from_slice(body)?)
        });
        parsed.collect()
    }

    pub async fn events_until(&self, text: &str) -> Result<Vec<Value>> {
        let transactions = self.transactions_until(text).await?;
        Ok(transactions
            .iter()
            .filter_map(|it| it["events"].as_array())
            .flatten()
            .cloned()
            .collect())
    }
}
