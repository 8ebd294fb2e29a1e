"""Leaderships leave a node whose disk is slow (cluster.md).

Each read of the leader's files takes 300 ms, while messages go to rooms that are not in memory.
Another store must lead before the rooms run out.
"""

# Needs a real disk.

import asyncio
import random

from cases import noise, run
from crowd import several
from ops import in_room, sites
from slow_disks import slow_disks
from waiting import timed


async def case() -> str | None:
    with slow_disks() as slow:
        async with sites() as (site,):
            site.partitions = 1
            await site.launch("log-1", "store-1", "store-2", "store-3", "sync-1")
            ann = await site.user("ann")
            rooms = await several(range(300), lambda _: ann.create_room(power_level_content_override={"padding": noise(30_000)}), 8)
            for node in site.with_role("store"):
                await site.stop(node.name)
                node.start()
                await site.in_order()
            await asyncio.sleep(8)
            leader = (await site.groups())["0"].leader
            slow(site.nodes[leader], read_ms=300)
            random.Random(1).shuffle(rooms)
            for first in range(0, len(rooms), 10):
                paths = (in_room(it, "send/m.room.message/1") for it in rooms[first : first + 10])
                await asyncio.gather(*(timed(ann.call("PUT", path, {}, 5), n / 5) for n, path in enumerate(paths)))
                if (await site.groups())["0"].leader != leader:
                    return None
            return "the slow store still leads, beside two idle ones"


run(case)
