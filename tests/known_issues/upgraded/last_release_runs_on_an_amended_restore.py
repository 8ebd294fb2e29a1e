"""The way back after a finalize keeps later logouts, and the last release runs on it.

1. One node of the last release (LAST_RELEASE) has an archive. It is upgraded and finalized.
2. Ann logs her phone out, Bob is deactivated and Cat registers.
3. This build restores a moment from before the upgrade, and that release starts on it. All three must hold.

With --control this build starts on it.
"""

import asyncio
import os

from keeping_kit import stamp, with_archive
from ops import CONTROL, in_room, patiently, run, say, sites
from promises.client import eventually


async def main() -> list[str]:
    async with sites() as (site,):
        new, old = site.program, os.environ["LAST_RELEASE"]
        site.program = old
        with_archive(site)
        await site.launch("node-1")
        ann, bob = await site.user("ann"), await site.user("bob")
        phone, room = await ann.another(), await ann.create_room(encrypted=True)
        await phone.must("POST", "/keys/upload", phone.identity())
        await bob.must("POST", in_room(room, "join"), {})
        await asyncio.sleep(10)
        moment = stamp()
        await site.stop()
        site.program = new
        site.start()
        await site.in_order()
        await site.must("finalize")
        await site.in_order()
        await patiently(phone, "POST", "/logout", {})
        await site.must("accounts", "deactivate", "bob", "--for-good")
        await site.user("cat")
        await asyncio.sleep(10)
        await site.stop()
        site.wipe("node-1")
        print(await site.must("restore", "--archive", "--at", moment, "--take-over", on="node-1"))
        site.program = new if CONTROL else old
        site.start()
        await say(ann, room, "back")

        async def has_left() -> bool:
            return bob.user not in (await patiently(ann, "GET", in_room(room, "joined_members")))["joined"]

        faults = ["the phone is logged in"] * ((await phone.call("GET", "/account/whoami")).status != 401)
        faults += ["Cat's name is free"] * ("@cat" not in await site.must("accounts", "list"))
        return faults + ["Bob stays in the room"] * (not await eventually(has_left, 30))


run(main)
