# A merge's body left the stores uncompressed, once for each top relay

Found by a profile, after a merge of 20,000 members had reached devices up to 2.6 s after its commit on 1,000 machines.

## How it showed

On one machine with two relays and four workers, the last of 100 devices had that merge 0.62 s after its commit. Of that, about 0.15 s passed until the relays had
fetched and compressed the body, and 0.2 s until the workers had rendered it. The rest was the simulator's reading. That is one run on a busy machine.

## Cause

Relays passed the body on compressed, but each top relay fetched it from a store as it was, and compressed it for itself. With twelve such relays, three stores sent it twelve times at the
same moment, on machines that send 27 MB a second. **That this was part of the 2.6 s is inferred:** loopback cannot show it, and the fix has not been timed on machines.

## Fix

From format 8, a relay asks for the compressed body. A store compresses it once, and keeps up to 32 MiB of such bodies. They are kept by the replica's generation, dropped with the replica,
and given out only after the same checks as the plain body.

## Test

`a_large_body_leaves_the_stores_packed_and_once_for_all_workers` in `crates/log/tests/it/partitions.rs`. `a_hot_owner_is_decided_in_turn_and_read_as_of_any_position` compares a real store's two forms.
