"""When a sync node has been away for a minute, others fill its places (sync-nodes.md).

One of three dies, and the log's leader restarts every 30 s. Each shard must still come to have two living holders.
With `--timed` that must take under two minutes. With `--control` a follower restarts.
"""

# Timed: --timed

import asyncio
import sys

from cases import CONTROL, run
from promises.client import open_session
from promises.cluster import running
from waiting import shards_by_node


async def case() -> str | None:
    async with running(store=1, sync=3) as cluster, open_session() as session:
        await asyncio.sleep(6)
        cluster.kill("sync-3")
        for _ in range(4 if "--timed" in sys.argv else 10):
            await asyncio.sleep(30)
            lines = await shards_by_node(session, cluster.urls[0])
            one, other = ({shard for node, shards in lines if node == name for shard in shards} for name in ("sync-1", "sync-2"))
            if len(one & other) == 4096:
                return None
            leader = (await cluster.groups())["log"].leader
            await cluster.stop(name := next(it.name for it in cluster.with_role("log") if (it.name == leader) != CONTROL))
            cluster.start(name)
        return f"{4096 - len(one & other)} shards have one living holder"


run(case)
