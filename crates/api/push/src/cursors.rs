//! Works out which cursors to store. No IO happens here.
//!
//! The pushers of one partition that keep up follow one [mark](MarkId) of this node's, so a push
//! writes no row. A pusher joins the mark when it first has something to store, and leaves it, with a
//! cursor of its own, when it lags or this node ceases to serve it.
//!
//! A follower does not hear if a late save takes it off the mark. So it joins again whenever that could
//! have happened, and a mark is replaced after a while in any case.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
};

use halyard_model::{Epoch, Frontier, PartitionId, Position};
use halyard_protocol::push::{CursorMove, MarkId};

use crate::registry::Watcher;

/// Ten minutes of steady pushing.
const SAVES_A_MARK: u32 = 300;

#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// Tells the pusher from a deleted one with the same id.
    pub since: Position,
    /// Of every position here.
    pub epoch: Epoch,
    /// All up to here has been pushed.
    pub cursor: Position,
    /// Another node would carry on from here or later. `None` if what is stored is of another epoch.
    pub saved: Option<Position>,
    /// Before here, it would push something again.
    pub pushed: Position,
    /// Before here, it would judge something again, by rules that may be newer.
    pub judged: Position,
    follows: Option<MarkId>,
}

impl Progress {
    pub fn new(since: Position, epoch: Epoch, cursor: Position, is_saved: bool) -> Self {
        let (saved, pushed, judged) = (is_saved.then_some(cursor), Position(0), Position(0));
        Self { since, epoch, cursor, saved, pushed, judged, follows: None }
    }

    pub fn has_news(&self) -> bool {
        self.is_unsaved(Scope::Judged)
    }

    fn is_unsaved(&self, scope: Scope) -> bool {
        let wanted = if scope == Scope::Judged { self.judged } else { Position(0) };
        self.saved.is_none_or(|saved| saved < self.cursor.min(self.pushed.max(wanted)))
    }
}

/// Which pushers are worth a commit.
#[derive(Clone, Copy, PartialEq)]
pub enum Scope {
    Pushed,
    /// Also those that have only judged.
    Judged,
}

struct Mark {
    id: MarkId,
    /// The furthest that may be stored.
    upto: Position,
    is_saving: bool,
    saves: u32,
}

/// What is to be stored on one partition.
pub struct Save {
    pub partition: PartitionId,
    pub log: Arc<Frontier>,
    pub mark: MarkId,
    pub moves: Vec<CursorMove>,
    /// Where the mark goes after those, if anyone follows it.
    pub upto: Option<Position>,
    /// Whose each move is.
    moved: Vec<Arc<Watcher>>,
    followers: Vec<Arc<Watcher>>,
}

#[derive(Default)]
pub struct Cursors {
    /// The marks are of its history and its partitions.
    log: Option<Arc<Frontier>>,
    marks: HashMap<PartitionId, Mark>,
    departed: Vec<Arc<Watcher>>,
    /// Whether the last plan left nothing for a later one.
    pub is_at_rest: bool,
}

impl Cursors {
    pub fn add_departed(&mut self, departed: Vec<Arc<Watcher>>) {
        self.departed.extend(departed);
    }

    /// The registry has reached `log`. A pusher lags if it has not reached `floor`.
    pub fn plan(
        &mut self,
        served: Vec<Arc<Watcher>>,
        log: &Arc<Frontier>,
        floor: Position,
        scope: Scope,
    ) -> Vec<Save> {
        // The store keeps a former owner from taking a pusher off a mark only within one era.
        let is_alike = |old: Arc<Frontier>| {
            old.has_owners_of(log) && (old.era(), old.whole_since) == (log.era(), log.whole_since)
        };
        if !self.log.replace(log.clone()).is_some_and(is_alike) {
            self.marks.clear();
        }
        self.is_at_rest = true;
        let mut by_partition = BTreeMap::<_, Vec<_>>::new();
        // The departed come first, since one may be served again.
        let departed = std::mem::take(&mut self.departed).into_iter().map(|it| (it, true));
        for (watcher, has_left) in departed.chain(served.into_iter().map(|it| (it, false))) {
            let Some(progress) = watcher.progress(log).filter(|it| it.epoch == log.epoch) else {
                continue;
            };
            let partition = log.map.partition_of(watcher.id.user.as_str());
            let mark = self.marks.get(&partition).map(|it| it.id);
            let is_follower = mark.is_some() && progress.follows == mark;
            let is_unsaved = progress.has_news();
            self.is_at_rest &= !is_unsaved;
            if is_follower || is_unsaved {
                self.departed.extend(has_left.then(|| watcher.clone()));
                by_partition.entry(partition).or_default().push((watcher, progress, has_left));
            }
        }
        let plan = |(partition, pushers)| self.plan_one(partition, pushers, log, floor, scope);
        by_partition.into_iter().filter_map(plan).collect()
    }

