# Synapse dropped our last answer

Found by [random honest use](../../playing-honest-use.md), in about 1 room of 600.

## How it showed

Synapse failed once to fetch a third server's question from us, and dropped our answer until the next message.

## Cause

We repeated our tips only after a merge or a change of state.

## Fix

A message that cites another server's event now starts the same wait of 30 s, in rooms with 2 to 32 other servers. It is sent again only if it is
still a tip by then. That costs such a room at most one job and one transaction to each server in 30 s. A second failed fetch still loses it.

## Tests

`our_answer_to_another_server_is_sent_once_more_if_it_is_the_last_word`, and `one_fetch_fails_behind_an_answer` in `tests/run interop crossings`.
