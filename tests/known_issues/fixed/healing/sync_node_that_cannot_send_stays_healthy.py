"""A sync node that cannot serve fails its health check, so that the load balancer sends its devices elsewhere (sync-nodes.md).

Nothing that one sends reaches another node, while it still hears them. With `--control` it is cut off both ways.
"""

from cases import CONTROL, first_user, healthy, run
from ops import say
from promises.client import eventually, open_session, request
from rig import proxied


async def case() -> str | None:
    async with proxied(sync=3) as (cluster, links), open_session() as session:
        node, bob = cluster.nodes["sync-2"], await first_user(session, cluster, "bob")
        room = await bob.create_room()
        (links.cut if CONTROL else links.set)([node], list(cluster.nodes.values()))

        async def fails_though_the_feed_goes_on() -> bool:
            await say(bob, room, "hello")
            return (await request(session, "GET", node.url + "/health", patience=10)).status == 503

        if not await eventually(fails_though_the_feed_goes_on, 20):
            return "it stays healthy"
        links.heal()
        return None if await healthy(session, node.url, 40) else "it stays unhealthy once it can send again"


run(case)