    fn plan_one(
        &mut self,
        partition: PartitionId,
        pushers: Vec<(Arc<Watcher>, Progress, bool)>,
        log: &Arc<Frontier>,
        floor: Position,
        scope: Scope,
    ) -> Option<Save> {
        let new =
            || Mark { id: MarkId(rand::random()), upto: Position(0), is_saving: false, saves: 0 };
        let mark = self.marks.entry(partition).or_insert_with(new);
        if mark.is_saving || !pushers.iter().any(|(_, progress, _)| progress.is_unsaved(scope)) {
            return None;
        }
        let (moves, upto, moved, followers) = Default::default();
        let mut save =
            Save { partition, log: log.clone(), mark: mark.id, moves, upto, moved, followers };
        // One that has left and come back is here twice, and its second move must mend the first.
        let mut is_moved = HashSet::new();
        for (watcher, progress @ Progress { since, cursor, .. }, has_left) in pushers {
            let was_follower = progress.follows == Some(mark.id);
            let follows = !has_left && cursor >= floor.max(mark.upto);
            if follows {
                save.upto = Some(save.upto.map_or(cursor, |upto| upto.min(cursor)));
            }
            if follows && was_follower && !is_moved.contains(&watcher.id) {
                save.followers.push(watcher);
            } else if follows || was_follower || progress.is_unsaved(scope) {
                save.moves.push(CursorMove { id: watcher.id.clone(), since, cursor, follows });
                is_moved.extend(has_left.then(|| watcher.id.clone()));
                save.moved.push(watcher);
            }
        }
        (mark.upto, mark.is_saving) = (save.upto.unwrap_or(mark.upto), true);
        Some(save)
    }

