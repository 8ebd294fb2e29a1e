# HAProxy 2.6 passed no close on, so an abandoned write won

Found by the model-run test of recorded requests.

## How it showed

Behind the shipped `haproxy.cfg` on Debian 12's HAProxy, a write that its client had given up replaced that client's later, acknowledged write when a store's
leader died. A tenth to a third of such keys were lost.

## Cause

The file had `option abortonclose` in its backend. HAProxy 2.6 then never closes its connection to the node when an HTTP/1.1 client closes its own. The node took
the client to be waiting, and handled the overtaken write again as a new one. CI ran only HAProxy 3.2, where the backend's option is enough.

## Fix

The option is in `defaults`. CI installs 2.6 beside 3.2, and plays each script of `fixed/proxies/` behind both, with and without nginx in front.

The node cannot mend this by itself. It repeats an overtaken write so that two requests that change different tags or push rules both succeed, and behind such a
proxy it cannot tell those from an abandoned one. Its safeguard of 2 s still bounds the harm.

## Test

`abandoned_write_is_not_told.py`. The record now also gives up on writes through the proxies, and reads the value that has stayed.
