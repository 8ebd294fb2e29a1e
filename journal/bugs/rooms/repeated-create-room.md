# A repeated `createRoom` makes a second room

Found by the model-run reading of the journal and the docs.

## How it showed

A client that lost the answer sends the request again, and is in two rooms.

## Cause

The request has no transaction id. Two equal requests are also how a client asks for two rooms.

## Fix

A worker knows when it answered with an error, or when its client hung up. It then notes the room in the user's partition, in format 6. For five minutes, one equal
request from that device gets that room, if the user is still in it, and its remaining invites go out. The cost is one more read in each `createRoom`.
While that room's partition is down, the retry gets 503.

A retry could still come before the note, or before the room's commit. So a worker lists its tries that are under way, and a retry waits up to 5 s for
an equal one whose client has gone. It then gets 503. That does not help at another worker, or once the first try has given up on a commit that lands later.

It also stays where the answer was written and then lost, or the worker died.

| Option for those | Why not |
|---|---|
| Give the first room for any equal body | A client that wants two rooms silently gets one, and what was meant for each set of members reaches both |
| Note the room first, and delete the note before answering | A death after that deletion is the same case again, for two more commits in every request |
| Delete it after answering | A death between the two gives one room for two requests |
| A transaction id of our own | No client would send it |

## Test

`unanswered_request_takes_effect_twice.py` and `quick_retry_creates_two_rooms.py`. `repeated_create_room_makes_two.py` and `retry_elsewhere_creates_two_rooms.py` show what stays.
