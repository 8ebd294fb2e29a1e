"""After a user's first sync, later ones need only the partitions "in which something changed for them" (docs/sync.md).

Ann and Bob share two encrypted rooms. The partition of one has no replica, and nothing happens there. Bob leaves the
other. With `--control` he writes a message there instead.
"""

import asyncio

from common import CONTROL, CannotTell, run, say, section, serving, sync
from promises.cases.stage import Outage
from promises.client import sync_path
from promises.cluster import partition_of


async def case(session):
    async with serving(store=6) as cluster:
        outage = await Outage.plan(cluster, stores=3)
        ann, bob = [await outage.spared_user(session) for _ in range(2)]
        dead = {store.name for store in outage.stores}
        while True:
            quiet = await outage.room(hit=True, member=ann, encrypted=True)
            if outage.groups[str(partition_of(quiet))].replicas == dead:
                break
            await ann.must("POST", f"/rooms/{quiet}/leave", {})
        busy = await outage.room(hit=False, member=ann, encrypted=True)
        for room in (quiet, busy):
            await bob.must("POST", f"/join/{room}", {})
        since = (await sync(ann))["next_batch"]
        await asyncio.sleep(36)  # the worker keeps a room's commits for 30 s
        outage.begin()
        await asyncio.sleep(3)
        await say(bob, busy)
        if not section(answer := await sync(ann, since), busy):
            raise CannotTell("a message did not arrive either")
        await (say(bob, busy) if CONTROL else bob.must("POST", f"/rooms/{busy}/leave", {}))
        replies = [await ann.call("GET", sync_path(answer["next_batch"])) for _ in range(2)]
        return None if replies[0].status == 200 else f"each sync of Ann's is refused: {', '.join(map(str, replies))}"


run(case)
