# Erased accounts

## The problem

`/account/deactivate` took `"erase": true`, answered 200 and erased nothing: a newcomer read the user's messages and name.
The spec wants two copies of each event, a whole one for those who could see it and a redacted one for everyone else.

## Options

None was measured. They differ in which work grows with what.

| Option | Verdict |
|---|---|
| Ask the sender's account at each read | A page of history would need up to every partition, and fail with any of them |
| Mark each stored event | No index finds a user's events, so an erasure would read every room's whole timeline. History that is fetched later would lack the mark |
| Redact for everyone | Simple, but takes from members what they had been sent |
| **One row in each of the user's rooms** | Chosen. One look-up for each event that a query reads, and none on the path of a live message |

The row holds the moment of erasure, so "could see it before" is the existing check of visibility, on the reader's
memberships up to there. Workers drop what they hold of the room as they do for a redaction.

## What is not erased for a newcomer

A topic or a room's name that the user set. A client without `state_after` applies the timeline's state events, so a redacted
copy would give it another state than the server's. Member events are different: no reader needs more of a former member's than
the membership. Workers share one copy of state among all readers, so there they are redacted for everyone.

## Servers

A list of the room's servers in each row would cost a room of 2,000 servers about 40 KB for each erased user. One row for
each server says from which erasure on it has been present. A server that is away during one erasure thereby loses its right to
earlier ones, which it has had the chance to fetch.

## The same mistake, twice

`erase` was also lost when a client answered the password challenge with `auth` alone, as were a new account's name and password.
Storing challenged requests would let anyone write to a partition without an account. The session's id is now the request itself,
encrypted, which any node can read.

## Rooms that learn late

At first the moment of erasure was the room's own commit. That fails for an account which is imported as erased: its rooms arrive with a
later join, and the joiner is then always there before the room learns of it. So the row holds the account's position instead.
