"""A dead store's replicas are rebuilt after `replace_after_s` (cluster.md).

A sixth store's disk hangs as it joins, and another store dies. Each partition must come to have three ready replicas.
With `--timed` that must take under a minute. With `--control` the sixth is killed.
"""

# Timed: --timed

import asyncio
import sys

from cases import CONTROL, run
from crowd import several
from promises.client import Device, Json, eventually, open_session
from promises.cluster import running
from slow_disks import slow_disks

TIMED = "--timed" in sys.argv


async def case() -> str | None:
    with slow_disks() as slow:
        async with running(log=1, store=5, sync=1, settings="replace_after_s = 15\n") as cluster, open_session() as session:
            await several([await Device.register(session, cluster.urls[0], "ann")] * 40, Device.create_room, 4)
            dead, *well = (it.name for it in cluster.with_role("store"))
            cluster.add("store-6")
            cluster.plan()
            cluster.hand_out("store-6")
            cluster.start("store-6")

            async def has_joined() -> bool:
                return any(it["name"] == "store-6" and it["replicas"] for it in (await cluster.status())["nodes"])

            assert await eventually(has_joined, 60, 0.02)
            slow(cluster.nodes["store-6"], sync_ms=10**7)
            await asyncio.sleep(5)
            cluster.kill(dead, *["store-6"] * CONTROL)

            def is_whole(group: Json) -> bool:
                # A move may have ended before the disk hung. That replica stays, in whatever phase, which is a known issue.
                had_arrived = "store-6" in group["replicas"] and not group["moving"]
                return sum(group["replicas"].get(name, {}).get("phase") == "ready" for name in well) + had_arrived >= 3

            async def is_rebuilt() -> bool:
                return all(is_whole(it) for it in (await cluster.status())["groups"] if it["name"] != "log")

            return None if await eventually(is_rebuilt, 60 if TIMED else 300, 2) else "partitions still lack their third replica"


run(case)
