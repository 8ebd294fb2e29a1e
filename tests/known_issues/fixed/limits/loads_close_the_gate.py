"""A partition without a majority holds up only those who need it.

Three of six stores are killed, and a worker is restarted with SIGTERM. 400 users whose accounts they held each keep retrying one
message there, one request at a time. A bystander, whose account and room are on healthy partitions, sends a message and reads a page
of history through that worker every second. Each must get 200 within 2 s.

With `--first-sync` the 400 have healthy accounts and one room on a stopped partition, and retry a first sync. No worker is restarted.
With `--control` they use the other worker.
"""

# Also: --first-sync

import asyncio
import random
import sys
import time

from cases import CONTROL, verdict
from crowd import Wire, enrol, several
from forkcheck.common import escape
from outage import staged

USERS, FIRST_SYNC = 400, "--first-sync" in sys.argv


async def main() -> tuple[bool, str]:
    async with staged() as stage:
        urls, bystander = stage.cluster.urls, await stage.user()
        own, room = escape(await stage.room(bystander)), escape(await stage.room(await stage.user(), doomed=True))
        names = [stage.name(doomed=not FIRST_SYNC)[1:].split(":")[0] for _ in range(USERS)]
        users = await several(names, lambda name: enrol(urls[1], name))
        await several(users, lambda it: it.must("POST", f"/join/{room}", {}))
        await stage.strike(3)
        if not FIRST_SYNC:
            await stage.restart_workers()

        async def retry(user: Wire) -> None:
            user.move(urls[CONTROL])
            await asyncio.sleep(random.uniform(0, 10))
            asked = ("GET", "/sync") if FIRST_SYNC else ("PUT", f"/rooms/{room}/send/m.room.message/1", {})
            while (reply := await user.call(*asked))[0] != 200:
                await asyncio.sleep(reply[1].get("retry_after_ms", 1000) / 1000)

        async def probe(second: int, method: str, path: str) -> tuple[str, int, float]:
            await asyncio.sleep(second)
            began = time.monotonic()
            reply = await bystander.call(method, f"/rooms/{own}/{path}", {} if method == "PUT" else None)
            return method, reply.status, round(time.monotonic() - began, 1)

        tasks = [asyncio.create_task(retry(it)) for it in users]
        probes = [probe(n, *it) for n in range(50) for it in (("PUT", f"send/m.room.message/{n}"), ("GET", "messages?dir=b"))]
        outcomes = await asyncio.gather(*probes)
        for task in tasks:
            task.cancel()
        bad = [it for it in outcomes if it[1] != 200 or it[2] > 2]
        return bool(bad), f"{len(bad)} of the bystander's {len(outcomes)} requests failed or took over 2 s: {bad[:12]}"


verdict(main)
