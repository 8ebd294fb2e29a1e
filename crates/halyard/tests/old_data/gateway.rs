//! A push gateway, for the pusher that a kept folder holds.

use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, Result};
use axum::{Json, Router};
use serde_json::{Value, json};
use tokio::{net::TcpListener, sync::mpsc, time::timeout};

pub struct Gateway {
    address: SocketAddr,
    pushed: mpsc::UnboundedReceiver<Value>,
}

impl Gateway {
    pub async fn start() -> Result<Self> {
        let (push, pushed) = mpsc::unbounded_channel();
        let notify = async move |Json(mut body): Json<Value>| {
            _ = push.send(body["notification"]["event_id"].take());
            Json(json!({ "rejected": [] }))
        };
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?;
        tokio::spawn(axum::serve(listener, Router::new().fallback(notify)).into_future());
        Ok(Self { address, pushed })
    }

    pub fn flag(&self) -> String {
        format!("--peer=push.test=http://{}", self.address)
    }

    pub fn pusher() -> Value {
        json!({
            "kind": "http", "app_id": "app", "pushkey": "phone", "lang": "en",
            "app_display_name": "App", "device_display_name": "Phone",
            "data": { "url": "https://push.test/_matrix/push/v1/notify" },
        })
    }

    pub async fn expect(&mut self, event: &str) -> Result<()> {
        let arrives = async { while self.pushed.recv().await.is_some_and(|id| id != event) {} };
        timeout(Duration::from_secs(120), arrives).await.context("the old pusher is silent")
    }
}
