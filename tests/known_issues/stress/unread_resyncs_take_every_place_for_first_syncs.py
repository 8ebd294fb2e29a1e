"""Nothing that one user does within the limits delays others beyond 2 s.

Mal asks for 800 full resyncs of 6 MB, and reads none. Ann's first syncs must not wait. With `--control` Mal's are first syncs too.
"""

import asyncio
import socket
from contextlib import ExitStack

from cases import CONTROL, run
from lone import lone
from ops import say
from promises.client import API, sync_path
from waiting import held_up, timed


async def case() -> str | None:
    async with lone(rate_limits=True) as site:
        ann, mal = await site.user("ann"), await site.user("mal")
        await ann.create_room()
        for room in [await mal.create_room() for _ in range(2)]:
            for _ in range(50):
                await say(mal, room, "x" * 60_000)
        await mal.sync()
        await ann.sync()
        head = f"GET {API}{sync_path(None if CONTROL else 's1_1_1_1_1_1_1_1_1')} HTTP/1.1\r\nHost: a\r\n"
        with ExitStack() as opened:
            for _ in range(800):
                link = opened.enter_context(socket.socket())
                link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
                link.connect(("127.0.0.1", int(mal.url.rsplit(":", 1)[1])))
                link.sendall(f"{head}Authorization: Bearer {mal.token}\r\n\r\n".encode())
            got = await asyncio.gather(*(timed(ann.call("GET", sync_path(None), patience=5), n) for n in range(1, 9)))
        return held_up("Ann's first syncs", got)


run(case)
