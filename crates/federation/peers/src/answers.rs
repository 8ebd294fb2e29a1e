//! Tells a server's own answer from that of something in between, such as a proxy. No IO happens here.
//!
//! A call has succeeded, or is refused for good, only if the reply has the form that the spec gives
//! it. Anything else is an outage, whatever its status, and whoever owes the call makes it again.

use std::{collections::HashMap, fmt::Display};

use bytes::Bytes;
use halyard_model::{Error, Result};
use http::Response;
use ruma::ServerName;
use serde::{
    Deserialize,
    de::{DeserializeOwned, IgnoredAny},
};

const OUT_OF_FORM: &str = "did not answer as the spec says";

/// For a reply that `server` itself would not have given.
pub fn not_from(server: impl Display, what: impl Display) -> Error {
    Error::unavailable(format!("{server} {OUT_OF_FORM}: {what}"))
}

/// For a call whose refusal loses nothing, and whose outage holds others up. That is a fetch of keys: the
/// name of a server that is gone often leads to a web page, and its events come through other servers.
pub fn without_waiting(error: Error) -> Error {
    match error {
        Error::Unavailable(cause) if cause.contains(OUT_OF_FORM) => bad_answer(cause),
        error => error,
    }
}

/// A 401 usually means that the server could not fetch our key just now.
fn may_pass(status: u16) -> bool {
    matches!(status, 401 | 408 | 429 | 500 | 502..=599)
}

/// Another server gave a well-formed answer that we cannot use.
pub fn bad_answer(message: impl ToString) -> Error {
    Error::refused(502, "M_UNKNOWN", message)
}

/// Tells an answer from a web page by its first bytes, before all of it has been read.
pub fn begins_as_object(body: &[u8]) -> bool {
    body.trim_ascii_start().starts_with(b"{")
}

/// `serde` would also read a struct from a list.
fn object<T: DeserializeOwned>(body: &[u8]) -> Option<T> {
    serde_json::from_slice(body).ok().filter(|_| begins_as_object(body))
}

/// A reply that is a success and holds a JSON object, which the caller goes on to decode.
pub fn success(server: &ServerName, reply: Response<Bytes>) -> Result<Response<Bytes>> {
    match reply.status() {
        status if !status.is_success() => Err(failure(server, &reply)),
        _ if begins_as_object(reply.body()) => Ok(reply),
        status => Err(not_from(server, format!("{status} came without a JSON object"))),
    }
}

/// The refusal of a download whose file is still to come.
pub fn not_yet_uploaded() -> Error {
    Error::refused(504, NOT_YET_UPLOADED, "The file has not been uploaded yet")
}

const NOT_YET_UPLOADED: &str = "M_NOT_YET_UPLOADED";

/// As [`failure`], for what may be a download.
pub fn failed_download(server: &ServerName, reply: &Response<Bytes>) -> Error {
    #[derive(Deserialize)]
    struct Refusal {
        errcode: String,
    }
    match object(reply.body()) {
        Some(Refusal { errcode }) if errcode == NOT_YET_UPLOADED => not_yet_uploaded(),
        _ => failure(server, reply),
    }
}

