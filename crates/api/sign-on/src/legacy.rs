//! Providers for clients without OAuth: the redirect that ends in `m.login.token`, and the page on
//! which an account without a password confirms a request.

use axum::response::{IntoResponse, Redirect, Response};
use halyard_account_api::proofs::{Ticket, Topic};
use halyard_http::aim_of_session;
use halyard_model::Result;
use maud::{PreEscaped, html};
use serde::Deserialize;
use url::Url;

use crate::{
    flow::{Flow, Known, Purpose},
    page, providers,
    visit::{Visit, invalid},
};

const BROWSERS_OWN_SCHEMES: [&str; 6] = ["about", "blob", "data", "file", "javascript", "vbscript"];

pub async fn begin_login(visit: Visit) -> Result<Response> {
    #[derive(Deserialize)]
    struct Request {
        #[serde(rename = "redirectUrl")]
        redirect: String,
    }
    let Request { redirect } = visit.query()?;
    if !Url::parse(&redirect).is_ok_and(|url| !BROWSERS_OWN_SCHEMES.contains(&url.scheme())) {
        return Err(invalid("The redirectUrl is no app's address"));
    }
    begin(&visit, Purpose::LegacyLogin { redirect }).await
}

pub async fn begin_confirmation(visit: Visit) -> Result<Response> {
    #[derive(Deserialize)]
    struct Request {
        session: String,
    }
    let Request { session } = visit.query()?;
    aim(&session)?;
    begin(&visit, Purpose::Confirm { session }).await
}

fn aim(session: &str) -> Result<&'static str> {
    aim_of_session(session).ok_or_else(|| invalid("The session is not one of this server's"))
}

async fn begin(visit: &Visit, purpose: Purpose) -> Result<Response> {
    if let Some(detour) = visit.detour() {
        return Ok(detour);
    }
    let flow = Flow::new(purpose);
    match (&visit.provider, &visit.ctx.sign_on.providers[..]) {
        (Some(id), _) | (None, [(id, _)]) => providers::send_to(visit, id, flow).await,
        _ => Ok(page::show(&visit.ctx, "Sign in", flow.form(visit, providers::buttons(visit)))),
    }
}

pub fn serve_login(known: Known, redirect: &str) -> Result<Response> {
    let asked = Url::parse(redirect).map_err(invalid)?;
    match (known.is_allowed(), asked.scheme(), asked.host_str()) {
        (None, "http" | "https", Some(host)) => known.ask_for_access(page::quoted(host)),
        (None, scheme, _) => known.ask_for_access(html! { "The app " (page::quoted(scheme)) }),
        (Some(false), ..) => Ok(page::last(&known.visit.ctx, "Cancelled")),
        (Some(true), ..) => {
            let token = Ticket::new(known.proof.clone()).to_login_token(&known.visit.ctx);
            let (mut url, kept) =
                (asked.clone(), asked.query_pairs().filter(|it| it.0 != "loginToken"));
            url.query_pairs_mut().clear().extend_pairs(kept).append_pair("loginToken", &token);
            Ok(Redirect::to(url.as_str()).into_response())
        }
    }
}

pub async fn serve_confirmation(known: Known<'_>, session: &str) -> Result<Response> {
    let Known { visit, proof, .. } = known;
    match known.is_allowed() {
        None => {
            let question = html! {
                p { "An app that is signed in as " (page::quoted(&proof.user))
                    " asks to " strong { (aim(session)?) } "." }
                p { "If you did not ask for this just now, someone else may be using your account." }
            };
            known.ask("Is this you?", question)
        }
        Some(false) => Ok(page::last(&visit.ctx, "Cancelled")),
        Some(true) => {
            visit.decide(Topic::Request(&proof.user, session), proof, true).await?;
            let body = html! {
                p { "You can go back to your app." } script { (PreEscaped(page::AUTH_DONE)) }
            };
            Ok(page::show(&visit.ctx, "Confirmed", body))
        }
    }
}
