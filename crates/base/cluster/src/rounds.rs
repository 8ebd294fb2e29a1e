//! Whom one request asks next, and by which path. No IO happens here.
//!
//! A round asks each candidate at most once. If none had the answer, those that were out of reach
//! are *probed* through another node. Nothing waits for a probe, because its target is more often
//! dead than cut off, and the search must find a new leader as soon as there is one.

use std::sync::Arc;

use halyard_wire::WireError;
use rand::seq::IndexedRandom;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Path {
    pub to: String,
    pub via: Option<String>,
}

impl Path {
    fn direct(to: String) -> Self {
        Self { to, via: None }
    }
}

pub struct Candidates {
    /// Best first.
    pub addresses: Vec<String>,
    /// Asked only in a round that has reached nobody else.
    pub spares: Vec<String>,
    /// Other nodes, which may reach the candidates when this one reaches none.
    pub go_betweens: Arc<[String]>,
}

impl Candidates {
    pub fn only(addresses: Vec<String>) -> Self {
        Self { addresses, spares: Vec::new(), go_betweens: Arc::default() }
    }
}

/// The path that answered last.
pub struct Favourite {
    pub path: Path,
    /// If it is a detour, it is time to see whether the direct link has healed.
    pub is_stale: bool,
}

pub struct Rounds<'a, C> {
    own_address: &'a str,
    candidates: C,
    /// This round has called for its candidates, which it puts off while it has a better guess.
    has_candidates: bool,
    /// The next to ask is last.
    unasked: Vec<Path>,
    spares: Vec<Path>,
    asked: Vec<Path>,
    /// The first call of all, once it has failed.
    failed_first: Option<Path>,
    /// The other nodes that this round has reached, and those that it has not.
    reached: Vec<String>,
    out_of_reach: Vec<String>,
    /// Calls and probes under way, from this round or an earlier one.
    open: Vec<Path>,
    probes: Vec<Path>,
}

impl<'a, C: Fn() -> Candidates> Rounds<'a, C> {
    pub fn new(own_address: &'a str, candidates: C) -> Self {
        let (unasked, spares, asked, reached, out_of_reach, open, probes) = Default::default();
        let (has_candidates, failed_first) = (false, None);
        Self {
            own_address,
            candidates,
            has_candidates,
            unasked,
            spares,
            asked,
            failed_first,
            reached,
            out_of_reach,
            open,
            probes,
        }
    }

    /// Begins a round, and returns the probes to send.
    pub fn begin(
        &mut self,
        favourite: Option<Favourite>,
        may_probe: impl Fn() -> bool,
    ) -> Vec<Path> {
        let is_alone = self.reached.is_empty() && !self.out_of_reach.is_empty();
        let go_betweens = is_alone.then(|| (self.candidates)().go_betweens);
        let able = go_betweens.as_deref().unwrap_or(&self.reached);
        let detour = |to: String| {
            let via = able.choose(&mut rand::rng()).filter(|via| **via != to)?.clone();
            Some(Path { to, via: Some(via) })
        };
        let mut probes: Vec<_> = self.out_of_reach.drain(..).filter_map(detour).collect();
        self.reached.clear();
        self.asked.clear();
        self.unasked.clear();
        self.has_candidates = false;
        if let Some(Favourite { path, is_stale }) = favourite {
            if is_stale && path.via.is_some() {
                probes.push(Path::direct(path.to.clone()));
            }
            self.unasked.push(path);
        }
        probes.retain(|probe| !self.is_under_way(probe));
        if !probes.is_empty() && !may_probe() {
            probes.clear();
        }
        self.probes.extend(probes.iter().cloned());
        probes
    }

    pub fn suggest(&mut self, address: Option<String>) {
        self.unasked.extend(address.map(Path::direct));
    }

    pub fn next(&mut self) -> Option<Path> {
        loop {
            if self.unasked.is_empty() && !std::mem::replace(&mut self.has_candidates, true) {
                let Candidates { addresses, spares, .. } = (self.candidates)();
                let paths = |to: Vec<String>| to.into_iter().rev().map(Path::direct).collect();
                (self.unasked, self.spares) = (paths(addresses), paths(spares));
            }
            let is_alone = self.reached.is_empty() && self.open.is_empty();
            let path = self.unasked.pop().or_else(|| self.spares.pop_if(|_| is_alone))?;
            if !self.asked.contains(&path) && !self.is_under_way(&path) {
                self.open.push(path.clone());
                return Some(path);
            }
        }
    }

