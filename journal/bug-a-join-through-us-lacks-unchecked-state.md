# A server that joined through us never got the state that we could not check

Found by the model-run test of the fixes to federation.

## How it showed

Our join had done without a third server's events. A fourth server, which could get that key, joined through us. It lacked the room's
encryption, a ban and a member for good.

## Cause

We answered with a state that we knew to be incomplete, and the joiner had no reason to ask again.

## Fix

The answer also has the events that our join still lacks, with their auth chain. They keep their signatures, so the joiner checks them
for itself, or keeps them until it can. One for which a redaction waits goes without its content. Events that came after our join and
wait for a key are not added.

## Test

`a_server_that_joins_through_us_gets_the_state_that_we_cannot_check` in `crates/halyard/tests/errands.rs`.
