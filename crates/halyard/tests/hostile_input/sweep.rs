//! Sends each request of `requests.txt` with each field left out, null, of another type or of an
//! unknown value, and with odd values in its path. Nothing may panic or give 500.

use std::{cell::Cell, io::Cursor, process::Command};

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use image::{GrayImage, ImageFormat};
use reqwest::RequestBuilder;

use super::*;

const REQUESTS: &str = include_str!("requests.txt");
const ENDPOINTS: &str = include_str!("../../../../docs/endpoints.md");
const ADMIN_API: &str = include_str!("../../../../docs/admin-api.md");
/// It is no server's name, so nobody is asked about it. Nor is any other odd value of a path.
const UNKNOWN: &str = "no such value";
const METHODS: [&str; 4] = ["PUT", "POST", "DELETE", "GET"];
const AT_ONCE: usize = 16;

/// A path with its query, and a body.
type Request = (String, Option<Value>);

/// Each differs from `value` in one place.
fn variants(value: &Value) -> Vec<Value> {
    let mut found = vec![json!(null), json!(UNKNOWN), json!(""), json!(true), json!([]), json!({})];
    found.extend([json!(-1), json!((1_u64 << 53) - 1)]);
    let with = |place: &dyn Fn(&mut Value) -> &mut Value, inner: &Value| {
        let replace = |variant| {
            let mut whole = value.clone();
            *place(&mut whole) = variant;
            whole
        };
        Vec::from_iter(variants(inner).into_iter().map(replace))
    };
    for (index, inner) in value.as_array().into_iter().flatten().enumerate() {
        found.extend(with(&|whole| &mut whole[index], inner));
    }
    for (name, inner) in value.as_object().into_iter().flatten() {
        found.extend(with(&|whole| &mut whole[name], inner));
        let mut fields = value.as_object().cloned().unwrap_or_default();
        fields.remove(name);
        found.push(fields.clone().into());
        fields.insert(UNKNOWN.into(), inner.clone());
        found.push(fields.into());
    }
    found
}

fn parse(line: &str) -> Result<Request> {
    let (target, body) = line.split_once(' ').map_or((line, None), |it| (it.0, Some(it.1)));
    Ok((target.to_owned(), body.map(serde_json::from_str).transpose().context(line.to_owned())?))
}

/// The request as it is, and then with each variant of its body or of one parameter of its query.
fn requests(line: &str) -> Result<Vec<Request>> {
    let (target, body) = parse(line)?;
    let mut found = vec![(target.clone(), body.clone())];
    found.extend(body.iter().flat_map(variants).map(|body| (target.clone(), Some(body))));
    for parameter in target.split(['?', '&']).skip(1) {
        let name = parameter.split('=').next().unwrap_or_default();
        let values = ["no%20such%20value", "-1", "0", "9007199254740991"];
        let others = values.map(|value| format!("{name}={value}")).into_iter().chain(["x=".into()]);
        found.extend(others.map(|other| (target.replace(parameter, &other), body.clone())));
    }
    Ok(found)
}

/// Those of [`requests`], and then each part of the path after the endpoint's name with odd values.
fn requests_and_paths(line: &str) -> Result<Vec<Request>> {
    let ((target, body), mut found) = (parse(line)?, requests(line)?);
    let (path, query) = target.split_at(target.find('?').unwrap_or(target.len()));
    let ids = ["!none:halyard.test", "@none:halyard.test", "#none:halyard.test", "$none"];
    let others = [UNKNOWN, "", "+1", "\0", "é/", &"long ".repeat(60), "@:", "!"];
    let values = Vec::from_iter(ids.iter().chain(&others).map(|value| escape(value)));
    let parts = Vec::from_iter(path.split('/'));
    for place in 3..parts.len() {
        for value in values.iter().map(String::as_str).chain(["%FF"]) {
            let parts = [&parts[..place], &[value], &parts[place + 1..]].concat();
            found.push((parts.join("/") + query, body.clone()));
        }
    }
    Ok(found)
}

fn lines<'a>(text: &'a str, word: &'a str) -> impl Iterator<Item = &'a str> {
    text.lines().filter_map(move |line| line.strip_prefix(word)?.strip_prefix(' '))
}

/// Each with its method.
fn lines_with_methods<'a>(
    text: &'a str,
    word: &'a str,
) -> impl Iterator<Item = (&'a str, &'a str)> {
    lines(text, word).filter_map(|line| line.split_once(' '))
}

fn client_lines(text: &str) -> impl Iterator<Item = (&str, &str)> {
    let plain = METHODS.iter().flat_map(|method| lines(text, method).map(|line| (*method, line)));
    plain.chain(lines_with_methods(text, "READ"))
}

fn whole(path: &str) -> String {
    let is_whole = path.starts_with("/_") || path.starts_with("/.well-known");
    if is_whole { path.to_owned() } else { format!("/_matrix/client{path}") }
}

