# A bridge needed the partition of its number

Found by the model-run test of containment.

**How it showed.** After its sync node restarted, a bridge was sent nothing while a partition that held neither its user nor its rooms had no replica up.

**Cause.** Its transactions are stored with its own user, under a random key that only a row on the partition of its number gave.

**Fix.** From format 8 on a transaction names its bridge. If that partition is down, the sync node takes the newest one with the bridge's user that names it and is of this epoch. Without the name, it could have taken one of a removed bridge with the same user.

**Cost.** A few bytes for each transaction. The wait remains until the bridge has had a transaction since the finalize or a restore, and for one whose user was changed.

**Test.** `fixed/containment/bridge_needs_the_partition_of_its_number.py`.
