"""When one partition's history is lost, reads that need only the others go on.

The three of nine stores that hold one partition go back to copies of their disks, and the log restarts on its own. Ann needs nothing
of that partition, and reads her room. She sends a message, which gets no 200, and reads again. With `--control` she sends none.
"""

import asyncio
import shutil

from fed import CONTROL, in_room, main, say
from promises.client import Device, eventually, open_session
from promises.cluster import partition_of, running


async def case() -> str | None:
    async with running(log=1, store=9, sync=1) as cluster, open_session() as session:
        ann, groups = await Device.register(session, cluster.urls[0], "ann"), await cluster.groups()

        def stores_of(owner: str) -> frozenset[str]:
            return groups[str(partition_of(owner))].replicas

        rooms = [await ann.create_room()]
        names = (f"bob{n}" for n in range(1000))
        name = next(it for it in names if all(len(stores_of(f"@{it}:tern.test") & stores_of(own)) < 2 for own in (ann.user, rooms[0])))
        doomed = [cluster.nodes[it] for it in stores_of(f"@{name}:tern.test")]
        for node in doomed:
            node.stop()
        for node in doomed:
            shutil.copytree(node.data, node.data.with_suffix(".old"))
            node.start()
        await cluster.in_order()
        await Device.register(session, cluster.urls[0], name)
        await say(ann, rooms[0], "hello")
        await ann.sync()
        for node in [*doomed, log := cluster.nodes["log-1"]]:
            node.kill()
        for node in doomed:
            node.roll_back()
            node.start()
        log.start()
        page = in_room(rooms[0], "messages?dir=b&limit=100")

        async def reads() -> bool:
            return (await ann.call("GET", page, patience=12)).status == 200

        await asyncio.sleep(12)
        if not await eventually(reads, 30):
            raise RuntimeError(f"she cannot read to begin with: {await ann.call('GET', page)}")
        if not CONTROL:
            await ann.call("PUT", in_room(rooms[0], "send/m.room.message/1"), {"body": "x"}, 12)
        await asyncio.sleep(2)
        return None if await eventually(reads, 15) else f"her room now gets {await ann.call('GET', page)}"


main(case)
