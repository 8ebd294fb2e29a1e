//! What all pages share. `maud` escapes every value, and no page may load anything or be framed.

use axum::response::{Html, IntoResponse, Response};
use base64::{Engine, engine::general_purpose::STANDARD};
use halyard_http::Services;
use http::header::CONTENT_SECURITY_POLICY;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use sha2::{Digest, Sha256};

const STYLE: &str = include_str!("page.css");
/// The only script. The spec has it tell a client that its user has confirmed.
pub const AUTH_DONE: &str =
    r#"window.onAuthDone ? window.onAuthDone() : window.opener?.postMessage("authDone", "*")"#;

pub fn show(services: &Services, title: &str, body: Markup) -> Response {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) " · " (services.server_name) }
                style { (PreEscaped(STYLE)) }
            }
            body {
                header { (services.server_name) }
                main { h1 { (title) } (body) }
            }
        }
    };
    let [style, script] = [STYLE, AUTH_DONE].map(|it| STANDARD.encode(Sha256::digest(it)));
    let policy = format!(
        "default-src 'none'; style-src 'sha256-{style}'; script-src 'sha256-{script}'; \
         base-uri 'none'; frame-ancestors 'none'"
    );
    ([(CONTENT_SECURITY_POLICY, policy)], Html(page.into_string())).into_response()
}

pub fn last(services: &Services, title: &str) -> Response {
    show(services, title, html! { p { "You can close this page, and go back to your app." } })
}

pub fn alert(problem: Option<&str>) -> Markup {
    html! { @if let Some(problem) = problem { p role="alert" { (problem) "." } } }
}

/// Somebody's own text, which must not turn the direction of what is around it.
pub fn quoted(text: impl AsRef<str>) -> Markup {
    html! { strong { bdi { (text.as_ref()) } } }
}

/// For names and codes, which a phone must not correct.
pub fn field(label: &str, name: &str, autocomplete: &str, value: &str) -> Markup {
    html! {
        label {
            (label)
            input name=(name) value=(value) autocomplete=(autocomplete) required
                autocapitalize="none" autocorrect="off" spellcheck="false";
        }
    }
}

pub fn password_field(autocomplete: &str) -> Markup {
    html! {
        label { "Password" input type="password" name="password" autocomplete=(autocomplete) required; }
    }
}

/// For an account that has devices. `removed` names the addresses that go with them.
pub fn new_password(removed: &str) -> Markup {
    html! {
        (password_field("new-password"))
        p { "This signs out all your devices. Afterwards you can read old encrypted "
            "messages only with your recovery key." }
        p { "Signing out also removes " (removed) ", in case an intruder added one." }
        label { input type="checkbox" name="keep"; "Keep my devices signed in" }
    }
}

pub fn yes_or_no(yes: &str) -> Markup {
    html! {
        button.main name="act" value="allow" { (yes) }
        button name="act" value="deny" { "Cancel" }
    }
}
