//! `/sync` is answered outside `hyper`, so the rules of HTTP/1 are checked here on bare sockets.

use std::time::Duration;

use anyhow::{Context, Result};
use halyard_sim::{Device, Launch, Launched, Remotes, Topology};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    time::{sleep, timeout},
};

/// Far longer than any answer takes, and far shorter than a poll.
const PATIENCE: Duration = Duration::from_secs(30);
const TIME_TO_PARK: Duration = Duration::from_millis(500);
const VERSIONS: &str = "GET /_matrix/client/versions HTTP/1.1\r\nhost: h\r\n\r\n";

struct Stage {
    server: Launched,
    ann: Device,
    room: String,
    since: String,
}

struct Wire(BufReader<TcpStream>);

struct Answer {
    head: String,
    body: Value,
}

impl Stage {
    async fn start() -> Result<Self> {
        let launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::Serve);
        let server = launch.start(&Remotes::default()).await?;
        let ann = server.homeserver.register("ann").await?;
        let room = ann.create_room(json!({})).await?;
        let since = ann.get("/sync").await?["next_batch"].as_str().context("a token")?.to_owned();
        Ok(Self { server, ann, room, since })
    }

    async fn send(&self, requests: &str) -> Result<Wire> {
        let url = self.server.homeserver.urls().remove(0);
        let stream = TcpStream::connect(url.trim_start_matches("http://")).await?;
        stream.set_nodelay(true)?;
        let mut wire = Wire(BufReader::new(stream));
        wire.send(requests).await?;
        Ok(wire)
    }

    fn sync(&self, query: &str, version: &str, headers: &str) -> String {
        format!(
            "GET /_matrix/client/v3/sync?{query} HTTP/{version}\r\nhost: h\r\n\
             authorization: Bearer {}\r\n{headers}\r\n",
            self.ann.access_token
        )
    }

    fn poll(&self, timeout_ms: u32) -> String {
        self.sync(&format!("since={}&timeout={timeout_ms}", self.since), "1.1", "")
    }

    /// Makes a timeline of 4 MB, which one answer holds and sockets do not, and gives the query for it.
    async fn fill_room(&self) -> Result<&'static str> {
        for _ in 0..200 {
            self.ann.say(&self.room, &"x".repeat(20_000)).await?;
        }
        Ok("filter=%7B%22room%22:%7B%22timeline%22:%7B%22limit%22:200%7D%7D%7D")
    }

    fn count_events(&self, answer: &Answer) -> usize {
        let events = &answer.body["rooms"]["join"][&self.room]["timeline"]["events"];
        events.as_array().map_or(0, Vec::len)
    }
}

impl Wire {
    async fn send(&mut self, requests: &str) -> Result<()> {
        Ok(self.0.write_all(requests.as_bytes()).await?)
    }

    async fn answer(&mut self) -> Result<Answer> {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            let read = timeout(PATIENCE, self.0.read_line(&mut head)).await??;
            anyhow::ensure!(read > 0, "the connection ended after {head:?}");
        }
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        let mut body = vec![0; length.context("no content-length")?.parse()?];
        timeout(PATIENCE, self.0.read_exact(&mut body)).await??;
        Ok(Answer { head, body: serde_json::from_slice(&body)? })
    }

    async fn is_closed(&mut self) -> Result<bool> {
        Ok(timeout(PATIENCE, self.0.fill_buf()).await??.is_empty())
    }
}

