"""Nothing that one user does within the limits delays others beyond 2 s.

Mal keeps 64 syncs with old tokens under way, in 256 rooms of long messages. Others' returning devices must not wait for those.
With `--control` Mal does not sync.
"""

import asyncio
import json
import random

from cases import CONTROL, healthy, run
from crowd import several
from forkcheck.common import escape
from ops import say, sites
from promises.client import Device, sync_path
from waiting import held_up, imported, numbered, timed


async def case() -> str | None:
    async with sites() as (cluster,):
        cluster.partitions, session = 1, cluster.session
        await cluster.launch("log-1", "store-1", "sync-1")
        mal, *others = await imported(session, cluster, numbered(7))
        theirs, his = [await it.create_room() for it in others], await several([mal] * 256, Device.create_room, 8)
        tokens = [(await others[0].sync())["next_batch"]]
        for n in range(64):
            await mal.must("PUT", f"/user/{escape(mal.user)}/account_data/a.b", {"n": n})
            tokens.append((await others[0].sync())["next_batch"])
        await several(zip(others, theirs, strict=True), lambda it: say(*it, "hello"))
        await several(his * 4, lambda room: say(mal, room, "x" * 50_000), 8)
        cluster.change_plan(lambda plan: plan.replace("rate_limits = false", "rate_limits = true"))
        await cluster.stop("sync-1")
        cluster.start("sync-1")
        assert await healthy(session, mal.url, 60)

        async def catch_up(token: str) -> None:
            for limit in random.sample(range(10, 210), 200):
                only = escape(json.dumps({"room": {"timeline": {"limit": limit, "types": ["a.b"]}}}))
                await mal.call("GET", f"/sync?since={token}&filter={only}")

        tasks = [asyncio.create_task(catch_up(it)) for it in tokens[1:] if not CONTROL]
        got = await asyncio.gather(*(timed(it.call("GET", sync_path(tokens[0]), patience=5), 1 + n) for n, it in enumerate(others)))
        for task in tasks:
            task.cancel()
        return held_up("the others' syncs", got, 2)


run(case)
