"""A proxy in front of a bridge answers 200 with a JSON string. That is not the bridge's answer, so the transaction comes again."""

from aiohttp import web
from cases import run
from lone import lone
from ops import say
from warden_kit import Bridge, soon


class Proxied(Bridge):
    swallowed = 0

    async def take(self, call: web.Request) -> web.Response:
        if self.swallowed or b"hello" not in await call.read():
            return await super().take(call)
        self.swallowed += 1
        return web.json_response("ok")


async def case() -> str | None:
    async with lone() as site, Proxied() as bridge:
        await bridge.add(site, rooms=".*")
        ann = await site.user("ann")
        room = await ann.create_room()
        first = await say(ann, room, "hello")
        if not await soon(lambda: bridge.swallowed, 60):
            raise RuntimeError("the proxy got nothing")
        await bridge.must_get(await say(ann, room, "later"), 60)
        return None if bridge.has(first) else "the bridge lacks the first message"


run(case)
