//! A room's event graph, tips, state sets and deltas, without IO.
