# `no-disk-went-back` was taken on copied folders after 10 s

Found by the model-run test of the operator's tools.

**How it showed.** With four stores, of which one was down with the newer writes, the word was refused at first and then accepted. Acknowledged
messages stayed lost.

**Cause.** Once the log had stopped waiting for the partitions without a leader, its reign was an ordinary one, and each copy then took itself for the
original.

**Fix.** A folder stays a copy until every partition has proven the log.

**Cost.** A cluster that restarts again before that records another loss.

**Test.** `fixed/recovery/word_is_taken_on_copied_folders.py`.
