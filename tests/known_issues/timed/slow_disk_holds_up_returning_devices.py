"""A slow read also asks a second replica (cluster.md).

Each read of the leader's files takes 50 ms, and the two other stores are well. Forty devices return with old tokens, and then Ann's,
which must be answered within 2 s. With `--control` a follower is slow.
"""

# Needs a real disk.

import asyncio

from cases import CONTROL, run
from crowd import several
from ops import say, sites
from promises.client import Device
from slow_disks import slow_disks
from waiting import held_up, imported, numbered, timed


async def case() -> str | None:
    with slow_disks() as slow:
        async with sites() as (site,):
            site.partitions = 1
            await site.launch("log-1", "store-1", "store-2", "store-3", "sync-1")
            ann, *others = users = await imported(site.session, site, numbered(41))
            makers = [ann, *others * 20]
            rooms = await several(makers, Device.create_room, 8)
            old = (await ann.sync())["next_batch"]
            await several(zip(makers, rooms, strict=True), lambda it: say(*it, "hello"), 8)
            current = (await ann.sync())["next_batch"]
            # Now and then the leader has the rows in memory all the same.
            for _ in range(3):
                for name in "store-1", "store-2", "store-3", "sync-1":
                    await site.stop(name)
                    site.start(name)
                    await site.in_order()
                await several(users, lambda it: it.insist("GET", f"/sync?since={current}"))
                await asyncio.sleep(8)
                leader = (await site.groups())["0"].leader
                slow(node := next(it for it in site.with_role("store") if (it.name == leader) != CONTROL), read_ms=50)
                hers, *_ = await asyncio.gather(*(timed(it.call("GET", f"/sync?since={old}", patience=5), it is ann) for it in users))
                slow(node)
                if fault := held_up("Ann's sync", [hers], 2):
                    return fault
    return None


run(case)
