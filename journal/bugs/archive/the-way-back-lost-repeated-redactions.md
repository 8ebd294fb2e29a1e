# Release 0.4.0, started first on an amended restore, lost the repeated redactions

Found by the model-run test of the operator's tools.

## How it showed

A user was redacted and deactivated after the finalize. This build restored a backup of 0.4.0, and said that it kept both. Then 0.4.0 was started,
without the step that runs this build first. 68 of 100 messages stayed whole, and in another run all 300, also after the next upgrade.

## Cause

A restore queues the redactions and the departures as jobs. This build holds a sender's leave until their redactions are sent, and 0.4.0 does not.
Without the deactivation it redacts them all.

## Fix

A restore of format 5 that leaves orders to redact keeps the file `restoring`, with a list of them. Release 0.4.0 refuses to start beside that file.
This build starts, and deletes it once they are done. So the way back also waits for the redactions, and 0.4.0's message is only that the restore did not finish.

Erasing the events in the restore itself was not tried. It would send clients no redaction, even if the cluster stays on this build.

## Test

`tests/known_issues/upgraded/way_back_loses_repeated_redactions.py`.
