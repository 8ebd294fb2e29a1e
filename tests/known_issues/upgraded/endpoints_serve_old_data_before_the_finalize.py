"""What the last release stored can be searched, and its endpoints and commands work, both before and after the finalize.

LAST_RELEASE names the last release.
"""

# Begins on 0.5.0 too.

import os

from ops import run, say, sites
from promises.client import Reply, eventually, request


async def main() -> list[str]:
    async with sites() as (site,):
        new, site.program = site.program, os.environ["LAST_RELEASE"]
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        await say(ann, room, "an old knot")
        await site.stop()
        site.program = new
        site.start()
        await site.in_order()
        await say(ann, room, "a new knot")
        search = {"search_categories": {"room_events": {"search_term": "knot"}}}
        requests = [
            ("POST", "v3/search", search),
            ("GET", f"v1/rooms/{room}/timestamp_to_event?ts=0&dir=f", None),
            ("PUT", f"v3/profile/{ann.user}/m.tz", {"m.tz": "UTC"}),
            ("GET", f"v3/profile/{ann.user}", None),
            ("POST", "v3/account/3pid/delete", {"medium": "email", "address": "ann@a.test"}),
            ("GET", "v3/account/3pid", None),
            ("GET", f"v3/admin/whois/{ann.user}", None),
        ]

        async def ask(method: str, path: str, body: object) -> Reply:
            return await request(ann.session, method, f"{ann.url}/_matrix/client/{path}", ann.token, body)

        async def statuses() -> list[int]:
            return [(await ask(*each)).status for each in requests]

        async def are_served() -> bool:
            return await statuses() == [200] * len(requests)

        async def reserve() -> int:
            return (await request(ann.session, "POST", f"{ann.url}/_matrix/media/v1/create", ann.token, {})).status

        for is_finalized in False, True:
            if is_finalized:
                await site.must("finalize")
            assert await eventually(are_served, 30, 0.2)
            assert await reserve() == 403  # The endpoint is served, and says that this server has no place for media.
            for words in ["disk"], ["notice", "--all", "Hello"], ["accounts", "add-email", "ann", "ann@a.test"]:
                await site.must(*words)
            found = (await ask(*requests[0])).body["search_categories"]["room_events"]
            if found["count"] != 2:
                return [f"the search gave {found}"]
        return []


run(main)
