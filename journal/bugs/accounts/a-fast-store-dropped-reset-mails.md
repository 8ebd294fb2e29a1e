# A store with a fast clock dropped every reset mail

Found by the model-run test of the operator's tools.

## How it showed

With a store's clock six minutes ahead, a request for a reset got 200 and no mail was tried. Release 0.6.0 sent it.

## Cause

The sync node dated the end of its five minutes, and the store compared that with its own clock.

## Fix

The sync node that sends the mail measures the five minutes itself. The store drops a request only an hour after its date, since a clock that is further off is outvoted, and logs that.

## Cost

After an outage, a reset can be mailed up to an hour late.

## Test

`reset_mail_is_lost_or_repeated.py --clock`.
