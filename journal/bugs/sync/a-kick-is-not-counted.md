# Kicks and bans were sent and not counted

Found by reading MSC4186, which keeps those rooms in a list until they are forgotten.

## Cause
A worker's list of memberships says `leave`, and not who sent that.

## Fix
The plan was a flag in the membership row. That needed a migration, and a new form of a released reply in every user's load, for the sake of one dialect.
Instead the worker reads the member event of each room that the user has left, when a stable list first needs it, and keeps the answer while the user is loaded.
A ban needs no read. Loads and `/sync` read nothing more, but that first request reads all left rooms, where it used to read those that its range reached.

A departure, a return or a forget has the lists counted among all rooms, so the count of changed rooms need not know of kicks.

## Test
`a_kick_or_a_ban_is_counted_until_the_room_is_forgotten`, and the random histories of `sliding_exact.rs`.
