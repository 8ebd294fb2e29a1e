# The status did not say why expiry waits

Found by a model's reading of the manual.

**How it showed.** After a long stop or under a fast clock, messages and moments outlived their dates, and the status said only that all was in order.

**Cause.** Both go by measured time, and nothing reported its distance from the clock.

**Fix.** The status gives that distance from three hours on, and names nodes whose clocks are over an hour from the operator's. It is no fault, so `--wait` still ends.

**Test.** `tests/known_issues/fixed/archive/status_hides_why_expiry_waits.py`.
