# A server that returned from a long outage of its keys got 401

Found by the model-run test of federation.

## How it showed

After its key endpoint had failed for two minutes, a server's rightly signed transactions got 401 although the keys were back.

## Cause

Its keys were asked for only after a quarter of the outage, up to ten minutes, and a server that counted as dead was judged by the keys at hand.

## Fix

A request in a server's name has its keys asked for again 10 s after the last try. While it is out of reach its requests get 503, however long that lasts.
Anyone can so make a node ask one dead server every 10 s. A fetch holds up the checks of that server's events, so the pause is at least five times the last one's length.

## Test

`tests/known_issues/fixed/federation/returning_server_gets_401.py`.