    /// Whether the request's first call took this path.
    pub fn was_first(&self, path: &Path) -> bool {
        self.failed_first.as_ref().or(self.open.first()) == Some(path)
    }

    pub fn under_way(&self) -> usize {
        self.open.len() + self.probes.len()
    }

    /// The calls that are worth waiting for.
    pub fn open_calls(&self) -> usize {
        self.open.len()
    }

    pub fn finish(&mut self, path: &Path, outcome: Result<(), &WireError>) {
        if self.was_first(path) {
            self.failed_first = Some(path.clone());
        }
        self.probes.retain(|probe| probe != path);
        self.open.retain(|open| open != path);
        self.asked.push(path.clone());
        match outcome {
            _ if path.via.is_some() || path.to == self.own_address => {}
            Err(WireError::Silent | WireError::Disconnected(_)) => {
                self.out_of_reach.push(path.to.clone());
            }
            _ => self.reached.push(path.to.clone()),
        }
    }

    pub fn is_under_way(&self, path: &Path) -> bool {
        self.open.contains(path) || self.probes.contains(path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn candidates() -> Candidates {
        let addresses = ["a", "b", "me"].map(String::from).into();
        Candidates { go_betweens: ["neighbour".to_owned()].into(), ..Candidates::only(addresses) }
    }

    fn detour(to: &str, via: &str) -> Path {
        Path { to: to.into(), via: Some(via.into()) }
    }

    /// Plays a round in which `silent` are out of reach, and returns the probes that follow it.
    fn fail_round(rounds: &mut Rounds<impl Fn() -> Candidates>, silent: &[&str]) -> Vec<Path> {
        while let Some(path) = rounds.next() {
            let is_silent = silent.contains(&&*path.to);
            rounds.finish(&path, if is_silent { Err(&WireError::Silent) } else { Ok(()) });
        }
        rounds.begin(None, || true)
    }

    fn begun() -> Rounds<'static, impl Fn() -> Candidates> {
        let mut rounds = Rounds::new("me", candidates);
        assert_eq!(rounds.begin(None, || true), []);
        rounds
    }

    #[test]
    fn a_silent_candidate_is_probed_once_through_one_that_answered_and_not_waited_for() {
        let mut rounds = begun();
        assert_eq!(fail_round(&mut rounds, &["a"]), [detour("a", "b")]);
        assert_eq!(rounds.open_calls(), 0);
        assert_eq!(fail_round(&mut rounds, &["a"]), []);
    }

    #[test]
    fn a_go_between_is_used_only_if_no_other_candidate_answered() {
        assert_eq!(fail_round(&mut begun(), &[]), []);
        let probes = fail_round(&mut begun(), &["a", "b"]);
        assert_eq!(probes, [detour("a", "neighbour"), detour("b", "neighbour")]);
    }

    #[test]
    fn a_spare_is_asked_only_if_no_candidate_is_reached_or_still_thinking() {
        for (outcome, expected) in [(Ok(()), None), (Err(&WireError::Silent), Some("spare"))] {
            let only = || Candidates::only(vec!["a".into()]);
            let mut rounds =
                Rounds::new("me", || Candidates { spares: vec!["spare".into()], ..only() });
            rounds.begin(None, || true);
            let first = rounds.next().unwrap();
            assert_eq!(rounds.next(), None);
            rounds.finish(&first, outcome);
            assert_eq!(rounds.next().map(|path| path.to).as_deref(), expected);
        }
    }

    #[test]
    fn an_old_detour_stays_in_use_while_the_direct_link_is_probed() {
        let (mut rounds, path) = (Rounds::new("me", candidates), detour("a", "b"));
        let favourite = Favourite { path: path.clone(), is_stale: true };
        assert_eq!(rounds.begin(Some(favourite), || true), [Path::direct("a".into())]);
        assert_eq!(rounds.next(), Some(path));
    }
}
