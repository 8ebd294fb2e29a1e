# A node on a new data directory takes an empty mount point for its media folder

Found by the model-run test of operations. Open.

## How it showed
The media folder's disk was not mounted, and the node could write to the bare mount point. A backup was restored, or the node was started on an
empty data directory after losing its own disk. Stored files then got 404. Uploads got 200, and 404 once the disk was back. They are
still beneath the mount, and copying that `files/` onto the disk brings them back.

## Cause
A node [creates `files/` once](bug-missing-media-folder-seems-empty.md), and notes that in its data directory. Both procedures empty it.

## Why it is open
From the node's own disks, this start is the same as the first start of a new cluster: no note, and an empty folder that it may write to. No rule
that looks only there can refuse one and accept the other. These were weighed, and none was built:

| Rule | Why not |
|---|---|
| Never create `files/` | Every new installation would refuse uploads until its operator made it |
| Ask whether the folder is a mount point | A bare one is a plain folder, as is one that never had a disk |
| Let a restore write the note | It does not run on a node that lost its disk, or on one that only serves clients. A restore on a new machine, without the files, would refuse uploads |
| Keep the note in the cluster's data | This could work. But the folder could then be prepared only once a partition answers, backups of earlier releases lack the note, and a restore without the files would again refuse uploads |

The runbook says to mount the disk first. A bare mount point that the node's user cannot write to is safe: files get 503.

## Test
`known_issues/operator/restore_forgets_the_media_disk.py`, also with `--lost-disk`.
