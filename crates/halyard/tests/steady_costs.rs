//! What Tern's traffic costs the stores is small, and does not grow as a run goes on.
//!
//! A worker keeps commits for 30 s and a typing notice lasts 120 s, so only a run of minutes shows
//! what depends on either. It only counts, so a busy machine changes little.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    process::{Command, Stdio},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use axum::{
    body::Bytes,
    http::{Response, header::AUTHORIZATION, request::Parts},
};
use halyard_sim::{Bridge, Launch, Launched, Remotes, Topology, own_loopback};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::TcpListener,
    sync::Mutex,
};
use toml_edit::{DocumentMut, value};

const HALYARD: &str = env!("CARGO_BIN_EXE_halyard");
const SCALE: &str = "0.001";
const MINUTES: usize = 3;
/// Below the ports that `free_address` picks.
const FIRST_REMOTE_PORT: u16 = 1040;

/// These do not follow the traffic. A worker makes the first two once for each shard that it
/// opens, and the oracle causes the last whenever it asks for an event before that has arrived.
const INCIDENTAL: [&str; 3] = ["Query.ReadPasses", "Query.ReadSeats", "Query.FindEvent"];

const CHECK_OF_JOINS: &str = "Query.ReadForRooms";
/// Of progress, five seconds apart.
const LINES_OF_SET_UP: usize = 6;

const MOST_READS_PER_DELIVERY: f64 = 0.06;
const MOST_INCIDENTAL_READS_PER_DELIVERY: f64 = 0.25;
const MOST_ROWS_PER_COMMIT: f64 = 9.0;
/// Of a later minute over the first.
const MOST_GROWTH: f64 = 1.25;
/// Each query may grow by this much besides, which is about 45 reads a minute.
const CHANCE_READS_PER_DELIVERY: f64 = 0.003;

/// Tern's peak, without the incidents that follow it. Returns it with the `--peer` of each remote.
fn peak() -> Result<(String, Vec<String>)> {
    let mut tern: DocumentMut = include_str!("../../../workloads/tern.toml").parse()?;
    tern.retain(|key, _| !["phases", "faults"].contains(&key));
    for group in tern["rooms"].as_array_of_tables_mut().context("no rooms")?.iter_mut() {
        group.remove("messages_at_s");
        group.get_mut("forks").and_then(|forks| forks.as_table_like_mut()?.remove("bulk"));
    }
    tern["duration_s"] = value(60 * MINUTES as i64);
    // Prompt is a matter of speed, which a busy test machine cannot show.
    tern["prompt_s"] = value(60);
    let first = SocketAddr::from((own_loopback(), FIRST_REMOTE_PORT));
    tern["remotes"]["listen"] = value(first.to_string());
    let servers = tern["remotes"]["servers"].as_integer().context("no remotes")?;
    let peer = |(number, port)| format!("--peer=remote{number}.test=http://{}:{port}", first.ip());
    Ok((tern.to_string(), (1..=servers).zip(first.port()..).map(peer).collect()))
}

/// Running totals.
#[derive(Debug, Default)]
struct Counts {
    deliveries: u64,
    /// By query.
    reads: BTreeMap<String, u64>,
    commits: u64,
    rows: u64,
}

impl Counts {
    async fn scrape(url: &str, deliveries: u64) -> Result<Self> {
        let client = reqwest::Client::builder().no_proxy().build()?;
        let scrape = client.get(url).send().await?.error_for_status()?.text().await?;
        let mut counts = Self { deliveries, ..Self::default() };
        for (name, count) in scrape.lines().filter_map(|line| line.rsplit_once(' ')) {
            match name.split('"').collect::<Vec<_>>()[..] {
                ["halyard_partition_query_seconds_count{query=", query, "}"] => {
                    counts.reads.insert(query.to_owned(), count.parse()?);
                }
                ["halyard_partition_commits_total"] => counts.commits = count.parse()?,
                ["halyard_partition_rows_total"] => counts.rows = count.parse()?,
                _ => {}
            }
        }
        Ok(counts)
    }

    fn since(&self, earlier: &Self) -> Self {
        let more = |(query, count): (&String, &u64)| {
            (query.clone(), count - earlier.reads.get(query).unwrap_or(&0))
        };
        Self {
            deliveries: self.deliveries - earlier.deliveries,
            reads: self.reads.iter().map(more).filter(|(_, count)| *count > 0).collect(),
            commits: self.commits - earlier.commits,
            rows: self.rows - earlier.rows,
        }
    }

