# Bundles swelled a page of history

Found by the model-run stress test.

## How it showed

300 short messages, each edited to 60 KB, made one page of 21 MiB. The limit is 4.

## Cause

Bundles were read after the page had been cut.

## Fix

A page of `/messages`, `/relations` or either side of `/context` ends where its events and their bundles fill it.

## Test

`bundles_swell_a_page.py`.
