# Previews of a page of zero bytes took gigabytes

Found by the model-run test of odd and oversized input.

## How it showed

Twelve accounts' previews of a page with 1 MiB of zero bytes grew a node by 1.9 GiB.

## Cause

The tokenizer queued a parse error for each byte until the run of text ended.

## Fix

Parse errors are dropped where they are made, and reading a page is contained. The same load now grew the node by 98 MiB.

## Test

`a_run_of_faulty_bytes_is_one_token` in `crates/api/previews/src/page.rs`.
