"""A partition without a majority holds up only those who need it.

800 users of a dead partition's room make first syncs. Ann, who is not in it, must get hers at once. `--control` kills no store.
"""

import asyncio
import json

from cases import CONTROL, run
from crowd import several
from forkcheck.common import escape
from ops import in_room
from outage import staged
from waiting import held_up, imported, timed


def first_sync(limit: int) -> str:
    return "/sync?filter=" + escape(json.dumps({"room": {"timeline": {"limit": limit}, "state": {"lazy_load_members": True}}}))


async def case() -> str | None:
    async with staged(log=1, sync=1) as stage:
        ann, host, *others = await imported(stage.session, stage.cluster, [stage.name() for _ in range(802)])
        await stage.room(ann)
        lobby = await stage.room(host, doomed=True)
        await several(others, lambda it: it.insist("POST", in_room(lobby, "join"), {}))
        await several([ann, *others], lambda it: it.insist("GET", first_sync(1)))
        await stage.strike(0 if CONTROL else 3)
        tasks = [asyncio.create_task(timed(it.call("GET", first_sync(20)), n / 200)) for n, it in enumerate(others)]
        got = await asyncio.gather(*(timed(ann.call("GET", first_sync(20)), n) for n in range(12)))
        for task in tasks:
            task.cancel()
        return held_up("Ann's first syncs", got)


run(case)
