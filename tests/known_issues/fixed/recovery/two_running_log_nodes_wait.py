"""A majority of the log is running on its own disks, so requests must be answered with no operator.

Of three log nodes one is killed for good, and 3 s later a second crashes and is started again at once. With `--silent` the first is
paused for 25 s instead, the second is killed for good, and then the first goes on. A message must be acknowledged within 45 s.
With `--control` the first comes back, and the cluster is in order, before the second fails.
"""

# Also: --silent

import asyncio
import sys
import time

from cases import CONTROL, verdict
from forkcheck.common import escape
from outage import say
from promises.client import Device, open_session
from promises.cluster import running

SILENT = "--silent" in sys.argv


async def main() -> tuple[bool, str]:
    async with open_session() as session, running() as cluster:
        ann = await Device.register(session, cluster.urls[0], "ann")
        await say(ann, room := await ann.create_room())
        _, second, first = cluster.with_role("log")
        first.pause() if SILENT else first.kill()
        await asyncio.sleep(25 if SILENT else 3)
        await ann.at_once("PUT", f"/rooms/{room}/send/m.room.message/after", {"body": "hello"})
        if CONTROL:
            first.resume() if SILENT else first.start()
            await cluster.in_order()
            await asyncio.sleep(5)
        second.kill()
        first.resume() if SILENT else second.start()
        began = time.monotonic()
        while (
            reply := await ann.call("PUT", f"/rooms/{escape(room)}/send/m.room.message/last", {})
        ).status != 200 and time.monotonic() - began < 45:
            await asyncio.sleep(0.2)
        if len([it for it in cluster.with_role("log") if it.process and it.exit_code() is None]) < 2:
            raise RuntimeError("fewer than two log nodes run")
        return reply.status != 200, f"after {time.monotonic() - began:.1f} s: {reply}"


verdict(main)
