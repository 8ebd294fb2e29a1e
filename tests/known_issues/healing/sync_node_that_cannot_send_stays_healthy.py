"""A sync node that cannot serve fails its health check, so that the load balancer sends its devices elsewhere (sync-nodes.md).

Nothing that one sends reaches another node, while it still hears them. With `--control` it is cut off both ways.
"""

import asyncio

from cases import CONTROL, run
from ops import say
from promises.client import Device, open_session, request
from rig import proxied


async def case() -> str | None:
    async with proxied(sync=3) as (cluster, links), open_session() as session:
        node, bob = cluster.nodes["sync-2"], await Device.register(session, cluster.urls[2], "bob")
        room = await bob.create_room()
        await asyncio.sleep(5)
        (links.cut if CONTROL else links.set)([node], list(cluster.nodes.values()))
        for _ in range(14):
            await asyncio.sleep(0.5)
            await say(bob, room, "hello")
            if (await request(session, "GET", node.url + "/health", patience=2)).status != 200:
                return None
        return "after 7 s it is still healthy"


run(case)
