"""A restore carries out `rooms purge` again on nothing that it had not taken (backup.md).

1. A room shared with another server is purged. Backup 1.
2. It is unblocked. Ann joins again and writes. Backup 2.
3. Backup 1 is restored. An admin shuts and blocks the room with `"purge": false`, which keeps its messages.
4. Backup 2 is restored. Ann's message, which came after the only purge, must be there.

With --control step 1 has no purge.
"""

import asyncio

from forkcheck.common import escape
from keeping_kit import restore_in_place, with_archive
from ops import CONTROL, bodies, federate, join_path, run, say, sites
from warden_kit import api, new_admin


async def main() -> list[str]:
    async with sites("near.test", "far.test") as (site, far):
        with_archive(site)
        await federate([(site, ["node-1"]), (far, ["node-1"])])
        ann, bob, admin = await site.user("ann"), await far.user("bob"), await new_admin(site)
        room = await bob.create_room()
        await ann.insist("POST", join_path(room, "far.test"), {})
        if not CONTROL:
            await site.must("rooms", "purge", room, "--for-good")
        await site.must("backup", site.folder / "1")
        await site.must("rooms", "unblock", room)
        await asyncio.sleep(2)
        await ann.insist("POST", join_path(room, "far.test"), {})
        await say(ann, room, "innocent")
        await site.must("backup", site.folder / "2")
        await restore_in_place(site, "1")
        await api(admin, "DELETE", f"/v1/rooms/{escape(room)}", {"purge": False, "block": True})
        await restore_in_place(site, "2")
        await asyncio.sleep(4)
        return ["a message that no purge was ever ordered for is purged"] * ("innocent" not in await bodies(ann, room))


run(main)