#[tokio::test]
async fn pipelined_requests_are_answered_in_order() -> Result<()> {
    let s = Stage::start().await?;
    let (refused, quick) = (s.sync("since=nonsense", "1.1", ""), s.poll(0));
    let mut wire =
        s.send(&[VERSIONS, &quick, &refused, &s.poll(600_000), VERSIONS].concat()).await?;
    assert!(wire.answer().await?.body["versions"].is_array());
    assert!(wire.answer().await?.body["next_batch"].is_string());
    assert!(wire.answer().await?.head.starts_with("HTTP/1.1 400 "));

    // More than is set aside arrives while the poll is parked.
    wire.send(&quick.repeat(100)).await?;
    sleep(TIME_TO_PARK).await;
    s.ann.say(&s.room, "hello").await?;
    assert_eq!(s.count_events(&wire.answer().await?), 1);
    assert!(wire.answer().await?.body["versions"].is_array());
    for _ in 0..100 {
        assert_eq!(s.count_events(&wire.answer().await?), 1);
    }
    Ok(())
}

#[tokio::test]
async fn a_request_may_be_cut_anywhere() -> Result<()> {
    let s = Stage::start().await?;
    let (request, mut wire) = (s.poll(0), s.send("").await?);
    for cut in 0..request.len() {
        wire.send(&[&request, &request[..cut]].concat()).await?;
        assert!(wire.answer().await?.head.starts_with("HTTP/1.1 200 "));
        wire.send(&request[cut..]).await?;
        assert!(wire.answer().await?.head.starts_with("HTTP/1.1 200 "));
    }
    Ok(())
}

#[tokio::test]
async fn http_1_0_connection_close_and_a_body_each_get_one_answer() -> Result<()> {
    let s = Stage::start().await?;
    let with_body =
        s.sync("", "1.1", &format!("content-length: {}\r\n", VERSIONS.len())) + VERSIONS;
    for request in [s.sync("", "1.0", ""), s.sync("", "1.1", "connection: Close\r\n"), with_body] {
        let mut wire = s.send(&request).await?;
        let answer = wire.answer().await?;
        assert!(answer.head.contains("connection: close") && s.count_events(&answer) > 0);
        assert!(wire.is_closed().await?, "{request}");
    }
    Ok(())
}

#[tokio::test]
async fn a_body_is_never_taken_for_the_next_request() -> Result<()> {
    let s = Stage::start().await?;
    let (inner, sync) = (VERSIONS.repeat(2), s.poll(0));
    let length = inner.len();
    for line in ["POST /_matrix/client/v3/login", "PUT /nowhere"] {
        let stated = format!("{line} HTTP/1.1\r\ncontent-length: {length}\r\n\r\n{inner}");
        let mut wire = s.send(&(stated + &sync)).await?;
        assert!(wire.answer().await?.body["errcode"].is_string());
        assert!(wire.answer().await?.body["next_batch"].is_string(), "{line}");

        let head = format!("{line} HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n");
        let mut wire = s.send(&format!("{head}{length:x}\r\n{inner}\r\n0\r\n\r\n")).await?;
        let answer = wire.answer().await?;
        assert!(answer.body["errcode"].is_string() && answer.head.contains("connection: close"));
        assert!(wire.is_closed().await?, "{line}");
    }
    Ok(())
}

#[tokio::test]
async fn a_bad_head_gets_a_matrix_error_wherever_it_comes() -> Result<()> {
    let s = Stage::start().await?;
    let overlong = s.sync("", "1.1", &"a: b\r\n".repeat(100));
    for (head, code) in [("HELLO\r\n\r\n", "M_UNRECOGNIZED"), (&overlong, "M_TOO_LARGE")] {
        for before in [VERSIONS, &s.poll(0)] {
            let mut wire = s.send(&[before, head].concat()).await?;
            assert!(wire.answer().await?.head.starts_with("HTTP/1.1 200 "));
            assert_eq!(wire.answer().await?.body["errcode"], code);
            assert!(wire.is_closed().await?);
        }
    }
    Ok(())
}

#[tokio::test]
async fn hanging_up_ends_a_parked_poll() -> Result<()> {
    let s = Stage::start().await?;
    for late_bytes in ["", VERSIONS] {
        let mut wire = s.send(&s.poll(600_000)).await?;
        sleep(TIME_TO_PARK).await;
        wire.send(late_bytes).await?;
        wire.0.shutdown().await?;
        let ended = timeout(PATIENCE, wire.0.read_to_end(&mut Vec::new())).await?;
        assert!(matches!(ended, Ok(0) | Err(_)), "after {late_bytes:?}");
    }
    Ok(())
}

