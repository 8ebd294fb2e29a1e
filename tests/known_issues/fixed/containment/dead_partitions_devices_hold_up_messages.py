"""A partition without a majority holds up only those who need it, also on a sync node that has just started.

300 devices of a dead partition's accounts keep asking that node, while others come online. Ann's messages and typing notices
must not be refused, nor with `--timed` take over 3 s. `--control` leaves those 300 away.
"""

# Timed: --timed

import asyncio
import math
import sys

from cases import CONTROL, run
from ops import in_room, say
from outage import staged
from promises.client import Device, sync_path
from waiting import held_up, imported, timed

TIMED = "--timed" in sys.argv


async def case() -> str | None:
    async with staged(log=1, sync=1) as stage:
        ann = await stage.user()
        room = await stage.room(ann)
        kinds = (True, 300), (False, 450 if TIMED else 300)
        stuck, usual = [await imported(stage.session, stage.cluster, [stage.name(doomed=it) for _ in range(many)]) for it, many in kinds]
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
        outcomes = []
        for n in range(29 if TIMED else 10):
            await asyncio.sleep(1)
            outcomes.append(await timed(ann.call("PUT", in_room(room, f"typing/{ann.user}"), {"typing": True, "timeout": 900})))
            outcomes.append(await timed(ann.call("PUT", in_room(room, f"send/m.room.message/{n}"), {})))
        for task in tasks:
            task.cancel()
        return held_up("Ann's typing notices and messages", outcomes, 3 if TIMED else math.inf)


run(case)