/// The result may be shown to one of our clients, so the remote server cannot choose a status or
/// a code that would log the client out.
pub fn failure(server: &ServerName, reply: &Response<Bytes>) -> Error {
    #[derive(Deserialize)]
    struct Refusal {
        errcode: String,
        #[serde(default)]
        error: serde_json::Value,
        #[serde(default)]
        room_version: serde_json::Value,
    }

    let status = reply.status().as_u16();
    let Some(Refusal { errcode, error, room_version }) = object(reply.body()) else {
        return match (status, reply.body().trim_ascii()) {
            // Synapse says the first of an event that it lacks, and older Dendrites say the second.
            (404, br#""""# | b"null") => Error::not_found(format!("{server} answered 404")),
            _ if may_pass(status) => Error::unavailable(format!("{server} answered {status}")),
            _ => not_from(server, format!("{} came without an `errcode`", reply.status())),
        };
    };
    if let (400, "M_INCOMPATIBLE_ROOM_VERSION") = (status, &*errcode)
        && let Ok(version) = serde_json::from_value(room_version)
    {
        return Error::IncompatibleVersion(version);
    }
    let said: String = error.as_str().unwrap_or_default().chars().take(200).collect();
    let message = format!("{server} answered {status}: {said}");
    let code = match errcode.as_str() {
        code @ ("M_FORBIDDEN"
        | "M_INVITE_BLOCKED"
        | "M_NOT_FOUND"
        | "M_UNRECOGNIZED"
        | "M_INCOMPATIBLE_ROOM_VERSION"
        | "M_UNSUPPORTED_ROOM_VERSION"
        | "M_UNABLE_TO_AUTHORISE_JOIN"
        | "M_UNABLE_TO_GRANT_JOIN") => code,
        _ => "M_UNKNOWN",
    };
    match status {
        _ if may_pass(status) => Error::Unavailable(message),
        400 | 403 | 404 | 413 => Error::refused(status, code, message),
        _ => bad_answer(message),
    }
}

/// A server's answer to a transaction, unless it gave none or asks us to come back later.
#[derive(Debug)]
pub enum Receipt {
    Taken,
    Refused(Error),
    /// A refusal that may pass. The server could not check our signature, since it lacks our key or
    /// writes a payload otherwise than we do. Or a proxy has called the transaction bad or too large.
    Doubted(Error),
    /// It or its proxy has a fault of its own, or stumbles over a payload.
    Failed(Error),
    /// It was not sent, since its clearance had expired and was not renewed.
    Withdrawn,
}

pub fn receipt(server: &ServerName, reply: Response<Bytes>) -> Result<Receipt> {
    #[derive(Deserialize)]
    struct Verdicts {
        #[serde(rename = "pdus")]
        _pdus: HashMap<String, IgnoredAny>,
    }

    let status = reply.status().as_u16();
    let error = match success(server, reply) {
        Ok(reply) if object::<Verdicts>(reply.body()).is_some() => return Ok(Receipt::Taken),
        Ok(_) => not_from(server, "`pdus` is missing"),
        Err(error) => error,
    };
    match status {
        400 | 413 if error.is_refusal() => Ok(Receipt::Refused(error)),
        400 | 401 | 413 => Ok(Receipt::Doubted(error)),
        408 | 429 | 502..=504 => Err(error),
        _ => Ok(Receipt::Failed(error)),
    }
}

/// The body of a push gateway's answer. The spec gives its refusals no form: Sygnal's are plain text,
/// and ntfy's have no `errcode`. So any 400 but a web page counts, and a 413 does whoever says it.
/// A 204 is a success that can have no body, and no proxy makes one up.
pub fn of_gateway(gateway: &ServerName, reply: Response<Bytes>) -> Result<Bytes> {
    let is_web_page = reply.body().trim_ascii_start().starts_with(b"<");
    match (reply.status().as_u16(), is_web_page) {
        (status @ 413, _) | (status @ 400, false) => {
            Err(Error::refused(status, "M_UNKNOWN", format!("{gateway} answered {status}")))
        }
        (204, _) => Ok(Bytes::new()),
        _ => success(gateway, reply).map(Response::into_body),
    }
}

#[cfg(test)]
mod tests {
    use ruma::{RoomVersionId, server_name};

    use super::*;

    const PAGE: &str = "<html><body>We will be back soon</body></html>";
    const OF_PROXIES: [&str; 6] = [
        PAGE,
        "",
        "404 page not found\n",
        r#"{"message":"no route"}"#,
        r#"["a"]"#,
        r#"{"errcode":"#,
    ];

    fn far() -> &'static ServerName {
        server_name!("far.test")
    }

    fn reply(status: u16, body: &str) -> Response<Bytes> {
        Response::builder().status(status).body(body.to_owned().into()).unwrap()
    }

    #[test]
    fn no_status_from_a_proxy_is_final() {
        for body in OF_PROXIES {
            for status in [301, 302, 400, 401, 403, 404, 405, 410, 413, 421, 451, 501, 502] {
                assert!(!failure(far(), &reply(status, body)).is_refusal(), "{status} {body}");
            }
            for status in [200, 202, 204, 400, 404, 413] {
                let receipt = receipt(far(), reply(status, body));
                assert!(!matches!(receipt, Ok(Receipt::Taken | Receipt::Refused(_))), "{body}");
            }
        }
    }

    #[test]
    fn what_real_servers_say_is_final() {
        for (status, body) in [
            (403, r#"{"errcode":"M_FORBIDDEN","error":"Host not in room."}"#),
            (404, r#"{"errcode":"M_UNRECOGNIZED"}"#),
            (400, r#"{"errcode":"M_UNKNOWN","error":null}"#),
            (404, r#""""#),
            (404, "null\n"),
        ] {
            let error = failure(far(), &reply(status, body));
            assert!(matches!(error, Error::Refused { status: it, .. } if it == status), "{body}");
        }
        for (status, body) in [(200, r#"{"pdus":{"$a":{"error":"no"}}}"#), (202, r#"{"pdus":{}}"#)]
        {
            assert!(matches!(receipt(far(), reply(status, body)), Ok(Receipt::Taken)), "{body}");
        }
    }

    #[test]
    fn a_gateway_needs_no_errcode_to_refuse_but_a_web_page_decides_nothing() {
        let is_final =
            |status, body| of_gateway(far(), reply(status, body)).map_err(|it| it.is_refusal());
        assert!(is_final(200, r#"{"rejected":[]}"#).is_ok() && is_final(200, "{}").is_ok());
        for (status, body) in
            [(400, "No devices in notification"), (400, r#"{"code":40019}"#), (413, PAGE)]
        {
            assert_eq!(is_final(status, body), Err(true), "{body}");
        }
        for (status, body) in [(200, PAGE), (200, ""), (400, PAGE), (404, "404 page not found")] {
            assert_eq!(is_final(status, body), Err(false), "{status} {body}");
        }
    }

    #[test]
    fn a_refusal_for_a_rooms_version_keeps_that_version_if_it_is_one() {
        let refusal = |version: &str| {
            let body =
                format!(r#"{{"errcode":"M_INCOMPATIBLE_ROOM_VERSION","room_version":{version}}}"#);
            failure(far(), &reply(400, &body))
        };
        assert_eq!(refusal(r#""9""#), Error::IncompatibleVersion(RoomVersionId::V9));
        assert!(matches!(refusal("9"), Error::Refused { status: 400, .. }));
    }
}
