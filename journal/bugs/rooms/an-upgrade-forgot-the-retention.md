# A room's upgrade forgot how long to keep messages

Found by a model-run test of rooms and moderation. Fixed.

**How it showed.** A room asked for a longer lifetime than the server's default. After its upgrade, the default deleted the new room's messages.

**Cause.** `m.room.retention` was not among the state that an upgrade carries over.

**Fix.** It is now. A room that was upgraded by 0.4.0 needs the event set again: the server cannot know whether its members have dropped it on purpose since.

**Test.** `tests/known_issues/fixed/moderation/upgrade_forgets_how_long_to_keep_messages.py`.
