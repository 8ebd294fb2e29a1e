# Two errors of Dex signed a user out

Found by a model-run test of sign-on. It is fixed in part.

## How it showed

A mock provider answered as Dex does while one of its directories is down. Its user was signed out within seconds.

## Cause

Dex gives the same 500 for someone whom that directory has lost, and two of them around another user's renewal counted as that.

## Fix

A 500 counts only once it has lasted 15 minutes, and another user was renewed after that. A longer outage still passes for a removal, since the answers are the same.

## Cost

Someone who is removed behind Dex keeps their sessions 15 minutes longer. A restart of the sync node begins that time anew.

## Test

`flapping_provider_signs_a_user_out.py`, which now counts refusals and not seconds, and `a_providers_own_error_counts_once_it_has_lasted_a_quarter_of_an_hour`.
