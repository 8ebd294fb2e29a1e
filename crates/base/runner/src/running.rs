//! At most one run for each id, and a whole one after each time that the id was started.

use std::{collections::HashMap, hash::Hash, mem::take, sync::Arc};

use parking_lot::Mutex;
use tokio::{sync::Notify, task::JoinSet};

pub struct Running<Id>(Arc<Mutex<HashMap<Id, Run>>>);

struct Run {
    changed: Arc<Notify>,
    /// It was started again during this run, which may just have found nothing left to do.
    is_due_again: bool,
    /// Dropping it ends the run.
    _task: JoinSet<()>,
}

impl<Id> Default for Running<Id> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<Id: Clone + Eq + Hash + Send + 'static> Running<Id> {
    /// If a run is under way, returns what it was given to be told of changes.
    pub fn start<Work: Future<Output = ()> + Send>(
        &self,
        id: Id,
        run: impl Fn(Arc<Notify>) -> Work + Send + 'static,
    ) -> Option<Arc<Notify>> {
        let mut runs = self.0.lock();
        if let Some(run) = runs.get_mut(&id) {
            run.is_due_again = true;
            return Some(run.changed.clone());
        }
        let (changed, mut task) = (Arc::new(Notify::new()), JoinSet::new());
        let (all, own, key) = (Arc::downgrade(&self.0), changed.clone(), id.clone());
        task.spawn(async move {
            loop {
                run(own.clone()).await;
                let Some(all) = all.upgrade() else { return };
                let mut all = all.lock();
                // Its slot may have gone and come back, with another run.
                let current = all.get_mut(&key).filter(|it| Arc::ptr_eq(&it.changed, &own));
                let Some(current) = current else { return };
                if !take(&mut current.is_due_again) {
                    return drop(all.remove(&key));
                }
            }
        });
        runs.insert(id, Run { changed, is_due_again: false, _task: task });
        None
    }

    pub fn retain(&self, keeps: impl Fn(&Id) -> bool) {
        self.0.lock().retain(|id, _| keeps(id));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::{sync::mpsc, time::sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn starts_during_a_run_make_one_more_and_a_dropped_run_never_ends() {
        let (running, (ended, mut ends)) = (Running::default(), mpsc::unbounded_channel());
        for id in "aaabc".chars() {
            let ended = ended.clone();
            running.start(id, move |_| {
                let ended = ended.clone();
                async move {
                    sleep(Duration::from_secs(1)).await;
                    ended.send(id).unwrap();
                }
            });
        }
        running.retain(|id| *id != 'c');
        drop(ended);
        let mut all = Vec::new();
        while ends.recv_many(&mut all, 10).await > 0 {}
        all.sort_unstable();
        assert_eq!(all, ['a', 'a', 'b']);
        assert!(running.0.lock().is_empty());
    }
}
