//! The authorization code grant, always with PKCE (RFC 6749 and 7636).

use axum::response::{IntoResponse, Redirect, Response};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use halyard_account_api::proofs::Ticket;
use halyard_model::{Result, now_ms};
use maud::html;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use url::Url;

use crate::{
    clients::Client,
    flow::{Flow, Known, Purpose},
    oauth::{CODE_GRANT, Scope},
    page,
    visit::{Visit, invalid, refusal},
};

const LONGEST_STATE_BYTES: usize = 1024;
const ID_TOKEN_LIFETIME_S: u64 = 3600;

#[derive(Deserialize)]
struct Request {
    client_id: String,
    redirect_uri: String,
    response_type: String,
    response_mode: Option<String>,
    scope: String,
    state: Option<String>,
    nonce: Option<String>,
    code_challenge: String,
    code_challenge_method: String,
    #[serde(default)]
    prompt: String,
}

/// What a client has asked for.
#[derive(Clone, Serialize, Deserialize)]
pub struct Authorization {
    terms: Terms,
    name: String,
    host: String,
    state: Option<String>,
    is_in_fragment: bool,
}

/// A code is these and a ticket, sealed.
#[derive(Clone, Serialize, Deserialize)]
struct Terms {
    client: u128,
    redirect: String,
    challenge: [u8; 32],
    scope: Scope,
    /// Only a client that wants an ID token sends one.
    nonce: Option<String>,
}

/// A mistake is shown and not sent on, or anyone could have us redirect to their site.
pub async fn begin(visit: Visit) -> Result<Response> {
    let request: Request = visit.query()?;
    let client = Client::open(&visit, &request.client_id, CODE_GRANT)?;
    let mode = request.response_mode.as_deref().unwrap_or("query");
    if !client.may_redirect_to(&request.redirect_uri) {
        return Err(invalid("The app has not registered this redirect_uri"));
    }
    if request.response_type != "code" || !["query", "fragment"].contains(&mode) {
        return Err(invalid("The response_type must be code, in the query or the fragment"));
    }
    if request.state.iter().chain(&request.nonce).any(|it| it.len() > LONGEST_STATE_BYTES) {
        return Err(invalid(format!("A state or nonce has at most {LONGEST_STATE_BYTES} bytes")));
    }
    let challenge = URL_SAFE_NO_PAD.decode(&request.code_challenge).ok();
    let challenge = challenge.filter(|_| request.code_challenge_method == "S256");
    let challenge = challenge.and_then(|bytes| bytes.try_into().ok());
    let terms = Terms {
        client: client.tag,
        redirect: request.redirect_uri,
        challenge: challenge.ok_or_else(|| invalid("The code_challenge must be made with S256"))?,
        scope: Scope::parse(&request.scope)?,
        nonce: request.nonce,
    };
    let (Client { name, host, .. }, is_in_fragment) = (client, mode == "fragment");
    let authorization = Authorization { terms, name, host, state: request.state, is_in_fragment };
    let signs_up = request.prompt.split(' ').any(|it| it == "create");
    Flow::new(Purpose::Authorize(authorization)).greet(&visit, signs_up).await
}

pub fn serve(known: Known, asked: &Authorization) -> Result<Response> {
    let mut url = Url::parse(&asked.terms.redirect).map_err(invalid)?;
    let outcome = match known.is_allowed() {
        None => {
            // Only a redirect over the web shows that the host is the client's.
            let place = if url.scheme() == "https" { &asked.host } else { "an app on this device" };
            return known.ask_for_access(html! { (page::quoted(&asked.name)) " (" (place) ")" });
        }
        Some(true) => {
            let code = (&asked.terms, Ticket::new(known.proof.clone()));
            ("code", known.visit.ctx.brief_seal().close("code", &code))
        }
        Some(false) => ("error", "access_denied".into()),
    };
    let fields =
        Vec::from_iter([outcome].into_iter().chain(asked.state.clone().map(|it| ("state", it))));
    if asked.is_in_fragment {
        url.set_fragment(Some(&serde_urlencoded::to_string(fields).map_err(invalid)?));
    } else {
        url.query_pairs_mut().extend_pairs(fields);
    }
    Ok(Redirect::to(url.as_str()).into_response())
}

/// It may add an ID token to `answer`.
pub fn redeem(visit: &Visit, client: &Client, answer: &mut Value) -> Result<(Ticket, Scope)> {
    #[derive(Deserialize)]
    struct Request {
        client_id: String,
        code: String,
        redirect_uri: String,
        code_verifier: String,
    }
    let (request, bad) = (visit.form::<Request>()?, |why| Err(refusal("invalid_grant", why)));
    let code: Option<(Terms, Ticket)> = visit.ctx.brief_seal().open("code", &request.code);
    let Some((terms, ticket)) = code.filter(|(terms, _)| terms.client == client.tag) else {
        return bad("The code was not given to this client");
    };
    if terms.redirect != request.redirect_uri {
        return bad("The code was given for another redirect_uri");
    }
    let verifier = request.code_verifier;
    if !(43..=128).contains(&verifier.len()) || Sha256::digest(verifier)[..] != terms.challenge {
        return bad("The code_verifier does not fit the code_challenge");
    }
    // We are no OpenID provider, and publish no keys. So it is unsigned, and good only for the
    // client that has it straight from us.
    if let Some(nonce) = terms.nonce {
        let now = now_ms() / 1000;
        let claims = json!({
            "iss": visit.site.issuer(), "sub": ticket.proof.user, "aud": request.client_id,
            "nonce": nonce, "iat": now, "exp": now + ID_TOKEN_LIFETIME_S,
        });
        let [head, claims] =
            [json!({ "alg": "none" }), claims].map(|it| URL_SAFE_NO_PAD.encode(it.to_string()));
        answer["id_token"] = format!("{head}.{claims}.").into();
    }
    Ok((ticket, terms.scope))
}
