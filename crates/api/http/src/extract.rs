//! Decodes a request and establishes who sent it.

use std::{
    any::TypeId,
    borrow::Cow,
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr},
    sync::Arc,
};

use bytes::Bytes;
use halyard_bridges::Registration;
use halyard_budget::{Principal, contain};
use halyard_identity::{MAX_NESTING, RESERVED_KEY, breaks_parsers, nests_too_deeply};
use halyard_model::{AccessToken, Error, Holder, Life, Result};
use halyard_protocol::accounts::AskingSession;
use halyard_worker::{Device, IfLocked};
use http::{Extensions, HeaderMap, HeaderValue, Method, Uri, header::AUTHORIZATION};
use ruma::{
    OwnedDeviceId, OwnedUserId,
    api::{
        IncomingRequest, IncomingRequestExt,
        client::{
            account::deactivate,
            device::{delete_device, delete_devices},
            session::{logout, logout_all},
        },
        error::{DeserializationError, FromHttpRequestError},
    },
    serde::JsonObject,
};
use serde::de::DeserializeOwned;
use serde_json::value::{RawValue, to_raw_value};

use crate::{
    ApiResult, Connection, Limiter, OwnSession, PeerAddress, Services, Settings, batches::Batch,
    body::Charge, bridged::token_text_in, interactive_auth,
};

/// A request whose body has been read.
#[derive(Clone)]
pub struct Incoming {
    pub request: http::Request<Bytes>,
    pub path_args: Vec<String>,
    pub(crate) connection: Option<Connection>,
    token: Result<AccessToken>,
    /// It is being handled again, and has been admitted already.
    pub(crate) is_repeat: bool,
    pub(crate) auth_session: Option<OwnSession>,
    /// What its body could grow into.
    pub(crate) parsed_bytes: usize,
}

pub trait Extract: Sized + Send + 'static {
    type Request: IncomingRequest;
    const BODY_LIMIT: usize = 4 << 20;
    /// Whether its writes get a [`Stamp`](halyard_protocol::Stamp). `extract` must then pass the fence.
    const IS_ORDERED: bool = false;

    fn extract(
        services: &Services,
        incoming: Incoming,
    ) -> impl Future<Output = ApiResult<Self>> + Send;
}

impl Incoming {
    pub(crate) fn new(
        request: http::Request<Bytes>,
        path_args: Vec<String>,
        token: Result<AccessToken>,
        cost: &Charge,
    ) -> Self {
        let connection = request.extensions().get().copied();
        Self {
            request,
            path_args,
            connection,
            token,
            is_repeat: false,
            auth_session: None,
            parsed_bytes: cost.bytes,
        }
    }

    pub(crate) fn attempt(&self, is_repeat: bool) -> Self {
        Self { is_repeat, ..self.clone() }
    }

    /// Some clients send no body at all where every field is optional.
    fn body(&self) -> Bytes {
        match self.request.body().is_empty() && self.request.method() != Method::PUT {
            true => Bytes::from_static(b"{}"),
            false => self.request.body().clone(),
        }
    }

    pub fn json<T: DeserializeOwned>(&self) -> Result<T> {
        serde_json::from_slice(&self.body()).map_err(|error| json_error(&error))
    }

    pub fn decode<R: IncomingRequest + 'static>(self) -> Result<R> {
        let body = self.body();
        let spare = Batch::of::<R>().map(|batch| (batch, self.request.clone()));
        let request = self.request.map(|_| &body[..]);
        let mut path_args: Vec<_> = self.path_args.iter().map(String::as_str).collect();
        // A path may leave off a last, empty parameter, such as a state key.
        path_args.resize(path_args.len().max(R::_path_parameters().len()), "");
        let decoded = contain("request", || {
            R::try_from_http_request(request, &path_args).or_else(|error| {
                let Some((batch, request)) = spare else { return Err(error) };
                let decode =
                    |rest: &[u8]| R::try_from_http_request(request.map(|_| rest), &path_args).ok();
                batch.decode(&body, decode).ok_or(error)
            })
        });
        let decoded = decoded.map_err(|_| Error::bad_json("The request could not be decoded"))?;
        decoded.map_err(|error| match error {
            FromHttpRequestError::Deserialization(DeserializationError::Json(error)) => {
                json_error(&error)
            }
            other => Error::invalid_param(other),
        })
    }

    pub(crate) fn decode_from_client<R: IncomingRequest + 'static>(mut self) -> Result<R> {
        check_client_json(self.request.body())?;
        if interactive_auth::is_asked_by::<R>()
            && let Some(body) = with_current_auth(self.request.body())
        {
            *self.request.body_mut() = body.into();
        }
        self.decode()
    }

    pub(crate) fn access_token(&self) -> Result<AccessToken> {
        self.token.clone()
    }
}

/// A request, with its body decoded a second way.
pub struct WithJson<T, E>(pub T, pub E);

