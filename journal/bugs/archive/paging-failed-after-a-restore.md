# Element could not scroll back after a restore

Found by the model-run test of clients.

**How it showed.** Element keeps its `prev_batch` through a full resync whose timeline it holds, and got 400 for it until the page was reloaded.

**Cause.** Every token of the replaced epoch was refused, although the new one keeps the positions up to the restored point.

**Fix.** A page may begin at a position of the epoch that was last replaced, up to the one that was taken over. Tokens from two restores ago are still
refused. Within that epoch, a position of a reign that was rolled back cannot be told from the kept one with its number, and pages from there.

**Test.** `fixed/restore/scrolling_back_fails_after_a_restore.py`. `old_data` expected 400 for such pages, and now expects the events that the release
gave.
