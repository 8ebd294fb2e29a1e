//! Client endpoints for rooms.

mod as_written;
mod canonical_alias;
mod create;
mod deactivation;
mod ephemeral;
mod import;
mod join;
mod membership;
mod new_room;
mod paging;
mod reader;
mod send;
mod state;
mod timeline;

use halyard_http::Routes;

pub use import::import_members;
pub use new_room::DEFAULT_VERSION;

pub fn routes() -> Routes {
    Routes::new()
        .ruma(create::create_room)
        .ruma(deactivation::deactivate)
        .merge(ephemeral::routes())
        .merge(join::routes())
        .merge(membership::routes())
        .merge(send::routes())
        .merge(state::routes())
        .merge(timeline::routes())
}
