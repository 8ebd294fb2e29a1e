//! Workers over a stand-in for the log and the store, which lets a test commit any deltas at all
//! and hold back any body. Time is paused, so waits cost nothing and never depend on the machine.

mod accounts;
mod bumps;
mod client;
mod company;
mod costs;
mod counter;
mod counts;
mod crowds;
mod exact;
mod faults;
mod floods;
mod history;
mod ignored;
mod loads;
mod model;
mod neighbours;
mod poller;
mod racing;
mod readings;
mod returns;
mod rooms;
mod signals;
mod slider;
mod sliding;
mod sliding_exact;
mod sliding_stable;
mod standbys;
mod sticky;
mod tagged;
mod truth;
mod turns;
mod typing;
#[path = "../../../../store/history/tests/history/unread_truth.rs"]
mod unread_truth;
mod up_to_date;
mod usual;
mod world;
mod writers;
