//! The simulator's oracle in rooms whose tips the server merges with a dummy event.

use std::net::SocketAddr;

use anyhow::Result;
use axum::{
    Router,
    body::Bytes,
    http::{HeaderMap, Method, Uri},
};
use halyard_sim::{Launch, Remotes, Topology, free_address};
use serde_json::{Map, Value};
use tokio::{net::TcpListener, process::Command, sync::mpsc};

const HALYARD: &str = env!("CARGO_BIN_EXE_halyard");

/// One fork leaves two tips that differ in state, which the server merges after 30 s of silence.
/// Then a local or a remote message builds on that event, and another on that.
fn workload(remote: SocketAddr, local_messages: u8) -> String {
    format!(
        r#"seed = 1
        duration_s = 45
        prompt_s = 25
        phases = [{{ at_s = 0, name = "one fork" }}, {{ at_s = 1, name = "silence", load = 0.001 }}]
        target = {{ start = "serve" }}
        remotes = {{ servers = 1, listen = "{remote}" }}

        [population]
        accounts = 2
        devices = 1
        audited = 1
        clients = [{{ dialect = "state_after" }}]

        [[rooms]]
        even = true
        messages_at_s = [43, 44]
        forks = {{ per_s = 1, servers = 1, shapes = ["side_branch"], local_messages = {local_messages} }}"#
    )
}

/// Plays that through a proxy, which lets `edit` change each timeline. Returns the broken promises.
async fn play(
    local_messages: u8,
    edit: impl Fn(&mut Vec<Value>) + Clone + Send + Sync + 'static,
) -> Result<Value> {
    let remote = free_address()?;
    let flags = vec![format!("--peer=remote1.test=http://{remote}")];
    let launch = Launch { flags, ..Launch::new(HALYARD, Topology::Serve) };
    let server = launch.start(&Remotes::default()).await?;
    let url = server.homeserver.urls().remove(0);
    let client = reqwest::Client::builder().no_proxy().build()?;
    let pass_on = move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| async move {
        let request = client.request(method, format!("{url}{uri}")).headers(headers).body(body);
        let reply = request.send().await.unwrap();
        let status = reply.status();
        let mut body: Value =
            serde_json::from_slice(&reply.bytes().await.unwrap()).unwrap_or_default();
        let rooms = body.pointer_mut("/rooms/join").and_then(Value::as_object_mut);
        for (_, room) in rooms.into_iter().flatten() {
            edit(room["timeline"]["events"].as_array_mut().unwrap());
        }
        (status, body.to_string())
    };
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let proxy = format!("http://{}", listener.local_addr()?);
    tokio::spawn(axum::serve(listener, Router::new().fallback(pass_on)).into_future());

    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, workload(remote, local_messages))?;
    let mut simulator = Command::new(HALYARD);
    let output =
        simulator.args(["sim", "run", "--json", "--url", &proxy]).arg(file.path()).output().await?;
    eprintln!("{}", String::from_utf8_lossy(&output.stderr));
    let mut report: Value = serde_json::from_slice(&output.stdout)?;
    assert_eq!(report["counters"]["dummy_events"], 1, "{report}");
    let mut violations: Map<_, _> = serde_json::from_value(report["violations"].take())?;
    violations.retain(|_, breaches| breaches["count"] != 0);
    Ok(violations.into())
}

#[tokio::test]
async fn a_dummy_event_is_adopted_and_owed_to_no_device() -> Result<()> {
    let (local, remote) = tokio::try_join!(play(1, |_| ()), play(0, |_| ()))?;
    assert_eq!([local.to_string(), remote.to_string()], ["{}", "{}"]);
    Ok(())
}

#[tokio::test]
async fn the_loss_of_the_message_that_cites_a_dummy_event_breaks_durable() -> Result<()> {
    let (note, mut lost) = mpsc::unbounded_channel();
    let is_first = |event: &mut Value| event["content"]["_sim"].to_string().contains("n0@");
    let violations = play(1, move |timeline| {
        timeline.extract_if(.., is_first).for_each(|event| _ = note.send(event));
    });
    let examples = violations.await?["Durable"]["examples"].take().to_string();
    let skipped =
        format!("{} of version 3 was skipped", lost.try_recv()?["event_id"].as_str().unwrap());
    assert!(examples.contains(&skipped), "{examples}");
    Ok(())
}
