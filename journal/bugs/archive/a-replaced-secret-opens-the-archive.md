# A replaced secret went on opening the archive

Found by a model's reading of [the fix that encrypted it](the-archive-was-readable.md).

**How it showed.** After two changes of secret, `verify --archive` with the first `cluster.key` read the newest moment.

**Cause.** The key followed from the founding secret.

**Fix.** Stores encrypt under the oldest secret that still admits, and follow the file without a restart. `drop-old` keeps the dropped one as `retired`, and a reader
tries all. Each cut names the keys that it rests on, so a leader whose file has lost one begins new bases, and the status waits for them.

| Not chosen | |
|---|---|
| The newest secret, from `secret add` on | The operator's safe copy may not have it yet |
| Old keys in the archive, each under its successor | A change while the archive is down, or one damaged object, would cut off every earlier moment |

**Cost.** A safe copy from before a change restores nothing after it. The file grows by a line with each change. Older objects take one failed decryption for each newer key.

**Test.** `tests/known_issues/fixed/archive/replaced_secret_opens_the_archive.py`.
