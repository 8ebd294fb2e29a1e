"""A lost store's replicas are rebuilt after `replace_after_s` (cluster.md).

One of four stores has a disk that hangs for ten times that long. Each partition must come to have three ready replicas on the others.
With `--control` that store is killed.
"""

import asyncio

from cases import CONTROL, run
from promises.client import Device, eventually, open_session
from promises.cluster import running
from slow_disks import slow_disks


async def case() -> str | None:
    with slow_disks() as slow:
        async with running(log=1, store=4, sync=1, settings="replace_after_s = 4\n") as cluster, open_session() as session:
            ann = await Device.register(session, cluster.urls[0], "ann")
            hung, *well = cluster.with_role("store")
            cluster.kill(hung.name) if CONTROL else slow(hung, sync_ms=10**7)
            await asyncio.gather(*(ann.call("POST", "/createRoom", {}, 5) for _ in range(20)))

            async def is_rebuilt() -> bool:
                groups = (it["replicas"] for it in (await cluster.status())["groups"] if it["name"] != "log")
                return all(sum(it.get(node.name, {}).get("phase") == "ready" for node in well) >= 3 for it in groups)

            return None if await eventually(is_rebuilt, 40, 2) else "partitions keep their third replica on the hung disk"


run(case)
