# A later stay opened shared history only while it lasted

Found by the model-run test of the operator's tools. No release had it.

## How it showed

The migration `former-members` took a message from Bob, since it was written after his ban. He was unbanned, joined and read it. When he left
again it was gone, although the history was `shared`.

## Cause

His exception did not say which departure it was for. So the reader's rule let it yield only to a present membership.

## Fix

The row's stamp says when the exception was written. Reading the row drops it if its user has joined since. Every rewrite reads first, so a newer
stamp never revives one. It costs one read for each such exception, and nothing for other events.

## Test

The last step of `former_member_keeps_what_the_last_release_showed.py`.
