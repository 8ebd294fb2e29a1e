"""A retention policy purges what has expired (retention.md), also after a split (cluster.md).

1. Messages are kept for 4 s. There are 12 rooms, each with an alias. The partition is split.
2. A message is sent to each. All must be gone within 50 s.

With --control the rooms have no alias.
"""

from ops import CONTROL, bodies, run, say, sites
from promises.client import eventually


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions, site.settings = 1, "[retention]\ndefault_days = 0.00005\nmin_days = 0.00005\n"
        await site.launch("node-1")
        ann = await site.user("ann")
        rooms = [await ann.create_room(**({} if CONTROL else {"room_alias_name": f"room{nth}"})) for nth in range(12)]
        await site.must("split", "partition-0")
        await site.in_order()
        for room in rooms:
            await say(ann, room, "old")

        async def left() -> int:
            return sum([len(await bodies(ann, room)) for room in rooms])

        async def is_purged() -> bool:
            return not await left()

        return [] if await eventually(is_purged, 50, 1) else [f"{await left()} of 12 expired messages stay"]


run(main)