    /// Takes the places of the moves that were passed over, or `None` if it is unknown what was stored.
    pub fn settle(&mut self, save: Save, passed_over: Option<Vec<usize>>) {
        let Some(mark) = self.marks.get_mut(&save.partition).filter(|it| it.id == save.mark) else {
            return;
        };
        let Some(passed_over) = passed_over else {
            // Whoever follows it stays where it is, until they join the next.
            self.marks.remove(&save.partition);
            return;
        };
        (mark.is_saving, mark.saves) = (false, mark.saves + 1);
        if mark.saves == SAVES_A_MARK {
            self.marks.remove(&save.partition);
        }
        for (place, (watcher, moved)) in save.moved.iter().zip(&save.moves).enumerate() {
            let follows = moved.follows && passed_over.binary_search(&place).is_err();
            watcher.with_progress(|progress| {
                let is_same =
                    |it: &&mut Progress| (it.since, it.epoch) == (moved.since, save.log.epoch);
                if let Some(progress) = progress.as_mut().filter(is_same) {
                    progress.saved = Some(moved.cursor);
                    progress.follows = follows.then_some(save.mark);
                }
            });
        }
        for watcher in save.followers {
            watcher.with_progress(|progress| {
                if let Some(progress) = progress.as_mut().filter(|it| it.follows == Some(save.mark))
                {
                    progress.saved = progress.saved.max(save.upto);
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU32;

    use halyard_model::ClusterMap;

    use super::*;
    use crate::registry::{Registry, Span, tests::pusher};

    const EPOCH: Epoch = Epoch(1);

    /// A pusher's number, its cursor, and whether it follows the mark.
    type Move = (usize, u64, bool);

    struct Rig {
        registry: Registry,
        cursors: Cursors,
        pushers: Vec<Arc<Watcher>>,
    }

    impl Rig {
        fn new() -> Self {
            let map = ClusterMap { partitions: vec![Default::default()], ..Default::default() };
            let mut registry = Registry::new(Arc::new(Frontier::new(EPOCH, Arc::new(map))));
            let pushers = Vec::from_iter((0..3).map(|nth| registry.add(&pusher(nth))));
            for watcher in &pushers {
                let start = Progress::new(Position(0), EPOCH, Position(0), true);
                watcher.with_progress(|it| *it = Some(start));
                watcher.set_resting(true);
            }
            Self { registry, cursors: Cursors::default(), pushers }
        }

        fn push(&self, pushers: &[usize], at: u64) {
            for &nth in pushers {
                self.pushers[nth].with_progress(|it| it.as_mut().unwrap().pushed = Position(at));
            }
        }

        /// The log has gone on to `now` since the last plan.
        fn plan(&mut self, now: u64) -> Option<Save> {
            let position = &mut Arc::make_mut(&mut self.registry.frontier).position;
            let floor = std::mem::replace(position, Position(now));
            self.cursors.add_departed(std::mem::take(&mut self.registry.departed));
            let served = self.registry.watchers.values().cloned().collect();
            self.cursors.plan(served, &self.registry.frontier, floor, Scope::Pushed).pop()
        }

        fn save(&mut self, now: u64) -> Option<(Vec<Move>, Option<u64>)> {
            let save = self.plan(now)?;
            let number = |it: &CursorMove| it.id.user.localpart().parse().unwrap();
            let mut moves =
                Vec::from_iter(save.moves.iter().map(|it| (number(it), it.cursor.0, it.follows)));
            moves.sort_unstable();
            let upto = save.upto.map(|it| it.0);
            self.cursors.settle(save, Some(Vec::new()));
            Some((moves, upto))
        }
    }

    #[test]
    fn pushers_that_keep_up_write_no_row_and_quiet_ones_no_commit() {
        let mut rig = Rig::new();
        rig.push(&[0, 1], 5);
        assert_eq!(rig.save(10), Some((vec![(0, 10, true), (1, 10, true)], Some(10))));
        rig.push(&[0, 1], 15);
        assert_eq!(rig.save(20), Some((vec![], Some(20))));
        assert_eq!(rig.save(30), None);
        assert!(rig.cursors.is_at_rest);
    }

    #[test]
    fn the_mark_never_passes_what_a_follower_owes() {
        let mut rig = Rig::new();
        rig.push(&[0, 1, 2], 5);
        rig.save(10);
        let owed = Span { after: Position(14), upto: Position(15) };
        rig.pushers[1].note(|due| due.add_room(Default::default(), owed));
        rig.push(&[0], 15);
        assert_eq!(rig.save(20), Some((vec![], Some(14))));
        rig.registry.remove(&rig.pushers[2]);
        assert_eq!(rig.save(30), Some((vec![(1, 14, false), (2, 20, false)], Some(30))));
        rig.push(&[0], 35);
        assert_eq!(rig.save(40), Some((vec![], Some(40))));
    }

    #[test]
    fn a_mark_is_given_up_when_a_save_is_in_doubt() {
        let mut rig = Rig::new();
        rig.push(&[0], 5);
        let doubtful = rig.plan(10).unwrap();
        assert!(rig.plan(20).is_none(), "one is under way");
        let old = doubtful.mark;
        rig.cursors.settle(doubtful, None);
        let next = rig.plan(30).unwrap();
        assert!(next.mark != old && next.moves.len() == 1);
    }

    #[test]
    fn a_follower_joins_again_when_the_log_has_another_leader() {
        let mut rig = Rig::new();
        rig.push(&[0], 5);
        rig.save(10);
        Arc::make_mut(&mut rig.registry.frontier).reigns = [(Position(10), NonZeroU32::MIN)].into();
        rig.push(&[0], 15);
        assert_eq!(rig.save(20), Some((vec![(0, 20, true)], Some(20))));
    }

    #[test]
    fn a_pusher_that_has_come_back_stays_on_the_mark_when_its_departure_is_saved() {
        let mut rig = Rig::new();
        let former = rig.pushers[0].clone();
        rig.pushers[0] = rig.registry.add(&former.id);
        rig.pushers[0].with_progress(|it| *it = former.with_progress(|it| *it));
        rig.pushers[0].set_resting(true);
        rig.push(&[0], 5);
        rig.save(10);
        former.with_progress(|it| it.as_mut().unwrap().pushed = Position(5));
        rig.registry.remove(&former);
        rig.push(&[0], 15);
        let moves = rig.plan(20).unwrap().moves;
        assert_eq!(Vec::from_iter(moves.iter().map(|it| it.follows)), [false, true]);
    }

    #[test]
    fn a_follower_writes_its_row_again_after_a_while() {
        let mut rig = Rig::new();
        let saves = (1..=u64::from(SAVES_A_MARK) + 1).map(|nth| {
            rig.push(&[0], nth * 10 - 5);
            rig.save(nth * 10).unwrap().0.len()
        });
        assert_eq!(saves.sum::<usize>(), 2);
    }
}
