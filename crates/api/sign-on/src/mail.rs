//! The pages about email: where a mail's link leads, a forgotten password, and an account's addresses.

use axum::response::{IntoResponse, Response};
use halyard_account_api::{
    addresses,
    mailed::{Leave, Validation},
};
use halyard_email::{LINK_PATH, Link, Purpose, Request};
use halyard_model::{Error, Result};
use halyard_protocol::email::Address;
use maud::{Markup, html};
use serde::Deserialize;

use crate::{
    flow::{Flow, Known, problem},
    page,
    visit::{Visit, invalid},
};

#[derive(Default, Deserialize)]
#[serde(default)]
struct Form {
    link: String,
    act: String,
    password: String,
    keep: Option<String>,
}

/// Changes nothing, since mail filters open links by themselves.
pub async fn open_link(visit: Visit) -> Result<Response> {
    visit.ctx.write_limiter.check_address(visit.address)?;
    show_link(&visit, &visit.query::<Form>()?.link, None).await
}

async fn show_link(visit: &Visit, text: &str, failure: Option<&str>) -> Result<Response> {
    let (ctx, Link { grant, client }) = (&visit.ctx, Link::open(&visit.ctx, text).await?);
    let form = |fields: Markup| {
        html! {
            form method="post" action={ (visit.site.public_url) (LINK_PATH) } {
                input type="hidden" name="link" value=(text);
                (fields)
            }
        }
    };
    let (title, body) = match grant.leave {
        Leave::ToAdd(address) => {
            let fields = html! {
                p { "This lets an account here add " (page::quoted(address.as_str())) ". "
                    "Confirm it only if you began this yourself, just now." }
                button.main name="act" value="confirm" { "Confirm my address" }
            };
            ("Confirm your address?", form(fields))
        }
        Leave::ToReset(reset) => {
            reset.check(ctx).await?;
            let body = html! {
                p { (page::quoted(&reset.user)) }
                (page::alert(failure))
                @if client.is_some() {
                    (form(html! {
                        p { "An app has asked to set a new password, which gives it your account. "
                            "Allow it only if you began this yourself, just now." }
                        button.grave name="act" value="confirm" { "Allow my app" }
                    }))
                    h2 { "Or choose the password here" }
                }
                (form(html! { (page::new_password("your other email addresses")) button.main name="act" value="password" { "Change password" } }))
            };
            ("Reset your password", body)
        }
    };
    Ok(page::show(ctx, title, body))
}

pub async fn use_link(visit: Visit) -> Result<Response> {
    let (ctx, form) = (&visit.ctx, visit.form::<Form>()?);
    ctx.write_limiter.check_address(visit.address)?;
    let Link { grant, client } = Link::open(ctx, &form.link).await?;
    match (form.act.as_str(), client, &grant.leave) {
        ("confirm", Some(client), leave) => {
            ctx.login_limiter.check(&client.0.to_string())?;
            if let Leave::ToReset(reset) = leave {
                reset.check(ctx).await?;
            }
            client.confirm(ctx, grant).await?;
            let next = html! { p { "You can close this page, and go on where you began." } };
            Ok(page::show(ctx, "That is confirmed", next))
        }
        ("password", _, Leave::ToReset(reset)) => {
            match reset.redeem(ctx, visit.address, form.password, form.keep.is_none()).await {
                Ok(()) => Ok(page::last(ctx, "Your password is changed")),
                Err(Error::Refused { status: 400, message, .. }) => {
                    show_link(&visit, &form.link, Some(&message)).await
                }
                Err(error) => Err(error),
            }
        }
        _ => Err(invalid("The page has no such button")),
    }
}

async fn ask_for_mail(
    visit: &Visit,
    purpose: Purpose,
    address: Address,
    client: Option<(Validation, u64)>,
) -> Result<()> {
    let post = visit.site.post.ok_or_else(|| invalid("This server sends no email"))?;
    post.ask(&visit.ctx, Request { purpose, address, from: visit.address, client }).await
}

