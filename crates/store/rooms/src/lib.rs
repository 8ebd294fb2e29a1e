//! Runs each room's graph on its partition.
//!
//! A command opens the room's [`halyard_graph::Graph`] on the partition's rows. Whatever it adds is
//! written, indexed for sync and queued for other servers in the same commit.

mod absence;
mod cache;
mod commands;
mod contested;
mod creation;
mod errands;
mod former_members;
mod gaps;
mod handshakes;
mod held;
mod hosted;
mod inbox;
mod measuring;
mod moving;
mod nodes;
mod order;
mod pending;
mod purging;
mod queries;
mod redacted_state;
mod redacting;
mod rejoins;
mod shut_out;
mod shutting;
mod tables;
mod traffic;
mod transactions;
mod turn;
mod unsent;
mod upgrades;
mod waiting;
mod withdrawal;

use std::sync::Arc;

pub use halyard_graph::{Resolver, Server};
use halyard_model::Result;
use halyard_partition::{Builder, Migration, Txn, View, amending::Later};

/// `Server::new(identity)` resolves state as the spec says.
pub fn register(builder: &mut Builder, server: Server) {
    let server = Arc::new(server);
    contested::register(builder);
    errands::register(builder);
    measuring::register(builder);
    handshakes::register(builder, &server);
    held::register(builder, &server);
    inbox::register(builder, &server);
    gaps::background::register(builder);
    let migrating = server.clone();
    builder.migration(Migration::of_rooms("gaps-by-depth", move |txn, room, step| {
        gaps::migration::run(&migrating, txn, room, step)
    }));
    waiting::register(builder, &server);
    redacted_state::register(builder, &server);
    rejoins::register(builder, &server);
    former_members::register(builder, &server);
    unsent::register(builder);
    let moved_to = server.clone();
    builder.step(move |txn, room, step| moving::take(&moved_to, txn, room, step));
    builder.query(moving::find).query(moving::list_held).query(moving::member_changes);
    purging::register(builder, &server);
    redacting::register(builder, &server);
    shutting::register(builder, &server);
    builder
        .command(command(&server, commands::create_room))
        .command(command(&server, commands::create_listed_room))
        .import(command(&server, commands::import_room))
        .command(creation::abandon)
        .command(order::check)
        .command(command(&server, turn::Turn::set_watches))
        .command(command(&server, commands::send_event))
        .command(command(&server, commands::send_events))
        .command(command(&server, commands::repeat_leave))
        .command(command(&server, upgrades::replace))
        .command(command(&server, commands::prepare_event))
        .command(command(&server, commands::receive_events))
        .command(command(&server, commands::receive_from))
        .slow_command(command(&server, commands::join_room))
        .slow_command(command(&server, contested::cite))
        .slow_command(command(&server, errands::untold::refresh))
        .command(command(&server, withdrawal::withdraw))
        .command(command(&server, commands::record_membership))
        .command(command(&server, commands::record_own_membership))
        .command(command(&server, pending::show))
        .quick_query(queries::read_room_version)
        .query(queries::find_event)
        .query(query(&server, queries::admit_server))
        .quick_query(query(&server, queries::read_allowed_rooms))
        .query(query(&server, queries::read_local_member))
        .query(query(&server, queries::read_joined_before))
        .query(query(&server, queries::read_memberships))
        .query(query(&server, queries::read_graph))
        .query(query(&server, queries::read_outline))
        .slow_command(command(&server, gaps::background::adopt_sides))
        .query(query(&server, gaps::background::read_due))
        .query(query(&server, gaps::read_if_missing))
        .query(query(&server, gaps::is_owed))
        .query(query(&server, gaps::read_past_state))
        .query(query(&server, gaps::find_stripped))
        .query(query(&server, gaps::read_questions))
        .query(query(&server, absence::read_absence))
        .query(query(&server, unsent::read_if_redacted))
        .query(query(&server, shut_out::find))
        .slow_command(command(&server, shut_out::show))
        .query(query(&server, queries::find_unknown));
}

fn command<C, R>(
    server: &Arc<Server>,
    decide: fn(&Server, &mut Txn, C) -> Result<R>,
) -> impl Fn(&mut Txn, C) -> Result<R> + use<C, R> {
    let server = server.clone();
    move |txn, command| decide(&server, txn, command)
}

fn query<Q, R>(
    server: &Arc<Server>,
    answer: fn(&Server, &View, Q) -> Result<R>,
) -> impl Fn(&View, Q) -> Result<R> + use<Q, R> {
    let server = server.clone();
    move |view, query| answer(&server, view, query)
}

/// The takedowns that a restore keeps.
pub fn amend(later: &Later) -> std::io::Result<()> {
    shutting::amend(later).and_then(|()| redacting::amend(later))
}
