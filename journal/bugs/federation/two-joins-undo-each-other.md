# Of two users who joined at once, one stayed joined on her own server alone

Found by the model-run test of several servers.

## How it showed

Bob and Carol joined at the same moment, and the room was closed. Each spoke before hearing of that. Carol was out for the others, and her own server
went on acknowledging her messages.

## Cause

Each message undid the other's join where it came first. The host sent Carol's server Bob's message as the cause, and there it soft-failed, as Bob was out.

## Fix

If the cause's sender is no member at the join that it undoes, the same commit cites the cause with an empty event of one of our users, preferring one whom every side
has as joined. Both are sent. It costs one such event for each Halyard that sees this.

## Test

`tests/known_issues/fixed/federation/joiner_stays_on_her_own_server_alone.py`.
