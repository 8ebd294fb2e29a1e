"""No write is acknowledged on disks that went back, so the newer disks can be put back.

Four stores start on old copies of their disks, and the fourth comes late. Only a partition that needs it shows the
loss. Ann writes to the one that does not, and the operator then puts the newer disks back.
--control starts all four together.
"""

import asyncio
import itertools
import json

import promises.cluster
from ops import CONTROL, in_room, run, say, sites
from promises.client import eventually
from promises.cluster import partition_of

promises.cluster.PARTITIONS = 4
STORES = ["store-1", "store-2", "store-3", "store-4"]


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("log-1", *STORES, "sync-1")
        groups = json.loads(await site.must("status", "--json"))["groups"][1:]
        quiet = next(n for n, group in enumerate(groups) if "store-4" not in group["replicas"])
        ann = await site.user(next(f"u{n}" for n in itertools.count() if partition_of(f"@u{n}:{site.name}") == quiet))
        rooms = {}
        while len(rooms) < 2:
            room = await ann.create_room()
            rooms[partition_of(room) == quiet] = room
        for room in rooms.values():
            await say(ann, room, "early")
        await asyncio.sleep(2)
        await site.stop(*STORES)
        site.copy_disks(*STORES)
        site.start(*STORES)
        await site.in_order()
        await say(ann, rooms[False], "late")

        await site.stop(*STORES)
        for name in STORES:
            site.data(name).rename(site.folder / name / "newer")
        site.roll_back(*STORES)
        site.start(*STORES[: 4 if CONTROL else 3])

        async def is_acknowledged() -> bool:
            return (await ann.call("PUT", in_room(rooms[True], "send/m.test/1"), {})).status == 200

        if not await eventually(is_acknowledged, 25, 0.5):
            return []
        await site.stop(*STORES)
        site.wipe(*STORES)
        for name in STORES:
            (site.folder / name / "newer").rename(site.data(name))
        site.start(*STORES)

        async def is_lost() -> bool:
            return f"missing from partition-{quiet}" in (await site.admin("status"))[1]

        return ["a write got 200 on the old disks, and the newer ones lack it"] * await eventually(is_lost, 30, 0.5)


run(main)
