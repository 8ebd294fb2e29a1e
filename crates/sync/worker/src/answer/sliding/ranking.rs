//! Orders a user's rooms by their last event or change of state.
//!
//! The worker knows only a bound for each room, which receipts and typing raise too. So the exact
//! position is read for just the rooms whose bound puts them in the range, and then remembered.

use std::cmp::Reverse;

use futures::{StreamExt, TryStreamExt, stream};
use halyard_answer::{Few, sliding::Window};
use halyard_model::{Membership, Position, Result};

use super::survey::Survey;
use crate::{
    Backend,
    cache::memberships::{Activity, OwnRoom},
};

pub const READS_AT_ONCE: usize = 128;

pub struct Ranking<'a, B> {
    survey: &'a Survey<'a, B>,
    rooms: &'a [OwnRoom],
    /// By place.
    known: Vec<Activity>,
    has_learnt: bool,
}

impl<'a, B: Backend> Ranking<'a, B> {
    /// `rooms` are all of the user's, each in its place.
    pub fn new(survey: &'a Survey<'a, B>, rooms: &'a [OwnRoom], mut known: Vec<Activity>) -> Self {
        known.resize(rooms.len(), Activity::default());
        Self { survey, rooms, known, has_learnt: false }
    }

    pub fn into_learnt(self) -> Option<Vec<Activity>> {
        self.has_learnt.then_some(self.known)
    }

    /// Returns the cutoff of the window that is left, unless `size` is 0.
    pub async fn keep_most_active(
        &mut self,
        places: &mut Few<usize>,
        size: usize,
    ) -> Result<Option<Position>> {
        if size == 0 || size >= places.len() {
            places.truncate(size);
            return Ok((size > 0).then_some(Position(0)));
        }
        let upto = self.survey.frontier.position;
        // Each round looks further past the range, so that loose bounds take few rounds.
        let mut beyond = 0;
        loop {
            let bound = |place: usize| self.last_active(place, upto).unwrap_or_else(|bound| bound);
            let mut ranked = Vec::from_iter(places.iter().map(|it| (Reverse(bound(*it)), *it)));
            let looked_at = ranked.len().min(size + beyond);
            ranked.select_nth_unstable(looked_at - 1);
            ranked.truncate(looked_at);
            let (_, &mut (Reverse(cutoff), _), _) = ranked.select_nth_unstable(size - 1);
            let is_unknown = |place: &usize| self.last_active(*place, upto).is_err();
            let ranked = || ranked.iter().map(|(_, place)| *place);
            if !ranked().take(size).any(|place| is_unknown(&place)) {
                *places = ranked().take(size).collect();
                return Ok(Some(cutoff));
            }
            let unknown = ranked().filter(is_unknown).collect();
            for (place, last) in self.read(unknown, Window::of_all(upto)).await? {
                (self.known[place], self.has_learnt) = (Activity { last, as_of: upto }, true);
            }
            beyond = 4 * beyond + 16;
        }
    }

    /// Keeps those between each pair of `edges`, if there are any. Returns the window of all that precede each edge.
    pub async fn keep_between(
        &mut self,
        places: &mut Few<usize>,
        edges: &[usize],
    ) -> Result<Few<Window>> {
        let (mut windows, mut kept) = (Few::new(), Few::new());
        for [start, end] in edges.as_chunks().0 {
            let (mut above, mut inside) = (places.clone(), places.clone());
            for (places, edge) in [(&mut above, start), (&mut inside, end)] {
                let position = self.survey.frontier.position;
                let cutoff = self.keep_most_active(places, *edge).await?.unwrap_or(position.next());
                windows.push(Window { position, cutoff });
            }
            above.sort_unstable();
            kept.extend(inside.into_iter().filter(|place| above.binary_search(place).is_err()));
        }
        if !edges.is_empty() {
            *places = kept;
        }
        Ok(windows)
    }

    /// `places` must be sorted, and in the list at the window's position.
    pub async fn keep_inside(&self, places: &mut Few<usize>, window: Window) -> Result<()> {
        if window.holds_all() {
            return Ok(());
        }
        let Window { position, cutoff } = window;
        let mut unknown = Vec::new();
        places.retain(|place| match self.last_active(*place, position) {
            Ok(last) => last >= cutoff,
            Err(bound) => {
                unknown.extend((bound >= cutoff).then_some(*place));
                false
            }
        });
        let read = self.read(unknown, window).await?;
        places.extend(read.into_iter().filter(|(_, last)| *last >= cutoff).map(|(place, _)| place));
        places.sort_unstable();
        Ok(())
    }

    /// As of `at`: the exact position, or else a bound that it cannot be after.
    fn last_active(&self, place: usize, at: Position) -> Result<Position, Position> {
        let (room, Activity { last, as_of }) = (&self.rooms[place], self.known[place]);
        let bound = room.changed.min(at);
        match self.survey.heeded(room, at) {
            // What happens in a room is not for those outside it to see.
            Some(own) if own.value != Some(Membership::Join) || own.position == bound => {
                Ok(own.position)
            }
            // A later purge changes the store's answer, and all workers must give the same.
            _ if last <= at && room.changed.min(self.survey.frontier.position) <= as_of => Ok(last),
            _ => Err(bound),
        }
    }

    /// As of the window's position, and exact from its cutoff on.
    async fn read(&self, places: Vec<usize>, window: Window) -> Result<Vec<(usize, Position)>> {
        let read = |place: usize| async move {
            let room = self.survey.open(&self.rooms[place]).await;
            Ok((place, room.last_active(window.cutoff, window.position).await?))
        };
        stream::iter(places).map(read).buffer_unordered(READS_AT_ONCE).try_collect().await
    }
}
