# A forcing left the child of an interrupted split without a leader

Found by the model-run test of the operator's tools.

**How it showed.** Power failed as a split began, and one store did not return. The forcing succeeded, the split committed, and its child waited for
the dead store for good.

**Cause.** A follower that was still in doubt forked without the right to start unasked, so the child needed a grant. A trace showed that the log
counted the child as unproven, which only a leader could change. By reading, the fork also kept its parent's old epoch, for which the log does not
speak. Mending only that was tried first, and was not enough.

**Fix.** A log node that took part in a forcing counts each partition with a commit in the new epoch as proven, since nothing of that epoch can be
lost while it runs. A fork passes into the new epoch with its parent.

**Test.** `fixed/recovery/forcing_strands_a_split.py` holds one store in doubt. It showed the fault in one of two runs before the log's part was
mended, and `proofs.rs` tests that rule.
