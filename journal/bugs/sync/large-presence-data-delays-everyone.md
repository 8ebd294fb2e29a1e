# One user's presence delayed everyone

Found by the model-run test of odd and oversized input.

## How it showed

A user wrote 1 MB into `org.halyard.presence` and asked for their presence over 100 connections. Others waited 10 s.

## Cause

Each request parsed all of it twice, on the runtime's threads.

## Fix

Only the one field is read, and only from data of up to 8 KiB, which holds the longest message however it is escaped. Reading the one field from the
whole 1 MB was tried first, and others still waited 9 s on a build that was not optimized. A client that writes more there itself shows no message.

## Test

`the_longest_message_is_read_and_far_larger_data_is_not` in `crates/sync/worker/src/for_presence.rs`.
