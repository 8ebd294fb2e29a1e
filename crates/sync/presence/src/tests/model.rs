//! Random lives of a cluster, from a seed. Each answer is checked for what its device must not know, and after the
//! last fault each device's screen is compared with the truth.

use std::time::Duration;

use halyard_model::Format;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::world::{Asking, World, room, user};
use crate::{MOST_MEMBERS, State};

const WORKERS: usize = 4;
const USERS: usize = 10;
const DEVICES: usize = 14;
const ROOMS: usize = 5;
/// With a few of the users, the first room is too large.
const EXTRAS: std::ops::Range<usize> = 100..97 + MOST_MEMBERS as usize;

struct Play {
    world: World,
    random: StdRng,
}

impl Play {
    fn below(&mut self, end: usize) -> usize {
        self.random.random_range(0..end)
    }

    fn live_worker(&mut self) -> Option<usize> {
        let live = Vec::from_iter((0..WORKERS).filter(|it| self.world.nodes[*it].is_up));
        live.choose(&mut self.random).copied()
    }

    /// Several at once, as when a fork is merged.
    fn move_members(&mut self) {
        let name = self.below(ROOMS).to_string();
        if self.world.unreadable.contains(room(&name).as_str()) {
            return;
        }
        let mut joined = self.world.rooms[&room(&name)].joined(self.world.position).clone();
        for _ in 0..=self.below(3) {
            let mover = user(self.below(USERS));
            _ = joined.remove(&mover) || joined.insert(mover);
        }
        self.world.set_joined(&name, joined);
    }

    fn use_it(&mut self) {
        let (device, someone, worker) =
            (self.below(DEVICES), self.below(USERS), self.live_worker());
        let says = self.world.devices[device].says;
        match self.below(12) {
            0..=2 => self.move_members(),
            3 if !self.world.unreadable.contains(user(someone).as_str()) => {
                let text = self.world.position.0.to_string();
                self.world.set_message(someone, self.random.random_bool(0.7).then_some(&text));
            }
            4 => self.world.turn(device, None, says),
            5 | 6 => self.world.turn(device, worker, says),
            7 | 8 => {
                let says = [State::Offline, State::Unavailable, State::Online][self.below(3)];
                self.world.turn(device, self.world.devices[device].worker.or(worker), says);
            }
            9 => {
                self.world.devices[device].ignores =
                    self.random.random_bool(0.5).then_some(someone);
                self.world.poll(device, Asking::AtOnce);
            }
            _ => {
                let asking =
                    [Asking::AtOnce, Asking::FullState, Asking::WithoutPresence][self.below(3)];
                self.world.poll(device, asking);
            }
        }
    }

    async fn hurt_it(&mut self) {
        let victim = self.below(WORKERS);
        match self.below(16) {
            0..=2 => self.world.nodes[victim].is_up = false,
            3 | 4 => self.world.nodes[victim].is_up = true,
            5..=7 => self.world.restart(victim),
            8 => (0..WORKERS).for_each(|nth| self.world.restart(nth)),
            9 | 10 => self.world.nodes[victim].is_cut_off ^= true,
            11 | 12 => {
                let ids =
                    [room(&self.below(ROOMS).to_string()).into(), user(self.below(USERS)).into()];
                self.world.unreadable.extend::<[String; 2]>(ids);
            }
            13 => self.world.unreadable.clear(),
            14 => self.world.play(45).await,
            _ => tokio::time::advance(Duration::from_secs(8 * 86_400)).await,
        }
        for nth in 0..DEVICES {
            let device = &self.world.devices[nth];
            if let (Some(at), says) = (device.worker, device.says)
                && !self.world.nodes[at].is_up
            {
                let worker = self.live_worker();
                self.world.turn(nth, worker, says);
            }
        }
    }

    /// A device that has slept wakes, without counting as present.
    fn heal(&mut self) {
        self.world.unreadable.clear();
        self.world.nodes.iter_mut().for_each(|it| (it.is_up, it.is_cut_off) = (true, false));
        for nth in 0..DEVICES {
            let (device, other) = (&self.world.devices[nth], self.random.random_range(0..WORKERS));
            let says = if device.worker.is_some() { device.says } else { State::Offline };
            self.world.turn(nth, device.worker.or(Some(other)), says);
        }
    }

    fn compare(&self, seed: u64) {
        let world = &self.world;
        for (nth, device) in world.devices.iter().enumerate() {
            for other in 0..USERS {
                let theirs = world.devices.iter().filter(|it| it.user == other);
                let state = theirs.map(|it| it.says).max().unwrap_or_default();
                let message = world.messages.get(&other).and_then(Option::as_deref);
                let is_near = world.are_near(&user(device.user), &user(other), world.position);
                let truth = (is_near && device.ignores != Some(other)).then_some((state, message));
                let seen = (
                    world.seen(nth, other).parse().unwrap_or_default(),
                    world.message_seen(nth, other),
                );
                assert_eq!(
                    seen,
                    truth.unwrap_or_default(),
                    "seed {seed}: device {nth} of user {other}"
                );
            }
        }
    }
}

async fn play(seed: u64) {
    let mut play = Play { world: World::new(WORKERS), random: StdRng::seed_from_u64(seed) };
    play.world.format = Format(7 + play.below(2) as u32);
    for nth in 0..ROOMS {
        let extras = EXTRAS.filter(|_| nth == 0 && seed.is_multiple_of(4));
        play.world.set_members(
            &nth.to_string(),
            (2 * nth..2 * nth + 3).map(|it| it % USERS).chain(extras),
        );
    }
    (0..DEVICES).for_each(|nth| _ = play.world.connect(nth % USERS, nth % WORKERS));
    for _ in 0..2 {
        for _ in 0..60 {
            match play.below(4) {
                0 => play.hurt_it().await,
                _ => play.use_it(),
            }
            for _ in 0..[0, 1, 2, 12][play.below(4)] {
                play.world.tick().await;
            }
        }
        play.heal();
        play.world.play(40).await;
        play.compare(seed);
        play.world.play(20).await;
        play.world.devices.iter_mut().for_each(|device| device.answers = 0);
        play.world.play(5).await;
        assert!(play.world.devices.iter().all(|it| it.answers == 0), "seed {seed}: a poll spins");
        play.world.format = Format::NEWEST;
    }
}

/// `PRESENCE_SEEDS` plays more.
#[tokio::test(start_paused = true)]
async fn no_device_is_told_of_a_stranger_and_each_shows_the_truth_forty_seconds_after_the_last_fault()
 {
    let seeds = std::env::var("PRESENCE_SEEDS").map_or(12, |count| count.parse().unwrap());
    for seed in 0..seeds {
        play(seed).await;
    }
}
