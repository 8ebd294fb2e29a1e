# nginx repeated writes

Found by the model-run test of clients behind the shipped proxies.

## How it showed

With the shipped `nginx.conf` in front of HAProxy, messages that got 429 while their sync node hung were in the room, and a write with no transaction id was
sent twice.

## Cause

When a kept connection closes without an answer, nginx sends a `PUT` or a `DELETE` again. HAProxy took that for a new request, so its rule that turns a
repeat's 429 into 503 did not apply. nginx by itself did the same to a single node.

## Fix

`proxy_next_upstream off`.

## Cost

nginx no longer repeats a read either, since it cannot tell the two apart in one location. A poll that is cut gets 503, and its client asks again.

## Test

`write_without_a_transaction_id_is_repeated.py` and `repeated_write_is_called_refused.py`, behind each chain of proxies.
