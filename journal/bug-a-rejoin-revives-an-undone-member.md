# A backlog that arrives after a rejoin revives a member whom a merge had removed

Found by the model-run test of the fixes to sync and handshakes.

## How it showed

A merge undid Eve's join while our only user was out of the room. He rejoined, and then her server's backlog arrived, all of it
older than the rejoin. It was synced as new and made Eve a member here alone, and on her own server too once he spoke.

## Cause

Read in the code, not traced: the backlog's first event cites an event from before our leave, which has a state and is not marked as
past. So `is_replay` in `crates/store/graph/src/past.rs` takes the branch for a new tip.

## Why it is still open

No fix has been tried yet.

## Test

`known_issues/federation/rejoin_revives_an_undone_member.py`, which is expected to fail.
