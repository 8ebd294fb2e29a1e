# Two dialects of sliding sync

## The problem

MSC4186 was accepted in another form than the one that clients speak. It is the first sync that can say that a state key was deleted. Element X needs the
old form for as long as matrix-sdk does. Its newest release in the registry, 0.19.1, lacks the new one.

The proposal's list of changes reads like renaming, and we first guessed that a parser and a renderer would do. Four things reach into the engine.

## `initial` now means "replace"

matrix-sdk merges a whole room into what it holds. A stable client may drop it first. That breaks [windows](a-connection-in-its-pos.md): a room leaves the
range of one list, comes whole for a subscription that wants other state, and later returns to the list as a delta against state that the client has dropped.

| Option | Why not |
|---|---|
| Send a whole room with the state of every list | A list of direct chats that wants all members would bring those of the largest room |
| Forget the list's windows | Opening one room would send all the others again |
| **Leave out `initial` while any window holds the room** | Chosen. A whole room already has its deletions, so merging it is exact |

## Kicks and bans belong in lists

A worker knows that a membership is `leave`, and not who sent it. An exact `count` would take a read for each room ever left, on each worker that loads the user,
and whether a room is forgotten has no past from which to redraw a window. So these rooms are sent when a window first reaches back to them, and are not counted.
The reads fall on the requests that list rooms.

## `is_dm` must follow `m.direct`

`m.direct` has no past either, so nobody knows which room a write moved. Every joined room in range gets an entry of about 100 bytes. A sum of the rooms' hashes
in `pos` could name a single moved room, but would lengthen every `pos` for a rare event.

## `pos` is in the body

Parsed bodies are shared by their hash, and now no two are alike. The worker skims the body for `pos` and hashes what stands around it, so
parked polls still share one parsed request.

## What it costs the old dialect

Its fingerprints are those of release 0.3.0, which a test pins, so an upgrade sends no room again. A shared block of state is rendered a second time only if its
list has a deletion and a stable client reads it.

## No client to run

matrix-sdk's repository at `760b1864`, which calls itself 0.21.0, has a `Version::Stable`. But its sync loop still sends every request to the unstable endpoint. Only
`has_encrypted_rooms` asks `/v4/sync`, once, for a count. It could not be built here either, since the registry lacks its `vodozemac` 0.12.

So two things stand in. `test_stable_sliding.py` has `ruma` 0.18, with which that snapshot writes its requests, follow a fork. And the fault check judges its own reader of `/v4/sync` through
forks, purges and restores.
