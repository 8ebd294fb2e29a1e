"""After a restore, the events that we signed since the backup still count, as they do on other servers.

A backup is taken, and its signing key kept with it as the runbook says. The key is later changed, and Bea then joins a
shared room. The backup is restored with the keys that were kept. The other server speaks, so ours fetches what it
lacks, but it has forgotten the key with which it signed Bea's join and Ann's message.
--control does not change the key.
"""

import asyncio
import base64
import os
import sys

from ops import CONTROL, bodies, federate, in_room, join_path, patiently, run, say, sites
from promises.client import Device, eventually


async def members(user: Device, room: str) -> list[str]:
    return sorted((await patiently(user, "GET", in_room(room, "joined_members")))["joined"])


async def main() -> list[str]:
    async with sites("tern.test", "other.test") as (ours, theirs):
        await federate([(ours, ["node-1"]), (theirs, ["node-1"])])
        ann, bea, cat = await ours.user("ann"), await ours.user("bea"), await theirs.user("cat")
        room = await ann.create_room(encrypted=True)
        await patiently(cat, "POST", join_path(room, ours.name), {})
        await ours.must("backup", ours.folder / "backup")

        await ours.stop()
        if not CONTROL:
            (ours.folder / "node-1" / "signing.key").write_bytes(base64.b64encode(os.urandom(32)))
        ours.start()
        await ours.in_order()
        await patiently(bea, "POST", in_room(room, "join"), {})
        await say(ann, room, "since the backup")

        async def has_heard(user: Device, text: str) -> bool:
            return text in await bodies(user, room)

        if not await eventually(lambda: has_heard(cat, "since the backup"), 30):
            raise RuntimeError("the other server did not take the message")
        ours.hand_out()
        if "--without-list" in sys.argv:
            (ours.folder / "node-1" / "signing.key.used").unlink()
        await ours.restore(ours.folder / "backup")
        await say(cat, room, "after the restore")
        if not await eventually(lambda: has_heard(ann, "after the restore"), 60):
            return ["the other server's message does not arrive"]
        await say(ann, room, "merge")
        await asyncio.sleep(10)
        here, there = await members(ann, room), await members(cat, room)
        print(await bodies(ann, room), await bodies(cat, room))
        return [f"the members are {here} here and {there} there"] * (here != there)


run(main)