impl<T: DeserializeOwned + Send + 'static, E: Extract> Extract for WithJson<T, E> {
    type Request = E::Request;
    const BODY_LIMIT: usize = E::BODY_LIMIT;
    const IS_ORDERED: bool = E::IS_ORDERED;

    async fn extract(services: &Services, incoming: Incoming) -> ApiResult<Self> {
        let request = E::extract(services, incoming.clone()).await?;
        Ok(Self(incoming.json()?, request))
    }
}

/// Rewrites the forms of `auth` that `ruma` refuses: an empty one, and one with the older `user`.
fn with_current_auth(body: &[u8]) -> Option<Vec<u8>> {
    let mut fields: BTreeMap<String, Box<RawValue>> = serde_json::from_slice(body).ok()?;
    let mut auth: JsonObject = serde_json::from_str(fields.remove("auth")?.get()).ok()?;
    if !auth.is_empty() {
        let user = auth.remove("user")?;
        let identifier = [("type".into(), "m.id.user".into()), ("user".into(), user)];
        auth.entry("identifier").or_insert(JsonObject::from_iter(identifier).into());
        fields.insert("auth".into(), to_raw_value(&auth).ok()?);
    }
    serde_json::to_vec(&fields).ok()
}

/// Refuses JSON that we or a client could not parse again once it is stored.
pub fn check_client_json(json: &[u8]) -> Result<()> {
    if nests_too_deeply(json) {
        return Err(Error::bad_json(format!("JSON may nest at most {MAX_NESTING} levels")));
    }
    if breaks_parsers(json) {
        let message = format!("JSON may not hold the key {RESERVED_KEY}, or an endless number");
        return Err(Error::bad_json(message));
    }
    Ok(())
}

pub(crate) fn token_in(headers: &HeaderMap, uri: &Uri) -> Result<AccessToken> {
    let authorization = headers.get(AUTHORIZATION).map(HeaderValue::as_bytes);
    access_token(authorization, uri.query().unwrap_or_default())
}

pub fn client_address(settings: &Settings, headers: &HeaderMap, extensions: &Extensions) -> IpAddr {
    let peer = extensions.get::<PeerAddress>().map_or(Ipv4Addr::LOCALHOST.into(), |peer| peer.0);
    let forwarded_for = headers.get_all("x-forwarded-for").iter().map(HeaderValue::as_bytes);
    client_behind(settings, peer, forwarded_for)
}

/// Each proxy adds whom it heard from. The client is the nearest of those that is no proxy of ours.
pub fn client_behind<'a>(
    settings: &Settings,
    mut nearest: IpAddr,
    forwarded_for: impl DoubleEndedIterator<Item = &'a [u8]>,
) -> IpAddr {
    let hops = forwarded_for.rev().flat_map(|header| header.rsplit(|byte| *byte == b','));
    for hop in hops.map_while(|hop| str::from_utf8(hop).ok()?.trim().parse().ok()) {
        if !settings.is_proxy(nearest) {
            break;
        }
        nearest = hop;
    }
    nearest
}

pub(crate) fn json_error(error: &serde_json::Error) -> Error {
    if error.is_data() { Error::bad_json(error) } else { Error::refused(400, "M_NOT_JSON", error) }
}

/// From the `Authorization` header or the `access_token` parameter.
pub fn access_token(authorization: Option<&[u8]>, query: &str) -> Result<AccessToken> {
    crate::sign_on::parse_token(&token_text(authorization, query)?)
}

pub(crate) fn token_text<'a>(
    authorization: Option<&'a [u8]>,
    query: &'a str,
) -> Result<Cow<'a, str>> {
    let missing = |message| Error::refused(401, "M_MISSING_TOKEN", message);
    let Some(header) = authorization else {
        let mut parameters = form_urlencoded::parse(query.as_bytes());
        let (_, token) = (parameters.find(|(name, _)| name == "access_token"))
            .ok_or_else(|| missing("This request needs an access token"))?;
        return Ok(token);
    };
    match str::from_utf8(header).ok().and_then(|header| header.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => Ok(token.into()),
        _ => Err(missing("The Authorization header must hold a Bearer token")),
    }
}

/// A request that anyone may make.
pub struct Open<R> {
    pub address: IpAddr,
    pub body: R,
}

impl<R: IncomingRequest + Send + 'static> Extract for Open<R> {
    type Request = R;
    const BODY_LIMIT: usize = 64 << 10;
    const IS_ORDERED: bool = true;

    async fn extract(services: &Services, incoming: Incoming) -> ApiResult<Self> {
        if R::METHOD != Method::GET {
            services.feed.fresh().await?;
        }
        let request = &incoming.request;
        let address = client_address(&services.settings, request.headers(), request.extensions());
        Ok(Self { address, body: incoming.decode_from_client()? })
    }
}

/// A request from a logged-in device, or from a bridge as one of its users.
pub struct Client<R> {
    pub user: OwnedUserId,
    /// Empty if a bridge has named none.
    pub device: OwnedDeviceId,
    pub bridge: Option<Arc<Registration>>,
    pub holder: Holder,
    pub auth_session: Option<OwnSession>,
    pub is_suspended: bool,
    /// `None` for a bridge.
    pub token_hash: Option<[u8; 32]>,
    pub body: R,
}

