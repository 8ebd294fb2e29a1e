# A redaction is held back with history whose visibility cannot be checked

Found by the model-run test of the fixes to federation.

## How it showed

While Bob was away, a moderator made the history `world_readable`, his server was shut down, and Ann redacted a message. After his rejoin Bob still got its text.

## Cause

[History under a setting that cannot be checked](bug-an-unchecked-visibility-opened-history.md) is not stored, and that includes its redactions.

## What is left

No fix has been tried. That change stays, since without it hidden history was shown.

## Test

`known_issues/federation/held_back_redaction_erases_nothing.py` shows it.
