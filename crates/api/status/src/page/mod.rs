//! The status page: plain HTML with no scripts. `maud` escapes every value that it is given.

mod cluster;
mod inquiry;
mod lanes;
mod room;
mod verdict;

use axum::{
    extract::{Query, State},
    response::Html,
};
use futures::future::OptionFuture;
use halyard_model::Error;
use http::StatusCode;
use maud::{DOCTYPE, Markup, html};

use self::inquiry::Question;
pub use self::verdict::{Verdict, size};
use crate::Monitor;

pub async fn cluster(State(monitor): State<Monitor>) -> Html<String> {
    let judged = OptionFuture::from(monitor.0.judge.get().map(|judge| judge()));
    let (verdict, cluster) = tokio::join!(judged, cluster::show(&monitor.0));
    let body = html! {
        @if let Some(verdict) = &verdict { (verdict.head()) }
        (cluster)
        @if let Some(verdict) = &verdict { (verdict.disks()) }
    };
    frame(&Question::default(), body)
}

pub async fn room(
    State(monitor): State<Monitor>,
    Query(question): Query<Question>,
) -> (StatusCode, Html<String>) {
    let (status, body) = match inquiry::answer(&monitor.0, &question).await {
        Ok(findings) => (StatusCode::OK, room::show(&question, &findings)),
        Err(Error::Refused { status, message, .. }) => {
            (StatusCode::from_u16(status).unwrap_or(StatusCode::BAD_REQUEST), problem(&message))
        }
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, problem(&error.to_string())),
    };
    (status, frame(&question, body))
}

fn problem(text: &str) -> Markup {
    html! { p.problem role="alert" { (text) } }
}

fn frame(question: &Question, body: Markup) -> Html<String> {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "Halyard status" }
                link rel="stylesheet" href="style.css";
            }
            body {
                header {
                    h1 { a href="." { "Halyard" } }
                    form action="room" {
                        label { "Room" input name="room" value=(question.room) placeholder="!id" required; }
                        label { "Member" input name="user" value=(question.user) placeholder="@bob:example.org (optional)"; }
                        label { "Client's since token" input name="since" value=(question.since) placeholder="optional"; }
                        button { "Explain" }
                    }
                }
                main { (body) }
            }
        }
    };
    Html(page.into_string())
}
