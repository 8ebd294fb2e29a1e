//! Measures proposals of 1 KB in closed loops, with every node in this process, on loopback.
//!
//! `cargo run --release -p halyard-replica --example throughput`

use std::{
    io,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::future::{join_all, select_ok};
use halyard_replica::{
    Batch, Disk, DiskConfig, Group, GroupId, Host, Machine, Member, Members, View,
};
use halyard_wire::Network;
use hdrhistogram::Histogram;
use tokio::{net::TcpListener, sync::watch};

const DURATION: Duration = Duration::from_secs(5);

/// Stores each value, and publishes how many it has stored.
struct Append(u64, watch::Sender<u64>);

impl Machine for Append {
    type Entry = Bytes;
    type Outcome = u64;

    fn load(&mut self, _: &View) -> io::Result<()> {
        Ok(())
    }

    fn apply(&mut self, _: u64, value: Bytes, batch: &mut Batch) -> io::Result<u64> {
        self.0 += 1;
        batch.put(self.0.to_be_bytes(), &value[..]);
        Ok(self.0)
    }

    fn applied(&mut self, _: &View) {
        self.1.send_replace(self.0);
    }
}

/// One group's replicas, with the leader's first.
type Replicas = Vec<(Group<Append>, watch::Receiver<u64>)>;

#[tokio::main(worker_threads = 4)]
async fn main() -> io::Result<()> {
    println!(
        "| Replicas | Groups | In flight | Proposals/s | p50 | p99 | Follower after leader, p99 |"
    );
    for size in [1, 3] {
        for (groups, in_flight) in [(1, 1), (1, 256), (16, 16), (16, 256)] {
            measure(size, groups, in_flight).await?;
        }
    }
    Ok(())
}

async fn measure(size: usize, groups: u32, in_flight: usize) -> io::Result<()> {
    let root = tempfile::tempdir()?;
    let (mut nodes, mut members) = (Vec::new(), Members::default());
    for name in (0..size).map(|node| node.to_string()) {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?.to_string();
        let network = Network::new(&[0; 32], &address);
        tokio::spawn(network.serve(listener));
        let (dir, node) = (root.path().join(&name), name.clone());
        let config =
            DiskConfig { dir, cluster: [0; 32], node, replicated: false, quota_bytes: None };
        let disk = Disk::open(config).map_err(io::Error::other)?;
        nodes.push((Host::new(disk, network.clone()), network));
        members.wanted.push(Member { name, address });
    }
    let mut all = Vec::new();
    for group in (0..groups).map(GroupId) {
        let mut replicas = Replicas::new();
        for (host, _) in &nodes {
            let (count, counted) = watch::channel(0);
            replicas.push((host.open(group, Append(0, count), members.clone()).await?, counted));
        }
        while !replicas.iter().all(|(replica, _)| replica.is_ready()) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        all.push(replicas);
    }

    let clients = all.iter().cycle().take(in_flight).enumerate();
    let clients =
        clients.map(|(number, replicas)| tokio::spawn(client(replicas.clone(), number == 0)));
    let (mut latency, mut lag) = (histogram(), histogram());
    for result in join_all(clients).await {
        let result = result?;
        latency += result.0;
        lag += result.1;
    }
    let ms =
        |histogram: &Histogram<u64>, quantile| histogram.value_at_quantile(quantile) as f64 / 1e3;
    println!(
        "| {size} | {groups} | {in_flight} | {} | {:.1} ms | {:.1} ms | {:.1} ms |",
        latency.len() / DURATION.as_secs(),
        ms(&latency, 0.5),
        ms(&latency, 0.99),
        ms(&lag, 0.99),
    );
    join_all(nodes.iter().map(|(host, _)| host.shutdown())).await;
    nodes.iter().for_each(|(_, network)| network.close());
    Ok(())
}

/// Microseconds until each outcome, and from there until some follower has applied the entry.
async fn client(replicas: Replicas, times_followers: bool) -> (Histogram<u64>, Histogram<u64>) {
    let (mut latency, mut lag) = (histogram(), histogram());
    let leader = &replicas[0].0;
    let mut leadership = leader.leadership();
    leadership.wait_for(Option::is_some).await.expect("the group is open");
    let started = Instant::now();
    while started.elapsed() < DURATION {
        let mut value = vec![0; 1000];
        rand::fill(&mut value[..]);
        let proposed = Instant::now();
        let current = leadership.borrow().expect("no election is needed");
        let pending = leader.propose(current, value.into()).expect("there is room");
        let count = pending.await.expect("no election is needed");
        latency += proposed.elapsed().as_micros() as u64;
        if times_followers && replicas.len() > 1 && count % 16 == 0 {
            let applied = Instant::now();
            let followers = replicas[1..].iter().map(|(_, counted)| {
                let mut counted = counted.clone();
                Box::pin(async move { counted.wait_for(|theirs| *theirs >= count).await.map(drop) })
            });
            select_ok(followers).await.expect("the group is open");
            lag += applied.elapsed().as_micros() as u64;
        }
    }
    (latency, lag)
}

fn histogram() -> Histogram<u64> {
    Histogram::new(2).expect("two digits are allowed")
}
