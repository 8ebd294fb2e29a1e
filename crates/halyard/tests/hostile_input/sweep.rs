//! Sends each request of `requests.txt` with each field left out, null, of another type or of an
//! unknown value. Nothing may panic or give 500.

use std::cell::Cell;

use anyhow::{Context, ensure};
use halyard_sim::Reply;

use super::*;

const REQUESTS: &str = include_str!("requests.txt");
/// It is no server's name, so nobody is asked about it.
const UNKNOWN: &str = "no such value";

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

/// The request as it is, and then with each variant of its body or of one parameter.
fn requests(line: &str) -> Result<Vec<(String, Option<Value>)>> {
    let (target, body) = line.split_once(' ').map_or((line, None), |it| (it.0, Some(it.1)));
    let body = body.map(serde_json::from_str::<Value>).transpose().context(line.to_owned())?;
    let mut found = vec![(target.to_owned(), body.clone())];
    found.extend(body.iter().flat_map(variants).map(|body| (target.to_owned(), Some(body))));
    for parameter in target.split(['?', '&']).skip(1) {
        let name = parameter.split('=').next().unwrap_or_default();
        let values = ["no%20such%20value", "-1", "0", "9007199254740991"];
        let others = values.map(|value| format!("{name}={value}")).into_iter().chain(["x=".into()]);
        found.extend(others.map(|other| (target.replace(parameter, &other), body.clone())));
    }
    Ok(found)
}

struct Sweep {
    s: Stage,
    lines: String,
    sent: Cell<u32>,
}

impl Sweep {
    async fn start() -> Result<Self> {
        let s = Stage::start().await?;
        let space = json!({ "preset": "public_chat", "creation_content": { "type": "m.space" } });
        let (spare, pdu) = (s.alice.create_room(space).await?, s.pdu(&s.base).await?.to_string());
        let mut lines = REQUESTS.to_owned();
        // Ids are random, so none may be searched for the next name.
        let names = ["ROOM", "SPARE", "EVENT", "USER", "EVE", "DEVICE", "PDU", "TXN"];
        for (number, name) in names.iter().enumerate() {
            lines = lines.replace(name, &format!("<{number}>"));
        }
        let (alice, eve) = (&s.alice, &s.eve);
        let values =
            [&s.room, &spare, &s.base, &alice.user_id, &eve.user_id, &alice.device_id, &pdu];
        for (number, value) in values.iter().enumerate() {
            lines = lines.replace(&format!("<{number}>"), value);
        }
        Ok(Self { s, lines, sent: Cell::new(0) })
    }

    fn lines<'a>(&'a self, word: &'a str) -> impl Iterator<Item = &'a str> {
        self.lines.lines().filter_map(move |line| line.strip_prefix(word)?.strip_prefix(' '))
    }

    /// Gives it a transaction id of its own.
    fn numbered(&self, (path, body): (String, Option<Value>)) -> Result<(String, Option<Value>)> {
        self.sent.update(|sent| sent + 1);
        let number = |text: String| text.replace("<7>", &self.sent.get().to_string());
        let body = body.map(|body| serde_json::from_str(&number(body.to_string()))).transpose()?;
        Ok((number(path), body))
    }

    async fn send(
        &self,
        device: &Device,
        method: &str,
        request: (String, Option<Value>),
    ) -> Result<()> {
        let (path, body) = self.numbered(request)?;
        let full = format!("/_matrix/client{path}");
        let reply = device.request_once(method.parse()?, &full, body.as_ref()).await;
        self.check(reply, &path, &body)
    }

    fn check(&self, reply: Result<Reply>, path: &str, body: &Option<Value>) -> Result<()> {
        let asked = || format!("{path} with {}\n{}", json!(body), self.s.server.log_tail());
        let reply = reply.with_context(asked)?;
        ensure!(reply.status != 500, "{reply:?} for {}", asked());
        Ok(())
    }

    fn end(self) -> Result<()> {
        let log = self.s.server.log();
        let panics = Vec::from_iter(log.lines().filter(|line| line.contains("panic")));
        ensure!(panics.is_empty(), "{panics:#?}");
        Ok(())
    }
}

#[tokio::test]
async fn no_odd_field_in_a_clients_request_meets_a_fault() -> Result<()> {
    let sweep = Sweep::start().await?;
    let mut stranger = sweep.s.eve.clone();
    stranger.access_token.clear();
    for method in ["PUT", "POST", "DELETE", "GET"] {
        for line in sweep.lines(method).chain(sweep.lines("READ").filter(|_| method == "GET")) {
            for request in requests(line)? {
                sweep.send(&stranger, method, request.clone()).await?;
                sweep.send(&sweep.s.alice, method, request).await?;
            }
        }
    }
    sweep.end()
}

#[tokio::test]
async fn no_odd_field_in_another_servers_request_meets_a_fault() -> Result<()> {
    let sweep = Sweep::start().await?;
    for (method, line) in sweep.lines("PEER").filter_map(|line| line.split_once(' ')) {
        for request in requests(line)? {
            let (path, body) = sweep.numbered(request)?;
            let reply = sweep.s.far.request(method.parse()?, &path, body.as_ref()).await;
            sweep.check(reply, &path, &body)?;
        }
    }
    sweep.end()
}

#[tokio::test]
async fn no_odd_field_in_state_or_account_data_meets_a_fault_when_it_is_read() -> Result<()> {
    let sweep = Sweep::start().await?;
    let Stage { alice, eve, room, .. } = &sweep.s;
    alice.put(&format!("/directory/list/room/{room}"), json!({ "visibility": "public" })).await?;
    let state = sweep.lines("STATE").map(|line| format!("/v3/rooms/{room}/state/{line}"));
    let data =
        sweep.lines("DATA").map(|it| format!("/v3/user/{}/account_data/{it}", alice.user_id));
    for line in state.chain(data) {
        for request in requests(&line)?.into_iter().filter(|it| it.1.iter().all(Value::is_object)) {
            sweep.send(alice, "PUT", request).await?;
            let read = |path: &str, reader| sweep.send(reader, "GET", (path.to_owned(), None));
            let reads = sweep.lines("READ").flat_map(|path| [read(path, alice), read(path, eve)]);
            futures::future::try_join_all(reads).await?;
        }
    }
    sweep.end()
}
