"""Nodes are upgraded "one at a time, in any order", without a stop (upgrades.md).

1. A cluster of the last release sends a bridge Ann's messages.
2. The worker is upgraded. The store is not yet.
3. The bridge must get her next message within 15 s.

With `--control` the store is upgraded first.
"""

import json
import os

from bridge_kit import Bridge, listening, soon
from ops import CONTROL, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,), listening(Bridge()) as bridge:
        new, site.program = site.program, os.environ["LAST_RELEASE"]
        await site.launch("log-1", "store-1", "sync-1")
        ann, file = await site.user("ann"), site.folder / "bridge.yaml"
        room = await ann.create_room()
        names = {"id": "relay", "as_token": "as", "hs_token": "hs", "sender_localpart": "relay", "url": f"http://{bridge.address}"}
        file.write_text(json.dumps(names | {"namespaces": {"users": [{"regex": "@ann.*", "exclusive": False}]}}))
        await site.must("bridges", "add", file)
        await bridge.must_get(await say(ann, room, "before"))
        site.program = new
        for node in ["store-1"] * CONTROL + ["sync-1"]:
            await site.stop(node)
            site.start(node)
            await site.in_order()
        event = await say(ann, room, "after")
        return [] if await soon(lambda: bridge.has(event), 15) else ["the bridge gets nothing from an upgraded worker beside an old store"]


run(main)
