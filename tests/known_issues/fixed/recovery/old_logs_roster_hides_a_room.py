"""A sync has every acknowledged join, or is refused (Fresh, and "never partial").

recovery.md: while a restarted log has yet to order a partition's last commits, requests that read that partition are refused.

1. There are six stores in two trios. The log's disks are copied. Ann then joins a room, her first on its partition.
2. Every node is killed. The log starts on the copies, and that partition's three stores stay down.
3. Ann, whose account is on the other trio, syncs. She must get the room, or a refusal.

`--control` starts the log on its own disks.
"""

import asyncio

from forkcheck.common import escape
from ops import CONTROL, run, sites
from promises.client import sync_path
from promises.cluster import PARTITIONS, partition_of
from recovering import LOGS, copy_running, status

STORES = [f"store-{number}" for number in range(1, 7)]


async def main() -> list[str]:
    async with sites() as [site]:
        site.partitions = PARTITIONS
        await site.launch(*LOGS, *STORES, "sync-1")
        groups = (await status(site))["groups"]
        holders = {int(it["name"].split("-")[1]): set(it["replicas"]) for it in groups if it["name"] != "log"}
        ann, bob = await site.user("ann"), await site.user("bob")
        while (trio := holders[partition_of(room := await bob.create_room())]) & holders[partition_of(ann.user)]:
            pass
        await asyncio.sleep(3)
        copy_running(site, *LOGS)
        await ann.must("POST", f"/join/{escape(room)}", {})
        token = (await ann.sync())["next_batch"]
        site.kill()
        if not CONTROL:
            site.roll_back(*LOGS)
        site.start(*set(site.nodes) - trio)
        await asyncio.sleep(20)
        faults = []
        for kind, since in (("first", None), ("incremental", token)):
            reply = await ann.call("GET", sync_path(since), None, 6)
            print(kind, reply)
            is_whole = reply.status == 200 and (not since or "org.halyard.reset" in reply.body)
            if is_whole and room not in reply.body.get("rooms", {}).get("join", {}):
                faults.append(f"Ann's {kind} sync gets a full answer without the room that she joined")
        return faults


run(main)
