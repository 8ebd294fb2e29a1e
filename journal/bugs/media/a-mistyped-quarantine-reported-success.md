# A mistyped quarantine reported success

Found by the model-run reading of the docs.

## How it showed

Quarantining an address of ours without a file succeeded.

## Cause

Nothing looked for the file.

## Fix

The command and the admin API look, and fail. The mark stays. Where the command cannot look, it says so.

## Test

`mistyped_quarantine_reports_success.py`.
