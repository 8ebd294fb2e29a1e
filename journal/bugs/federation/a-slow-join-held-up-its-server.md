# One user's slow join held up all that its server sent

Found by the model-run test of real peers.

**How it showed.** While the answer to one user's join took 30 s, 21 of 25 messages from that server to another user took over 2 s. During a rejoin they all waited for it.

**Cause.** A transaction with an event of that room waited up to 10 s for the join, and for a room that we knew it then got 503. A server sends nothing more until it has 200.

**Fix.** No transaction waits for a handshake. Events that cannot be placed while one runs go to the inbound queue at once, and receipts to their own table.

They go to the tray that is retried, and not to the one that sleeps until we enter the room. The handshake may be a knock, whose refusal would then sleep for good. The tray's errand takes over a handshake whose worker has died, as the transaction did. Neither it nor the errand that undoes a join waits for a live one, since both hold places that other rooms need.

We also thought of waiting half a second first. Each transaction of a slow join would have paid that, and the outcome would have depended on timing.

**Cost.** A join during which its host sends anything costs two more commits, and those events show up to a few tenths of a second after it. A typing notice that comes during a first join is dropped.

**Tests.** `events_that_come_during_a_join_or_a_rejoin_are_answered_before_it_and_kept`, `a_refusal_that_overtakes_the_answer_to_a_knock_is_answered_and_kept` and `fixed/containment/slow_join_holds_up_a_servers_other_rooms.py`. `a_receipt_that_comes_during_our_join_is_kept` demanded the wait, and now demands the answer.
