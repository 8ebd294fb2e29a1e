"""A commit wakes a poll within 2 s through the failure of one relay, whatever the commit's size.

One of four relays can no longer call the stores or the other relays. The worker, whose first relay it is, reaches everyone.
Ann stores 200 kB of account data, and Bob then says something. Her parked poll must be answered within 2 s.
With `--control` nothing is cut. With `--small` the relay is cut and the data is short, which holds too.
"""

import asyncio
import sys
import time

from cases import CONTROL, first_user, noise, run, send
from links import proxied
from promises.client import Device, open_session, sync_path


async def case() -> str | None:
    async with open_session() as session, proxied(log=1, store=1, relay=4, sync=1) as (cluster, links):
        ann = await first_user(session, cluster)
        bob, room = await Device.register(session, ann.url, "bob"), await ann.create_room()
        await bob.must("POST", f"/join/{room}", {})
        path = f"/user/{ann.user}/account_data/org.example"
        for _ in range(3):  # opens the connections for large bodies, which the proxy is slow to do
            await ann.must("PUT", path, {"pad": noise(200_000)})
            await asyncio.sleep(1)
        token = (await ann.sync())["next_batch"]
        if not CONTROL:
            # Nodes are dealt out by their numbers, so relay-2 is sync-1's.
            links.cut(cluster.nodes["relay-2"], cluster.with_role("store") + cluster.with_role("relay"))
        parked = asyncio.create_task(ann.at_once("GET", sync_path(token, 30_000)))
        await ann.at_once("PUT", path, {"pad": noise(9 if "--small" in sys.argv else 200_000)})
        acknowledged = time.monotonic()
        await send(bob, room, ["hello"])
        await parked
        took = time.monotonic() - acknowledged
        return f"the poll was answered {took:.1f} s after the commit" if took > 2 else None


run(case)
