//! Synapse's admin API, and the spec's endpoints for admins.
//!
//! A handler gets a [`Call`], and only [`mount`] makes one, after it has found the caller to be an admin.

mod destinations;
mod files;
mod notices;
mod reports;
mod rooms;
mod takedowns;
mod tokens;
mod users;

use std::{fmt::Display, num::NonZeroUsize, str::FromStr};

use axum::response::Response;
use futures::{FutureExt, future::BoxFuture};
use halyard_cluster::Cluster;
use halyard_http::{ApiResult, Client, Ctx, JsonReply, Reply, Routes, Undecoded, endpoint};
use halyard_media::Media;
use halyard_model::{Error, Result};
use halyard_protocol::{Owned, Query, files::Mark, files::Marking, listing::Window, reports::Kind};
use http::Method;
use ruma::{OwnedUserId, api::IncomingRequest, serde::JsonObject};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};

const USUAL_PAGE: usize = 100;
const LONGEST_PAGE: usize = 1000;

// One type for each method. They are mounted at the paths below, and not at this one.
endpoint!(Get: GET "/_synapse/admin");
endpoint!(Put: PUT "/_synapse/admin");
endpoint!(Post: POST "/_synapse/admin");
endpoint!(Delete: DELETE "/_synapse/admin");

pub fn routes(media: &'static Media) -> Routes {
    let mut routes = Routes::new();
    macro_rules! mount {
        ($prefix:literal: $($method:ident $path:literal $handler:expr;)*) => {$(
            routes = mount(routes, media, concat!($prefix, $path), |it: $method| it.0, |call| {
                async { $handler(call).await?.into_reply() }.boxed()
            });
        )*};
    }
    mount! { "/_matrix/client/v1/admin":
        Get "/lock/{user}" takedowns::is_locked;
        Put "/lock/{user}" takedowns::set_locked;
        Get "/suspend/{user}" takedowns::is_suspended;
        Put "/suspend/{user}" takedowns::set_suspended;
    }
    mount! { "/_synapse/admin":
        Get "/v1/server_version" version;

        Get "/v2/users" |call| users::list(call, users::Edition::V2);
        Get "/v3/users" |call| users::list(call, users::Edition::V3);
        Get "/v2/users/{user}" users::get;
        Put "/v2/users/{user}" users::put;
        Get "/v1/users/{user}/admin" users::is_admin;
        Put "/v1/users/{user}/admin" users::set_admin;
        Get "/v1/users/{user}/joined_rooms" users::joined_rooms;
        Get "/v1/whois/{user}" users::whois;
        Post "/v1/send_server_notice" notices::send;
        Put "/v1/send_server_notice/{txn}" notices::send;
        Get "/v1/threepid/{medium}/users/{address}" users::email::find_holder;
        Post "/v1/reset_password/{user}" users::reset_password;
        Get "/v2/users/{user}/devices" users::devices::list;
        Get "/v2/users/{user}/devices/{device}" users::devices::get;
        Put "/v2/users/{user}/devices/{device}" users::devices::rename;
        Delete "/v2/users/{user}/devices/{device}" users::devices::delete_one;
        Post "/v2/users/{user}/delete_devices" users::devices::delete_several;

        Put "/v1/suspend/{user}" takedowns::suspend;
        Post "/v1/deactivate/{user}" takedowns::deactivate;
        Post "/v1/user/{user}/redact" takedowns::redact;
        Get "/v1/user/redact_status/{id}" takedowns::redact_status;

        Get "/v1/rooms" rooms::list;
        Get "/v1/rooms/{room}" rooms::get;
        Get "/v1/rooms/{room}/members" rooms::members;
        Get "/v1/rooms/{room}/state" rooms::state;
        Post "/v1/rooms/{room}/make_room_admin" rooms::make_admin;
        Post "/v1/join/{room}" rooms::join;
        Get "/v1/rooms/{room}/block" rooms::shutting::is_blocked;
        Put "/v1/rooms/{room}/block" rooms::shutting::set_block;
        Delete "/v1/rooms/{room}" rooms::shutting::shut_and_wait;
        Delete "/v2/rooms/{room}" rooms::shutting::shut;
        Get "/v2/rooms/{room}/delete_status" rooms::shutting::statuses;
        Get "/v2/rooms/delete_status/{id}" rooms::shutting::status;
        Post "/v1/purge_history/{room}" rooms::shutting::purge_history;
        Get "/v1/purge_history_status/{id}" rooms::shutting::purge_status;

        Get "/v1/users/{user}/media" files::of_user;
        Get "/v1/room/{room}/media" files::of_room;
        Post "/v1/user/{user}/media/quarantine" files::quarantine_of_user;
        Post "/v1/room/{room}/media/quarantine" files::quarantine_of_room;
        Post "/v1/media/quarantine/{server}/{id}" files::quarantine;
        Post "/v1/media/unquarantine/{server}/{id}" |call| files::mark(call, Marking::Unquarantine);
        Post "/v1/media/protect/{id}" |call| files::mark(call, Marking::Set(Mark::Protected));
        Post "/v1/media/unprotect/{id}" |call| files::mark(call, Marking::Unprotect);
        Delete "/v1/media/{server}/{id}" files::delete;

        Get "/v1/event_reports" |call| reports::list(call, Kind::Event);
        Get "/v1/room_reports" |call| reports::list(call, Kind::Room);
        Get "/v1/user_reports" |call| reports::list(call, Kind::User);
        Get "/v1/event_reports/{id}" |call| reports::get(call, Kind::Event);
        Get "/v1/room_reports/{id}" |call| reports::get(call, Kind::Room);
        Get "/v1/user_reports/{id}" |call| reports::get(call, Kind::User);
        Delete "/v1/event_reports/{id}" |call| reports::close(call, Kind::Event);
        Delete "/v1/room_reports/{id}" |call| reports::close(call, Kind::Room);
        Delete "/v1/user_reports/{id}" |call| reports::close(call, Kind::User);

        Get "/v1/federation/destinations" destinations::list;
        Get "/v1/federation/destinations/{server}" destinations::get;
        Post "/v1/federation/destinations/{server}/reset_connection" destinations::retry;

        Get "/v1/registration_tokens" tokens::list;
        Post "/v1/registration_tokens/new" tokens::create;
        Get "/v1/registration_tokens/{token}" tokens::get;
        Put "/v1/registration_tokens/{token}" tokens::limit;
        Delete "/v1/registration_tokens/{token}" tokens::delete;
    }
    routes
}

