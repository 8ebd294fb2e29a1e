# Accounts: what a retry means, and what is read as of a position

One account's commands are decided in turn and each is one commit, so a claim cannot race with another claim. What
was left to design was repeats and reads. The options here were weighed on paper, and each choice has a test.

## One-time keys leave a fingerprint

Deleting a key when it is claimed is not enough. A client whose upload timed out sends the same keys again, and one
that was claimed meanwhile would come back and go out a second time. So every uploaded key leaves a 16-byte
fingerprint until its device is deleted, and a repeat is ignored. The same holds for a fallback key: a repeat must
not mark it unused. The fingerprint leaves out signatures, which a client may make afresh.

## To-device messages are deduplicated at the recipient

| Option | Verdict |
|---|---|
| Record the transaction id at the sender's account, and fan out by a job | Two commits for every message, one after the other, on the path that key sharing waits for |
| **Send straight to each recipient's partition with one delivery id, and answer when all have committed** | Chosen: one commit, and a retry after a partial failure fills in only the rest |

The delivery id hashes the sender and the message id. Our own clients' message ids hash their device, event type and
transaction id, so local and remote senders share one code path, and another server sees the same `message_id` on a
retry.

At first each recipient remembered their last 4,096 deliveries, a count, so that no clock was involved. That broke "a
retry has no second effect" for a busy recipient: at 100 messages a second the count lasts 41 s, and another server
retries for hours. Keeping every id, as rooms do for transactions, would add 350 million rows a day at the target's 4,000
messages a second, for messages that are themselves deleted. So an id is forgotten only when it is both a day old and
4,096 deliveries back. A wrong clock can then do no worse than the count alone did.

A message to all of a user's devices is stored once for each, so 64 KiB to 1,000 devices made one commit of 64 MiB.
Refusing it would lose a message that another server has already accepted from its user. Instead the delivery's row
notes the device that it has reached, each commit stops at about 1 MiB, and the caller, or its retry, goes on from there.

Messages are numbered per user, not per device, so a device id that is deleted and used again never repeats a
number that an old token could acknowledge. The stored mark of what was acknowledged is the last message really
deleted, not the cursor that was shown: a cursor from the future would otherwise hide messages yet to come.

## Account data keeps eight revisions

A replica may be ahead of the reader's position. Leaving out a row that was overwritten later would give an initial
sync no `m.direct` at all, and returning the newer row would show something after the token. Keeping every revision
would accumulate a row for each read marker. So the last eight are kept. They sit in a ring of separate rows, because
eight copies of a large `m.direct` in one row would be rewritten by every change. A reader more than eight writes
behind gets the oldest one left, and the commits after its position then correct it.

Push rules and tags are edited by compare-and-swap on that data. The rule logic stays in the HTTP layer, where ruma's
types are, and twenty tags set at once all survive. An account has no push-rule row until its first edit, since the
defaults are a few kilobytes and the target has two million accounts.

Device lists, keys, profiles, aliases and backups are read from the replica's newest rows, once it has reached the
reader's position. They may be a few milliseconds ahead of the log. They are replicated and certain to be ordered, and no
token describes them, so we did not pay for versions there.

That was wrong for one read. On a starved machine a retried registration was told by one replica that its name was taken,
and its login by another that the password was wrong. A name that reads as taken is now put to the leader, whose refusal
waits for the account's position.

It was wrong for a second, which we should have looked for then. While the log's disks were full, a retried deactivation
was answered although its token still worked. A password check saw the first attempt's row, which a test now
reproduces. Every refusal of a password now waits for the account's position in the same way.

## User-interactive authentication keeps no sessions

Every flow that we offer has one stage. The request that passes it also does the work, so the `session` is only
echoed, and the second request may land on any node.

## A bulk import can be repeated without storing tokens

A batch whose answer is lost has made accounts whose access tokens nobody holds, and the store keeps only their hashes.

| Option | Verdict |
|---|---|
| Keep each batch's answer under an idempotency key | Tokens on disk and in backups, and rows to expire |
| Let the caller choose the tokens | Ours carry the shard and the user, so only the secret part is free, and a script would choose it badly |
| Issue new tokens on a repeat | A second effect: it logs out whoever got the first answer |
| **Derive the token from the cluster's secret, the user and the device** | Chosen. The store compares hashes, and a repeat makes no commit |

The price is that the admin password can get such a token again while its session lasts. After a logout the hashes no
longer match, so a repeat is refused and revives nothing.
