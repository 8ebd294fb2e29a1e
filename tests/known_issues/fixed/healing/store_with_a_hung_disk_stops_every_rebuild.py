"""A dead store's replicas are rebuilt after `replace_after_s` (cluster.md).

A sixth store's disk hangs as it joins, and another store dies. Each partition must come to have three ready replicas.
With `--timed` that must take under a minute. With `--control` the sixth is killed.
"""

# Timed: --timed

import asyncio
import sys

from cases import CONTROL, run
from crowd import several
from promises.client import Device, eventually, open_session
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
            # On a slow machine, some copies reach the sixth before its disk hangs. Those stay, which is a known issue.
            groups = [it for it in (await cluster.status())["groups"] if it["name"] != "log"]
            copied = {it["name"] for it in groups if it["replicas"].get("store-6", {}).get("phase") == "ready"}
            cluster.kill(dead, *["store-6"] * CONTROL)

            async def is_rebuilt() -> bool:
                groups = {it["name"]: it["replicas"] for it in (await cluster.status())["groups"] if it["name"] != "log"}
                ready = {group: sum(it.get(name, {}).get("phase") == "ready" for name in well) for group, it in groups.items()}
                return all(count + (group in copied and not TIMED) >= 3 for group, count in ready.items())

            return None if await eventually(is_rebuilt, 60 if TIMED else 300, 2) else "partitions still lack their third replica"


run(case)
