# Four accounts with slow rules hold up the push of a long message

Found by the model-run test of the fixes to the graph.

## How it showed

A user with 300 muted rooms got a message of 50 KB. Its push waited over 5 s behind accounts with slow rules.

## Cause

`may_be_slow` counts the bytes of all rules, also of those that never read the text, so he shares the four places for slow work.

## Why it is still open

No fix has been tried yet. [The change that brought it](bug-pushers-wait-for-each-other.md) stays, since without it sixteen accounts hold up every push.

## Test

`known_issues/accounts/few_slow_accounts_hold_up_a_push.py`, which is expected to fail.
