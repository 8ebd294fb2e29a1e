//! The search among all accounts, for a server whose users may all find each other.
//!
//! It keeps no rows, so a server that does not allow it pays nothing. A partition's names are read into
//! memory at the first search, and read again often enough to take a hundredth of a core while people
//! search. So a new name is found at once on a small server, and within a minute or two on a huge one.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use halyard_model::PartitionId;
use halyard_partition::{Builder, View};
use halyard_protocol::{
    accounts::Profile,
    finding::{SearchAccounts, folded, is_named, is_named_from_start},
};
use parking_lot::Mutex;
use ruma::{OwnedUserId, UserId};

use crate::{
    accounts::active,
    tables::{ACCOUNTS, LOCKED},
};

/// A list is kept this many times as long as it took to make.
const KEPT_FOR: u32 = 100;

struct List {
    /// Each with their folded id and name.
    people: Vec<(OwnedUserId, [String; 2])>,
    made: Instant,
    took: Duration,
    halvings: usize,
}

pub fn register(builder: &mut Builder) {
    let lists = Mutex::<HashMap<PartitionId, Arc<Mutex<Option<Arc<List>>>>>>::default();
    builder.query(move |view, query: SearchAccounts| {
        let slot = lists.lock().entry(query.partition).or_default().clone();
        let mut slot = slot.lock();
        slot.take_if(|it| it.made.elapsed() > KEPT_FOR * it.took || it.halvings != view.halvings());
        let list = slot.get_or_insert_with(|| Arc::new(List::of(view))).clone();
        drop(slot);
        Ok(list.search(view, &query))
    });
}

fn listed_profile(view: &View, user: &UserId) -> Option<Profile> {
    Some(active(view, user).ok().filter(|_| !LOCKED.contains(view, user))?.profile)
}

fn names(user: &UserId, profile: &Profile) -> [String; 2] {
    [user.as_str(), profile.displayname.as_deref().unwrap_or_default()].map(folded)
}

impl List {
    fn of(view: &View) -> Self {
        let began = Instant::now();
        let named =
            |user: OwnedUserId| Some((user.clone(), names(&user, &listed_profile(view, &user)?)));
        let people = ACCOUNTS.users(view, None).filter_map(named).collect();
        Self { people, made: Instant::now(), took: began.elapsed(), halvings: view.halvings() }
    }

    /// Each match is checked against the rows, since the list may be old.
    fn search(&self, view: &View, query: &SearchAccounts) -> Vec<(OwnedUserId, Profile)> {
        let matches = |[id, name]: &[String; 2]| is_named(&query.term, id, name);
        let (likely, others): (Vec<_>, Vec<_>) = (self.people.iter().filter(|it| matches(&it.1)))
            .partition(|(_, [id, name])| is_named_from_start(&query.term, id, name));
        let now = likely.into_iter().chain(others).filter_map(|(user, _)| {
            let profile = listed_profile(view, user).filter(|it| matches(&names(user, it)))?;
            Some((user.clone(), profile))
        });
        now.take(query.limit as usize).collect()
    }
}
