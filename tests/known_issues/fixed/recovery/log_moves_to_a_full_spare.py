"""One full disk costs no more than its node's death, and a drain moves replicas if others can take them.

1. The log has five members and two spares. The first spare's disk is full.
2. A member dies, and is drained.

Its replica must be rebuilt on the spare that has room. With --control the first spare is dead instead of full.
"""

import asyncio

from ops import CONTROL, run, sites
from recovering import STORES, fill, launch_with_quotas, populate, status, until


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 1
        logs = [f"log-{number}" for number in range(1, 8)]
        await launch_with_quotas(site, [*logs, *STORES, "sync-1"], logs)
        await populate(site, 2)
        members = list((await status(site))["groups"][0]["replicas"])
        spare = next(name for name in logs if name not in members)
        site.kill(spare) if CONTROL else fill(site, spare, free_mib=0)
        site.kill(members[-1])
        await asyncio.sleep(5)
        await site.must("drain", members[-1])
        moved = await until(site, lambda it: members[-1] not in it["groups"][0]["replicas"], 45)
        print(await site.must("status"), await site.admin("remove", members[-1]))
        return [f"after 45 s the log still waits to be copied to {spare}, whose disk is full"] * (not moved)


run(main)
