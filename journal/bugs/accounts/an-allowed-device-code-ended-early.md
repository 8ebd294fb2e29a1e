# A device's code ended five minutes after it was allowed

Found by the model-run test of clients and connectors.

## How it showed

A device that polled in minute 6 of 15 got `invalid_grant`. A second press of Allow got 403.

## Cause

The answer held an ordinary ticket, and was final.

## Fix

Its ticket lasts as long as the code. The same user may repeat the same answer.

## Test

`fixed/accounts/allowed_device_code_ends_early.py`.