fn address_field(value: &str) -> Markup {
    page::field("Email address", "email", "email", value)
}

/// `typed` is `None` when the page is first shown.
pub async fn forgotten(visit: &Visit, flow: &Flow, typed: Option<&str>) -> Result<Response> {
    let back =
        flow.form(visit, html! { button name="act" value="to-sign-in" { "Back to signing in" } });
    let mut failure = None;
    if let Some(typed) = typed {
        match async { ask_for_mail(visit, Purpose::Reset, Address::parse(typed)?, None).await }
            .await
        {
            Ok(()) => {
                let body = html! {
                    p { "If that address belongs to an account with a password, a link is on its way. "
                        "It works once, within an hour." }
                    (back)
                };
                return Ok(page::show(&visit.ctx, "Look at your mail", body));
            }
            Err(error) => failure = Some(problem(error)),
        }
    }
    let (status, text) = failure.unzip();
    let fields = html! {
        (address_field(typed.unwrap_or_default()))
        button.main name="act" value="forgot" { "Send me a link" }
    };
    let body = html! { (page::alert(text.as_deref())) (flow.form(visit, fields)) (back) };
    let page = page::show(&visit.ctx, "Forgot your password?", body);
    Ok((status.unwrap_or_default(), page).into_response())
}

/// The account page's part.
pub async fn list(known: Known<'_>) -> Result<Markup> {
    let Known { visit, flow, proof, .. } = known;
    let held = addresses::of(&visit.ctx.cluster, &proof.user).await?;
    let may_add = visit.ctx.settings.has_mail_server;
    Ok(html! {
        @if may_add || !held.is_empty() { h2 { "Email addresses" } }
        @for address in held.iter().map(|it| it.address.as_str()) {
            (flow.form(visit, html! {
                input type="hidden" name="email" value=(address);
                (page::quoted(address))
                button name="act" value="remove-email" aria-label={ "Remove " (address) } { "Remove" }
            }))
        }
        @if may_add {
            (flow.form(visit, html! { (address_field("")) button name="act" value="send-email" { "Add address" } }))
        }
    })
}

/// What follows one of that part's buttons.
pub enum Next {
    Page(Response),
    Overview(String),
}

/// The browser is the client that waits for the link. So a mail to a mistyped address gives its reader nothing.
pub async fn change(known: Known<'_>) -> Result<Next> {
    let Known { visit, proof, filled, .. } = known;
    let (ctx, secret) = (&visit.ctx, format!("{} of {}", visit.browser, proof.user));
    let work = async {
        let address = Address::parse(&filled.email)?;
        let validation =
            Validation::new(ctx, &Request::sid(ctx, Purpose::Add, &address, &secret), &secret);
        let reminder = match filled.act.as_str() {
            "remove-email" => {
                addresses::remove(&ctx.cluster, &proof.user, &address).await?;
                return Ok(Next::Overview("The address is removed.".into()));
            }
            "send-email" => {
                let client = Some((validation, halyard_model::now_ms()));
                ask_for_mail(visit, Purpose::Add, address.clone(), client).await?;
                None
            }
            _ if validation.leave(ctx).await?.is_none() => {
                Some("The link has not been confirmed yet")
            }
            _ => {
                addresses::add(&ctx.cluster, &proof.user, Some(proof.checked.clone()), address)
                    .await?;
                return Ok(Next::Overview("The address is added.".into()));
            }
        };
        let fields = html! {
            (page::alert(reminder))
            p { "We have sent a link to " (page::quoted(address.as_str())) ". Confirm it, and then go on here." }
            input type="hidden" name="email" value=(address.as_str());
            button.main name="act" value="add-email" { "I have confirmed it" }
            button name="act" value="overview" { "Back to your account" }
        };
        known.show("Look at your mail", fields).map(Next::Page)
    };
    match work.await {
        Err(Error::Refused { message, .. }) => Ok(Next::Overview(format!("{message}."))),
        outcome => outcome,
    }
}