struct Sweep {
    s: Stage,
    http: reqwest::Client,
    lines: String,
    sent: Cell<u32>,
}

impl Sweep {
    async fn start() -> Result<Self> {
        let (s, http) = (Stage::start().await?, reqwest::Client::builder().no_proxy().build()?);
        let mut sweep = Self { s, http, lines: REQUESTS.to_owned(), sent: Cell::new(0) };
        let s @ Stage { alice, eve, .. } = &sweep.s;
        let space = json!({ "preset": "public_chat", "creation_content": { "type": "m.space" } });
        let (spare, pdu) = (alice.create_room(space).await?, s.pdu(&s.base).await?.to_string());
        let uploaded: Value = sweep.upload().body(picture()?).send().await?.json().await?;
        let file = uploaded["content_uri"].as_str().and_then(|uri| uri.rsplit('/').next());
        let file = file.context("no file")?.to_owned();
        for name in ["OLDER", "NEWEST"] {
            let backup = json!({ "algorithm": "x", "auth_data": {} });
            let made = alice.post("/room_keys/version", backup).await?;
            sweep.lines =
                sweep.lines.replace(name, made["version"].as_str().context("no version")?);
        }
        // Ids are random, so none may be searched for the next name.
        let names = ["ROOM", "SPARE", "EVENT", "USER", "EVE", "DEVICE", "PDU", "FILE", "TXN"];
        for (number, name) in names.iter().enumerate() {
            sweep.lines = sweep.lines.replace(name, &format!("<{number}>"));
        }
        let values =
            [&s.room, &spare, &s.base, &alice.user_id, &eve.user_id, &alice.device_id, &pdu, &file];
        for (number, value) in values.iter().enumerate() {
            sweep.lines = sweep.lines.replace(&format!("<{number}>"), value);
        }
        Ok(sweep)
    }

    fn url(&self) -> String {
        self.s.server.homeserver.urls()[0].trim_end_matches('/').to_owned()
    }

    fn upload(&self) -> RequestBuilder {
        let url = format!("{}/_matrix/media/v3/upload", self.url());
        self.http.post(url).bearer_auth(&self.s.alice.access_token)
    }

    /// Gives it a transaction id of its own.
    fn numbered(&self, (path, body): Request) -> Result<Request> {
        self.sent.update(|sent| sent + 1);
        let number = |text: String| text.replace("<8>", &self.sent.get().to_string());
        let body = body.map(|body| serde_json::from_str(&number(body.to_string()))).transpose()?;
        Ok((number(path), body))
    }

    fn request(&self, base: &str, method: &str, request: Request) -> Result<RequestBuilder> {
        let (path, body) = self.numbered(request)?;
        let request = self.http.request(method.parse()?, format!("{base}{path}"));
        Ok(body.iter().fold(request, RequestBuilder::json))
    }

    async fn send(&self, request: RequestBuilder) -> Result<(u16, String)> {
        let request = request.build()?;
        let body = request.body().and_then(|body| body.as_bytes()).unwrap_or_default();
        let asked = format!("{request:?} with {}", String::from_utf8_lossy(body));
        let asked = || format!("{asked}\n{}", self.s.server.log_tail());
        let reply = self.http.execute(request).await.with_context(asked)?;
        let (status, text) = (reply.status().as_u16(), reply.text().await.with_context(asked)?);
        ensure!(status != 500, "{text} for {}", asked());
        Ok((status, text))
    }

    async fn as_client(&self, by: Option<&Device>, method: &str, request: Request) -> Result<u16> {
        let request = self.request(&self.url(), method, (whole(&request.0), request.1))?;
        let request = by.iter().fold(request, |request, by| request.bearer_auth(&by.access_token));
        Ok(self.send(request).await?.0)
    }

    async fn as_server(&self, is_signed: bool, method: &str, request: Request) -> Result<u16> {
        let (path, body) = self.numbered(request)?;
        let path = format!("/_matrix/federation{path}");
        let signature = self.s.far.authorization(&method.parse()?, &path, body.as_ref())?;
        let request = self.request(&self.url(), method, (path, body))?;
        let request = if is_signed { request.header("authorization", signature) } else { request };
        Ok(self.send(request).await?.0)
    }

    async fn end(self) -> Result<()> {
        let log = self.s.server.log();
        let panics = Vec::from_iter(log.lines().filter(|line| line.contains("panic")));
        ensure!(panics.is_empty(), "{panics:#?}");
        // Or the later requests were refused for the wrong reason.
        self.s.alice.say(&self.s.room, "still here").await.map(drop)
    }
}

fn picture() -> Result<Vec<u8>> {
    let mut bytes = Cursor::new(Vec::new());
    GrayImage::new(100, 60).write_to(&mut bytes, ImageFormat::Png)?;
    Ok(bytes.into_inner())
}

