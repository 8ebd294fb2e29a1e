//! A push gateway that remembers what it was told.

use std::sync::Arc;

use anyhow::Result;
use axum::{Json, Router};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::net::TcpListener;

#[derive(Clone)]
pub struct Gateway {
    pub url: String,
    notifications: Arc<Mutex<Vec<Value>>>,
}

impl Gateway {
    pub const NAME: &str = "push.test";

    pub async fn start() -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let url = format!("http://{}", listener.local_addr()?);
        let gateway = Self { url, notifications: Arc::default() };
        let notifications = gateway.notifications.clone();
        let notify = async move |Json(mut body): Json<Value>| {
            notifications.lock().push(body["notification"].take());
            Json(json!({"rejected": []}))
        };
        tokio::spawn(axum::serve(listener, Router::new().fallback(notify)).into_future());
        Ok(gateway)
    }

    pub fn pusher() -> Value {
        json!({
            "kind": "http", "app_id": "check", "pushkey": "phone", "lang": "en",
            "app_display_name": "Check", "device_display_name": "Phone",
            "data": {"url": format!("https://{}/_matrix/push/v1/notify", Self::NAME)},
        })
    }

    /// Those that came since it was last asked.
    pub fn take(&self) -> Vec<Value> {
        std::mem::take(&mut self.notifications.lock())
    }
}
