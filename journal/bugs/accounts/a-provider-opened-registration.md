# A provider opened a closed registration

Found by a model-run reading of the docs.

## How it showed

With the settings of the guide, anyone whom the provider knew got an account, although registration was closed. At a public provider that is anyone.

## Cause

`creates_accounts` was true by default.

## Fix

Unless it is set, it follows `open_registration`. A worker that turns a newcomer away for lack of it logs the key to set.

## Cost

An operator who relied on the default must set it.

## Test

`test_a_provider_does_not_open_a_closed_registration_unasked` in `tests/clients/test_providers.py`.
