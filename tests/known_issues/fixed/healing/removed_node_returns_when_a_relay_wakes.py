"""A node that was drained, stopped and removed is out of the cluster (operations.md).

A relay is paused while it stops and is removed. When that resumes, the status must not list it. `--control` pauses none.
"""

import asyncio

from cases import CONTROL, run
from promises.client import eventually
from promises.cluster import running


async def case() -> str | None:
    async with running(store=4, relay=2, sync=1) as cluster:
        await cluster.must("drain", "store-4")
        await cluster.in_order()
        await asyncio.sleep(1)
        if not CONTROL:
            cluster.nodes["relay-1"].pause()
        await asyncio.sleep(1)
        await cluster.stop("store-4")

        async def is_removed() -> bool:
            return (await cluster.admin("remove", "store-4"))[0] == 0

        async def is_listed() -> bool:
            return any(it["name"] == "store-4" for it in (await cluster.status())["nodes"])

        await asyncio.sleep(4)
        assert await eventually(is_removed, 30, 0.5)
        cluster.nodes["relay-1"].resume()
        return "the removed store is listed again" if await eventually(is_listed, 10, 0.5) else None


run(case)
