//! A browser on the account page and an OAuth client. Both keep to one key, and hang up on a slow
//! worker, which is then left with a write that later ones overtake.

use futures::FutureExt;
use halyard_sim::{Device, Homeserver, Method, Reply, escape};
use itertools::Itertools;
use rand::RngExt;
use reqwest::{Client, Url, header, redirect::Policy};
use serde_json::{Value, json};

use crate::{
    SERVER_NAME,
    judge::Promise,
    record::{Login, Probe, Span, Version},
    workload::{
        caller::{Attempt, Caller, Request, Written},
        imports::use_token,
        readers::text,
        settings,
    },
};

const DEVICE: &str = "PHONE";
const REDIRECT: (&str, &str) = ("redirect_uri", "https://app.test/back");
/// The example of RFC 7636.
const VERIFIER: &str = "dBjftJeZ4CVP-mB92K27uhbUJU1p1r_wW1gFWFOEjXk";
const CHALLENGE: &str = "E9Melhoa2OwvFrEMTJguCHaoeK1t8URWbuGJSstw-cM";
const FORM: &str = "application/x-www-form-urlencoded";
/// Only this acknowledges a name. A browser that is not signed in gets a page with 200 too.
const SAVED: &str = "Your name is saved.";
const ALERT: &str = r#"<p role="alert">"#;

struct Browser {
    caller: Caller,
    server: Homeserver,
    client: Client,
    cookie: String,
}

pub async fn renames(caller: Caller, server: Homeserver) -> Option<()> {
    let (key, mut browser) = (settings::display_name(&caller.device), Browser::new(caller, server));
    let account = browser.sign_in("account").await?;
    loop {
        let name = browser.caller.run.label();
        let Written { span, replies, .. } =
            browser.press(&account, &[("act", "rename"), ("name", &name)]).await;
        for Reply { body, .. } in &replies {
            browser.need(text(body).filter(|page| page.contains(SAVED)), body)?;
        }
        let caller = &mut browser.caller;
        caller.run.record().versions.push(Version { key: key.clone(), value: Some(name), span });
        caller.pause(1000).await.then_some(())?;
        settings::read(caller, key.clone()).await?;
    }
}

/// Logs the same device in and out, again and again.
pub async fn logins(caller: Caller, server: Homeserver) -> Option<()> {
    let mut browser = Browser::new(caller, server);
    let (account, app) = (browser.sign_in("account").await?, browser.register().await?);
    let mut spent = None;
    while browser.caller.pause(300).await {
        let (exchange, import, tokens) = browser.log_in(&app).await?;
        // That ends the session which the code gave, but not this one.
        if let Some(earlier) = spent.replace(exchange) {
            browser.expect(Promise::Once, &earlier, 400).await?;
        }
        let token = browser.refresh(&app, tokens).await?;
        let import = Span { end: browser.caller.run.now(), ..import };
        let mut login = Login::new(&browser.caller.device.user_id, import, [token.clone()].into());
        use_token(&mut browser.caller, &mut login).await;
        let logout = if browser.caller.rng.random_bool(0.75) {
            browser.form("step", &[("flow", &account), ("device", DEVICE)])
        } else {
            browser.form("revoke", &[("client_id", &app), ("token", &token)])
        };
        login.logout = Some(browser.caller.demand(&logout, &[200]).await.span);
        use_token(&mut browser.caller, &mut login).await;
        browser.caller.run.record().logins.push(login);
    }
    Some(())
}

impl Browser {
    fn new(mut caller: Caller, server: Homeserver) -> Self {
        (caller.restlessness, caller.is_impatient) = (1.0, true);
        let client = Client::builder().no_proxy().redirect(Policy::none()).build();
        let cookie = format!("__Host-halyard={}", caller.rng.random::<u128>());
        Self { caller, server, client: client.expect("these settings are valid"), cookie }
    }

    async fn register(&mut self) -> Option<String> {
        let about = json!({
            "client_uri": "https://app.test/",
            "redirect_uris": [REDIRECT.1],
            "grant_types": ["authorization_code", "refresh_token"],
        });
        let request = self.request(Method::POST, "register", "application/json", about.to_string());
        let body = self.caller.demand(&request, &[201]).await.replies.pop()?.body;
        self.need(text(&body["client_id"]), &body)
    }

    /// Returns the flow that the next page's form carries.
    async fn sign_in(&mut self, page: &str) -> Option<String> {
        let request = self.request(Method::GET, page, FORM, String::new());
        let (opened, name) =
            (self.caller.demand(&request, &[200]).await, self.caller.device.user_id.clone());
        let fields = [("act", "sign-in"), ("name", &*name), ("password", Device::PASSWORD)];
        let signed_in = self.press(&self.flow(&opened)?, &fields).await;
        self.flow(&signed_in)
    }

