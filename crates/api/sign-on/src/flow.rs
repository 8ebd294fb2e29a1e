//! A browser's way from page to page, and the pages on which it shows who its user is.

use std::time::Duration;

use axum::response::{IntoResponse, Redirect, Response};
use halyard_account_api::{
    check_registration_possible, external,
    proofs::{Decision, Proof, Topic},
    prove_by_password, sign_up,
};
use halyard_http::sign_on::Person;
use halyard_model::{Error, Result, now_ms};
use halyard_protocol::backing::Inquiry;
use http::{StatusCode, header::HOST};
use maud::{Markup, html};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::timeout;

use crate::{
    account, code_grant, device_grant, legacy, mail, page, providers,
    visit::{Visit, invalid},
};

const LIFETIME_MS: u64 = 20 * 60_000;
const TOKENS_SOUGHT_FOR: Duration = Duration::from_secs(1);

#[derive(Clone, Serialize, Deserialize)]
pub enum Purpose {
    Authorize(code_grant::Authorization),
    LinkDevice { user_code: String },
    LegacyLogin { redirect: String },
    Confirm { session: String },
    Account(account::Wish),
}

#[derive(Clone, Serialize, Deserialize)]
enum Who {
    Unknown,
    /// No page has this any more. It keeps the numbers of those that follow.
    Retired,
    Known(Proof),
    /// A provider knows them, and they have yet to choose a name here.
    Newcomer(Person, Inquiry),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Flow {
    pub purpose: Purpose,
    who: Who,
    expires_ts: u64,
}

/// The fields of all forms.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Filled {
    flow: String,
    /// The button that was pressed. It is empty when a page is first shown.
    pub act: String,
    provider: Option<String>,
    pub name: String,
    pub password: String,
    token: String,
    pub device: String,
    pub email: String,
    pub erase: Option<String>,
    pub keep: Option<String>,
}

impl Visit {
    /// Only this browser can bring it back.
    pub fn seal(&self, what: &str, value: &impl Serialize) -> String {
        self.ctx.brief_seal().close(format!("{what} of {}", self.browser), value)
    }

    pub fn unseal<T: DeserializeOwned>(&self, what: &str, text: &str) -> Result<T> {
        let value = self.ctx.brief_seal().open(format!("{what} of {}", self.browser), text);
        value.ok_or_else(|| {
            invalid("This was begun in another browser, or cookies are switched off")
        })
    }

    /// A client may know us by another host than the pages', which would not get the cookie. A proxy
    /// may change `Host` too, so a browser is sent on only once.
    pub fn detour(&self) -> Option<Response> {
        let (public_url, asked) = (&self.site.public_url, self.head.uri.path_and_query()?);
        let host = self.head.headers.get(HOST).and_then(|host| host.to_str().ok());
        let is_there = public_url.split('/').nth(2) == host || asked.as_str().ends_with("&moved");
        (!is_there).then(|| Redirect::to(&format!("{public_url}{asked}&moved")).into_response())
    }

    /// Leaves the user's answer for their client to find.
    pub async fn decide(&self, topic: Topic<'_>, proof: &Proof, is_allowed: bool) -> Result<()> {
        self.ctx.login_limiter.check(proof.user.as_str())?;
        let allowed = Decision::Allowed(topic.ticket(proof.clone()));
        let answer = if is_allowed { allowed } else { Decision::Denied };
        let Err(refusal) = topic.decide(&self.ctx, answer).await else { return Ok(()) };
        // A final answer may be repeated.
        let is_repeat = matches!(topic, Topic::UserCode(_))
            && match topic.decision(&self.ctx).await? {
                Some(Decision::Allowed(it)) => {
                    is_allowed
                        && (&it.proof.user, &it.proof.checked.0) == (&proof.user, &proof.checked.0)
                }
                Some(Decision::Denied) => !is_allowed,
                _ => false,
            };
        is_repeat.then_some(()).ok_or(refusal)
    }
}

