# One account on a dead partition failed a whole key query

Found by the model-run test of clients.

## How it showed
While Bob's partition was down, a query that named him gave nobody's keys. Ann's new device could not decrypt in a healthy room that he was not in.

## Cause
The first partition that failed ended the request, after 10 s.

## Fix
The users of a partition that is down are left out, and this server is listed in `failures`, as for a claim. A partition that is known to be down is waited for 250 ms.

Another server's query has no place for a failure, and that server may take a missing user to have no devices. It still gets 503, but at once, which leaves it time to ask in parts.

## Test
`fixed/accounts/dead_account_fails_everyones_keys.py`.
