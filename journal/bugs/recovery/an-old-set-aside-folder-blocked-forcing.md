# An old `set-aside-N/` made forcing refuse to give a split up

Found by the model-run test of the fixes to recovery.

**How it showed.** A store had once set a database aside. Much later all stores went back to before a split, and forcing was refused with the advice to restore a backup.

**Cause.** Such a folder forbids founding a group empty. The survey reported that as if the group's copies were silent, so the child could not be given up either.

**Fix.** The folder now forbids only the founding. That refusal names the nodes, and says to move the folders away.

**Test.** The script `old_set_aside_folder_blocks_forcing.py`.
