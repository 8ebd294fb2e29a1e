"""A restore redacts no message that nobody ever redacted, also after two orders with a limit.

1. Ann writes four messages, and her stolen account four of spam. That is the moment to restore.
2. An admin redacts her last two events with `limit`, sees more spam, and redacts two more. Her own four stay.
3. The archive is restored to the moment. Her own four must still be whole.

With --control one order takes all the spam.
"""

import asyncio

from admin_kit import api, finished
from forkcheck.common import escape
from keeping_kit import restore_archive, stamp, with_archive
from ops import CONTROL, bodies, run, say, sites

GOOD = ["one", "two", "three", "four"]


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann, admin = await site.user("ann"), await site.user("warden")
        await site.must("accounts", "make-admin", "warden")
        room = await ann.create_room()
        for text in GOOD + ["spam"] * 4:
            await say(ann, room, text)
        await asyncio.sleep(7)
        moment = stamp()
        for limit in [4] if CONTROL else [2, 2]:
            task = await api(admin, "POST", f"/v1/user/{escape(ann.user)}/redact", {"rooms": [room], "limit": limit})
            await finished(admin, f"/v1/user/redact_status/{escape(task['redact_id'])}")
        assert await bodies(ann, room) == GOOD
        await asyncio.sleep(7)
        code, output = await restore_archive(site, "--at", moment, "--take-over")
        assert code == 0 and "orders to redact" in output, output
        site.start()
        await site.in_order()
        await asyncio.sleep(4)
        left = await bodies(ann, room)
        return [f"of {GOOD}, which nobody had redacted, {left} are left"] * (left != GOOD)


run(main)
