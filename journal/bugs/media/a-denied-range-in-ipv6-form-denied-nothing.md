# A denied range in IPv6 form denied nothing

Found by the model-run test of inputs.

## How it showed

`::ffff:127.0.0.1/128` in `preview_denied_ranges` was accepted, and previews were still fetched from that address.

## Cause

The address was turned into IPv4 before the comparison, and the range was not.

## Fix

One function compares addresses with an operator's ranges, also for `trusted_proxies`, and turns both.

## Test

`denied_range_in_ipv6_form_denies_nothing.py`.
