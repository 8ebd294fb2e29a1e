# An outvoted clock still dated rooms and judged keys

Found by the independent test of clients and connectors.

## How it showed

With one worker of three nodes nine days ahead, nobody could join a new room from another server. With it nine days behind, other servers' joins got 403.

## Cause

Traced: only the events that a store makes went by the majority's time. The creation event, a withdrawn invite, and the validity of other servers' keys went by the node's
own clock.

## Fix

`agreed_ms` is the time for whatever other servers see or judge. It is the only clock that the crate of peers hands to the rest of federation.

## Test

`fixed/moderation/outvoted_worker_still_goes_by_its_clock.py`, in both directions, seen to fail without the fix.
