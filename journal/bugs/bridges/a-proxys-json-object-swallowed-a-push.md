# A proxy's JSON object swallowed a push and a transaction

Found by the model-run test of connectors. It is fixed in part.

## How it showed

For some seconds a proxy answered 200 with `{"status":"maintenance"}`. The gateway and the bridge behind it never got the message of that time.

## Cause

Any object counted, because home-made gateways and bridges answer with objects of their own.

## Fix

A sync node remembers which forms each has given. One that has given the spec's is held to it, and an object with an `error` is doubted from the start. Looking only for `error` would have missed this very case.
A doubted form is accepted after an hour, so that a change of software stops nothing for good. The memory is not stored, so a proxy that answers first after a restart is still believed.

## Cost

A gateway or bridge that changes to a form of its own gets repeats of one call for an hour, or until the sync node restarts.

## Test

`proxys_object_swallows_a_push_and_a_transaction.py`, and the tests of `federation/peers/src/habits.rs`.
