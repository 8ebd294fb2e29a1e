"""Whatever is admitted keeps every promise, so delayed events are sent when they fall due.

500 users each schedule 100 for one moment. A minute later, nine in ten must be out. With `--control` each schedules ten.
"""

import asyncio
import os
import random
import time

from cases import CONTROL, run
from crowd import Wire, several
from lone import lone
from ops import in_room
from promises.client import Device
from waiting import imported, numbered


async def case() -> str | None:
    os.sched_setaffinity(0, random.sample(sorted(cores := os.sched_getaffinity(0)), min(4, len(cores))))
    async with lone() as site:
        users, each = await imported(site.session, site, numbered(500)), 10 if CONTROL else 100
        rooms = await several(users, Device.create_room, 8)
        due = time.time() + each

        async def schedule(nth: int) -> None:
            wire = Wire(site.urls[0], users[nth].token)
            for n in range(each):
                delay = max(1, int(1000 * (due - time.time())))
                await wire.must("PUT", in_room(rooms[nth], f"send/m.room.message/{n}?org.matrix.msc4140.delay={delay}"), {})
            wire.close()

        async def count_sent(nth: int) -> int:
            page = await users[nth].insist("GET", in_room(rooms[nth], "messages?dir=b&limit=200"))
            return sum(it["type"] == "m.room.message" for it in page["chunk"])

        await several(range(len(users)), schedule, 16)
        await asyncio.sleep(due + 60 - time.time())
        sent = sum(await several(range(0, len(users), 25), count_sent))
        return f"of {20 * each} that were looked for, {sent} are out" if sent < 18 * each else None


run(case)
