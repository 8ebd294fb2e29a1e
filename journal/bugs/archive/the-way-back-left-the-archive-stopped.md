# The way back from a finalize left the cluster isolated

Found by the model-run test of the operator's tools.

**How it showed.** After a restore to before the finalize, the earlier release watched the archive for ever, and never wrote to it.

**Cause.** It refuses an archive whose newest cut has a later format, and a released build cannot be changed. The manual left out that the new release
must run first. Even then 0.6.0 could not verify the archive, presumably because quiet partitions' chains led through cuts of the later format.

**Fix.** A cluster whose format is earlier than the newest cut's writes new full copies. The restore and the manual name the missing step. Nothing
enforces it, but starting the new release afterwards mends it. Writing a cut from the restore was not chosen, since a rehearsal must not write and
each node runs it.

**Test.** `upgraded/way_back_after_the_finalize.py`.