/// In a path of the docs, `{name}` stands for one part and `…` for the rest.
fn fits(documented: &str, line: &str) -> bool {
    let path = line.split([' ', '?']).next().unwrap_or_default();
    let (wanted, given) = (documented.split('/'), path.split('/'));
    (documented.ends_with('…') || wanted.clone().count() == given.clone().count())
        && wanted
            .zip(given)
            .all(|(wanted, given)| wanted == given || wanted.starts_with(['{', '…']))
}

#[test]
fn every_endpoint_in_the_docs_has_a_request() {
    let (for_clients, for_servers) = ENDPOINTS.split_once("## Server-server").unwrap();
    let of_clients = client_lines(REQUESTS).chain(lines_with_methods(REQUESTS, "LAST"));
    let stores = lines(REQUESTS, "STORE").map(|line| ("PUT", line));
    let tables = [
        (for_clients, Vec::from_iter(of_clients.chain(stores))),
        (for_servers, Vec::from_iter(lines_with_methods(REQUESTS, "PEER"))),
        (ADMIN_API, Vec::from_iter(lines_with_methods(REQUESTS, "MODERATOR"))),
    ];
    for (table, requests) in tables {
        let rows = table.lines().map(|row| Vec::from_iter(row.split(" | ")));
        let rows = Vec::from_iter(rows.filter(|row| row.len() > 1 && row[1].starts_with('`')));
        assert!(!rows.is_empty());
        for row in rows {
            for path in row[1].split('`').skip(1).step_by(2) {
                for method in row[0].trim_start_matches("| ").split(", ") {
                    let is_it = |line| fits(path, line) || fits(&format!("/v3{path}"), line);
                    let has_one = requests.iter().any(|it| it.0 == method && is_it(it.1));
                    assert!(has_one, "requests.txt lacks {method} {path}");
                }
            }
        }
    }
}

#[tokio::test]
async fn no_odd_field_in_a_clients_request_meets_a_fault() -> Result<()> {
    let sweep = Sweep::start().await?;
    let Stage { alice, server, .. } = &sweep.s;
    for (method, line) in client_lines(&sweep.lines) {
        for request in requests_and_paths(line)? {
            sweep.as_client(None, method, request.clone()).await?;
            sweep.as_client(Some(alice), method, request).await?;
        }
    }
    for (method, line) in lines_with_methods(&sweep.lines, "LAST") {
        for request in requests_and_paths(line)? {
            let name = format!("leaver{}", sweep.sent.get());
            let account = json!({ "username": name, "auth": { "type": "m.login.dummy" } });
            let registration = ("/_matrix/client/v3/register".into(), Some(account));
            let (_, made) = sweep.send(sweep.request(&sweep.url(), "POST", registration)?).await?;
            let mut leaver = alice.clone();
            let token = serde_json::from_str::<Value>(&made)?["access_token"].take();
            leaver.access_token = token.as_str().with_context(|| server.log_tail())?.into();
            sweep.as_client(None, method, request.clone()).await?;
            sweep.as_client(Some(&leaver), method, request).await?;
        }
    }
    sweep.end().await
}

#[tokio::test]
async fn no_odd_field_in_another_servers_request_meets_a_fault() -> Result<()> {
    let sweep = Sweep::start().await?;
    for (method, line) in lines_with_methods(&sweep.lines, "PEER") {
        for (number, request) in requests_and_paths(line)?.into_iter().enumerate() {
            sweep.as_server(false, method, request.clone()).await?;
            let status = sweep.as_server(true, method, request).await?;
            ensure!(number > 0 || status != 401, "the signature of {line} does not hold");
        }
    }
    sweep.end().await
}

#[tokio::test]
async fn no_odd_field_in_an_operators_request_meets_a_fault() -> Result<()> {
    let sweep = Sweep::start().await?;
    let mut page = Command::new(env!("CARGO_BIN_EXE_halyard"));
    let printed = page.args(["admin", "page", "--dir"]).arg(sweep.s.server.data_dir()).output()?;
    let printed = String::from_utf8(printed.stdout)?;
    let field = |name| lines(&printed, name).next().context("`admin page` left out a field");
    let (url, password) = (field("url:")?.trim_end_matches('/'), field("password:")?);
    for (method, line) in lines_with_methods(&sweep.lines, "ADMIN") {
        for (number, request) in requests(line)?.into_iter().enumerate() {
            sweep.send(sweep.request(url, method, request.clone())?).await?;
            let request = sweep.request(url, method, request)?.basic_auth("admin", Some(password));
            let (status, text) = sweep.send(request).await?;
            let is_taken = status == 200 && !text.contains("errcode");
            ensure!(number > 0 || is_taken, "{line} is not valid: {text}");
        }
    }
    sweep.end().await
}

