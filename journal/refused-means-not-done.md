# Refused means not done

## The problem

A 429 promises that a request has had no effect. Many requests make several writes, here or on another server, and any of them can
meet a full partition. Some twenty handlers each turned a later 429 into 503 by themselves. Remote joins and invites did not.

## Options

| Option | Why not |
|---|---|
| Guard those two as well | The next handler would forget it again |
| Never refuse a request that has begun | A request of a thousand parts would then pass every gate in an overload |
| Note the first write that succeeds | Of writes that run together, one can be refused while the others are still under way |
| **Count each write from its start, and take it back if it had no effect** | |

## The design

`base/cluster/src/effects.rs` has a counter for each request. Both ways by which a request reaches a handler open one. Every command
passes one place that counts it, and so does every `PUT` to another server. The one place that turns an error into an answer asks it.

A command is taken back if it was refused, or if its type says that this reply changed nothing that a user could notice, as with the
beginning of a handshake. The default is that it did. So a mistake gives a 503 where a 429 would do, and never the reverse.

A part of a request that runs in a task of its own hands its count back when it ends.

## What it costs

Each write touches a task's counter twice. A request whose effect was undone, such as the alias of a room that could not be made, now
gets 503.

Three guards stay, since they have other reasons. An OAuth app signs out on a 429. Another server's transaction goes on in tasks that
outlive it. And the email addresses' commands also run in `halyard admin`.
