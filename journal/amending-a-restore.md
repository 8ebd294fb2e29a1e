# Amending a restore

[One rule for restores](one-rule-for-restores.md) has replaced the last two sections, as far as they concern access.

A restore to an earlier moment brought back every token, password and file that had been ended since, although the archive held the later rows.

## Where the later facts come from

| Option | |
|---|---|
| A list of logouts and takedowns, written beside the cuts | Every such command would have to remember it, and archives of 0.4.0 have none |
| The entries after the moment | They break off at each new base after a gap, and a single backup may be older than all of them |
| The rows of the latest moment | Chosen. It needs nothing new in the archive, and costs a second download |

## How they get in

| Option | |
|---|---|
| Commands, sent once the cluster runs | A dead token works until then, unless every worker waits for them |
| A migration that runs before a partition serves | It needs a new table, which a cluster of format 5 may not have |
| Rows and jobs added to the last commit, before any node starts | Chosen. A new epoch resets every reader, so nobody needs a commit to hear of it. The commands' own code decides what is written |

Each amendment changes the name of its seed. So nodes that saw different latest moments do not take their rows for the same, and copy the founder's.

## A later history that has lost something

The first design took whatever differed. But a restore is most wanted after a forced recovery on old disks, and the latest rows then have old passwords and lack
good sessions. The second took each row that was written after the histories parted, from the end of every later history. [That let people in](bugs/archive/amendments-went-wrong.md).

Now the commits' hashes say where they parted, and a row counts only if the later history alone has changed it since. Where the hashes have expired, after half a
million commits, that history's first cut stands in, which may be seconds late.

Only the latest history has a say. Asking an older one for what the latest had lost brought back an intruder's work, since the archive does not know why a history
was given up. It now knows of [one case](bugs/archive/a-nearer-restore-undoes-a-password.md), a restore that kept the later changes. A history that was left for no noted reason [only ends rights](bugs/archive/a-restore-after-a-forcing-undoes-a-logout.md).

## What is not kept

An intruder's changes are later facts too, so the command lists what it kept, and `--exactly` keeps nothing. Grants are never kept. `purge-history` is not either, since
undoing it is a likely reason for the restore. Bans and leaves are events whose parents are gone, and cannot be put back.
A user whom they had put out leaves anew, which is also what other servers believe.