type Handler = fn(Call) -> BoxFuture<'static, ApiResult<Response>>;

struct Replied(Response);

impl Reply for Replied {
    fn into_reply(self) -> ApiResult<Response> {
        Ok(self.0)
    }
}

fn mount<R: IncomingRequest + Send + 'static>(
    routes: Routes,
    media: &'static Media,
    path: &'static str,
    unwrap: fn(R) -> Undecoded,
    handler: Handler,
) -> Routes {
    routes.ruma_at(path, move |ctx: Ctx, client: Client<R>| async move {
        if let Some(why) = ctx.why_no_admin(client.user.clone(), client.holder).await? {
            return Err(Error::forbidden(why).into());
        }
        // A scan or a purge takes long, and must not hold up the administrator's other requests.
        halyard_budget::leave_gate();
        let (admin, request) = (client.user, unwrap(client.body));
        if R::METHOD != Method::GET {
            let path = if path.ends_with("{token}") { path } else { request.uri.path() };
            tracing::info!(%admin, method = %R::METHOD, path, "an admin asks for a change");
        }
        handler(Call { ctx, media, admin, request }).await.map(Replied)
    })
}

/// An admin's request.
struct Call {
    ctx: Ctx,
    media: &'static Media,
    admin: OwnedUserId,
    request: Undecoded,
}

type Answer = Result<JsonReply<Value>>;
/// For one that has events, which stay text.
type RawAnswer = Result<JsonReply<ruma::serde::Raw<()>>>;

fn answer(body: Value) -> Answer {
    Ok(JsonReply(body))
}

fn done<T>(_: T) -> JsonReply<Value> {
    JsonReply(json!({}))
}

impl Call {
    fn cluster(&self) -> &Cluster {
        &self.ctx.cluster
    }

    async fn read<Q: Query + Owned>(&self, query: Q) -> Result<Q::Reply> {
        self.ctx.read(query).await
    }

    fn argument<T: FromStr<Err: Display>>(&self, place: usize) -> Result<T> {
        let text = &self.request.path_args[place];
        text.parse().map_err(|error| Error::invalid_param(format!("{text:?} in the path: {error}")))
    }

    fn local_user(&self) -> Result<OwnedUserId> {
        self.require_local(self.argument(0)?)
    }

    fn require_local(&self, user: OwnedUserId) -> Result<OwnedUserId> {
        match self.ctx.is_local(&user) {
            true => Ok(user),
            false => Err(Error::invalid_param(format!("{user} is not of this server"))),
        }
    }

    async fn account(&self) -> Result<halyard_protocol::accounts::AccountFacts> {
        crate::account(self.cluster(), &self.local_user()?).await
    }

    fn body<T: DeserializeOwned>(&self) -> Result<T> {
        let fields: JsonObject = self.request.json()?;
        serde_path_to_error::deserialize(Value::Object(fields)).map_err(Error::bad_json)
    }

    fn flag(&self, name: &str) -> Result<bool> {
        let flag = self.body::<Value>()?[name].as_bool();
        flag.ok_or_else(|| Error::bad_json(format!("`{name}` must be true or false")))
    }

    fn query<T: DeserializeOwned>(&self) -> Result<T> {
        let query = self.request.uri.query().unwrap_or_default();
        let parameters = serde_html_form::Deserializer::from_bytes(query.as_bytes());
        serde_path_to_error::deserialize(parameters).map_err(Error::invalid_param)
    }

    fn window(&self, usually: Direction) -> Result<Window> {
        #[derive(Deserialize)]
        struct Paging {
            from: Option<usize>,
            limit: Option<NonZeroUsize>,
            dir: Option<Direction>,
        }
        let Paging { from, limit, dir } = self.query()?;
        Ok(Window {
            from: from.unwrap_or(0),
            limit: limit.map_or(USUAL_PAGE, |it| LONGEST_PAGE.min(it.get())),
            backwards: matches!(dir.unwrap_or(usually), Direction::Backwards),
        })
    }
}

#[derive(Deserialize)]
enum Direction {
    #[serde(rename = "f")]
    Forwards,
    #[serde(rename = "b")]
    Backwards,
}

/// A task never fails, since it goes on after any fault.
fn stage(is_under_way: bool) -> &'static str {
    if is_under_way { "active" } else { "complete" }
}

/// Tools tell the last page by a field's absence, so it must not be null.
fn with(mut object: Value, name: &str, value: Option<impl serde::Serialize>) -> Value {
    if let Some(value) = value {
        object[name] = json!(value);
    }
    object
}

fn event_json(event: &halyard_model::Event, room: &ruma::RoomId) -> halyard_model::Json {
    (&*halyard_answer::render_event(event, Some(room), None)).into()
}

async fn version(_: Call) -> Answer {
    answer(json!({"server_version": concat!("Halyard ", env!("CARGO_PKG_VERSION"))}))
}
