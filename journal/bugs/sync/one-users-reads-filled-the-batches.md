# One user's reads filled the batches

Found by the model-run test of storage.

**How it showed.** One user kept 64 syncs with old tokens under way, in 256 rooms of long messages. Others' returning devices waited for up to 13 s.

**Cause.** A partition's reads waited in one line, in the order of their coming, and a call answers only 256 KiB of them. The calls of first syncs waited in such a line too.

**Fix.** Reads go in rounds, with one of each user, and a reply costs its user a further round for each 2 KiB. The calls of first syncs take `Places` by user. A user has at most 128 reads in a partition's line.
A read that waits beyond those no longer leads a read that others share, so nobody waits behind that user's backlog for a room that they have in common.

**Cost.** A first sync that is not alone on its node has 8 calls under way to a partition, where it could have 16. The store's time is not charged, only the reply's size.

**Tests.** `users_take_turns_and_pay_for_the_size_of_their_replies` and `one_users_many_reads_hold_up_no_other_users`.
