"""A restore redacts no message that nobody ever redacted.

1. Ann writes three messages. That is the moment to restore.
2. Her stolen account sends three of spam. An admin redacts her last three events with `limit`, and the first three stay.
3. The archive is restored to the moment. The first three must still be whole.

With --control the restore is given `--exactly`.
"""

import asyncio

from admin_kit import api, finished
from forkcheck.common import escape
from keeping_kit import restore_archive, stamp, with_archive
from ops import CONTROL, bodies, run, say, sites

GOOD = ["one", "two", "three"]


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann, admin = await site.user("ann"), await site.user("warden")
        await site.must("accounts", "make-admin", "warden")
        room = await ann.create_room()
        for text in GOOD:
            await say(ann, room, text)
        await asyncio.sleep(8)
        moment = stamp()
        for _ in GOOD:
            await say(ann, room, "spam")
        task = await api(admin, "POST", f"/v1/user/{escape(ann.user)}/redact", {"rooms": [room], "limit": len(GOOD)})
        await finished(admin, f"/v1/user/redact_status/{escape(task['redact_id'])}")
        assert await bodies(ann, room) == GOOD
        await asyncio.sleep(8)
        code, output = await restore_archive(site, "--at", moment, "--take-over", *["--exactly"] * CONTROL)
        assert code == 0, output
        site.start()
        await site.in_order()
        await asyncio.sleep(5)
        left = await bodies(ann, room)
        return [f"of {GOOD}, which nobody had redacted, {left} are left"] * (left != GOOD)


run(main)
