# A denied server's message was served empty too soon

Found by the independent test of the last fixes.

## How it showed

A third server paged back through us, and kept a message of a server that we deny without its content. Another server had it whole, and was never asked. This came with
the fix that lets a server get past withheld messages.

## Cause

By reading and the calls: a request that named a withheld event counted as its first mention, even if the page was useful otherwise. The next request then got the emptied
copy.

## Fix

This was [replaced](../../hiding-shut-out-messages.md).

A mention counts only if nothing that the request names is given.

## Test

`fixed/history/denial_empties_a_message_at_the_first_reading.py`, seen to fail before.
