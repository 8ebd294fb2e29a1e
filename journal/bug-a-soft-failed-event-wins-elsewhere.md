# An event that one server soft-fails wins the merge on another

Found by `interop/run honest`. It is open.

## How it showed

Dan left, and Ann invited him again. A third server got the invite before the leave. With all quiet, Dan was invited on Ann's
server and gone on that one, until somebody on Ann's spoke.

## Cause

The invite failed that server's current state when it came, so it became no tip there.

## Why it is open

The protocol has a server keep a soft-failed event out of its tips, which is what stops a banned user from acting through an old
branch. Whether an event soft-fails depends on the order of arrival, so honest servers can differ until an accepted event cites
it. A dummy event from the other side would do that, but that side cannot know that one is needed.

## Test

`known_issues/federation/soft_failed_invite_wins_elsewhere.py` shows it.
