# One malformed key request stopped all sending to a Synapse

Found by the model-run test of federation with a real Synapse. Fixed.

**How it showed.** A user sent an `m.room_key_request` with a list as its `requesting_device_id`. Synapse answered that transaction with 500, and for the 130 s of the test nothing of
ours reached it.

**Cause.** Only 400, 401 and 413 could count against a payload. Any other answer was the server's failure, and the same transaction was tried for seven days.

**Fix.** Any lasting failure counts against the payloads if an empty transaction is then taken. Halving finds the one at fault, which is set aside after ten tries, and offered again later.
Silence, 408, 429 and 502 to 504 count only after three minutes, since an honest server answers 503 for two while it waits for a key. Refusing that one shape of message would have left every other.

**The first fix made a new bug**, which the model-run test of it found. It blamed a payload after ten quick tries. A server that answered 500 to all but empty transactions for 20 s had its whole
queue set aside: 24 of 25 events were never sent, and to-device messages changed their order. So an event now waits the three minutes too, each for itself, and an EDU 30 s unless one is refused already.

**Cost.** The first such EDU holds up its server for 30 s or a little more. A failure of that kind that lasts longer, or comes while a payload is refused, can still reorder to-device messages.

**Tests.** `a_payload_that_a_server_refuses_for_a_while_reaches_it_afterwards` and the test after it, in `crates/halyard/tests/federation/sending.rs`, and
`tests/known_issues/fixed/federation/one_key_request_stops_all_sending_to_synapse.py`. The new bug has `brief_500_keeps_messages_from_synapse.py` there.
