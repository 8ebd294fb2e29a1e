"""Leaderships leave a node whose disk is slow (cluster.md).

Each read of the leader's files takes 300 ms, while messages go to rooms that are not in memory. Within 15 s another store must lead.
With `--control` its syncs are slow instead.
"""

# Needs a real disk.

import asyncio
import random

from cases import CONTROL, noise, run
from crowd import several
from ops import in_room, sites
from slow_disks import slow_disks
from waiting import held_up, timed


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
            slow(site.nodes[leader], **{"sync_ms" if CONTROL else "read_ms": 300})
            paths = (in_room(it, "send/m.room.message/1") for it in random.Random(1).sample(rooms, 75))
            sent = await asyncio.gather(*(timed(ann.call("PUT", path, {}, 5), n / 5) for n, path in enumerate(paths)))
            is_kept = (await site.groups())["0"].leader == leader
            return held_up("beside two idle stores, messages", sent[50:], 0.5) if is_kept else None


run(case)
