# An address in an unusual spelling got a second owner

Found by a model-run test of the fix for [the last release's look-up](the-last-release-missed-an-international-address.md).

## How it showed

Before the finalize, an address was added with a decomposed `ü` or a full-width letter in its domain. Its usual spelling did not log in, and could be given to another account.

## Cause

It was stored as it was typed, and no look-up can derive such a spelling from the usual one.

## Fix

It is stored as typed only if the look-up derives that spelling. Otherwise it is stored in the usual Unicode.

## Cost

After going back, 0.6.0 finds such an address only by its usual spelling.

## Test

`upgraded/unusual_spelling_gets_a_second_owner.py`.
