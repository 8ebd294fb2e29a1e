"""When a gateway's calls hang, other pushers do not wait (push.md).

The calls for 1,000 users' pushers hang. Ann's, to the same gateway, must come before it has been called for them all, and with `--timed`
within 2 s. With `--control` those calls fail at once.
"""

# Timed: --timed

import asyncio
import sys

from aiohttp import web
from bridge_kit import Gateway, listening, soon
from cases import CONTROL, run
from crowd import several
from lone import lone
from ops import in_room, say
from waiting import imported, numbered


class Hanging(Gateway):
    def __init__(self) -> None:
        super().__init__()
        self.served, self.hung = "", set[str]()

    async def take(self, call: web.Request) -> web.Response:
        if (key := (await call.json())["notification"]["devices"][0]["pushkey"]) == self.served:
            return await super().take(call)
        self.hung.add(key)
        await asyncio.sleep(0 if CONTROL else 20)
        return web.json_response({}, status=503)


async def case() -> str | None:
    async with listening(Hanging()) as gateway, lone(peers=gateway.peers) as site:
        ann, bob, *crowd = await imported(site.session, site, numbered(1002))
        lobby, room, gateway.served = await bob.create_room(), await bob.create_room(), ann.user
        await several(crowd, lambda it: it.insist("POST", in_room(lobby, "join"), {}))
        await ann.must("POST", in_room(room, "join"), {})
        await several([*crowd, ann], gateway.serve, 4)

        async def is_pushed(seconds: float) -> bool:
            event = await say(bob, room, "hello")
            return await soon(lambda: gateway.has(event), seconds)

        assert await is_pushed(60)
        await say(bob, lobby, "hello, all")
        assert await soon(lambda: len(gateway.hung) >= 100, 60)
        await asyncio.sleep(2)
        if not await is_pushed(2 if "--timed" in sys.argv else 90) or (len(gateway.hung) > 900 and not CONTROL):
            return f"Ann's push waits behind the calls of {len(gateway.hung)} others"
        # Later ones meet the calls that have failed and are repeated.
        for _ in range(4):
            await asyncio.sleep(2)
            if not await is_pushed(2 if "--timed" in sys.argv else 90):
                return "a later push of Ann's waits"
    return None


run(case)
