# A kick that Synapse had not sent was never sent

Found by the model-run test of rehearsals and federated moves.

## How it showed

Synapse's sender was stopped first, and a server's last member was kicked. After the move he stayed joined on his own server.

## Cause

Events that the sender had not seen were owed to the servers that were in the room at the end.

## Fix

A server that has left since is owed our newest event up to its departure. Joins that Synapse hosted count as its own events, which no test shows.

## Test

`owed_kick_is_not_sent_after_the_move.py`, under `tests/known_issues`.
