""" "To replace a machine that works, add the new one", then drain and remove the old (runbook).

1. One node with every role holds Ann's room. A second is added, and the first is drained.
2. `status --wait` must end within 30 s, and the first node must then be removable.

With --control the cluster has three nodes, and a fourth replaces the first.
"""

import asyncio

from ops import CONTROL, run, sites
from recovering import add_nodes, populate


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1", *["node-2", "node-3"] * CONTROL)
        await populate(site, 1)
        add_nodes(site, "node-4")
        await site.in_order()
        await site.must("drain", "node-1")
        code, said = await site.admin("status", "--wait", 30)
        if code == 0:
            await site.stop("node-1")
            await asyncio.sleep(4)
            code, said = await site.admin("remove", "node-1")
        if code == 0:
            print("HOLDS")
            return []
        print(f"BUG: the old machine stays needed: {said.split('Not in order:')[-1].strip()}")
        return ["the drain never ends"]


run(main)
