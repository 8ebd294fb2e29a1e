# Finding a date

## The problem

Dates do not rise along a timeline: the late side of a split is listed where it arrived, and bridges backdate. So [halving it missed](bugs/history/a-jump-to-a-date-went-astray.md).
Jumps are rare, and a message must cost no more than it did.

## Options

They were weighed on paper, and only the chosen one was built.

| Option | Verdict |
|---|---|
| A row for each event, by date | Exact and quick, but every message in every room pays for it, and old rooms need a migration |
| Rows only for events that are out of order | Halving must pass over those, and a bridge's history has 100,000 in a row |
| The lowest and highest date of each block | One wrong clock in the room makes every block a candidate, whose events must then be read |
| **All dates of each block, made when somebody jumps** | Chosen. A room in which nobody jumps pays nothing |

A jump reads up to 4,096 events that no block covers. If there are more, the sync node has the room make blocks of 1,024, and asks again.

## What it meets

| It meets | Answer |
|---|---|
| Forks | A late event, or a new audience, deletes the block of its place |
| Readers | The sync node judges each candidate as paging does. A block only says which events are closed to all later members, so that a long hidden past is not read |
| Removal | A block has only dates and places. A purge deletes those that it reaches |
| Retries, failures, moves | Any block may be missing, and is then made again |
| Size | Ten bytes for each event, all of which a jump reads, as a long read |
| Upgrades | Blocks are written from format 8 on |
