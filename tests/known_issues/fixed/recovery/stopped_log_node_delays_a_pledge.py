"""With a store as arbiter, a log of three goes on if one node is down and a second crashes over 2 s later (docs/recovery.md).

1. One log node is stopped with SIGTERM, as for maintenance. It leaves a pledge and a spare with the others.
2. A second crashes 7 s later, and starts again on its own disk. A write must be taken.

With --control the first is killed instead.
"""

import asyncio

from ops import CONTROL, run, sites
from promises.client import eventually
from recovering import LOGS, populate, unwritable


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 1
        await site.launch(*LOGS, "store-1", "sync-1")
        people = await populate(site, 1)
        await asyncio.sleep(3)
        if CONTROL:
            site.kill("log-2")
        await site.stop("log-2")
        await asyncio.sleep(7)
        site.kill("log-3")
        site.start("log-3")

        async def is_written() -> bool:
            return not await unwritable(people, 3)

        return [] if await eventually(is_written, 20, 0.5) else ["no write is taken for 20 s, though two log nodes run on their own disks"]


run(main)
