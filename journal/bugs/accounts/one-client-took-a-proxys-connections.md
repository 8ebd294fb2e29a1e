# One client took all of a proxy's connections

Found by a model-run reading of the docs.

## How it showed

Behind a proxy without limits, one client could hold every connection, and all others got 429.

## Cause

A proxy's connections were counted for nobody.

## Fix

Once half of all connections are taken, each is counted for the client of its last request. A full worker then makes room for the proxy by closing one of a client
that holds over a sixteenth of those. Below half, no request is parsed again.

## What is left

Three accounts can still make others' large answers wait, and guesses from hundreds of addresses can delay a login. Each party has its share, and nothing shows that several are one.
Smaller shares would only raise the number, and were not tried.

## Test

`so_does_one_behind_a_proxy`. `it_takes_three_parties_to_hold_up_a_page_of_history` shows the first gap.
