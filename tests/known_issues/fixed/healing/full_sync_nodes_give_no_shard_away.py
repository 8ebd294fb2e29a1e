"""A new sync node takes shards from those that hold the most (sync-nodes.md).

Two nodes each hold over 100,000 users. A third must come to own a tenth of the shards, with `--timed` within 45 s.
With `--control` there are 10,000 users.
"""

# Timed: --timed

import asyncio
import re
import sys

from cases import CONTROL, run
from crowd import Wire
from promises.client import Device, eventually, open_session
from promises.cluster import running
from waiting import imported, numbered, owners, shard_of


async def case() -> str | None:
    async with running(log=1, store=1, sync=2) as cluster, open_session() as session:
        users = await imported(session, cluster, numbered(10_000 if CONTROL else 124_000))
        deal = await owners(session, cluster.urls[0])

        async def sync_all(some: list[Device]) -> None:
            wires = {it.name: Wire(it.url) for it in cluster.with_role("sync")}
            for user in some:
                await wires[deal[shard_of(user)]].must("GET", "/sync", token=user.token)

        async def are_copied() -> bool:
            held = (re.search(r"(?m)^halyard_sync_users (\d+)", it.metrics()) for it in cluster.with_role("sync"))
            return all(int(it[1]) > len(users[:98_000]) - 100 for it in held)

        for some in users[:98_000], users[98_000:]:
            await asyncio.gather(*(sync_all(some[n::16]) for n in range(16)))
            await eventually(are_copied, 60, 1)
        await asyncio.sleep(8)
        cluster.add("sync-3")
        cluster.plan()
        cluster.hand_out("sync-3")
        cluster.start("sync-3")

        async def has_its_share() -> bool:
            return list((await owners(session, cluster.urls[0])).values()).count("sync-3") >= 410

        seconds = 45 if "--timed" in sys.argv else 300
        return None if await eventually(has_its_share, seconds, 1) else "the new node owns under a tenth of the shards"


run(case)
