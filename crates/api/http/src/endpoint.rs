//! Endpoints for which `ruma` has no stable type.

use bytes::Bytes;
use halyard_model::Result;
use serde::de::DeserializeOwned;

use crate::extract::json_error;

/// A request that its handler decodes.
pub struct Undecoded {
    pub path_args: Vec<String>,
    pub uri: http::Uri,
    body: Bytes,
}

impl Undecoded {
    pub fn new(request: &http::Request<&[u8]>, path_args: &[&str]) -> Self {
        let path_args = path_args.iter().map(ToString::to_string).collect();
        Self { path_args, uri: request.uri().clone(), body: Bytes::copy_from_slice(request.body()) }
    }

    pub fn json<T: DeserializeOwned>(&self) -> Result<T> {
        serde_json::from_slice(&self.body).map_err(|error| json_error(&error))
    }
}

/// Each value that the query gives for `name`.
pub fn parameters<'a>(uri: &'a http::Uri, name: &'a str) -> impl Iterator<Item = String> + 'a {
    let all = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    all.filter(move |(key, _)| key == name).map(|(_, value)| value.into_owned())
}

/// Declares a client's request type, which wraps an [`Undecoded`]: `endpoint!(Name: GET "/path")`.
#[macro_export]
macro_rules! endpoint {
    ($name:ident: $method:ident $path:literal) => {
        #[allow(dead_code, reason = "some requests have nothing to decode")]
        struct $name($crate::Undecoded);

        const _: () = {
            use ruma::api::{auth_scheme::AccessToken, client::session::logout, error};

            ruma::metadata! {
                @for $name, method: $method, rate_limited: true, authentication: AccessToken, path: $path
            }

            impl ruma::api::IncomingRequest for $name {
                type EndpointError = error::Error;
                // Any would do, since handlers choose their reply.
                type OutgoingResponse = logout::v3::Response;

                fn try_from_http_request_inner(
                    request: http::Request<&[u8]>,
                    path_args: &[&str],
                ) -> std::result::Result<Self, error::DeserializationError> {
                    Ok(Self($crate::Undecoded::new(&request, path_args)))
                }
            }
        };
    };
}
