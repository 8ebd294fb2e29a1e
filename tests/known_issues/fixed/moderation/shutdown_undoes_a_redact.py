"""`rooms purge` and `redact` "are carried out again as the cluster starts" after a restore (backup.md).

1. Bob sets an abusive topic in one room, and sends 100 messages to another. That is the moment.
2. The operator redacts Bob. Then the first room is purged, and the second is shut with `purge: false`.
3. The moment is restored. The topic and the messages must be redacted again.

With --control no room is shut.
"""

import asyncio

from admin_kit import api
from forkcheck.common import escape
from keeping_kit import restore_archive, stamp, with_archive
from ops import CONTROL, bodies, in_room, run, say, sites
from promises.client import eventually


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann, bob = await site.user("ann"), await site.user("bob")
        await site.must("accounts", "make-admin", "ann")
        purged, shut = await bob.create_room(topic="ABUSE"), await ann.create_room()
        await ann.must("POST", in_room(purged, "join"), {})
        await bob.must("POST", in_room(shut, "join"), {})
        for _ in range(100):
            await say(bob, shut, "spam")
        await asyncio.sleep(7)
        moment = stamp()
        await site.must("redact", "bob", "--for-good")
        if not CONTROL:
            await site.must("rooms", "purge", purged, "--for-good")
            await api(ann, "DELETE", f"/v1/rooms/{escape(shut)}", {"purge": False, "block": True})

        async def served() -> list[str]:
            count, state = len(await bodies(ann, shut)), await ann.must("GET", in_room(purged, "state"))
            messages = [f"{count} redacted messages are served again"] * (count > 0)
            return messages + ["the purged room's redacted topic is served again"] * ("ABUSE" in str(state))

        async def is_clean() -> bool:
            return not await served()

        assert await is_clean()
        await asyncio.sleep(7)
        print(*await restore_archive(site, "--at", moment, "--take-over"))
        site.start()
        await site.in_order()
        if not await eventually(is_clean, 15, 1):
            print("The order is repeated:", str(await site.admin("redact", "bob", "--as", "ann", "--for-good"))[:400])
        return await served()


run(main)