pub async fn step(visit: Visit) -> Result<Response> {
    let filled: Filled = visit.form()?;
    let flow: Flow = visit.unseal("flow", &filled.flow)?;
    flow.check_age()?;
    let (ctx, name) = (&visit.ctx, filled.name.trim());
    ctx.write_limiter.check_address(visit.address)?;
    let (proof, signs_up) = match (&flow.who, filled.act.as_str(), &filled.provider) {
        (Who::Known(proof), ..) => {
            proof.check(ctx).await?;
            return flow.serve(&visit, proof, &filled).await;
        }
        (Who::Newcomer(person, inquiry), ..) => {
            let person = Person { inquiry: inquiry.clone(), ..person.clone() };
            (external::enrol_from_page(ctx, person, name).await, false)
        }
        (_, _, Some(provider)) => return providers::send_to(&visit, provider, flow).await,
        (_, "sign-in", _) => {
            (prove_by_password(ctx, visit.address, name, &filled.password).await, false)
        }
        (_, "sign-up", _) => {
            (sign_up(ctx, visit.address, name, &filled.password, filled.token.trim()).await, true)
        }
        (_, "to-forgot", _) => return mail::forgotten(&visit, &flow, None).await,
        (_, "forgot", _) => return mail::forgotten(&visit, &flow, Some(&filled.email)).await,
        (_, other, _) => return flow.greet(&visit, other == "to-sign-up").await,
    };
    match proof {
        Ok(proof) => flow.go_on_as(&visit, proof).await,
        Err(error) => flow.ask_who(&visit, signs_up, name, Some(error)).await,
    }
}

/// A program or a proxy learns only from the status that the same form is worth sending again.
pub fn problem(error: Error) -> (StatusCode, String) {
    match halyard_cluster::effects::as_told(error) {
        Error::Refused { message, .. } => (StatusCode::OK, message),
        Error::Overloaded { .. } => {
            let text = "There have been too many attempts. Wait a little";
            (StatusCode::TOO_MANY_REQUESTS, text.into())
        }
        _ => {
            let text = "The server cannot answer just now. Try again";
            (StatusCode::SERVICE_UNAVAILABLE, text.into())
        }
    }
}

impl Flow {
    pub fn new(purpose: Purpose) -> Self {
        Self { purpose, who: Who::Unknown, expires_ts: now_ms() + LIFETIME_MS }
    }

    pub fn check_age(&self) -> Result<()> {
        if now_ms() < self.expires_ts { Ok(()) } else { Err(invalid("This page has expired")) }
    }

    /// Whether it is about an account that exists already.
    pub fn is_reauthentication(&self) -> bool {
        matches!(self.purpose, Purpose::Confirm { .. } | Purpose::Account(_))
    }

    pub fn form(&self, visit: &Visit, fields: Markup) -> Markup {
        html! {
            form method="post" action=(visit.site.url("step")) {
                input type="hidden" name="flow" value=(visit.seal("flow", self));
                (fields)
            }
        }
    }

    pub async fn greet(&self, visit: &Visit, signs_up: bool) -> Result<Response> {
        visit.ctx.write_limiter.check_address(visit.address)?;
        self.ask_who(visit, signs_up, "", None).await
    }

