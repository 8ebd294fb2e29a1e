"""A message that is redacted while it is still owed goes out without its content (docs/federation.md).

24 servers are in a room, and answer 503. Ann sends a message. Between two tries, one of two workers is paused, too briefly to lose
its shift. Meanwhile Ann redacts the message at the other worker. 0.25 s after that was acknowledged the servers are back, and the
worker resumes. No transaction that is dated after that may have the text, in six rounds. The control pauses nobody.
"""

import asyncio
import signal
import time
from contextlib import AsyncExitStack

from aiohttp import web
from forkcheck.common import escape
from ops import CONTROL, in_room, patiently, run, say, sites
from promises.cluster import next_address
from promises.peer import Peer, listening

PAUSE = 0.25


class Server(Peer):
    is_down, text, last_try, dates = False, "nothing", 0.0, []

    async def receive(self, request: web.Request) -> web.Response:
        if self.is_down:
            Server.last_try = time.time()
            return web.json_response({"errcode": "M_UNKNOWN"}, status=503)
        if self.text in await request.text():
            self.dates.append((await request.json())["origin_server_ts"] / 1000)
        return web.json_response({"pdus": {}})


async def main() -> list[str]:
    async with sites() as (site,), AsyncExitStack() as stack:
        site.add("node-1", "sync-1")
        servers = [Server(site.session, next_address(), site.urls[1], site.name, 11) for _ in range(24)]
        site.peers |= {it.name: f"http://{it.name}" for it in servers}
        await site.launch()
        ann, worker, counts = await site.user("ann"), site.nodes["sync-1"].process, []
        room = await ann.create_room()
        for it in servers:
            await stack.enter_async_context(listening(it))
            await it.join(room, f"@bob:{it.name}")
        for n in range(6):
            await asyncio.sleep(3)
            Server.is_down, Server.text, Server.dates = True, f"my password is hunter{n}", []
            event = await say(ann, room, Server.text)
            await asyncio.sleep(0.5)
            while time.time() - Server.last_try < 0.04:
                await asyncio.sleep(0.005)
            if not CONTROL:
                worker.send_signal(signal.SIGSTOP)
            await patiently(ann, "PUT", in_room(room, f"redact/{escape(event)}/{n}"), {})
            await asyncio.sleep(PAUSE)
            Server.is_down, resumed = False, time.time()
            worker.send_signal(signal.SIGCONT)
            await asyncio.sleep(2)
            counts.append(sum(it > resumed - 0.002 for it in Server.dates))
            if any(counts):
                break
        return [f"servers that got the text {PAUSE} s after it was redacted, by round: {counts}"] * any(counts)


run(main)
