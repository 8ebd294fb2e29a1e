# A restore overlooked what the archive knew

Found by the model-run test of the operator's tools, in three forms.

## How it showed

A restore exited with 0, and a device that had been logged out and an old password worked again, although the configured archive knew better:

1. The restore was from an earlier copy of the archive.
2. It was of a single backup from before the node's folder was copied to another machine, and the archive was begun after that.
3. It was of a point in an interlude: a restored cluster had served briefly, and then the original's disks had taken over again.

`verify --archive --at` also called a point intact whose restore was then refused for a damaged later one.

## Cause

Each was a way to find no later history, which was taken to mean that there was none. A restore from an archive looked only in that archive. A start on copies begins a
new history within the same epoch, which was neither the backup's own nor one that had replaced it. And the archive's points were divided into histories by halving, as if
a history could not return.

`verify` read the chosen point, and a restore also reads the end of each later history.

## Fix

The configured archive is heard whenever it has a point that the copy lacks. If the archive has nothing of the restored history, every history of its epoch is heard, or
else the last that is kin to it. The command now says up to when the archive knows.

Each point has a *turn*, which rises whenever the history changes, so the search by halves has a mark that never repeats. In points that 0.6.0 wrote, the generation serves
as that mark. It rises with a restore or a forcing, so only an interlude on copied folders can still be passed over there. We did not take to reading every point, since a
week has some 300,000.

`verify` reads the same later points as the restore.

## Cost

A restore from a copy is refused if the configured archive cannot be read, as that of a single backup is. `verify --at` reads two points or more.

## Test

`restore_overlooks_the_archive.py` in its three forms, and `verify_skips_later_points.py`.
