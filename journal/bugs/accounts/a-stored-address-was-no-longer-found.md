# An address that 0.6.0 had stored was no longer found

Found by the model-run test of the fixes to access.

## How it showed

`ann@bücher.xn--p1ai` did not log in after the upgrade, and could go to another account. `ann@xn--a.example` was refused as no address, so it could not be removed.

## Cause

Besides the ASCII form, only the form with every label in Unicode was looked up. A domain that IDNA refuses was refused, though 0.6.0 had taken it.

## Fix

Each mix of the two forms is looked up, for the first four international labels. A domain without an ASCII form is kept as it was typed.

A domain that IDNA would first normalize, such as one in full-width letters, has too many spellings to try. So the very text that was typed is looked up too, which finds all that 0.6.0 found.
After the finalize, a migration makes each such address the holder of its usual spelling, unless another account has that. Its own row is not rewritten, since the finalize judges it by its age.

## Cost

Up to 16 more reads for an international address that is nobody's.

## Test

`upgraded/international_address_has_two_owners.py`, with `--mixed`, `--invalid` and `--wide`.
