# A start on a current copy drops all one-time keys

Found by a model's reading of the manual.

**How it shows.** A stopped node's folder is copied, and the copy is started. Nothing was lost, and the keys are gone. So it is after a forcing.

**Why it stays.** Had the original run for another second and given out a key, the copy would have the same bytes. So would the archive, which is seconds behind. A key that is given
twice makes messages that nobody can decrypt, while a dropped one is replaced at its device's next sync, and the fallback key serves until then. A forcing likewise lacks the disks that would know:
it is needed just because the remaining folders may be snapshots, though none looks like a copy.

A folder that is renamed, or a disk that is moved, keeps its keys.

**Test.** `tests/known_issues/keeping/current_copy_drops_one_time_keys.py`.
