"""With the log's disks full, stores can be added and drained. A store that holds a replica cannot be removed.

1. The log's disks fill, so writes are refused. A partition is split.
2. Three stores are added. The three old ones are drained, and once the status calls them `drained`, stopped and removed.
3. Space is freed on the log's disks.

Every acknowledged message must be readable, and writes taken. A split, drain or removal that waits or is refused is fine.
With --control nothing is split until the log has room. With --two only two stores are replaced.
With --aged the partition has outgrown its Raft log, as any in real use has, so the new stores get snapshots.
"""

# Also: --aged

import asyncio
import sys

from ops import CONTROL, run, sites
from recovering import (
    LOGS,
    STORES,
    add_nodes,
    fill,
    free,
    launch_with_quotas,
    outgrow_raft_logs,
    populate,
    state_of,
    unreadable,
    until,
    unwritable,
)

OLD = STORES[:2] if "--two" in sys.argv else STORES


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 1
        await launch_with_quotas(site, [*LOGS, *STORES, "sync-1"], LOGS)
        people = await populate(site)
        if "--aged" in sys.argv:
            await outgrow_raft_logs(people, 16)
        fill(site, *LOGS)
        await until(site, lambda it: all(state_of(it, name) == "disk-full" for name in LOGS), 20)
        if not CONTROL:
            print("split:", await site.admin("split", "--to", 2))
        await asyncio.sleep(3)

        add_nodes(site, *(f"store-{4 + number}" for number in range(len(OLD))))
        await asyncio.sleep(3)
        for name in OLD:
            print("drain:", await site.admin("drain", name))
        if await until(site, lambda it: all(state_of(it, name) == "drained" for name in OLD), 40):
            print(await site.must("status"))
            await site.stop(*OLD)
            await asyncio.sleep(4)
            for name in OLD:
                code, output = await site.admin("remove", name)
                print("remove:", code, output.strip())
                site.start(name) if code else site.nodes.pop(name)
            site.plan()

        free(site, *LOGS)
        await asyncio.sleep(2)
        if CONTROL:
            await site.must("split", "--to", 2)
        code, output = await site.admin("status", "--wait", 40)
        print(output)
        missing, refused = await asyncio.gather(unreadable(people), unwritable(people))
        if not missing and not refused:
            return []
        print("reads:", set(missing), "writes:", set(refused))
        print("forcing:", await site.admin("force-recovery", "--accept-lost-writes"))
        await asyncio.sleep(3)
        after = await unwritable(people)
        print("writes:", set(after))
        return [f"of {len(people)} users {len(missing)} cannot read and {len(refused)} cannot write, and {len(after)} after force-recovery"]


run(main)
