# A packet dropped the bodies beyond its first megabyte

Found by a model's reading of the code after the run on 1,000 machines.

## How it showed

Workers fetched 33,000 to 81,000 bodies a second around handovers of the log's lead. That this was one of the causes is inferred from the seeded simulation, in which a stall of 1 s caused 41,000 fetches although no reader moved.

## Cause

A packet of the feed takes 1 MiB of records, whose bodies are several times that. It took the first 1 MiB of those and dropped the rest, without a trace. An ask did the same on the way up.

## Fix

A stretch of the feed now leaves with the last of its bodies, which go ahead in as many packets as they need, within the reader's window. To end the stretch early would not do, since one round after a stall can hold a second of commits, and readers stand only between rounds.

An ask leaves at once when it has 1 MiB of bodies, and takes up to 8 while its node has no line. What is left out beyond that, or for a relay that is unreachable or 4 MiB behind, is counted in `halyard_exchange_bodies_left_out_total`.

## Cost

After a stall, records reach a worker later, behind the bodies that it would otherwise have fetched.

## Test

`every_body_of_a_long_run_comes_before_it_in_packets_that_keep_to_the_window` in `crates/base/exchange/src/reader.rs`, and `neither_a_stall_of_the_leader_nor_its_handovers_move_a_reader_from_its_relay` in the seeded simulation.