#[tokio::test]
async fn a_slow_reader_delays_nobody_and_loses_nothing() -> Result<()> {
    let s = Stage::start().await?;
    let sync = s.sync(s.fill_room().await?, "1.1", "");
    let page = format!(
        "GET /_matrix/client/v3/rooms/{}/messages?dir=b&limit=200&access_token={} HTTP/1.1\r\n\r\n",
        halyard_sim::escape(&s.room),
        s.ann.access_token
    );
    let mut slow = s.send(&[&*page, &sync, &page].concat()).await?;
    sleep(TIME_TO_PARK).await;
    assert_eq!(s.count_events(&s.send(&sync).await?.answer().await?), 200);

    let mut first_page = slow.answer().await?.body;
    sleep(TIME_TO_PARK).await;
    assert_eq!(s.count_events(&slow.answer().await?), 200);
    // Not `start`, which is the log's newest position, and any record moves that.
    let Answer { head, mut body } = slow.answer().await?;
    for page in [&mut first_page, &mut body] {
        let events = page["chunk"].as_array_mut().into_iter().flatten();
        events.for_each(|event| event["unsigned"]["age"] = 0.into());
    }
    assert_eq!(first_page["chunk"].as_array().map(Vec::len), Some(200), "{}", first_page["error"]);
    assert!(["chunk", "end"].iter().all(|part| body[part] == first_page[part]), "{head}");
    Ok(())
}

#[tokio::test]
async fn a_draining_node_answers_parked_polls_and_closes_idle_connections() -> Result<()> {
    let s = Stage::start().await?;
    let (mut after_sync, mut after_other) = (s.send(&s.poll(0)).await?, s.send(VERSIONS).await?);
    after_sync.answer().await?;
    after_other.answer().await?;
    let mut parked = s.send(&(s.poll(0) + &s.poll(600_000))).await?;
    parked.answer().await?;

    kill(Pid::from_raw(s.server.pids()[0].cast_signed()), Signal::SIGTERM)?;
    let answer = parked.answer().await?;
    assert!(answer.head.contains("connection: close") && answer.body["next_batch"].is_string());
    for mut wire in [parked, after_sync, after_other] {
        assert!(wire.is_closed().await?);
    }
    Ok(())
}

#[tokio::test]
async fn a_sliding_sync_is_answered_however_its_body_comes() -> Result<()> {
    let s = Stage::start().await?;
    let head = |framing: &str| {
        let (path, token) = (halyard_sim::sliding::PATH, &s.ann.access_token);
        format!("POST {path} HTTP/1.1\r\nauthorization: Bearer {token}\r\n{framing}\r\n\r\n")
    };
    let sized = |body: &str| head(&format!("content-length: {}", body.len())) + body;
    let body = r#"{"lists": {"all": {"ranges": [[0, 0]]}}}"#;
    let chunked = format!("{:x}\r\n{body}\r\n0\r\n\r\n", body.len());
    let (usual, large) = (sized(body), sized(&(body.to_owned() + &" ".repeat(100_000))));

    let (start, rest) = usual.split_at(usual.len() - 9);
    let mut wire = s.send(start).await?;
    sleep(TIME_TO_PARK).await;
    let chunked = head("transfer-encoding: chunked") + &chunked;
    wire.send(&[rest, &sized("{"), &usual, &large, &chunked].concat()).await?;
    assert!(wire.answer().await?.body["rooms"][&s.room].is_object());
    assert_eq!(wire.answer().await?.body["errcode"], "M_NOT_JSON");
    for _ in 0..3 {
        assert!(wire.answer().await?.body["rooms"][&s.room].is_object());
    }
    let mut wire = s.send(&head("content-length: 300000")).await?;
    assert_eq!(wire.answer().await?.body["errcode"], "M_TOO_LARGE");
    Ok(())
}

