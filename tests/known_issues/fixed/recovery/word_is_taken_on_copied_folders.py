"""`no-disk-went-back` is refused on copied folders, also once the partitions that have all their stores serve again.

All folders but one store's go back to copies, and that store stays down with the newer writes. With --control the folders stay.
"""

from ops import CONTROL, run, say, sites
from promises.client import eventually


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 8
        await site.launch("log-1", "store-1", "store-2", "store-3", "store-4", "sync-1")
        ann = await site.user("ann")
        rooms = [await ann.create_room() for _ in range(4)]
        await site.stop()
        site.copy_disks(*(copied := [it for it in site.keepers if it != "store-3"]))
        site.start()
        await site.in_order()
        for room in rooms:
            await say(ann, room, "acknowledged")
        site.kill()
        site.roll_back(*copied * (not CONTROL))
        site.start(*copied, "sync-1")

        async def has_stopped_waiting() -> bool:
            return "so history may be lost" in site.log("log-1")

        async def is_taken() -> bool:
            return (await site.admin("no-disk-went-back"))[0] == 0

        if CONTROL:
            return ["the word is refused on the original folders"] * (not await eventually(is_taken, 120, 0.5))
        assert await eventually(has_stopped_waiting, 120, 0.2)
        for _ in range(10):
            await site.status()
            if await is_taken():
                return ["the word is taken on copies"]
        assert "copies of their data folders" in (await site.admin("no-disk-went-back"))[1]
        return []


run(main)
