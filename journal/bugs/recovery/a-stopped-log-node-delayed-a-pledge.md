# After an orderly stop, a second log node could not crash for 15 s

Found by the model-run test of the fixes to recovery.

**How it showed.** A got SIGTERM. B crashed 7 s later and started again, and everyone waited.

**Cause.** B and C kept A's pledge and its spare. Each put off its own pledge, so that A could still start with it alone.

**Fix.** They put it off only if they could not void it when their keeper dies. That is so without arbiters, and, for the holder of the first pledge, if an arbiter shares the keeper's machine.

**Cost.** From 2 s after the stop, and no longer 15, A starts without C only if every arbiter is up.

**Test.** The script `stopped_log_node_delays_a_pledge.py`.
