"""A node on an old disk catches up unaided.

1. The machine log-1 gets a snapshot, with its folder and its file.
2. The two other log nodes are replaced as the runbook says: add, drain, stop, remove.
3. log-1 returns to the snapshot. The log's leader knows its address, so within 30 s all must be in order.

With --control log-1 gets the plan's new file before it starts.
"""

import asyncio

from ops import CONTROL, run, sites
from recovering import LOGS, add_nodes, copy_running, populate


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 1
        await site.launch(*LOGS, "store-1", "sync-1")
        await populate(site, 1)
        copy_running(site, "log-1")
        for old, new in (("log-2", "log-4"), ("log-3", "log-5")):
            add_nodes(site, new)
            await site.in_order()
            await site.must("drain", old)
            await site.in_order()
            await site.stop(old)
            await asyncio.sleep(4)
            await site.must("remove", old)
            del site.nodes[old]
            site.plan()
        await site.stop("log-1")
        site.roll_back("log-1")
        if CONTROL:
            site.hand_out("log-1")
        site.start("log-1")
        code, status = await site.admin("status", "--wait", 30)
        if code == 0:
            print("HOLDS")
            return []
        print(f"BUG: {status.split('Not in order:')[-1].strip()!r}")
        return ["the node never catches up"]


run(main)
