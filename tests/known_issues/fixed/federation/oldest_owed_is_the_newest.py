"""`servers health` gives the age of the oldest payload that a server is owed (docs/federation.md, "When another server is down").

Another server is down. Ann sends it a to-device message, and five hours later another.
After a restart both are in one transaction, which fails.
With `--control` the node does not restart again.
"""

import asyncio
import re

from cases import CONTROL, first_user, healthy, run
from promises.client import eventually, open_session
from promises.clock import restart_later
from promises.cluster import running
from rigs.launch import next_address


async def case() -> str | None:
    async with open_session() as session, running(single=True, peers={"far.test": f"http://{next_address()}"}) as cluster:
        ann = await first_user(session, cluster)

        async def is_failing() -> bool:
            return "failing" in (await cluster.admin("servers", "health"))[1]

        async def restart(hours: int) -> None:
            await asyncio.to_thread(restart_later, cluster.nodes["node-1"], hours)
            assert await healthy(session, ann.url, 60)

        for hours in -5, 0:
            await restart(hours)
            await ann.insist("PUT", f"/sendToDevice/m.test/{hours}", {"messages": {"@bob:far.test": {"D": {}}}})
            assert await eventually(is_failing, 60, 0.5)
        if not CONTROL:
            await restart(0)
            assert await eventually(is_failing, 60, 0.5)
        line = next(it for it in (await cluster.must("servers", "health")).splitlines() if "far.test" in it)
        return None if re.search(r"\b[45] h", line) else f"the oldest debt is five hours old: {line}"


run(case)
