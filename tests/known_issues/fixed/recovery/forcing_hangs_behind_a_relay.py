"""Forcing gives the cluster the splits that the stores' disks have (cluster.md), also if the cluster has a relay.

1. There are three log nodes, three stores, a relay and a worker. The log's disks are copied, or with `--stores` the stores'.
2. A partition is split.
3. Every node is killed and started again, those on their copies. The status says that history is lost.
4. `force-recovery --accept-lost-writes` must end, and everybody must be served again.

`--control` leaves the relay out. With `--feeders` there are seven, which the log's followers feed.
"""
# Also: --stores
# Also: --feeders

import asyncio
import sys

from ops import CONTROL, run, say, sites
from recovering import LOGS, STORES, copy_running, populate, supervise, unreadable

OLD = STORES if "--stores" in sys.argv else LOGS
RELAYS = [f"relay-{n + 1}" for n in range(0 if CONTROL else 7 if "--feeders" in sys.argv else 1)]
PATIENCE = 40


async def main() -> list[str]:
    async with sites() as [site]:
        await site.launch(*LOGS, *STORES, "sync-1", *RELAYS)
        people = await populate(site)
        await asyncio.sleep(2)
        copy_running(site, *OLD)
        await site.must("split", "partition-0")
        await site.in_order()
        for user, room in people * 2:
            await say(user, room, "after the split")
        site.kill()
        site.roll_back(*OLD)
        site.start()
        await asyncio.sleep(5)
        forcing = await site.spawn_admin("force-recovery", "--accept-lost-writes")
        try:
            output, _ = await asyncio.wait_for(forcing.communicate(), PATIENCE)
        except TimeoutError:
            forcing.kill()
            output = f"no end after {PATIENCE} s".encode()
        if await forcing.wait():
            print((await site.admin("status"))[1].partition("GROUP")[2])
            return [f"forcing fails ({output.decode().strip()}), and {len(await unreadable(people, 3))} users are not served"]
        await supervise(site, 2)
        await site.in_order()
        return await unreadable(people)


run(main)
