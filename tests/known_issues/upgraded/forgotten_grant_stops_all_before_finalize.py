"""With every node up and every commit on a store, the cluster must serve again, at the latest after `force-recovery`.

1. The last release (LAST_RELEASE) founds a cluster. All nodes are upgraded, and the upgrade is not finalized.
2. store-3 dies. The folders of the log nodes and of store-2 are copied. store-2 restarts, which takes a grant.
3. All stop. The log nodes and store-2 return to the copies, and all start. Nothing was written since the copies.

With --control the upgrade is finalized in step 1.
"""

import asyncio
import os

from ops import CONTROL, run, sites
from recovering import LOGS, STORES, copy_running, populate, supervise, unreadable, until


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 1
        newest, site.program = site.program, os.environ["LAST_RELEASE"]
        await site.launch(*LOGS, *STORES, "sync-1")
        await site.stop()
        site.program = newest
        site.start()
        await site.in_order()
        if CONTROL:
            await site.must("finalize")
        people = await populate(site, 3)
        await asyncio.sleep(2)

        site.kill("store-3")
        await asyncio.sleep(4)
        copy_running(site, *LOGS, "store-2")
        await site.stop("store-2")
        site.start("store-2")
        await asyncio.sleep(4)
        assert await until(site, lambda it: it["groups"][1]["leader"], 15), "there was no grant"

        site.kill()
        site.roll_back(*LOGS, "store-2")
        site.start()
        await supervise(site, 15)
        if (await site.admin("status", "--wait", 1))[0] == 0:
            return await unreadable(people)
        _, forcing = await site.admin("force-recovery", "--accept-lost-writes")
        await supervise(site, 4)
        print(await site.must("status"))
        refused = await unreadable(people, 5)
        return [f"{len(refused)} of {len(people)} users cannot read, and forcing says: {forcing.strip()}"] * bool(refused)


run(main)
