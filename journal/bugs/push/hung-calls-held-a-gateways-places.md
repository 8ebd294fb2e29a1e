# Hung calls held a gateway's places

Found by the model-run test of pushes, bridges and other servers.

**How it showed.** While the calls of 1,000 pushers hung, a push to the same gateway took 45 s. If their URLs differed by a query, one to another gateway took 20 s.

**Cause.** Places were by whole URL and in order of arrival, and retries queued with first attempts.

**Fix.** A gateway is its URL without the query. Rooms take turns at each, and pushers whose last call failed after 2 s or more have places of their own.

We did not give a place back once its call is slow. A gateway that is only overloaded would then get thousands of calls at once, and time out on all. So first calls that hang in hundreds of rooms still fill their own gateway, which is a known issue.

**Cost.** A gateway with a backlog in many rooms gets up to 576 calls at once from a node, and not 256.

**Tests.** `fixed/containment/hung_pushes_hold_up_other_pushers.py`, which counts the calls that came before the healthy one, and those in `crates/api/push/src/gateways.rs`.
