"""A message that is redacted while it is still owed goes out without its content (docs/federation.md).

24 servers are in a room. Ann sends a message, and they all fail their transactions at one moment. One of two workers is then paused,
too briefly to lose its shift. Meanwhile Ann redacts the message at the other worker. 0.25 s after that was acknowledged the servers are
back, and the worker resumes. No transaction that is dated after that may have the text, in six rounds. The control pauses nobody.

A request that is under way cannot be recalled. So only that worker's transactions count, and only if its pause began within the 0.1 s
for which a sender rests after a failure. With --both the other worker's count too, which needs a machine that does not starve it.
"""

# Timed: --both

import asyncio
import os
import signal
import sys
import time
from contextlib import AsyncExitStack, suppress
from pathlib import Path

from aiohttp import web
from forkcheck.common import escape
from ops import CONTROL, in_room, patiently, run, say, sites
from promises.client import eventually
from promises.peer import Peer, listening
from rigs.launch import next_address

PAUSE, REST = 0.25, 0.1


class Server(Peer):
    is_down, text, waiting, fail, dates, pid = False, "nothing", set(), asyncio.Event(), [], 0

    async def receive(self, request: web.Request) -> web.Response:
        if self.text not in await request.text():
            return web.json_response({"pdus": {}})
        if self.is_down:
            self.waiting.add(self.name)
            await self.fail.wait()
            return web.json_response({"errcode": "M_UNKNOWN"}, status=503)
        if "--both" in sys.argv or has_port(self.pid, request.get_extra_info("peername")[1]):
            self.dates.append((await request.json())["origin_server_ts"] / 1000)
        return web.json_response({"pdus": {}})


def has_port(pid: int, port: int) -> bool:
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
    sockets = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}")}
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if os.readlink(descriptor) in sockets:
                return True
    return False


def stop(pid: int) -> None:
    os.kill(pid, signal.SIGSTOP)
    os.waitpid(pid, os.WUNTRACED)


async def main() -> list[str]:
    async def all_wait() -> bool:
        return len(Server.waiting) == len(servers)

    async with sites() as (site,), AsyncExitStack() as stack:
        site.add("node-1", "sync-1")
        servers = [Server(site.session, next_address(), site.urls[1], site.name, 11) for _ in range(24)]
        site.peers |= {it.name: f"http://{it.name}" for it in servers}
        await site.launch()
        ann, worker, counts = await site.user("ann"), site.nodes["sync-1"].process, []
        room, Server.pid = await ann.create_room(), worker.pid
        for it in servers:
            await stack.enter_async_context(listening(it))
            await it.join(room, f"@bob:{it.name}")
        for n in range(100):
            Server.is_down, Server.text = True, f"my password is hunter{n}"
            Server.waiting, Server.fail, Server.dates = set(), asyncio.Event(), []
            event = await say(ann, room, Server.text)
            assert await eventually(all_wait, 60)
            failed = time.monotonic()
            Server.fail.set()
            await asyncio.sleep(REST / 2)
            if not CONTROL:
                stop(worker.pid)
            is_in_time = time.monotonic() - failed < REST
            await patiently(ann, "PUT", in_room(room, f"redact/{escape(event)}/{n}"), {})
            await asyncio.sleep(PAUSE)
            Server.is_down, resumed = False, time.time()
            worker.send_signal(signal.SIGCONT)
            await asyncio.sleep(1)
            counts += [sum(it > resumed - 0.002 for it in Server.dates)] * is_in_time
            if any(counts) or len(counts) == 6:
                break
        else:
            raise RuntimeError("too few pauses began in time")
        return [f"servers that got the text {PAUSE} s after it was redacted, by round: {counts}"] * any(counts)


run(main)
