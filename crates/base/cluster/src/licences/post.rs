//! Lets a restarted worker tell that a licence's holder is dead, and not only silent.
//!
//! A *post* is one socket address, in one network namespace, on one boot of one kernel. Only one
//! process listens there at a time, and a node does so until it ends. A process's number shows its post.

use std::{
    fs,
    hash::{DefaultHasher, Hash, Hasher},
    net::SocketAddr,
};

/// Of a process's number. The others are a hash of these and of its post.
const DRAWN_BITS: u32 = 24;

#[derive(Clone, Copy)]
pub struct Post(u64);

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

impl Post {
    /// Where the system does not tell, it is one that no other process has had.
    pub fn at(address: Option<SocketAddr>) -> Self {
        let boot = fs::read("/proc/sys/kernel/random/boot_id").ok().filter(|id| !id.is_empty());
        let namespace = fs::read_link("/proc/self/ns/net").ok();
        Self(address.zip(boot).zip(namespace).map_or_else(rand::random, hash))
    }

    pub fn process(self, random: u64) -> u64 {
        let drawn = random % (1 << DRAWN_BITS);
        hash((self.0, drawn)) << DRAWN_BITS | drawn
    }

    pub fn has_had(self, process: u64) -> bool {
        self.process(process) == process
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn a_process_is_known_only_at_the_address_where_it_listened() {
        let at = |port| Post::at(Some(([127, 0, 0, 1], port).into()));
        let process = at(1).process(rand::random());
        assert!(at(1).has_had(process) && !at(2).has_had(process));
        assert!(!Post::at(None).has_had(Post::at(None).process(0)));
    }
}