    fn reads_per_delivery(&self, is_counted: impl Fn(&str) -> bool) -> f64 {
        let counted = self.reads.iter().filter(|(query, _)| is_counted(query));
        counted.map(|(_, count)| count).sum::<u64>() as f64 / self.deliveries as f64
    }

    fn rows_per_commit(&self) -> f64 {
        self.rows as f64 / self.commits as f64
    }
}

fn metrics_url(server: &Launched) -> Result<String> {
    let page =
        Command::new(HALYARD).args(["admin", "page", "--dir"]).arg(server.data_dir()).output()?;
    let printed = String::from_utf8(page.stdout)?;
    let url = printed.lines().find_map(|line| line.strip_prefix("url: "));
    Ok(format!("{}metrics", url.with_context(|| format!("no url in {printed}"))?))
}

/// The totals at each line of progress that the simulator prints.
async fn play(workload: &str, server: &Launched, url: &str) -> Result<Vec<Counts>> {
    let (file, metrics) = (tempfile::NamedTempFile::new()?, metrics_url(server)?);
    std::fs::write(&file, workload)?;
    let mut simulator = tokio::process::Command::new(HALYARD)
        .args(["sim", "run", "--scale", SCALE, "--url", url])
        .arg(file.path())
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()?;
    let mut lines = BufReader::new(simulator.stderr.take().context("no pipe")?).lines();
    let mut totals = Vec::new();
    while let Some(line) = lines.next_line().await? {
        eprintln!("{line}");
        if let [_, "s", _, "writes,", deliveries, "deliveries,", ..] =
            Vec::from_iter(line.split_whitespace())[..]
        {
            totals.push(Counts::scrape(&metrics, deliveries.parse()?).await?);
        }
    }
    ensure!(simulator.wait().await?.success(), "the run failed:\n{}", server.log_tail());
    // The set-up's joins are checked in the background, which may outlast it by some seconds. So
    // the first half minute is charged as many checks as the second.
    let checks = |line: usize| totals.get(line)?.reads.get(CHECK_OF_JOINS).copied();
    if let Some((half, whole)) = checks(LINES_OF_SET_UP).zip(checks(2 * LINES_OF_SET_UP)) {
        totals[0].reads.insert(CHECK_OF_JOINS.into(), half - (whole - half).min(half));
    }
    Ok(totals)
}

#[tokio::test]
async fn three_minutes_of_tern_cost_the_stores_little_and_no_more_at_the_end() -> Result<()> {
    let (workload, flags) = peak()?;
    // Another build's path, to compare with it.
    let executable = std::env::var("HALYARD_UNDER_TEST").unwrap_or(HALYARD.into());
    let launch = Launch { flags, ..Launch::new(executable, Topology::Serve) };
    let server = launch.start(&Remotes::default()).await?;
    let totals = play(&workload, &server, &server.homeserver.urls()[0]).await?;

    ensure!(totals.len() > MINUTES, "the simulator printed too little progress");
    let at = |minute: usize| &totals[minute * (totals.len() - 1) / MINUTES];
    let minutes: [_; MINUTES] = std::array::from_fn(|minute| at(minute + 1).since(at(minute)));
    eprintln!("{minutes:#?}");
    let reads = |is_counted: &dyn Fn(&str) -> bool| {
        minutes.each_ref().map(|minute| minute.reads_per_delivery(is_counted))
    };
    // One by one, or the reads that a warm cache saves would hide those that grow.
    for query in at(MINUTES).reads.keys().filter(|query| !INCIDENTAL.contains(&query.as_str())) {
        let costs = reads(&|name| name == query);
        let most = MOST_GROWTH * costs[0] + CHANCE_READS_PER_DELIVERY;
        assert!(
            costs.iter().all(|cost| *cost <= most),
            "{query} for each delivery grows: {costs:.4?}"
        );
    }
    let rows = minutes.each_ref().map(Counts::rows_per_commit);
    let [incidental, others] =
        [true, false].map(|is| reads(&|name| INCIDENTAL.contains(&name) == is));
    for (what, costs, most) in [
        ("reads for each delivery", others, MOST_READS_PER_DELIVERY),
        ("incidental reads for each delivery", incidental, MOST_INCIDENTAL_READS_PER_DELIVERY),
        ("rows for each commit", rows, MOST_ROWS_PER_COMMIT.min(MOST_GROWTH * rows[0])),
    ] {
        eprintln!("The {what}, by minute: {costs:.4?}");
        assert!(costs.iter().all(|cost| *cost <= most), "the {what} pass {most}");
    }
    assert!(rows[0] > 0.0 && !at(MINUTES).reads.is_empty(), "a metric is missing");
    Ok(())
}

