"""A message that is redacted while it is owed goes without its content, and a denied server is sent nothing.

24 servers are in a room, and answer 503. Ann sends a message. One of two workers is paused for some seconds. Meanwhile Ann
redacts the message at the other worker, or with `--deny` the operator denies the servers. Two seconds after that was acknowledged
the servers are back, and the worker resumes. None may get the text, in six rounds. The control pauses nobody.

No program can stop a request whose process is paused between its last check and the write. So each pause begins within the 0.1 s for
which a sender rests after a failure. `slow_handshake_sends_redacted_text.py` holds requests up after their first check.
"""
# Also: --deny

import asyncio
import os
import signal
import sys
import time
from contextlib import AsyncExitStack

from aiohttp import web
from forkcheck.common import escape
from ops import CONTROL, in_room, patiently, run, say, sites
from promises.client import eventually
from promises.peer import Peer, listening
from rigs.launch import next_address

DENY = "--deny" in sys.argv
REST = 0.1


class Server(Peer):
    is_down, has_text, text = False, False, "nothing"
    # While `fail` is not set, requests wait for their 503.
    waiting, fail = set[str](), asyncio.Event()

    async def receive(self, request: web.Request) -> web.Response:
        if self.is_down:
            self.waiting.add(self.name)
            await self.fail.wait()
            return web.json_response({"errcode": "M_UNKNOWN"}, status=503)
        self.has_text |= self.text in await request.text()
        return web.json_response({"pdus": {}})


def stop(pid: int) -> None:
    os.kill(pid, signal.SIGSTOP)
    os.waitpid(pid, os.WUNTRACED)


async def pause_at_rest(pid: int, servers: int) -> None:
    """Fails every server's request at one moment, and pauses the process before it may try again."""

    async def all_wait() -> bool:
        return len(Server.waiting) == servers

    for _ in range(100):
        Server.waiting, Server.fail = set(), asyncio.Event()
        assert await eventually(all_wait, 60)
        failed = time.monotonic()
        Server.fail.set()
        await asyncio.sleep(REST / 3)
        stop(pid)
        if time.monotonic() - failed < REST:
            return
        os.kill(pid, signal.SIGCONT)
    raise RuntimeError("no pause began in time")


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
        Server.fail.set()
        for n in range(6):
            await asyncio.sleep(4)
            Server.is_down, Server.text = True, f"my password is hunter{n}"
            event = await say(ann, room, Server.text)
            await asyncio.sleep(1.5)
            if not CONTROL:
                await pause_at_rest(worker.pid, len(servers))
            await asyncio.sleep(1)
            if DENY:
                await site.must("servers", "deny", "127.0.0.1")
            else:
                await patiently(ann, "PUT", in_room(room, f"redact/{escape(event)}/{n}"), {})
            # In steps, so that all that came meanwhile has been answered even if this script was held up.
            for _ in range(20):
                await asyncio.sleep(0.1)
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
