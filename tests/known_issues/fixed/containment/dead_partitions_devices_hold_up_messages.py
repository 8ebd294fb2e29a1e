"""A partition without a majority holds up only those who need it, also on a sync node that has just started.

300 devices of a dead partition's accounts keep asking that node, while others come online. Ann's messages and typing notices
must not be refused. `--control` leaves those 300 away.
"""

import asyncio

from cases import CONTROL, run
from ops import in_room, say
from outage import staged
from promises.client import Device, sync_path
from waiting import imported, timed


async def case() -> str | None:
    async with staged(log=1, sync=1) as stage:
        ann = await stage.user()
        room = await stage.room(ann)
        stuck, usual = [await imported(stage.session, stage.cluster, [stage.name(doomed=it) for _ in range(300)]) for it in (True, False)]
        since = {it.user: (await it.insist("GET", "/sync"))["next_batch"] for it in stuck + usual}
        await stage.strike(3)
        await stage.restart_workers()
        await say(ann, room, "first")

        async def keep_asking(device: Device) -> None:
            for _ in range(20):
                await device.call("GET", sync_path(since[device.user], 30_000))
                await asyncio.sleep(1)

        others = [keep_asking(it) for it in stuck if not CONTROL]
        others += [timed(it.call("GET", sync_path(since[it.user])), n / 15) for n, it in enumerate(usual)]
        tasks = list(map(asyncio.create_task, others))
        statuses = []
        for n in range(10):
            await asyncio.sleep(1)
            typed = await ann.call("PUT", in_room(room, f"typing/{ann.user}"), {"typing": True, "timeout": 900})
            sent = await ann.call("PUT", in_room(room, f"send/m.room.message/{n}"), {})
            statuses += typed.status, sent.status
        for task in tasks:
            task.cancel()
        return f"Ann's typing notices and messages got {statuses}" if set(statuses) != {200} else None


run(case)
