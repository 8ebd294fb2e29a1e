# Each room that a rule named had a copy of all rules

Found by reading the fix for large push rules.

**How it showed.** It was not played. With 3,000 muted senders and 3,000 muted rooms, one user's counts would hold nine million rules.

**Cause.** `Counting::in_room` built a room's list anew at each call, and the sync node keeps one with each count.

**Fix.** The lists are made once for each account, and rooms whose own rules are alike share one. All lists together have at most 16 times the account's rules, and 4,096 more. A room's list is now looked up, where all rules were scanned.

**Cost.** Rooms beyond that bound count by the general rules. Pushes obey all rules.

**Tests.** `rooms_that_are_muted_alike_share_one_copy_of_many_other_rules`, and those in `counting/by_room.rs`.
