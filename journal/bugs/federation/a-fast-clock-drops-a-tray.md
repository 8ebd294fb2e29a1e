# A fast clock dropped events that had got 200

Found by a model's reading of every use of the clock.

**Cause.** A tray of a room that we are out of went a week after it last grew, by the clock.

**Fix.** It goes after a week of the partition's running time, as messages do. Before the finalize none goes.

The bounds on trays stay, since without them any server could fill the disks, and a refusal would stop all its other rooms. Events past the bound are fetched as the
newest one's parents. Receipts past 5,000, of users whom we do not know to be joined, are lost until their users next read.

**Test.** `a_tray_is_dropped_after_a_week_only_in_a_room_that_we_are_neither_in_nor_entering`.
