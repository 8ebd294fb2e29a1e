# Searching public rooms for people

## The problem

The search read the members of the searcher's own rooms. The spec also demands those of every public and world-readable room, and
without them a new user finds nobody.

## Options

None was measured.

| Option | Verdict |
|---|---|
| Read every public room's members | A search costs as much as the server is large. With a bound, most people are never found |
| One directory, on the partitions of the users' ids | Each join becomes a second commit elsewhere, and remote users need a count of their public rooms |
| Index every room's members | Nothing to do when a room opens, but private rooms pay, and fill each search with hits that must be dropped |
| **Index open rooms' members, in the room's own partition** | Chosen. A join writes a few more rows in its own commit, and a search asks each partition for one range |

The keys are what follows the start of each word, and not the words. So a term of several words, or a whole user id, is one
range too, and a common first name does not have to be filtered. The price is that a stranger is not found by the middle of a word.

A search now needs every partition. One that is down costs its public rooms and sets `limited`, instead of failing the search.
