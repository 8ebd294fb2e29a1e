"""One partition's search index does not hold up another's.

While the node is stopped, the folders of two indexes become plain files. A first search of a room of 2 MB on a third partition must
take under 5 s. With `--control` the folders are only deleted.
"""

import asyncio
import shutil

from cases import CONTROL, run
from lone import count_found, lone, search
from ops import say
from promises.cluster import PARTITIONS, partition_of
from waiting import held_up, timed


async def case() -> str | None:
    async with lone(partitions=PARTITIONS) as site:
        ann = await site.user("ann")
        rooms = [await ann.create_room() for _ in range(80)]
        await count_found(ann, "needle")
        await asyncio.sleep(3)
        await site.stop()
        for folder in (site.data("node-1") / "search" / it for it in "01"):
            shutil.rmtree(folder, ignore_errors=True)
            if not CONTROL:
                folder.write_text("")
        site.start()
        await site.in_order()
        waits = []
        for room in [it for it in rooms if partition_of(it) > 1][:3]:
            for _ in range(35):
                await say(ann, room, "needle" + " " * 60_000)
            waits.append(await timed(search(ann, "needle", filter={"rooms": [room], "limit": 1})))
        return held_up("first searches on healthy partitions", waits, 5)


run(case)
