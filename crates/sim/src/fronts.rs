//! The slices as a tier of load balancers: each passes on the others' requests for its own range of
//! shards, so that a worker talks to one or two machines. The further hop counts against the server.

use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use http::uri::Authority;
use tokio::{io::copy_bidirectional, net::TcpListener, task::JoinSet, time::sleep};

use crate::{balancer::SHARDS, homeserver::RETRY_PAUSE, workload::Slice};

pub fn slice_of(shard: usize, slices: usize) -> usize {
    shard % SHARDS * slices / SHARDS
}

pub struct Fronts {
    /// By slice. Each has a port for every worker, counted from this one.
    first_ports: Vec<SocketAddr>,
    own: usize,
}

impl Fronts {
    /// The requests of other slices are passed on until the tasks are dropped.
    pub async fn start(
        first_ports: &[SocketAddr],
        slice: Slice,
        workers: Vec<Authority>,
    ) -> Result<(Self, JoinSet<()>)> {
        ensure!(first_ports.len() == slice.count, "give one `--front` for each slice");
        let fits = |first: &SocketAddr| usize::from(u16::MAX - first.port()) >= workers.len();
        ensure!(first_ports.iter().all(fits), "`--front` runs out of ports");
        let fronts = Self { first_ports: first_ports.into(), own: slice.index };
        let mut listening = JoinSet::new();
        for (index, worker) in workers.into_iter().enumerate() {
            let address = fronts.port(slice.index, index);
            let listener = TcpListener::bind(address).await;
            let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
            listening.spawn(pass_on(listener, worker));
        }
        Ok((fronts, listening))
    }

    fn port(&self, slice: usize, worker: usize) -> SocketAddr {
        let first = self.first_ports[slice];
        SocketAddr::new(first.ip(), first.port() + worker as u16)
    }

    /// `None` if the shard is this slice's, whose requests go straight to the worker.
    pub fn way(&self, shard: usize, worker: usize) -> Option<Authority> {
        let slice = slice_of(shard, self.first_ports.len());
        let address = (slice != self.own).then(|| self.port(slice, worker))?;
        Some(address.to_string().try_into().expect("an address is an authority"))
    }
}

async fn pass_on(listener: TcpListener, worker: Authority) {
    loop {
        let Ok((mut client, _)) = listener.accept().await else {
            sleep(RETRY_PAUSE).await;
            continue;
        };
        let worker = worker.clone();
        // Any failure closes both ends, which is what the client would have seen of the worker.
        tokio::spawn(async move {
            let mut worker = crate::tcp::connect(&worker).await?;
            client.set_nodelay(true)?;
            copy_bidirectional(&mut client, &mut worker).await
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_slices_shard_goes_to_that_slices_port_for_the_worker() {
        let first_ports = ["127.0.0.1:100", "127.0.0.2:200"].map(|it| it.parse().unwrap()).into();
        let fronts = Fronts { first_ports, own: 0 };
        assert_eq!(fronts.way(SHARDS / 2 - 1, 3), None);
        assert_eq!(fronts.way(SHARDS / 2, 3), Some(Authority::from_static("127.0.0.2:203")));
    }
}
