"""A push gateway or a bridge that answers 204 has taken what it was sent (docs/push.md, docs/bridges.md).

The fault is that it gets the first message again and again, and never the second. With --control both answer 200 with JSON.
"""

from aiohttp import web
from bridge_kit import Bridge, Gateway, listening, soon
from fed import CONTROL, join, main, say
from promises.client import Device, open_session
from promises.cluster import running


def tersely(answer: web.Response) -> web.Response:
    return answer if CONTROL else web.Response(status=204)


class TerseGateway(Gateway):
    async def take(self, call: web.Request) -> web.Response:
        return tersely(await super().take(call))


class TerseBridge(Bridge):
    async def take(self, call: web.Request) -> web.Response:
        return tersely(await super().take(call))


async def case() -> str | None:
    async with listening(TerseGateway()) as gateway, listening(TerseBridge()) as bridge, open_session() as session:
        async with running(single=True, log=0, store=0, sync=0, peers=gateway.peers) as cluster:
            ann, bob = [await Device.register(session, cluster.urls[0], it) for it in ("ann", "bob")]
            room = await ann.create_room()
            for user in bob, await bridge.add(cluster, session):
                await join(user, room, cluster.name)
            await gateway.serve(bob)
            for text in "first", "second":
                event = await say(ann, room, text)
                if not await soon(lambda it=event: gateway.has(it) and bridge.has(it), 30):
                    return f"the {text} message reached the gateway: {gateway.has(event)}, and the bridge: {bridge.has(event)}"
            return None


main(case)
