//! Each room's timeline and deltas, indexed by position.
//!
//! [`commit`] indexes what the room's graph decided, and the queries read it back as of any
//! position, at a cost that follows their answer. Nothing here knows of parents, tips or
//! resolution.

mod absences;
mod alerts;
mod amending;
mod annotations;
mod commit;
mod counter;
mod date_blocks;
mod dates;
mod deferring;
mod erased_users;
mod erasure;
mod events;
mod finding;
mod gaps;
mod labels;
mod late;
mod lost_state;
mod lulls;
mod marks;
mod members;
mod memo;
mod migrations;
#[cfg(next_release)]
pub mod next_release;
mod notifications;
mod old_alerts;
mod oversight;
mod people;
mod previews;
mod purging;
mod pushing;
mod receipts;
mod rekeyed;
mod relations;
mod remnants;
mod roster;
pub mod searching;
mod seats;
mod state;
mod sticky;
mod thinning;
mod timeline;
mod totals;
mod unread;
mod watches;

pub use amending::{amend, await_due_leave, take_due_leave};
pub use commit::{RoomChange, commit, empty_body, forget};
pub use erased_users::{erase as erase_user, hide_erased};
pub use events::{Place, event_if_held, is_stored, sender_and_bytes, stored_event};
pub use finding::{have_changed, set_listed, setting, unlist};
pub use gaps::{
    former_members,
    holes::{missing_depth, newest_missing, read as read_holes},
    migration::{Refiling, first_live_event, record_hole},
};
use halyard_partition::Builder;
pub use late::late_news;
pub use lost_state::{DeleteLostState, amend as amend_lost_state};
pub use members::{count_joined, joined_from, present_from, servers};
pub use memo::HistoryMemo;
pub use people::SweepPeople;
pub use previews::{RedactedKeys, end_preview, sparing_preview};
pub use purging::{
    PurgeStep, after_undated_floor, is_purged_state, purged_from, purged_upto, retention_setting,
};
pub use receipts::set_moved as set_moved_receipt;
pub use rekeyed::{note as note_rekeyed, rekeyed_since};
pub use relations::check_relation;
pub use remnants::{Remnant, without_quoted_reason};
use ruma::ServerName;
pub use state::membership;
pub use sticky::{if_sticky, sticky_from};
pub use timeline::{events_before, if_shown_to_any, is_listed, read_event, read_timeline};
pub use watches::set as set_watches;

pub fn register(builder: &mut Builder, server_name: &ServerName) {
    let (server_name, ours) = (server_name.to_owned(), server_name.to_owned());
    let rosters = roster::Rosters::default();
    let sources = builder.roster_sources.clone();
    let (describing, listing, rekeying) = (ours.clone(), ours.clone(), ours.clone());
    let (catching_up, reading) = (ours.clone(), ours.clone());
    migrations::register(builder);
    absences::register(builder);
    amending::register(builder);
    annotations::register(builder);
    lost_state::register(builder, &ours);
    deferring::register(builder);
    #[cfg(next_release)]
    next_release::register(builder);
    lulls::register(builder);
    oversight::register(builder, &ours);
    people::register(builder, &ours);
    old_alerts::register(builder, &ours);
    seats::register(builder, ours.clone());
    builder
        .room_events(commit::fill_body)
        .erase_in_bodies(erasure::erase_redacted)
        .command(move |txn, command| receipts::set(txn, &server_name, command))
        .command(move |txn, command| receipts::set_late(txn, &catching_up, command))
        .command(move |txn, note| commit::note_key_change(txn, &rekeying, note))
        .migration(rekeyed::migration())
        .migration(previews::migration())
        .command(commit::forget)
        .command(commit::admit_reader)
        .query(move |view, query| {
            Ok(rosters.read(view, query, || {
                let mut roster = members::roster(view, &ours);
                roster.extend(absences::ends(view));
                sources.read().iter().for_each(|add| add(view, &mut roster));
                roster.merge(&halyard_model::Roster::whole());
                roster
            }))
        })
        .slow_command(erased_users::erase)
        .quick_query(erased_users::read)
        .command(finding::set_listed)
        .command(finding::set_listed_on_network)
        .query(move |view, query| Ok(finding::read_directory(view, &listing, query)))
        .quick_query(finding::list_networks)
        .query(finding::search_members)
        .query(dates::find)
        .query(date_blocks::read)
        .slow_command(date_blocks::index)
        .query(notifications::list)
        .query(finding::read_bans)
        .query(relations::read_threads)
        .quick_query(move |view, query| Ok(finding::describe(view, &describing, query)))
        .quick_query(relations::read_bundles)
        .quick_query(read_holes)
        .command(gaps::passing::allow)
        .quick_query(gaps::passing::read)
        .quick_query(members::rooms_of)
        .quick_query(members::room_of)
        .quick_query(members::read_heroes)
        .quick_query(members::read_servers)
        .quick_query(pushing::read)
        .quick_query(pushing::read_surroundings)
        .quick_query(move |view, query| receipts::read(view, &reading, query))
        .quick_query(state::read_state)
        .quick_query(state::read_present)
        .quick_query(state::read_changes)
        .quick_query(state::read_deltas)
        .query(|view, query| sticky::read(view, query, None))
        .quick_query(timeline::read_activity)
        .quick_query(timeline::read_timeline)
        .quick_query(timeline::read_event)
        .quick_query(relations::read_relations)
        .quick_query(unread::read_badge)
        .quick_query(unread::read);
}
