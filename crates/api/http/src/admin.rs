//! The shape of the admin listener's calls: JSON in, and JSON or a Matrix error out.

use axum::{
    Json,
    extract::{DefaultBodyLimit, rejection::JsonRejection},
    response::IntoResponse,
    routing::{MethodRouter, post},
};
use halyard_model::{Error, Result};
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::Instant;

use crate::ApiError;

const MAX_BODY_BYTES: usize = 4 << 20;

/// The caller puts the admin password in front. Only `application/json` is read, which a browser
/// that remembers the password will not send on behalf of another site.
pub fn admin_post<Body, Reply, Answering>(
    answer: impl FnOnce(Body) -> Answering + Clone + Send + Sync + 'static,
) -> MethodRouter
where
    Body: DeserializeOwned + Send + 'static,
    Reply: Serialize + Send,
    Answering: Future<Output = Result<Reply>> + Send,
{
    let serve = move |body: Result<Json<Body>, JsonRejection>| async move {
        let arrived = Instant::now();
        let outcome = match body {
            Ok(Json(body)) => answer(body).await,
            Err(rejection) if rejection.status().as_u16() == 413 => {
                Err(Error::too_large(format!("The body is over {MAX_BODY_BYTES} bytes")))
            }
            Err(rejection) => Err(Error::bad_json(rejection.body_text())),
        };
        match outcome {
            Ok(reply) => Json(reply).into_response(),
            Err(error) => ApiError::from(error).into_refusal(arrived).await.into_response(),
        }
    };
    post(serve).layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
}
