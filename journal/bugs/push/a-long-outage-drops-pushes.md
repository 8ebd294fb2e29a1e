# After a day of a gateway's failures, every push was dropped

Found by a model's reading of the manual.

**How it showed.** From then on each notification got one attempt, so the whole backlog went at once.

**Cause.** The limit was meant for one notification that a gateway cannot digest, and did not tell that from an outage.

**Fix.** After a day, each failure is followed by a notification of mere counts. Only if the gateway takes that is the first passed over, after one more attempt.

**Cost.** A dead gateway gets two calls every ten minutes for each pusher, for good. One that returns gets the whole backlog.

**Test.** `a_push_is_passed_over_only_if_it_has_failed_for_a_day_and_its_gateway_works`.
