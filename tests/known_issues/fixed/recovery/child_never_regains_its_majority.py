"""Two stores of three, on their own newest disks, must carry on both halves of a split.

1. store-3 dies, and a partition is split before the map shows that.
2. Both halves take writes, more than their Raft logs keep.
3. store-1 dies for good. store-3 starts again, on its own disk.

store-2 has every commit, so all must be served again, without forcing.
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
        assert leader != "store-3", "store-3 leads"
        if CONTROL:
            await site.must("split", "--to", 2)
            await site.in_order()
        copy_running(site, "store-3") if OLD_DISK else site.kill("store-3")
        if not CONTROL:
            await site.must("split", "--to", 2)
            await until(site, lambda it: len(it["groups"]) == 3 and all(group["leader"] for group in it["groups"]), 15)
        await outgrow_raft_logs(people, 56)

        site.kill("store-1", "store-3")
        if OLD_DISK:
            site.roll_back("store-3")
        site.start("store-3")
        print("exits:", await supervise(site, 25))
        print(await site.must("status"))
        return await unwritable(people) or await unreadable(people)


run(main)
