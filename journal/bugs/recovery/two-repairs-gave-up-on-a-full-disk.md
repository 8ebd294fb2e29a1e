# Two repairs gave up on a full disk

Found by reading.

| What happened | Cause | Fix |
|---|---|---|
| An outvoted replica stayed out for ten minutes after room was freed | It tried to save its rows only that often, since each attempt fills the disk | It also tries once it has over twice the room that it had |
| A folder stayed marked as a copy, so the next whole restart could drop one-time keys again | One failed write of `origin` was never repeated, since the file then looked as if an operator had replaced it | That write is repeated until it succeeds |

`origin` still does not change while a disk has no byte free. Nothing else on that disk does either.

**Tests.** `an_outvoted_replica_on_a_full_disk_gives_way_once_it_has_room` and `a_copy_that_could_not_be_marked_as_the_original_is_marked_later`.
