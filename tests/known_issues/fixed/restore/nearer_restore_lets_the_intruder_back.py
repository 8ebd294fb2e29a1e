"""What `restore --exactly` has undone stays undone when a newer backup is restored afterwards.

1. A backup is taken. Ann logs in and writes, and a second is taken. Then an intruder changes her password and purges her room.
2. The operator restores the first with `--exactly`, as the manual says, and the archive gets a moment of that cluster.
3. That went too far back, so the second is restored, in the usual way. Neither it nor the latest moment has the intruder's work.

With --control step 2 restores the second backup too.
"""

import asyncio

from door_kit import log_in
from keeping_kit import with_archive
from ops import CONTROL, Site, in_room, run, say, sites
from promises.client import PASSWORD

INTRUDERS = "the intruder's password"


async def logins_after_restoring(site: Site, backup: str, *flags: str) -> list[int]:
    await asyncio.sleep(8)
    await site.stop()
    site.wipe("node-1")
    print(await site.must("restore", site.folder / backup, "--take-over", *flags, on="node-1"))
    site.start()
    await site.in_order()
    return [(await log_in(site, "ann", it)).status for it in (INTRUDERS, PASSWORD)]


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann, bob = await site.user("ann"), await site.user("bob")
        room = await ann.create_room()
        await bob.must("POST", in_room(room, "join"), {})
        await site.must("backup", site.folder / "first")
        await say(await ann.another(), room, "precious")
        await site.must("backup", site.folder / "second")
        await site.must("accounts", "reset-password", "ann", stdin=INTRUDERS.encode())
        await site.must("rooms", "purge", room, "--for-good")
        assert await logins_after_restoring(site, "second" if CONTROL else "first", "--exactly") == [403, 200]
        await site.must("verify", "--archive")
        theirs, hers = await logins_after_restoring(site, "second")
        await asyncio.sleep(3)
        page = await bob.call("GET", in_room(room, "messages?dir=b&limit=100"))
        assert page.status in (200, 403, 404), page
        faults = [f"the intruder's password gets {theirs}, and Ann's {hers}"] * ((theirs, hers) != (403, 200))
        return faults + ["the room is purged again"] * ("precious" not in str(page.body))


run(main)
