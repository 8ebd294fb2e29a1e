//! The slices as a tier of load balancers: each passes on the others' requests for its own range of
//! shards, so that a worker talks to one or two machines. The further hop counts against the server.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    task::JoinSet,
    time::{Instant, sleep},
};

use crate::{
    Homeserver,
    balancer::SHARDS,
    homeserver::{RETRY_PAUSE, Way},
    report::Counter,
    roll::Roll,
    workload::Slice,
};

const BETWEEN_COMPLAINTS: Duration = Duration::from_secs(5);

pub fn slice_of(shard: usize, slices: usize) -> usize {
    shard % SHARDS * slices / SHARDS
}

pub struct Fronts {
    /// By slice. Each has a port for every worker, counted from this one.
    first_ports: Vec<SocketAddr>,
    own: usize,
    roll: Arc<Roll>,
}

impl Fronts {
    /// The requests of other slices are passed on until the tasks are dropped.
    pub async fn start(
        first_ports: &[SocketAddr],
        slice: Slice,
        homeserver: &Homeserver,
        roll: Arc<Roll>,
        most_passed: usize,
    ) -> Result<(Self, JoinSet<()>)> {
        let workers = homeserver.urls().len();
        ensure!(first_ports.len() == slice.count, "give one `--front` for each slice");
        let fits = |first: &SocketAddr| usize::from(u16::MAX - first.port()) >= workers;
        ensure!(first_ports.iter().all(fits), "`--front` runs out of ports");
        let fronts = Self { first_ports: first_ports.into(), own: slice.index, roll };
        let mut listening = JoinSet::new();
        let (places, quiet_until) = (Semaphore::new(most_passed), Mutex::new(Instant::now()));
        let front = Arc::new(Front { homeserver: homeserver.clone(), places, quiet_until });
        for worker in 0..workers {
            let address = fronts.port(slice.index, worker);
            let listener = TcpListener::bind(address).await;
            let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
            listening.spawn(front.clone().listen(listener, worker));
        }
        Ok((fronts, listening))
    }

    fn port(&self, slice: usize, worker: usize) -> SocketAddr {
        let first = self.first_ports[slice];
        SocketAddr::new(first.ip(), first.port() + worker as u16)
    }

    pub fn count(&self) -> usize {
        self.first_ports.len()
    }

    /// Not if the shard is this slice's or an absent one's, whose requests go straight to the worker.
    pub fn pass_on(&self, shard: usize) -> bool {
        let slice = slice_of(shard, self.count());
        slice != self.own && !self.roll.is_absent(slice)
    }

    pub fn way(&self, shard: usize, worker: usize) -> Way {
        let slice = slice_of(shard, self.count());
        let address = self.port(slice, worker).to_string();
        let address = address.try_into().expect("an address is an authority");
        Way { worker, is_fronted: true, address, cut: Some(self.roll.leaves(slice)) }
    }
}

/// This slice's own.
struct Front {
    homeserver: Homeserver,
    /// Each connection that is passed on holds one.
    places: Semaphore,
    quiet_until: Mutex<Instant>,
}

impl Front {
    async fn listen(self: Arc<Self>, listener: TcpListener, worker: usize) {
        loop {
            match listener.accept().await.context("cannot accept") {
                Ok((client, _)) => {
                    let front = self.clone();
                    tokio::spawn(async move {
                        front.pass_on(client, worker).await.map_err(|it| front.complain(&it))
                    });
                }
                Err(error) => {
                    self.complain(&error);
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    /// Any failure closes both ends, which is what the client would have seen of the worker.
    async fn pass_on(&self, mut client: TcpStream, worker: usize) -> Result<()> {
        let _place = self.places.try_acquire().context("it has no files to spare")?;
        let way = {
            let balancer = self.homeserver.balancer.read();
            // The sender has yet to hear of it, and the cut is over.
            if !balancer.health.is_up(worker) && !balancer.health.is_recovering() {
                return Ok(());
            }
            balancer.way_to(worker)
        };
        let passing = async {
            let connected = crate::tcp::connect(&way.address).await;
            let mut worker = connected.with_context(|| format!("cannot reach {}", way.address))?;
            client.set_nodelay(true)?;
            // Polls end with a reset.
            copy_bidirectional(&mut client, &mut worker).await.ok();
            Ok(())
        };
        tokio::select! { passed = passing => passed, _ = way.is_cut() => Ok(()) }
    }

    fn complain(&self, error: &anyhow::Error) {
        self.homeserver.count(Counter::FrontErrors);
        let (now, mut quiet_until) = (Instant::now(), self.quiet_until.lock());
        if now >= *quiet_until {
            *quiet_until = now + BETWEEN_COMPLAINTS;
            eprintln!("This slice's front fails: {error:#}");
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::{Router, routing::put};
    use http::Method;

    use super::*;
    use crate::homeserver::Call;

    fn of_two(first_ports: [SocketAddr; 2]) -> Fronts {
        let roll = Roll::new(Slice { index: 0, count: 2 });
        Fronts { first_ports: first_ports.into(), own: 0, roll }
    }

    #[test]
    fn another_slices_shard_goes_to_that_slices_port_for_the_worker() {
        let fronts = of_two(["127.0.0.1:100", "127.0.0.2:200"].map(|it| it.parse().unwrap()));
        assert!(!fronts.pass_on(SHARDS / 2 - 1) && fronts.pass_on(SHARDS / 2));
        assert_eq!(fronts.way(SHARDS / 2, 3).address, "127.0.0.2:203");
    }

    #[tokio::test]
    async fn a_write_that_a_full_front_drops_goes_to_the_same_worker_and_to_no_other() -> Result<()>
    {
        let (asked, mut urls) = (Arc::new(Mutex::new(Vec::new())), Vec::new());
        for worker in 0..3 {
            let asked = asked.clone();
            let answer = put(move || async move { asked.lock().push(worker) });
            let listener = TcpListener::bind("127.0.0.1:0").await?;
            urls.push(format!("http://{}", listener.local_addr()?));
            tokio::spawn(axum::serve(listener, Router::new().route("/", answer)).into_future());
        }
        for (places, failures) in [(1, None), (0, Some(&1))] {
            let homeserver = Homeserver::new("a", &urls)?;
            let listener = TcpListener::bind("127.0.0.1:0").await?;
            let sender = homeserver.behind(of_two([listener.local_addr()?; 2]));
            let (places, quiet_until) = (Semaphore::new(places), Mutex::new(Instant::now()));
            tokio::spawn(Arc::new(Front { homeserver, places, quiet_until }).listen(listener, 0));
            let (method, route) = (Method::PUT, SHARDS - 1);
            sender
                .demand(Call { method, path: "/", authorization: None, body: None, route })
                .await?;
            assert_eq!(std::mem::take(&mut *asked.lock()), [0]);
            let incidents = sender.incidents.lock();
            let counted = [Counter::FrontErrors, Counter::FrontsBypassed];
            assert_eq!(counted.map(|it| incidents.get(&it)), [failures; 2]);
        }
        Ok(())
    }
}
