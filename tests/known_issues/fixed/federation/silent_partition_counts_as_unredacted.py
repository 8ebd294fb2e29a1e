"""An event leaves only if its partition says that it is not redacted (docs/federation-design.md, "Sending").

Another server is down, and a message waits for it. All stores of that room are killed, so that a redaction could have gone unheard.
The server returns. It must get a later message of a healthy room, and the first only once the stores are back.
With `--control` both rooms are healthy, and the server must get both at once.
"""

from aiohttp import web
from cases import CONTROL, run
from outage import Neighbour, say, soon, staged
from promises.peer import listening
from rigs.launch import next_address


class Server(Neighbour):
    is_down, refused = False, 0

    async def receive(self, request: web.Request) -> web.Response:
        if self.is_down:
            self.refused += bool((await request.json())["pdus"])
            return web.json_response({"errcode": "M_UNKNOWN"}, status=503)
        return await super().receive(request)


async def case() -> str | None:
    name = next_address()
    async with staged(name, log=1, sync=1, peers={name: f"http://{name}"}) as stage:
        ann, server = await stage.user(), Server(stage.session, name, stage.cluster.urls[0], stage.cluster.name, 11)
        async with listening(server):
            doomed, healthy = await stage.room(ann, doomed=not CONTROL), await stage.room(ann)
            for room in doomed, healthy:
                await server.join(room, f"@bob:{name}")
            before = {await say(ann, doomed), await say(ann, healthy)}
            assert await soon(lambda: before <= server.got, 60) is not None
            server.is_down = True
            first = await say(ann, doomed)
            # Something has happened in that room since.
            await ann.must("POST", f"/rooms/{doomed}/receipt/m.read/{first}", {})
            assert await soon(lambda: server.refused, 60) is not None
            await stage.strike(3)
            server.is_down = False
            later = await say(ann, healthy)
            if await soon(lambda: later in server.got, 90) is None:
                return "a healthy room's message does not come"
            if first in server.got and not CONTROL:
                return "a message left, although nobody could say whether it was redacted"
            await stage.heal()
            return "the first message never came" if await soon(lambda: first in server.got, 90) is None else None


run(case)
