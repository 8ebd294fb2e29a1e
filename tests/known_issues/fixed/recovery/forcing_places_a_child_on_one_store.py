"""Forcing checks the disks before it changes anything (recovery.md), so it must end, or refuse before it seals the log.

1. Three stores hold one partition. Their folders and the log's are copied.
2. The partition is split, and a fourth store gets one copy of a child.
3. The log and the first three stores return to the copies, and recovery is forced.

With --control the log keeps its newest folders.
"""

import asyncio
from contextlib import suppress

from ops import CONTROL, run, sites
from recovering import LOGS, STORES, copy_running, populate, status, supervise


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 1
        await site.launch(*LOGS, *STORES, "store-4", "sync-1")
        await populate(site, 4)
        old = [*([] if CONTROL else LOGS), *(await status(site))["groups"][1]["replicas"]]
        copy_running(site, *old)
        await site.must("split", "partition-0")
        await site.in_order()
        await asyncio.sleep(3)
        print(await site.in_order())
        parent, child = (set(it["replicas"]) - set(old) for it in (await status(site))["groups"][1:])
        assert (len(parent), len(child)) == (0, 1), "the spare store did not get the child"
        site.kill(*old)
        site.roll_back(*old)
        site.start(*old)
        await supervise(site, 5)
        forcing = await site.spawn_admin("force-recovery", "--accept-lost-writes")
        with suppress(TimeoutError):
            print(await asyncio.wait_for(forcing.communicate(), 20))
        if forcing.returncode is None:
            forcing.kill()
            await forcing.wait()
        print(said := await site.must("status"))
        return ["forcing has sealed the log, and does not end"] * ("has not finished" in said)


run(main)
