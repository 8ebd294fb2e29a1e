//! Which addresses hold the connections, so that the greediest gives way when there are no more.
//! No IO happens here.

use std::{
    collections::{BTreeSet, HashMap},
    net::IpAddr,
    os::fd::RawFd,
};

/// So that a worker which is merely full refuses newcomers, and does not trade connections for them.
const GREEDY_FROM_ONE_IN: usize = 16;

#[derive(Default)]
pub struct Holders {
    sockets: BTreeSet<(IpAddr, RawFd)>,
    holders: HashMap<RawFd, IpAddr>,
    counts: HashMap<IpAddr, usize>,
    ranks: BTreeSet<(usize, IpAddr)>,
}

impl Holders {
    /// A proxy's connection passes from client to client.
    pub fn add(&mut self, holder: IpAddr, socket: RawFd) {
        self.remove(socket);
        self.holders.insert(socket, holder);
        self.sockets.insert((holder, socket));
        self.recount(holder, |count| count + 1);
    }

    /// Before the socket is closed, since another may then get its number.
    pub fn remove(&mut self, socket: RawFd) {
        if let Some(holder) = self.holders.remove(&socket) {
            self.sockets.remove(&(holder, socket));
            self.recount(holder, |count| count - 1);
        }
    }

    /// Takes a socket from whoever has the most, if they then have as many as `newcomer` will.
    /// That is `None` behind a proxy, which has yet to say whom it connects for.
    pub fn displace_for(&mut self, newcomer: Option<IpAddr>) -> Option<RawFd> {
        let own = match newcomer {
            Some(newcomer) => self.counts.get(&newcomer).copied().unwrap_or(0),
            None => self.sockets.len() / GREEDY_FROM_ONE_IN,
        };
        let &(_, holder) = self.ranks.last().filter(|(most, _)| *most > own + 1)?;
        let &(_, socket) = self.sockets.range((holder, 0)..).next()?;
        self.remove(socket);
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
        holders.remove(0);
        let mut displaced = Vec::new();
        while let Some(socket) = holders.displace_for(Some(newcomer)) {
            holders.add(newcomer, socket + 10);
            holders.remove(socket);
            displaced.push(socket);
        }
        assert_eq!((displaced, holders.displace_for(Some(greedy))), (vec![1, 2], None));
    }

    #[test]
    fn a_proxy_displaces_only_a_client_that_stands_out() {
        let (mut holders, client) = (Holders::default(), |host| IpAddr::from([192, 0, 2, host]));
        (0..200).for_each(|socket| holders.add(client(socket / 4), socket.into()));
        assert_eq!(holders.displace_for(None), None);
        (100..200).for_each(|socket| holders.add(client(255), socket));
        assert_eq!(holders.displace_for(None), Some(100));
    }
}
