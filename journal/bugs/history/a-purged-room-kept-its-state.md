# A purged room kept its topic and its members' names

Found by the model-run reading of the docs.

## How it showed

After `rooms purge` a former member read the topic, and it stayed on disk and in backups.

## Cause

Every purge kept state whole, so that a late branch could merge. But resolution reads only what a redaction leaves.

## Fix

From format 6 the purge of a whole room ends by redacting its state here, 256 nodes to a commit. Each event counts as its own redaction, so no copy restores it. Only a
join does, or a pass from Synapse, since a server without our history would take the same copies. A real redaction replaces that mark. State that crosses the purge is
emptied by one more step.

State that guards less once it is redacted stays whole, as does the creation.

| What still stays | Why no server could remove it safely |
|---|---|
| Replaced state, after `purge-history` or a policy | A merge can make it current at any time. If we wrote it, perhaps nobody else has its content |
| Uploaded files | An encrypted room may name the same file, and no server can see that. The command now says that they stay |
| An erased account's events | Those who could read them before still may, by the specification |
| An expired message, until its round | To hide it sooner is possible, but [needs a check in every read](../../purging-up-to-a-floor.md#when-it-stops-being-served). A lifetime is promised as a least time |

The model-run test of this fix found that a merge after the next join can make emptied state current. That is [now fetched](a-merge-brings-emptied-state-back.md).

## Test

`fixed/moderation/purged_room_keeps_its_state.py`, which failed before; `fixed/moderation/removed_text_stays_somewhere.py`, which now plants state there too; and
`a_purged_rooms_state_has_no_text_until_a_join_brings_what_is_current`.
