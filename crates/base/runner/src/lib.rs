//! Shares background work among the workers.
//!
//! Each [duty](halyard_protocol::tasks::Duty) is divided into slots, and the map gives each slot to
//! one live worker. Progress is stored in the partitions, so a slot's next owner carries on from there.
//!
//! | The work | Runs by |
//! |---|---|
//! | Many stored tasks, each with a life of its own: pushers, errands | [`run_tasks`], and [`announce`] when one is stored |
//! | One loop for all of a worker's slots, which follows the log or sweeps partitions | [`in_shifts`] |
//!
//! Both retry with [`persist`] when the cluster fails and [`back_off`] when an outsider does, and
//! take turns through [`Places`].
//!
//! Two workers can own a slot for a moment, and work is dropped at any `await` when its slot moves.
//! So all of it must be safe to repeat. What needs no worker and ends within moments is a
//! partition's job instead.
//!
//! None of it runs in a cluster that [is not the server](halyard_cluster::outlet).

mod places;
mod retry;
mod running;
mod shifts;
mod tasks;

pub use places::{Bounds, Place, PlaceAt, Places, PlacesAt};
pub use retry::{RETRY_PAUSE, back_off, persist};
pub use shifts::in_shifts;
pub use tasks::{Tasks, announce, run_tasks};