    /// A form that comes back with a complaint has not led on.
    fn flow(&self, page: &Written) -> Option<String> {
        let body = &page.replies.last()?.body;
        let html = body.as_str().filter(|html| !html.contains(ALERT));
        let rest = html.and_then(|html| html.split_once(r#"name="flow" value=""#));
        self.need(rest.and_then(|(_, rest)| Some(rest.split_once('"')?.0.into())), body)
    }

    /// Returns the exchange that gave the tokens. A code has one use, so each attempt gets a new one.
    async fn log_in(&mut self, app: &str) -> Option<(Request, Span, Value)> {
        let mut waits = self.caller.waits();
        while self.caller.run.is_writing() {
            let (code, start) = (self.authorize(app).await?, self.caller.run.now());
            let grant = ("grant_type", "authorization_code");
            let fields =
                [grant, ("client_id", app), REDIRECT, ("code", &code), ("code_verifier", VERIFIER)];
            let exchange = self.form("token", &fields);
            match self.caller.another().attempt(&exchange, waits.next()?).await {
                Attempt::Answered(reply) if ![429, 503, 507].contains(&reply.status) => {
                    return Some((
                        exchange,
                        Span { start, end: self.caller.run.now() },
                        reply.body,
                    ));
                }
                _ => self.caller.pause(300).await,
            };
        }
        None
    }

    async fn authorize(&mut self, app: &str) -> Option<String> {
        let query = encode(&[
            ("client_id", app),
            REDIRECT,
            ("response_type", "code"),
            ("scope", &format!("urn:matrix:client:api:* urn:matrix:client:device:{DEVICE}")),
            ("code_challenge", CHALLENGE),
            ("code_challenge_method", "S256"),
        ]);
        // These steps write no key, so they keep to a worker that answers.
        self.caller.restlessness = 0.001;
        let flow = self.sign_in(&format!("authorize?{query}")).await?;
        let target = self.press(&flow, &[("act", "allow")]).await.replies.pop()?.body;
        self.caller.restlessness = 1.0;
        self.need(text(&target["code"]), &target)
    }

    /// No refresh that it gave up on spoils the tokens of a later one. Returns the last access token.
    async fn refresh(&mut self, app: &str, mut tokens: Value) -> Option<String> {
        for _ in 0..2 {
            let token = text(&tokens["refresh_token"]).unwrap_or_default();
            let fields =
                [("grant_type", "refresh_token"), ("client_id", app), ("refresh_token", &token)];
            tokens = self.expect(Promise::NeverLate, &self.form("token", &fields), 200).await?;
            self.caller.pause(700).await;
        }
        self.need(text(&tokens["access_token"]), &tokens)
    }

    async fn expect(&mut self, promise: Promise, request: &Request, due: u16) -> Option<Value> {
        let reply = self.caller.demand(request, &[200, 400, 401]).await.replies.pop()?;
        let subject = format!("the status of {}, with {}", request.name, reply.body);
        let (found, allowed, at) = (json!(reply.status), vec![json!(due)], self.caller.run.now());
        self.caller.run.record().probes.push(Probe { promise, subject, found, allowed, at });
        Some(reply.body)
    }

    fn need(&self, part: Option<String>, answer: &Value) -> Option<String> {
        if part.is_none() {
            self.caller.run.break_down(format!("sign-on cannot go on from {answer}"));
        }
        part
    }

    async fn press(&mut self, flow: &str, fields: &[(&str, &str)]) -> Written {
        let request = self.form("step", &[&[("flow", flow)], fields].concat());
        self.caller.demand(&request, &[200, 302, 303]).await
    }

    fn form(&self, page: &str, fields: &[(&str, &str)]) -> Request {
        self.request(Method::POST, page, FORM, encode(fields))
    }

    /// A reply's body is its JSON, the page's text, or the parameters of its redirect.
    fn request(&self, method: Method, page: &str, kind: &'static str, body: String) -> Request {
        let (name, page) = (format!("{method} {page} {body}"), page.to_owned());
        let (server, client, cookie) =
            (self.server.clone(), self.client.clone(), self.cookie.clone());
        let send = move |worker: usize| {
            let urls = server.urls();
            let url = format!("{}/_matrix/sign-on/{page}", urls[worker % urls.len()]);
            let request = client.request(method.clone(), url).header(header::HOST, SERVER_NAME);
            let request =
                request.header(header::COOKIE, &cookie).header(header::CONTENT_TYPE, kind);
            let sending = request.body(body.clone()).send();
            let reply = async {
                let response = sending.await?;
                let status = response.status().as_u16();
                if let Some(target) = response.headers().get(header::LOCATION) {
                    let body = Url::parse(target.to_str()?)?.query_pairs().collect();
                    return Ok(Reply { status, body });
                }
                let text = response.text().await?;
                Ok(Reply { status, body: text.parse().unwrap_or(Value::String(text)) })
            };
            reply.boxed()
        };
        Request { name, send: Box::new(send) }
    }
}

fn encode(fields: &[(&str, &str)]) -> String {
    fields.iter().map(|(name, value)| format!("{name}={}", escape(value))).join("&")
}
