"""Leaderships leave a node whose disk is slow (cluster.md).

Each read of the leader's files takes 80 ms, which never adds up to a hang, while single messages go to rooms that are not in memory.
Another store must lead before the rooms run out. With `--timed` a read takes 300 ms and five messages are sent each second. After 10 s,
four in five must then take under half a second. `--control` is the same with a slow follower.
"""

# Needs a real disk.
# Timed: --timed

import asyncio
import random
import sys

from cases import CONTROL, noise, run
from crowd import several
from ops import in_room, sites
from slow_disks import slow_disks
from waiting import timed

TIMED = "--timed" in sys.argv or CONTROL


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
            ailing = next(it for it in site.with_role("store") if (it.name == leader) != CONTROL)
            slow(ailing, read_ms=300 if TIMED else 80)
            random.Random(1).shuffle(rooms)
            paths = [in_room(it, "send/m.room.message/1") for it in rooms]
            if TIMED:
                sent = await asyncio.gather(*(timed(ann.call("PUT", it, {}, 20), n / 5) for n, it in enumerate(paths[:125])))
                late = [it for it in sent[50:] if it[0] > 0.5 or it[1] != 200]
                return f"of the last 75 messages, these were late: {late}" if len(late) > 15 else None
            for first in range(0, len(paths), 10):
                for path in paths[first : first + 10]:
                    await ann.call("PUT", path, {}, 5)
                if (await site.groups())["0"].leader != leader:
                    return None
            return "the slow store still leads, beside two idle ones"


run(case)
