"""Halyard rebuilds an index after damage (search.md).

While the node is stopped, the folder of its index becomes a plain file. A search that needs an index must be answered. With `--control`
the folder is only deleted.
"""

import shutil

from cases import CONTROL, run
from lone import count_found, lone, search
from ops import say
from promises.client import eventually


async def case() -> str | None:
    async with lone(partitions=1) as site:
        ann = await site.user("ann")
        room = await ann.create_room()
        for _ in range(35):
            await say(ann, room, "needle" + " " * 60_000)
        assert await count_found(ann, "needle") == 35
        await site.stop()
        shutil.rmtree(folder := site.data("node-1") / "search/0")
        if not CONTROL:
            folder.write_text("")
        site.start()
        await site.in_order()
        await site.listening()

        async def is_answered() -> bool:
            return (await search(ann, "needle")).status == 200

        return None if await eventually(is_answered, 90) else "her searches are refused"


run(case)