#[tokio::test]
async fn a_stable_sliding_sync_takes_pos_and_timeout_from_each_body() -> Result<()> {
    let s = Stage::start().await?;
    // Padded to one length, so that the head repeats. The longer body goes through the router.
    for length in [1_000, 100_000] {
        let slide = |query: &str, mut body: Value| {
            body["lists"] = json!({"a": {"timeline_limit": 1, "required_state": {}}});
            let (token, body) = (&s.ann.access_token, body.to_string());
            format!(
                "POST /_matrix/client/v4/sync{query} HTTP/1.1\r\nauthorization: Bearer {token}\r\n\
                 content-length: {length}\r\n\r\n{body}{}",
                " ".repeat(length - body.len())
            )
        };
        let mut wire = s.send(&slide("", json!({"timeout": 600_000}))).await?;
        let mut pos = wire.answer().await?.body["pos"].take();
        for text in ["one", "two"] {
            wire.send(&slide("", json!({"pos": pos, "timeout": 600_000}))).await?;
            s.ann.say(&s.room, text).await?;
            let mut body = wire.answer().await?.body;
            assert_eq!(body["rooms"][&s.room]["timeline"][0]["content"]["body"], text);
            assert_eq!(body["rooms"][&s.room]["num_live"], 1);
            pos = body["pos"].take();
        }
        wire.send(&slide("", json!({"pos": pos, "set_presence": "offline"}))).await?;
        assert_eq!(wire.answer().await?.body["rooms"], json!({}));
        wire.send(&slide("", json!({}))).await?;
        assert_eq!(wire.answer().await?.body["rooms"][&s.room]["initial"], true);
        for (query, body, code) in [
            ("", json!({"pos": "nonsense"}), "M_UNKNOWN_POS"),
            ("", json!({"pos": 7}), "M_BAD_JSON"),
            ("", json!({"timeout": -1}), "M_BAD_JSON"),
            ("", json!({"set_presence": "asleep"}), "M_INVALID_PARAM"),
            ("?pos=x", json!({}), "M_INVALID_PARAM"),
        ] {
            let mut wire = s.send(&slide(query, body)).await?;
            assert_eq!(wire.answer().await?.body["errcode"], code);
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_repeated_head_gets_its_own_token_its_own_body_and_no_ended_session() -> Result<()> {
    let s = Stage::start().await?;
    let slide = |pos: &Value, list: &str| {
        let body = json!({"lists": {list: {"ranges": [[0, 9]], "timeline_limit": 5}}}).to_string();
        format!(
            "POST /_matrix/client/unstable/org.matrix.simplified_msc3575/sync?pos={} HTTP/1.1\r\n\
             authorization: Bearer {}\r\ncontent-length: {}\r\n\r\n{body}",
            pos.as_str().unwrap_or_default(),
            s.ann.access_token,
            body.len()
        )
    };
    let mut wire = s.send(&slide(&Value::Null, "a")).await?;
    let mut pos = wire.answer().await?.body["pos"].take();
    for text in ["one", "two", "three"] {
        s.ann.say(&s.room, text).await?;
        wire.send(&slide(&pos, "a")).await?;
        let mut body = wire.answer().await?.body;
        assert_eq!(body["rooms"][&s.room]["timeline"][0]["content"]["body"], text);
        pos = body["pos"].take();
    }
    wire.send(&slide(&pos, "b")).await?;
    assert_eq!(wire.answer().await?.body["lists"], json!({"b": {"count": 1}}));
    s.ann.post("/logout", json!({})).await?;
    wire.send(&slide(&pos, "b")).await?;
    assert_eq!(wire.answer().await?.body["errcode"], "M_UNKNOWN_TOKEN");
    Ok(())
}
