# Denied messages hid earlier history from other servers

Found by the model-run test of the latest fixes. It was a regression of [leaving them out of backfill](a-denial-emptied-messages-elsewhere.md).

## How it showed

Once no other server of the room had them whole, a joiner got nothing from before the denied messages. It took 100 in a row for Synapse, and one for release 0.4.0.
And while a third server hung, a Halyard's `/messages` took 30 s.

## Cause

Synapse got an empty page at every try. By its calls, 0.4.0 takes only what a hole leads to, and asks for no missing link. A Halyard took the pruned copy only after every server had failed.

## Fix

This was [replaced](../../hiding-shut-out-messages.md).

Where a page would be empty, backfill looks up to 1,000 events deep for what lies behind. If that finds nothing, or a server asks a second time to start at a denied message, it gets the
pruned copies. A Halyard takes its last resort after 20 s, as it does a pruned page.

Each worker remembers only who has asked it, so a server may have to ask more than twice. One that repeats its request without trying another server keeps empty copies.

## Test

`tests/known_issues/fixed/history/denied_run_hides_earlier_history.py` and `upgraded/denied_message_hides_history_from_the_last_release.py`. None stages the hanging server, or a run of over 1,000.
