"""Store disks that were given up never pass for the right ones.

The cluster has one partition. All disks are copied, and Ann says ten things. The whole cluster starts on the copies, so nothing
disagrees. Ann speaks until the partition has as many commits as the disks that were given up, and Bob syncs.
Then all three stores start on those disks, and the log keeps its own. With `--control` Ann says one thing more.
"""

import asyncio
import json

from ops import CONTROL, Site, bodies, in_room, patiently, run, say, sites
from promises.client import sync_path

STORES = ["store-1", "store-2", "store-3"]


async def commits(site: Site) -> int:
    return int(json.loads(await site.must("status", "--json"))["groups"][1]["commit"])


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 1
        await site.launch("log-1", "log-2", "log-3", *STORES, "sync-1")
        ann, bob = await site.user("ann"), await site.user("bob")
        room = await ann.create_room()
        await bob.must("POST", in_room(room, "join"), {})
        await asyncio.sleep(5)
        await site.stop()
        site.copy_disks(*site.keepers)
        site.start()
        await site.in_order()
        for _ in range(10):
            await say(ann, room, "given up")
        await asyncio.sleep(5)
        given_up = await commits(site)
        await site.stop()
        for name in STORES:
            site.data(name).rename(site.folder / name / "given-up")
        site.roll_back(*site.keepers)
        site.start()
        await site.in_order()
        await asyncio.sleep(5)
        while await commits(site) < given_up + CONTROL:
            await say(ann, room, "acknowledged")
        since = (await patiently(bob, "GET", "/sync"))["next_batch"]
        await site.stop()
        site.wipe(*STORES)
        for name in STORES:
            (site.folder / name / "given-up").rename(site.data(name))
        site.start()
        code, status = await site.admin("status", "--wait", 15)
        if code != 0:
            if "history is lost" not in status:
                raise RuntimeError(status)
            return []
        await say(ann, room, "later")
        answer = await patiently(bob, "GET", sync_path(since))
        held, is_reset = await bodies(bob, room), any("reset" in key for key in answer)
        return [f"all is in order, Bob's token gets no reset, and the room has only {set(held)}"] * (
            "acknowledged" not in held and not is_reset
        )


run(main)
