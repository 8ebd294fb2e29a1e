# A request that was held up sent redacted text

Found by CI, in one run of `fixed/bridges/resumed_worker_sends_redacted_text.py`.

## How it showed

A worker was paused while a message was redacted. It resumed, and 1 of 24 servers got the text.

## Cause

The logs show that the transaction was taken about 3 ms after the worker resumed, when its slots had been another node's for 120 ms. So it had passed the fence
before the pause, and was written after it. That was no rare luck: the back-off puts the eighth retry 1.95 s and eight round trips after the first failure, and the script
paused the worker after 2 s. The read's timeout of 1 s, which we also suspected, had no part in this run.

Nothing bounded the time between a sender's check and its write. A pause is the rarest way to lengthen it. Discovery, a lost SYN and a slow TLS handshake do so for seconds, and
so did the ten tries of one suspected payload, which shared one check. Pushes and bridges had the same gap. With a handshake held up, all three sent the text every time, and a denied server got it too.

## Fix

All three now send through a `Clearance`. A check holds for a second from its start. The request's body is a future, which the connection polls when it is ready to write. If the check has
expired by then, the body waits while its sender checks again, and the request is broken off if anything has changed. Each further check holds twice as long, so that slow checks stop nothing.
This replaces the courier's rule of one second reading.

| Option | Verdict |
|---|---|
| Check again just before `send()` | The connection is made after that |
| Fail a body that has expired, and retry | A server whose connections take over a second would never get anything, since each failure closes the connection |
| Always check when the connection is ready | A second fence for each push |
| **Check again only if the first has expired** | Chosen. A request that leaves within a second costs one channel more. That was not timed |

`reqwest` cannot repeat such a body by itself when HTTP/2 refuses a stream, so that now costs the sender's own retry.

The courier's second check first compared the rendered bytes. A model-run reading found that a sticky event's bytes change with the clock, so a bridge behind slow connections got nothing. It now compares the items.

## What is left

A process can be stopped between the body's look at the clock and the write, and bytes in a socket cannot be recalled. That is listed among the inherent limits. The script
now pauses the worker while every sender rests after a failure, so it does not depend on that moment.

A partition that does not answer within a second is still passed over. The sender then relies on that partition's own word of the redaction.

## Test

`fixed/bridges/slow_handshake_sends_redacted_text.py`, also with `--deny` and `--sticky`, and the tests in `crates/federation/peers/src/clearance.rs`.