impl<R> Client<R> {
    pub fn session(&self) -> AskingSession {
        self.token_hash.map(|it| AskingSession::new(self.device.clone(), it)).unwrap_or_default()
    }
}

impl<R: IncomingRequest + Send + 'static> Extract for Client<R> {
    type Request = R;
    const IS_ORDERED: bool = true;

    async fn extract(services: &Services, incoming: Incoming) -> ApiResult<Self> {
        let Ok(token) = incoming.access_token() else {
            return Box::pin(Self::of_bridge(services, incoming)).await;
        };
        incoming.admit::<R>(Principal::named(token.hash)).await?;
        let logouts =
            [TypeId::of::<logout::v3::Request>(), TypeId::of::<logout_all::v3::Request>()];
        let may_end_own_session = [
            TypeId::of::<deactivate::v3::Request>(),
            TypeId::of::<delete_device::v3::Request>(),
            TypeId::of::<delete_devices::v3::Request>(),
        ];
        let device = if logouts.contains(&TypeId::of::<R>()) {
            Box::pin(authenticate_logout(services, token, IfLocked::Admit)).await?
        } else if may_end_own_session.contains(&TypeId::of::<R>()) {
            Box::pin(authenticate_logout(services, token, IfLocked::Refuse)).await?
        } else {
            services.worker.authenticate(token).await?
        };
        Ok(Self::of(services, device, incoming).await?)
    }
}

/// A 401 tells a client that retries its logout that the first attempt took effect.
async fn authenticate_logout(
    services: &Services,
    token: AccessToken,
    if_locked: IfLocked,
) -> Result<Device> {
    let user = token.user.clone();
    let device = services.worker.authenticate_with(token, if_locked).await;
    if device.as_ref().is_err_and(Error::is_refusal) {
        halyard_budget::leave_gate();
        services.cluster.enforce_logouts(user.as_str()).await?;
    }
    device
}

impl<R: IncomingRequest + 'static> Client<R> {
    pub(crate) fn of(
        services: &Services,
        sender: Device,
        incoming: Incoming,
    ) -> impl Future<Output = Result<Self>> {
        Self::with_share(services, sender, None, Some(&services.write_limiter), incoming)
    }

    pub(crate) async fn with_share(
        services: &Services,
        Device { user, device, is_suspended }: Device,
        bridge: Option<Arc<Registration>>,
        rate: Option<&Limiter>,
        incoming: Incoming,
    ) -> Result<Self> {
        incoming.take_room::<R>(user.as_str()).await?;
        incoming.take_share(user.as_str(), rate).await?;
        if is_suspended && !crate::suspension::allows::<R>(&incoming.path_args) {
            return Err(Error::suspended());
        }
        services.quotas.admit_user::<R>(&user, &incoming)?;
        let (headers, extensions) = (incoming.request.headers(), incoming.request.extensions());
        let address = client_address(&services.settings, headers, extensions);
        crate::limiter::familiar::note(&user, address);
        // A request that has taken a shortcut has no address.
        if bridge.is_none() && extensions.get::<PeerAddress>().is_some() {
            services.origins.see(&user, &device, address, headers);
        }
        if matches!(incoming.access(), halyard_budget::Access::Write) {
            services.cluster.note_writer((&user, &device));
        }
        let holder = match &bridge {
            Some(bridge) => bridge.holder_for(&user),
            None => incoming.token.as_ref().map_or(Holder::Unknown, |token| token.holder),
        };
        Ok(Self {
            user,
            device,
            bridge,
            holder,
            auth_session: incoming.auth_session.clone(),
            is_suspended,
            token_hash: incoming.token.as_ref().ok().map(|token| token.hash),
            body: incoming.decode_from_client()?,
        })
    }
}

/// A [`Client`] whose request only adds to what is there, and so needs no stamp.
pub struct Sender<R>(pub Client<R>);

impl<R: IncomingRequest + Send + 'static> Extract for Sender<R> {
    type Request = R;

    async fn extract(services: &Services, incoming: Incoming) -> ApiResult<Self> {
        Client::extract(services, incoming).await.map(Self)
    }
}

/// A request that gives or is shown transaction ids, which count only within this life of its device.
pub struct Repeatable<E>(pub Life, pub E);

impl<E: Extract> Extract for Repeatable<E> {
    type Request = E::Request;
    const BODY_LIMIT: usize = E::BODY_LIMIT;
    const IS_ORDERED: bool = E::IS_ORDERED;

    async fn extract(services: &Services, incoming: Incoming) -> ApiResult<Self> {
        let token = incoming
            .access_token()
            .map_err(|_| token_text_in(incoming.request.headers(), incoming.request.uri()));
        let request = E::extract(services, incoming).await?;
        let life = match token {
            Ok(token) => token.life,
            Err(text) => Box::pin(services.bridges.life_of(&text?)).await?,
        };
        Ok(Self(life, request))
    }
}
