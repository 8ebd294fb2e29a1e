"""A silent node's replicas are rebuilt at once if it is drained, and a drain moves replicas if others can take them.

Of six stores, store-6 dies just as store-1 is drained, so some replicas are already bound for it. Once the status shows it as down, the
operator drains it too. Four healthy stores remain. Within 40 s neither of the two may be listed for any partition.
With `--control` store-1 is drained only after store-6 shows as down.
"""

import asyncio

from cases import CONTROL, verdict
from promises.client import eventually
from promises.cluster import running

GONE = {"store-1", "store-6"}


async def main() -> tuple[bool, str]:
    async with running(store=6, sync=1) as cluster:
        cluster.nodes["store-6"].kill()
        await asyncio.sleep(6 if CONTROL else 0)
        assert (await cluster.admin("drain", "store-1"))[0] == 0
        await asyncio.sleep(6)
        assert (await cluster.admin("drain", "store-6"))[0] == 0

        async def left() -> list[str]:
            return [name for name, group in (await cluster.groups()).items() if group.replicas & GONE]

        async def is_done() -> bool:
            return not await left()

        done = await eventually(is_done, 40, 1)
        print((await cluster.admin("status"))[1])
        return not done, f"partitions that still list a drained store: {await left()}"


verdict(main)
