//! Client endpoints for rooms.

mod as_written;
mod canonical_alias;
mod create;
mod dates;
mod deactivation;
mod delayed;
mod directory;
mod ephemeral;
mod gaps;
mod hierarchy;
mod import;
mod join;
mod long_lists;
mod membership;
mod mutual;
mod new_room;
mod notice;
mod notifications;
mod page_state;
mod paging;
mod people;
mod purging;
mod reader;
mod search;
mod send;
mod server_notices;
mod settling;
mod state;
mod summary;
mod taking_over;
mod threads;
mod timeline;
mod timing;
mod upgrade;

use halyard_http::Routes;

pub use delayed::send_delayed_events;
pub use import::{import_members, import_rooms};
pub use new_room::DEFAULT_VERSION;
pub use notice::{create_notice_room, gather_in};
pub use purging::{apply_retention, purge_history, shut_room, until_purged};
pub use server_notices::{send_notice, serve_notices};
pub use settling::settle_upgrades;
pub use taking_over::{force_join, make_room_admin};

pub fn routes() -> Routes {
    Routes::new()
        .ruma(create::create_room)
        .ruma(deactivation::deactivate)
        .ruma(notifications::list)
        .ruma(people::search)
        .ruma(summary::get)
        .ruma(threads::list)
        .ruma(upgrade::upgrade)
        .merge(dates::routes())
        .merge(delayed::routes())
        .merge(directory::routes())
        .merge(ephemeral::routes())
        .merge(hierarchy::routes())
        .merge(join::routes())
        .merge(membership::routes())
        .merge(mutual::routes())
        .merge(search::routes())
        .merge(send::routes())
        .merge(state::routes())
        .merge(timeline::routes())
}
