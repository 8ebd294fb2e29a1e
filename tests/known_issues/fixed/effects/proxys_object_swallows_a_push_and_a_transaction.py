"""A gateway and a bridge have answered as the spec says. A proxy then answers once for each, with 200 and an object of its own.

That is not their answer, so the message comes again (push.md, bridges.md). With `--control` it answers 503.
"""

from aiohttp import web
from cases import CONTROL, run
from ops import in_room, say, set_pusher, sites
from warden_kit import Bridge, Gateway, soon


class Proxy:
    swallowed = 0

    async def take(self, call: web.Request) -> web.Response:
        if self.swallowed or b"during" not in await call.read():
            return await super().take(call)
        self.swallowed += 1
        return web.json_response({"status": "maintenance"}, status=503 if CONTROL else 200)


class ProxiedBridge(Proxy, Bridge):
    pass


class ProxiedGateway(Proxy, Gateway):
    pass


async def case() -> str | None:
    async with sites() as (site,), ProxiedGateway(site) as gateway, ProxiedBridge() as bridge:
        await site.launch("node-1")
        await bridge.add(site, rooms=".*")
        ann, bob = await site.user("ann"), await site.user("bob")
        room, mocks = await bob.create_room(preset="public_chat"), {"gateway": gateway, "bridge": bridge}
        await ann.must("POST", in_room(room, "join"), {})
        await set_pusher(ann)

        async def reaches_both(text: str) -> None:
            event = await say(bob, room, text)
            assert await soon(lambda: gateway.has(event) and bridge.has(event), 60)

        await reaches_both("before")
        during = await say(bob, room, "during")
        assert await soon(lambda: gateway.swallowed and bridge.swallowed, 60)
        await reaches_both("after")
        lacking = [name for name, it in mocks.items() if not it.has(during)]
        return f"the message never reached: {lacking}" if lacking else None


run(case)