#[tokio::test]
async fn only_an_admin_may_use_the_admin_api_and_no_odd_field_meets_a_fault() -> Result<()> {
    let sweep = Sweep::start().await?;
    let s @ Stage { alice, eve, .. } = &sweep.s;
    for words in ["make-admin alice", "add-email alice a@b.test"] {
        let mut operator = Command::new(env!("CARGO_BIN_EXE_halyard"));
        operator.args(["admin", "accounts"]).args(words.split(' '));
        ensure!(operator.arg("--dir").arg(s.server.data_dir()).status()?.success());
    }
    let (event, user) = (escape(&s.base), escape(&eve.user_id));
    for path in
        [s.path(&format!("report/{event}")), s.path("report"), format!("/users/{user}/report")]
    {
        alice.post(&path, json!({ "reason": "r" })).await?;
    }
    for (method, line) in lines_with_methods(&sweep.lines, "MODERATOR") {
        let prefix = if line.starts_with("/_matrix") { "" } else { "/_synapse/admin" };
        let line = format!("{prefix}{line}");
        for (by, expected) in [(None, 401..=401), (Some(eve), 403..=403), (Some(alice), 200..=201)]
        {
            let status = sweep.as_client(by, method, parse(&line)?).await?;
            ensure!(expected.contains(&status), "{status} for {method} {line}");
        }
        for request in requests_and_paths(&line)? {
            sweep.as_client(Some(alice), method, request).await?;
        }
    }
    sweep.end().await
}

#[tokio::test]
async fn no_odd_file_or_label_meets_a_fault_when_it_is_read() -> Result<()> {
    let (sweep, picture) = (Sweep::start().await?, picture()?);
    let flipped = |at: usize| [&picture[..at], &[!picture[at]], &picture[at + 1..]].concat();
    let damaged =
        (0..picture.len()).step_by(3).flat_map(|at| [picture[..at].to_vec(), flipped(at)]);
    let mut uploads = Vec::from_iter(damaged.map(|file| sweep.upload().body(file)));
    for label in ["", UNKNOWN, "é", "\"; a=\\", "../..", "text/html;;=", &"long ".repeat(2000)] {
        uploads.push(sweep.upload().header("content-type", label.as_bytes()).body(picture.clone()));
        uploads.push(sweep.upload().query(&[("filename", label)]).body(picture.clone()));
    }
    let mut stored = 0;
    for upload in uploads {
        let answer: Value = serde_json::from_str(&sweep.send(upload).await?.1)?;
        let Some((_, id)) = answer["content_uri"].as_str().and_then(|uri| uri.rsplit_once('/'))
        else {
            continue;
        };
        stored += 1;
        for (kind, query) in [("download", ""), ("thumbnail", "?width=32&height=32&method=crop")] {
            let path = format!("/v1/media/{kind}/halyard.test/{id}{query}");
            sweep.as_client(Some(&sweep.s.eve), "GET", (path, None)).await?;
            sweep.as_server(true, "GET", (format!("/v1/media/{kind}/{id}{query}"), None)).await?;
        }
    }
    ensure!(stored > 20, "only {stored} files were taken");
    sweep.end().await
}

#[tokio::test]
async fn no_odd_field_in_state_or_account_data_meets_a_fault_when_it_is_read() -> Result<()> {
    let sweep = Sweep::start().await?;
    let Stage { alice, eve, room, .. } = &sweep.s;
    alice.put(&format!("/directory/list/room/{room}"), json!({ "visibility": "public" })).await?;
    let of_servers = lines_with_methods(&sweep.lines, "PEER");
    let of_servers = of_servers.filter(|(method, line)| *method == "GET" && line.contains(room));
    let readers = |(method, line)| [(Some(alice), method, line), (Some(eve), method, line)];
    let reads = lines_with_methods(&sweep.lines, "READ").flat_map(readers);
    let reads = Vec::from_iter(reads.chain(of_servers.map(|(method, line)| (None, method, line))));
    let read = async |&(reader, method, line): &(Option<&Device>, &str, &str)| match reader {
        Some(_) => sweep.as_client(reader, method, parse(line)?).await.map(drop),
        None => sweep.as_server(true, method, parse(line)?).await.map(drop),
    };
    for line in lines(&sweep.lines, "STORE") {
        let requests = requests(line)?.into_iter().filter(|it| it.1.iter().all(Value::is_object));
        for (number, request) in requests.enumerate() {
            let status = sweep.as_client(Some(alice), "PUT", request).await?;
            ensure!(number > 0 || status == 200, "{line} gets {status}");
            if status == 200 {
                stream::iter(&reads).map(Ok).try_for_each_concurrent(AT_ONCE, read).await?;
            }
        }
    }
    sweep.end().await
}
