"""If a parent's disks and its child's are from before the split, forcing gives the split up (cluster.md, "Splits").

1. store-3's database is damaged. It sets that aside and is rebuilt, and all is in order again. Users write.
2. The stores' folders are copied, and the partition is split.
3. The stores return to the copies. The status says that history is lost, and recovery is forced.

Forcing must end, and keep what the copies hold. With --control `set-aside-N/` is deleted after step 1.
"""

import asyncio
import shutil

from ops import CONTROL, run, sites
from recovering import LOGS, STORES, copy_running, populate, supervise, unreadable, until


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 1
        await site.launch(*LOGS, *STORES, "sync-1")
        await site.stop("store-3")
        for pointer in site.data("store-3").glob("db/rows/*/current"):
            pointer.write_bytes(b"damaged")
        site.start("store-3")
        await supervise(site, 4)
        await site.in_order()
        (aside,) = site.data("store-3").glob("set-aside-*")
        if CONTROL:
            shutil.rmtree(aside)
        people = await populate(site, 6)
        await asyncio.sleep(1)

        copy_running(site, *STORES)
        await site.must("split", "partition-0")
        await site.in_order()
        await site.stop(*STORES)
        site.roll_back(*STORES)
        site.start(*STORES)
        assert await until(site, lambda it: any("history is lost" in problem for problem in it["problems"]), 30)
        await asyncio.sleep(3)
        code, output = await site.admin("force-recovery", "--accept-lost-writes")
        print((await site.admin("status", "--wait", 10))[1])
        refused = await unreadable(people, 5)
        return [f"{len(refused)} of {len(people)} users cannot read, and forcing says: {output.strip()}"] * bool(code or refused)


run(main)
