"""Writes resume within 1 s of a store's death, also on disks that are slow but work.

Every store's `fsync` takes 200 ms more, and one store is killed. With `--control` the disks are quick.
"""

import asyncio
import time
from itertools import count

from cases import CONTROL, first_user, run
from promises.client import Device, open_session
from promises.cluster import PARTITIONS, partition_of, running
from slow_disks import slow_disks

numbers = count()


async def time_message(ann: Device, room: str) -> float:
    began, path = time.monotonic(), f"/rooms/{room}/send/m.room.message/{next(numbers)}"
    while time.monotonic() < began + 40 and (await ann.call("PUT", path, {}, 15)).status != 200:
        await asyncio.sleep(0.05)
    return time.monotonic() - began


async def case() -> str | None:
    with slow_disks() as slow:
        async with running(log=1, sync=1) as cluster, open_session() as session:
            ann, rooms, stores = await first_user(session, cluster), dict[int, str](), cluster.with_role("store")
            while len(rooms) < PARTITIONS:
                room = await ann.create_room()
                rooms[partition_of(room)] = room
            for store in [] if CONTROL else stores:
                slow(store, sync_ms=200)

            async def slowest() -> float:
                return max(await asyncio.gather(*(time_message(ann, room) for room in rooms.values())))

            before = await slowest()
            stores[0].kill()
            after = await slowest()
            seen = f"the slowest message took {before:.1f} s before the store died, and {after:.1f} s after"
            return seen if after > 1 else None


run(case)
