# Bundles swelled a page of threads

Found by the model-run test of the fixes to writes and sync.

## How it showed

One had 5.8 MiB, where the limit is 4.

## Cause

[The fix for other pages](bundles-swelled-a-page.md) left `/threads` out.

## Fix

A page that is too large is read again with fewer roots.

## Test

`threads_page_exceeds_its_limit.py`.
