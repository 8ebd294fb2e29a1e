# A repeated `createRoom` makes a second room

Found by the model-run reading of the journal and the docs.

## How it showed

A client that lost the answer sends the request again, and is in two rooms.

## Cause

The request has no transaction id. Two equal requests are also how a client asks for two rooms.

## Fix

A worker knows when it answered with an error, or when its client hung up. It then notes the room in the user's partition, in format 6. For five minutes, one equal
request from that device gets that room, if the user is still in it, and its remaining invites go out. The cost is one more read in each `createRoom`.
While that room's partition is down, the retry [gets 503](a-retry-waited-for-a-dead-partition.md).

A retry could still come before the note, or before the room's commit. So a worker lists its tries that are under way, and a retry waits up to 5 s for
an equal one whose client has gone. It then gets 503.

The model-run test of that fix still got two rooms from 275 of 593 immediate retries, and these were mended:

| Cause | Fix |
|---|---|
| An account kept 100 notes, used ones too, and then took no more | A new note replaces the oldest. Two rooms came from 142 of 321 retries before, and 1 of 320 after. That one was not traced: an answer that crosses the hang-up would do it |
| A retry at another worker knew nothing of the first try | Each try announces itself to the worker that its user falls to, and asks those that did so before. That is one more call, or half a second if that worker has just fallen silent |
| By reading: the first commit could land after its 503 and the retry | The retry first bars the noted room, unless it exists. No test stages this |
| By reading: a try that was claiming its alias was not listed, and a useless note hid a newer one | The claim is part of the try, and such a note is taken |

It stays where the answer was written and then lost, or the worker died or fell silent.

| Option for those | Why not |
|---|---|
| Give the first room for any equal body | A client that wants two rooms silently gets one, and what was meant for each set of members reaches both |
| Note the room first, and delete the note before answering | A death after that deletion is the same case again, for two more commits in every request |
| Delete it after answering | A death between the two gives one room for two requests |
| A transaction id of our own | No client would send it |

## Test

`unanswered_request_takes_effect_twice.py`, `quick_retry_creates_two_rooms.py`, `retry_elsewhere_creates_two_rooms.py` and
`a_note_is_kept_however_many_came_before_it_and_their_number_is_bounded`. `repeated_create_room_makes_two.py` shows what stays.
