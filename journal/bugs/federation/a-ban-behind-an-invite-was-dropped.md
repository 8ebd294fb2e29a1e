# A ban that followed an invite was dropped by the banned user's server

Found by the model-run test of forks, in a random room. Release 0.6.0 has it too.

## How it showed

Bob joined on one side of a split. On the other he was invited and then banned. His server dropped the ban, so he stayed joined there, and his
messages got 200.

## Cause

The ban cites the invite as an auth event. His server had signed that invite, but only held it aside. No other server gives an event to a server
that is out, unless its state had that server. Any other auth event from the far side, such as new power levels, had the same effect.

## Fix

- A server that is out may fetch the auth chain of the removals that put it out. It learns only of auth events, and of none after its departure.
- The room takes a held invite as an outlier when an event cites it, and judges it by its own auth events. This also works beside Synapse.

If only Synapses hold the other auth events, they still refuse them.

## Test

`ban_that_crosses_a_join_is_dropped.py` shows the second part, and with `--levels` the first.