/// A proxy that gives each new session tokens which expire, and refreshes them twice a minute.
struct Refresher {
    url: String,
    client: reqwest::Client,
    /// The newest tokens and their time, by the first one's header.
    sessions: Mutex<BTreeMap<Vec<u8>, Arc<Session>>>,
}

type Session = Mutex<(Value, Instant)>;

impl Refresher {
    async fn pass_on(
        &self,
        mut head: Parts,
        mut body: Bytes,
    ) -> Result<Response<axum::body::Body>> {
        let bearer = |tokens: &Value| Some(format!("Bearer {}", tokens["access_token"].as_str()?));
        let logs_in = ["/register", "/login"].iter().any(|end| head.uri.path().ends_with(end));
        if logs_in {
            body = [br#"{"refresh_token":true,"#, &body[1..]].concat().into();
            head.headers.remove("content-length");
        }
        let given = head.headers.get(AUTHORIZATION).map_or(&[][..], |it| it.as_bytes());
        let session = self.sessions.lock().await.get(given).cloned();
        if let Some(session) = session {
            let (tokens, since) = &mut *session.lock().await;
            if since.elapsed() > Duration::from_secs(30) {
                let refresh = self.client.post(format!("{}/_matrix/client/v3/refresh", self.url));
                let answer = refresh.body(tokens.to_string()).send().await?.error_for_status()?;
                (*tokens, *since) =
                    (serde_json::from_slice(&answer.bytes().await?)?, Instant::now());
            }
            head.headers.insert(AUTHORIZATION, bearer(tokens).context("no token")?.try_into()?);
        }
        let request = self.client.request(head.method, format!("{}{}", self.url, head.uri));
        let answer = request.headers(head.headers).body(body).send().await?;
        let mut response = Response::new(());
        (*response.status_mut(), *response.headers_mut()) =
            (answer.status(), answer.headers().clone());
        response.headers_mut().remove("transfer-encoding");
        let body = answer.bytes().await?;
        if logs_in
            && let tokens = serde_json::from_slice(&body)?
            && let Some(first) = bearer(&tokens)
        {
            self.sessions
                .lock()
                .await
                .insert(first.into(), Arc::new(Mutex::new((tokens, Instant::now()))));
        }
        Ok(response.map(|()| body.into()))
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it plays for six minutes"]
async fn expiring_tokens_and_a_bridge_add_only_the_reads_of_its_courier() -> Result<()> {
    const COURIER: [&str; 3] =
        ["Query.ReadBridgeQueue", "Query.FindQueuedUpTo", "Query.ReadFollowed"];
    let mut costs = Vec::new();
    for has_both in [true, false] {
        let (workload, flags) = peak()?;
        let launch = Launch { flags, ..Launch::new(HALYARD, Topology::Serve) };
        let server = launch.start(&Remotes::default()).await?;
        let (mut url, mut bridge) = (server.homeserver.urls()[0].to_string(), None);
        if has_both {
            let rooms = json!({ "rooms": [{ "regex": "!", "exclusive": false }] });
            let settings = json!({ "namespaces": rooms, "receive_ephemeral": true });
            bridge = Some(Bridge::add(&server, "irc", settings).await?);
            let client = reqwest::Client::builder().no_proxy().build()?;
            let refresher = Arc::new(Refresher { url, client, sessions: Mutex::default() });
            let pass_on = async move |head, body| refresher.pass_on(head, body).await.unwrap();
            let listener = TcpListener::bind("127.0.0.1:0").await?;
            url = format!("http://{}", listener.local_addr()?);
            tokio::spawn(
                axum::serve(listener, axum::Router::new().fallback(pass_on)).into_future(),
            );
        }
        let totals = play(&workload, &server, &url).await?;
        let warm = totals[totals.len() - 1].since(&totals[totals.len() / MINUTES]);
        let [own, others] =
            [true, false].map(|is| warm.reads_per_delivery(|name| COURIER.contains(&name) == is));
        eprintln!(
            "{warm:#?}\nFor each delivery: {own:.4} reads by a courier, and {others:.4} others"
        );
        assert_eq!(own > 0.0, bridge.is_some());
        costs.push(
            warm.reads_per_delivery(|name| !COURIER.contains(&name) && !INCIDENTAL.contains(&name)),
        );
    }
    assert!(costs[0] <= costs[1] + CHANCE_READS_PER_DELIVERY, "{costs:.4?}");
    Ok(())
}
