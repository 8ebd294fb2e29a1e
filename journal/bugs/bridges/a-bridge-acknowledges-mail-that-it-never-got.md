# A bridge's undelivered to-device message was deleted

Found by the model-run test of connectors.

## How it showed

A room key came while the registration lacked `receive_ephemeral`. Once that was added and a second key was taken, the first was gone.

## Cause

Taking a message acknowledged the inbox up to its number, as a device's sync does.

## Fix

Only the messages that were taken are deleted, by a command of format 6. Until the finalize, the inbox is acknowledged only as far as all of it was taken.
The earlier message waits for the device's sync, and is not sent to the bridge.

## Test

The finder's script, on real processes.
