# One entry of a batch costs only itself

## The problem

Model-run tests found three ways in which one entry of a batch of keys took the others with it.

| Entry | What failed |
|---|---|
| A device with the id `""`, or a name that is no user id | The whole request, with 400. Nobody in that room got a room key |
| A user with 50,000 devices | Their server's answer passed 16 MiB, and all its users were missing |
| 300 silent servers | They held all 256 places until the client's timeout, and a healthy server was never asked |

## Odd entries

`ruma` fails a map for one key. Request types of our own would have changed the tables that go by a request's type. So `Incoming::decode` tries `ruma` first, and
only after a failure decodes a listed batch entry by entry. An ordinary request is parsed once, as before. A malformed value is the client's own, and still gets 400.
In another server's answers and EDUs, odd values are left out too. Of a change of keys only the user is read.

Hiding a device without an id from clients was weighed. It is simpler, but that device could then read nothing. Its message goes in an EDU of its own, since servers that use `ruma` drop all of it.

## Huge or failing entries

A higher limit only moves the problem, and one request for each user is thousands for a large server. So the sender's rule is used: a failure counts against a batch only if an empty one
is then answered. The batch is then asked for in eighths. One bad user among 1,000 takes under 30 requests, and a server that is down takes 2. At most 64 parts are asked for.
Halves would download the huge answer ten times, and eighths do so five times.

A user whose keys are too large is left out, and the server is not listed under `failures`, since clients then leave all its users alone for minutes.
It is listed [if nobody else was asked for](bugs/accounts/a-key-query-hid-that-it-had-nothing.md).

## Slow entries

Asking all servers at once was rejected: a node keeps only 1,500 file descriptors for other things than clients. A fixed share of the timeout for each was rejected too, since with 3,000 servers
it would cut every one off after 0.8 s. A server gives up its place only after its share, and only if those that wait could not otherwise all have theirs.

## Ids outside the grammar

The spec keeps them in events, and away from clients elsewhere. `may_be_named` decides that for EDUs, device lists, keys, heroes, `/joined_members` and the search for people.
Their keys are withheld too, or a client would go on encrypting to a device that is gone. Our own users are exempt, since a move from Synapse may bring such an id. A shared list notes its odd
places once, so that no sync scans it. Bridges' device lists still name such users.

## Tests

`accounts/batches.rs`, and the unit tests of `api/accounts/src/remote.rs`.
