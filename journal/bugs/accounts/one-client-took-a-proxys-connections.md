# One client took all of a proxy's connections

Found by a model-run reading of the docs.

## How it showed

Behind a proxy without limits, one client could hold every connection, and all others got 429.

## Cause

A proxy's connections were counted for nobody.

## Fix

Once half of all connections are taken, each is counted for the client of its last request. A full worker then makes room for the proxy by closing one of a client
that holds over a sixteenth of those. Below half, no request is parsed again.

## Answers and logins

Three accounts could take all the memory that is kept for pages of history, with four requests each. All parties' further requests now share a quarter of it. The cost is that one party's
large requests go one at a time while that quarter is taken.

Guesses from many addresses used up an account's allowance for logins. A worker now remembers keyed hashes of where each account's tokens come from, and those addresses share a further allowance.
At first each had its own, so one stolen token multiplied the guesses, as the model-run test of this change found (`ended_token_multiplies_password_guesses.py`).
That costs a hash for each request but syncs and messages, and a refused login asks the user's worker.

## What is left

Nine accounts can still make large answers wait. Memory is finite and nothing shows that several are one party, so some number always can. A first login from a new address looks just like a guess.

## Test

`so_does_one_behind_a_proxy` and `a_strangers_guesses_keep_nobody_out`. `it_takes_nine_parties_to_hold_up_a_page_of_history` and `guesses_from_many_addresses_delay_a_login_from_a_new_one` show what is left.
