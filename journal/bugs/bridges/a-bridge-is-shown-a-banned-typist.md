# A bridge was told that a banned user was typing

Found by the model-run test of clients.

## How it showed

A user was banned while typing, and stayed in each later list of typists.

## Cause

The courier kept a typist until they stopped or timed out.

## Fix

It also ends a typist when it reads their later leave, ban or tombstone from the queues. A bridge that is behind hears of that when it hears of the ban.

## Test

The finder's script, on real processes.
