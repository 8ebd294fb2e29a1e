# The last release did not find an international address

Found by the model-run test of the operator's tools.

## How it showed

An address at `bücher.example` that was added before the finalize did not log in after going back to 0.6.0.

## Cause

It was stored with its domain in ASCII at any format, and 0.6.0 looks it up as it is typed.

## Fix

Until the finalize it is stored as it was typed, and is then handled like one that 0.6.0 stored. A mail's link does not say how it was typed, so that stores the Unicode form. So does [an unusual spelling](an-unusual-spelling-got-a-second-owner.md).

## Cost

None.

## Test

`upgraded/international_address_has_two_owners.py --back`.
