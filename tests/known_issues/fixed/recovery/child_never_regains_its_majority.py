"""Two stores of three, on their own newest disks, must carry on both halves of a split.

1. store-3 dies, and a partition is split before the map shows that.
2. Both halves take writes, more than their Raft logs keep.
3. store-1 dies for good. store-3 starts again, on its own disk.

store-2 has every commit, so all must be served again, without forcing. If store-3 leads, the stores change parts.
With --control the split ends before store-3 dies. With --old-disk store-3 takes part in the split, and returns on a copy from before it.
"""

# Also: --old-disk

import sys

from ops import CONTROL, run, sites
from recovering import LOGS, STORES, copy_running, outgrow_raft_logs, populate, status, supervise, unreadable, until, unwritable

OLD_DISK = "--old-disk" in sys.argv


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 1
        await site.launch(*LOGS, *STORES, "sync-1")
        people = await populate(site)
        leader = (await status(site))["groups"][1]["leader"]
        dead, _, absent = sorted(STORES, key=lambda it: it != leader) if leader == "store-3" else STORES
        if CONTROL:
            await site.must("split", "--to", 2)
            await site.in_order()
        copy_running(site, absent) if OLD_DISK else site.kill(absent)
        if not CONTROL:
            await site.must("split", "--to", 2)
            await until(site, lambda it: len(it["groups"]) == 3 and all(group["leader"] for group in it["groups"]), 15)
        await outgrow_raft_logs(people, 56)

        site.kill(dead, absent)
        if OLD_DISK:
            site.roll_back(absent)
        site.start(absent)
        print("exits:", await supervise(site, 25))
        print(await site.must("status"))
        return await unwritable(people) or await unreadable(people)


run(main)
