# A restore forgets a signing key that came after the backup

Found by the model-run test of the operator's tools. It is fixed where there is an archive, whose later keys a restore now [keeps](../../amending-a-restore.md).

## How it showed

A backup was taken, the key was changed, and a user joined a shared room. The backup was restored with the key that had been
kept with it. Our own join and message came back from the other server and could not be checked, so the servers disagreed about
the members.

## Cause

Our past keys are kept only in a row, which the restore takes back.

## Without an archive

Nothing that is restored knows the later key, and the old key cannot vouch for it: its secret is gone when the new one is first used.
Other servers hold it, but a key document is signed only by its own key, so any of them could make one up and then speak as our
users. Notaries are trusted for dead servers, and that trust should not cover our own accounts.

The cluster's secret does outlive a restore, and could vouch for a key through its id or its document. That was weighed and not built. It
would show that the key was ours once, but not until when. A key that was stolen and replaced after the backup would speak for our users again.
No rule avoids that. In one cluster we signed an event with the later key. In another that key was stolen and replaced, and the thief signed the same
event afterwards. The backup and the secrets are the same, and the thief's server can give the same answers, so both events are taken or neither is.

So each sync node now keeps a list of used keys beside its key file, and archives those that a restore lacks. That list is lost with the machine, and a node often cannot write there.

Then the operator has to supply it. [The docs](../../../docs/federation.md#keys) say what to keep after a change of key, and how
`adopt-keys` brings it back.

## Test

`tests/known_issues/fixed/restore/restore_forgets_a_later_key.py` has the list. `tests/known_issues/fixed/restore/restore_ignores_what_the_archive_knows.py` has an archive.
