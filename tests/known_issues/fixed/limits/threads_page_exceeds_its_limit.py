"""Bundles count towards a page's 4 MiB, also in `/threads` (docs/finding.md).

Ann begins 100 threads, each with a long reply, and lists them. With `--control` the messages are short.
"""

import json

from ops import CONTROL, in_room, run, say, sites
from promises.client import request


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann, text = await site.user("ann"), "x" * (10 if CONTROL else 60_000)
        room = await ann.create_room()
        for nth in range(100):
            relation = {"rel_type": "m.thread", "event_id": await say(ann, room, "root")}
            await ann.insist("PUT", in_room(room, f"send/m.room.message/{nth}"), {"body": text, "m.relates_to": relation})
        page = await request(ann.session, "GET", f"{ann.url}/_matrix/client/v1{in_room(room, 'threads?limit=100')}", ann.token)
        assert page.status == 200, page
        size = len(json.dumps(page.body)) / 2**20
        return [f"the page has {size:.1f} MiB"] * (size > 4.5)


run(main)
