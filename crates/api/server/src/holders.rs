//! Which addresses hold the connections, so that the greediest gives way when there are no more.
//! No IO happens here.

use std::{
    collections::{BTreeSet, HashMap},
    net::IpAddr,
    os::fd::RawFd,
};

#[derive(Default)]
pub struct Holders {
    sockets: BTreeSet<(IpAddr, RawFd)>,
    counts: HashMap<IpAddr, usize>,
    ranks: BTreeSet<(usize, IpAddr)>,
}

impl Holders {
    pub fn add(&mut self, holder: IpAddr, socket: RawFd) {
        self.sockets.insert((holder, socket));
        self.recount(holder, |count| count + 1);
    }

    /// Before the socket is closed, since another may then get its number.
    pub fn remove(&mut self, holder: IpAddr, socket: RawFd) {
        if self.sockets.remove(&(holder, socket)) {
            self.recount(holder, |count| count - 1);
        }
    }

    /// Takes a socket from whoever has the most, if they then have as many as `newcomer` will.
    pub fn displace_for(&mut self, newcomer: IpAddr) -> Option<RawFd> {
        let own = self.counts.get(&newcomer).copied().unwrap_or(0);
        let &(_, holder) = self.ranks.last().filter(|(most, _)| *most > own + 1)?;
        let &(_, socket) = self.sockets.range((holder, 0)..).next()?;
        self.remove(holder, socket);
        Some(socket)
    }

    fn recount(&mut self, holder: IpAddr, change: impl FnOnce(usize) -> usize) {
        let before = self.counts.remove(&holder).unwrap_or(0);
        self.ranks.remove(&(before, holder));
        if let count @ 1.. = change(before) {
            self.counts.insert(holder, count);
            self.ranks.insert((count, holder));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newcomer_displaces_others_only_up_to_an_equal_share() {
        let [greedy, newcomer] = [1, 2].map(|host| IpAddr::from([192, 0, 2, host]));
        let mut holders = Holders::default();
        (0..6).for_each(|socket| holders.add(greedy, socket));
        holders.remove(greedy, 0);
        let mut displaced = Vec::new();
        while let Some(socket) = holders.displace_for(newcomer) {
            holders.add(newcomer, socket + 10);
            holders.remove(greedy, socket);
            displaced.push(socket);
        }
        assert_eq!((displaced, holders.displace_for(greedy)), (vec![1, 2], None));
    }
}
