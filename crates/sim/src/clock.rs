//! Time as the simulator counts it.
//!
//! Slices on several machines keep the first one's time. A follower's clock runs a little slow and
//! is only ever put forward, so it never goes back, and an answer that was held up changes nothing.

use std::{
    net::UdpSocket,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, ensure};

/// Microseconds, since the Unix epoch unless said otherwise.
pub type Micros = u64;

/// Several times what two machines' clocks drift apart by.
const FOLLOWER_SLOWER_BY_PPM: u64 = 200;
const READING_INTERVAL: Duration = Duration::from_secs(1);
const READING_WAIT: Duration = Duration::from_millis(200);
/// Enough for one of them to have had the shortest round trip.
const FIRST_READINGS: usize = 20;
const FIRST_READINGS_WAIT: Duration = Duration::from_secs(120);

struct Clock {
    origin: Instant,
    at_origin: AtomicU64,
    slower_by_ppm: AtomicU64,
}

static CLOCK: LazyLock<Clock> =
    LazyLock::new(|| Clock::at(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()));

/// Never goes back. Only latencies depend on how well slices agree, never a check.
pub fn now() -> Micros {
    CLOCK.now()
}

pub fn micros(seconds: f64) -> Micros {
    (seconds * 1e6) as Micros
}

pub fn seconds(micros: Micros) -> f64 {
    micros as f64 / 1e6
}

pub fn until(moment: Micros) -> Duration {
    Duration::from_micros(moment.saturating_sub(now()))
}

/// Tells the time to whoever asks at this address, from now on.
pub fn lead(address: &str) -> Result<()> {
    let socket = UdpSocket::bind(address);
    CLOCK.lead(socket.with_context(|| format!("cannot tell the time on {address}"))?);
    Ok(())
}

/// Keeps the time of the slice at this address, from now on. Call it before anything is timed.
/// Returns how far off it can be at most.
pub fn follow(address: &str) -> Result<Micros> {
    CLOCK.follow(address).with_context(|| format!("cannot read the clock at {address}"))
}

impl Clock {
    fn at(time: Duration) -> Self {
        let at_origin = AtomicU64::new(time.as_micros() as Micros);
        Self { origin: Instant::now(), at_origin, slower_by_ppm: AtomicU64::new(0) }
    }

    fn elapsed(&self) -> Micros {
        let elapsed = self.origin.elapsed().as_micros() as Micros;
        elapsed - elapsed * self.slower_by_ppm.load(Relaxed) / 1_000_000
    }

    fn now(&self) -> Micros {
        self.at_origin.load(Relaxed) + self.elapsed()
    }

    fn lead(&'static self, socket: UdpSocket) {
        thread::spawn(move || {
            loop {
                if let Ok((_, asker)) = socket.recv_from(&mut [0; 8]) {
                    socket.send_to(&self.now().to_be_bytes(), asker).ok();
                }
            }
        });
    }

    fn follow(&'static self, address: &str) -> Result<Micros> {
        self.slower_by_ppm.store(FOLLOWER_SLOWER_BY_PPM, Relaxed);
        let (mut readings, began) = (Vec::new(), Instant::now());
        while readings.len() < FIRST_READINGS {
            ensure!(began.elapsed() < FIRST_READINGS_WAIT, "no answer");
            match self.read(address) {
                Ok(reading) => readings.push(reading),
                Err(_) => thread::sleep(READING_WAIT),
            }
        }
        let (mut shortest, at_origin) = readings.into_iter().min().expect("there are readings");
        self.at_origin.store(at_origin + shortest / 2, Relaxed);
        let (address, error) = (address.to_owned(), shortest / 2);
        thread::spawn(move || {
            loop {
                thread::sleep(READING_INTERVAL);
                let Ok((round_trip, at_origin)) = self.read(&address) else { continue };
                shortest = shortest.min(round_trip);
                self.at_origin.fetch_max(at_origin + shortest / 2, Relaxed);
            }
        });
        Ok(error)
    }

    /// The round trip, and the least that `at_origin` can be. A socket of its own keeps a late
    /// answer from being taken for the next one.
    fn read(&self, address: &str) -> std::io::Result<(Micros, Micros)> {
        let socket = UdpSocket::bind("0.0.0.0:0")?;
        socket.connect(address)?;
        socket.set_read_timeout(Some(READING_WAIT))?;
        let (asked, mut time) = (self.elapsed(), [0; 8]);
        socket.send(&time)?;
        socket.recv(&mut time)?;
        let answered = self.elapsed();
        Ok((answered - asked, Micros::from_be_bytes(time).saturating_sub(answered)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_follower_takes_the_leaders_time_and_keeps_up_with_it() {
        let clock_at = |seconds| &*Box::leak(Box::new(Clock::at(Duration::from_secs(seconds))));
        let (leader, follower) = (clock_at(1000), clock_at(5000));
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = socket.local_addr().unwrap().to_string();
        leader.lead(socket);
        let error = follower.follow(&address).unwrap();
        assert!(follower.now() <= leader.now() + error + 1);
        assert!(follower.now() >= micros(1000.0) - error);

        leader.at_origin.fetch_add(micros(3600.0), Relaxed);
        let began = Instant::now();
        while follower.now() < micros(4600.0) {
            assert!(began.elapsed() < FIRST_READINGS_WAIT, "the follower stayed behind");
            thread::sleep(READING_INTERVAL);
        }
    }
}