    async fn ask_who(
        &self,
        visit: &Visit,
        signs_up: bool,
        name: &str,
        failure: Option<Error>,
    ) -> Result<Response> {
        let (status, problem) = failure.map(problem).unzip();
        let (ctx, problem) = (&visit.ctx, problem.as_deref());
        let status = status.unwrap_or(StatusCode::OK);
        let show = |title, body| Ok((status, page::show(ctx, title, body)).into_response());
        // Signing in must not wait for a partition that is down. Signing up is checked again.
        let may_sign_up = !self.is_reauthentication()
            && !matches!(
                timeout(TOKENS_SOUGHT_FOR, check_registration_possible(ctx)).await,
                Ok(Err(_))
            );
        let is_new = matches!(self.who, Who::Newcomer(..)) || signs_up && may_sign_up;
        let uses_mail = ctx.settings.has_mail_server && !is_new;
        let label = if uses_mail { "User name or email address" } else { "User name" };
        let name = page::field(label, "name", "username", name);
        let (title, fields, other_way) = match self.who {
            Who::Newcomer(..) => {
                let fields =
                    html! { (page::alert(problem)) (name) button.main { "Create account" } };
                return show("Choose a user name", self.form(visit, fields));
            }
            _ if signs_up && may_sign_up => {
                let fields = html! {
                    (name)
                    (page::password_field("new-password"))
                    @if !ctx.settings.open_registration {
                        (page::field("Registration token", "token", "off", ""))
                    }
                    button.main name="act" value="sign-up" { "Create account" }
                };
                ("Create an account", fields, Some(("to-sign-in", "I have an account")))
            }
            _ => {
                let fields = html! {
                    @if signs_up { p { "This server is not open for registration." } }
                    (name)
                    (page::password_field("current-password"))
                    button.main name="act" value="sign-in" { "Sign in" }
                };
                ("Sign in", fields, may_sign_up.then_some(("to-sign-up", "Create an account")))
            }
        };
        let other_ways = html! {
            @if uses_mail { button name="act" value="to-forgot" { "Forgot your password?" } }
            (providers::buttons(visit))
            @if let Some((act, label)) = other_way { button name="act" value=(act) { (label) } }
        };
        let body = html! {
            (page::alert(problem)) (self.form(visit, fields)) (self.form(visit, other_ways))
        };
        show(title, body)
    }

    /// For someone whom a provider knows, and who has no account.
    pub async fn welcome(
        mut self,
        visit: &Visit,
        person: Person,
        name: Option<String>,
    ) -> Result<Response> {
        self.who = Who::Newcomer(person.clone(), person.inquiry.clone());
        let Some(name) = name else { return self.greet(visit, false).await };
        match external::enrol(&visit.ctx, person, &name).await {
            Ok(proof) => self.go_on_as(visit, proof).await,
            // The provider's code is spent, so no proxy must repeat this request.
            Err(error) => {
                let page = self.ask_who(visit, false, &name, Some(error)).await?;
                Ok((StatusCode::OK, page).into_response())
            }
        }
    }

    pub async fn go_on_as(mut self, visit: &Visit, proof: Proof) -> Result<Response> {
        proof.check(&visit.ctx).await?;
        self.who = Who::Known(proof.clone());
        self.serve(visit, &proof, &Filled::default()).await
    }

    async fn serve(&self, visit: &Visit, proof: &Proof, filled: &Filled) -> Result<Response> {
        let known = Known { visit, flow: self, proof, filled };
        match &self.purpose {
            Purpose::Authorize(authorization) => code_grant::serve(known, authorization),
            Purpose::LinkDevice { user_code } => device_grant::serve(known, user_code).await,
            Purpose::LegacyLogin { redirect } => legacy::serve_login(known, redirect),
            Purpose::Confirm { session } => legacy::serve_confirmation(known, session).await,
            Purpose::Account(wish) => account::serve(known, wish).await,
        }
    }
}

/// A step of a flow whose user has logged in.
#[derive(Clone, Copy)]
pub struct Known<'a> {
    pub visit: &'a Visit,
    pub flow: &'a Flow,
    pub proof: &'a Proof,
    pub filled: &'a Filled,
}

impl Known<'_> {
    /// The answer to [`Self::ask`], if there is one yet.
    pub fn is_allowed(self) -> Option<bool> {
        (!self.filled.act.is_empty()).then(|| self.filled.act == "allow")
    }

    pub fn ask(self, title: &str, question: Markup) -> Result<Response> {
        self.show(title, html! { (question) (page::yes_or_no("Allow")) })
    }

    pub fn show(self, title: &str, fields: Markup) -> Result<Response> {
        Ok(page::show(&self.visit.ctx, title, self.flow.form(self.visit, fields)))
    }

    pub fn ask_for_access(self, asker: Markup) -> Result<Response> {
        let question = html! {
            p { (asker) " asks for full access to " (page::quoted(&self.proof.user)) "." }
            p { "It will be able to read and send messages as you. "
                "Allow it only if you began this yourself, just now." }
        };
        self.ask("Allow access?", question)
    }
}
