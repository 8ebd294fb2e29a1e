# A worker that resumed sent redacted text

Found by the model-run test of recorded requests.

## How it showed

Servers were down, and their sender was paused while a message was redacted, or while they were denied. It resumed, and 5 to 10 of 24 got the text.

## Cause

Only the owner of a server's slot is told of redactions. By the code, the worker retried before it had read the map that replaced it.

## Fix

A retry, and any transaction that has waited for over a second, first passes the fence and finds itself still the owner. That costs a lagging server one round trip to the
log for each transaction.

The model-run test of that fix paused a worker too briefly to lose its slots. By inference, word of the redaction then still lay unread when the retry left. So after the fence
the sender now asks each partition which of the transaction's rows were written again, in format 6. That is one more round trip, with a point read for each row. A partition that
does not answer within a second is passed over, or it would hold up other rooms. A transaction's age is now that of its oldest payload, not its newest.

## Test

`fixed/bridges/resumed_worker_sends_redacted_text.py` and `fixed/bridges/briefly_paused_worker_sends_redacted_text.py`. The second used to guess when no request was under way, and now orders that.
