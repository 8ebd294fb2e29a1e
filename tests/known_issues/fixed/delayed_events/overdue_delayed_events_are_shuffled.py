"""A user's delayed events take effect in the order of their times, so that a key ends with the last one's value.

Ann schedules five topics for each of six rooms, a second apart. The server is down while they fall due. After its start
each room must end with the fifth topic. With `--control` the server stays up.
"""

import asyncio

from bridge_kit import NEAR
from fed import CONTROL, history, in_room, main, network
from promises.client import eventually


async def case() -> list[str]:
    async with network(NEAR) as net:
        cluster, ann = net.servers[NEAR], await net.user(NEAR, "ann")
        rooms, [node] = [await ann.create_room() for _ in range(6)], cluster.nodes.values()
        for room in rooms:
            for n in range(1, 6):
                order = {"delay_ms": 2000 + n * 1000, "state_key": "", "content": {"topic": str(n)}}
                await ann.must("PUT", in_room(room, f"delayed_event/m.room.topic/{n}"), order)
        if not CONTROL:
            node.stop()
            await asyncio.sleep(8)
            node.start()
            await cluster.in_order()
            await cluster.listening()

        async def topics() -> list[str]:
            return ["".join(it["content"].get("topic", "") for it in await history(ann, room)) for room in rooms]

        async def are_sent() -> bool:
            return all(len(it) == 5 for it in await topics())

        await eventually(are_sent, 20)
        sent = await topics()
        assert all(sent), "nothing was sent"
        if wrong := [it for it in sent if not it.endswith("5")]:
            return f"{len(wrong)} of 6 rooms end with an earlier topic; they were sent in the orders {sent}"


main(case)
