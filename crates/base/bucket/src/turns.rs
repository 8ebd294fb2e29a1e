//! Keeps a bucket's connections within the [budget of files](halyard_files).

use async_trait::async_trait;
use futures::stream::poll_fn;
use halyard_files::Turn;
use http_body_util::{BodyExt, StreamBody};
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpResponseBody, HttpService, ReqwestConnector,
    },
};
use tokio::sync::mpsc;

#[derive(Debug)]
pub struct ByTurns;

impl HttpConnector for ByTurns {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Client(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct Client(HttpClient);

#[async_trait]
impl HttpService for Client {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let cut = |error| HttpError::new(HttpErrorKind::Interrupted, error);
        let turn = Turn::take("buckets", request.uri().host().unwrap_or_default()).await;
        let response = turn.unless_cut(self.0.execute(request)).await.map_err(cut)??;
        turn.shrink_to(1);
        let ((head, mut body), (frames, mut received)) = (response.into_parts(), mpsc::channel(1));
        // In a task, so that the connection can be cut off while its reader waits for a slow client.
        tokio::spawn(async move {
            let passing = async {
                while let Some(frame) = body.frame().await {
                    _ = frames.send(frame).await;
                }
            };
            let passed = tokio::select! {
                biased;
                () = frames.closed() => Ok(()),
                passed = turn.unless_cut(passing) => passed,
            };
            drop((body, turn));
            if let Err(error) = passed {
                _ = frames.send(Err(cut(error))).await;
            }
        });
        let body = StreamBody::new(poll_fn(move |cx| received.poll_recv(cx)));
        Ok(HttpResponse::from_parts(head, HttpResponseBody::new(body)))
    }
}
