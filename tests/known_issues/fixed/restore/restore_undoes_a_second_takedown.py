"""A restore carries a later `rooms purge` out again, also if the room had been shut before the moment.

1. An admin shuts a room with `purge: false`, to look at it first. That is the moment to restore.
2. The operator runs `rooms purge`, and its former member can no longer read it.
3. The archive is restored to the moment. She must still be unable to.

With --control the room is not shut in step 1.
"""

import asyncio

from admin_kit import api, finished
from forkcheck.common import escape
from keeping_kit import restore_archive, stamp, with_archive
from ops import CONTROL, in_room, run, say, sites
from promises.client import eventually


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann, admin = await site.user("ann"), await site.user("warden")
        await site.must("accounts", "make-admin", "warden")
        room = await ann.create_room()
        await say(ann, room, "forbidden")

        async def is_gone() -> bool:
            page = await ann.call("GET", in_room(room, "messages?dir=b&limit=100"))
            return page.status in (200, 403, 404) and "'forbidden'" not in str(page.body)

        if not CONTROL:
            task = await api(admin, "DELETE", f"/v2/rooms/{escape(room)}", {"purge": False})
            await finished(admin, f"/v2/rooms/delete_status/{escape(task['delete_id'])}")
        assert not await is_gone()
        await asyncio.sleep(7)
        moment = stamp()
        await site.must("rooms", "purge", room, "--for-good")
        assert await eventually(is_gone, 15, 0.5)
        await asyncio.sleep(7)
        code, output = await restore_archive(site, "--at", moment, "--take-over")
        assert code == 0, output
        site.start()
        await site.in_order()
        return ["the purged message is readable again"] * (not await eventually(is_gone, 20, 0.5))


run(main)
