"""A message that is redacted while it is owed goes without its content, and a denied server is sent nothing.

24 servers are in a room, and answer 503. Ann sends a message. One of two workers is paused for some seconds. Meanwhile Ann
redacts the message at the other worker, or with `--deny` the operator denies the servers. Two seconds after that was acknowledged
the servers are back, and the worker resumes. None may get the text, in six rounds. The control pauses nobody.
"""
# Also: --deny

import asyncio
import signal
import sys
from contextlib import AsyncExitStack

from aiohttp import web
from forkcheck.common import escape
from ops import CONTROL, in_room, patiently, run, say, sites
from promises.peer import Peer, listening
from rigs.launch import next_address

DENY = "--deny" in sys.argv


class Server(Peer):
    is_down, has_text, text = False, False, "nothing"

    async def receive(self, request: web.Request) -> web.Response:
        if self.is_down:
            return web.json_response({"errcode": "M_UNKNOWN"}, status=503)
        self.has_text |= self.text in await request.text()
        return web.json_response({"pdus": {}})


async def main() -> list[str]:
    async with sites() as (site,), AsyncExitStack() as stack:
        site.add("node-1", "sync-1")
        servers = [Server(site.session, next_address(), site.urls[1], site.name, 11) for _ in range(24)]
        site.peers |= {it.name: f"http://{it.name}" for it in servers}
        await site.launch()
        ann, worker = await site.user("ann"), site.nodes["sync-1"].process
        room = await ann.create_room()
        for it in servers:
            await stack.enter_async_context(listening(it))
            await it.join(room, f"@bob:{it.name}")
        for n in range(6):
            await asyncio.sleep(4)
            Server.is_down, Server.text = True, f"my password is hunter{n}"
            event = await say(ann, room, Server.text)
            await asyncio.sleep(2)
            if not CONTROL:
                worker.send_signal(signal.SIGSTOP)
            await asyncio.sleep(1)
            if DENY:
                await site.must("servers", "deny", "127.0.0.1")
            else:
                await patiently(ann, "PUT", in_room(room, f"redact/{escape(event)}/{n}"), {})
            await asyncio.sleep(2)
            Server.is_down = False
            worker.send_signal(signal.SIGCONT)
            await asyncio.sleep(3)
            if got := sum(it.has_text for it in servers):
                return [f"in round {n + 1}, {got} of 24 servers got the text 2 s after {'they were denied' if DENY else 'it was redacted'}"]
            if DENY:
                Server.text = "nothing"
                await site.must("servers", "undeny", "127.0.0.1")
        return []


run(main)
