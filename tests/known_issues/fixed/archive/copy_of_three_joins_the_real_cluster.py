"""A copy of the data folders that starts at other addresses is a rehearsal: what is done there does not reach the server.

1. Three nodes. Ann and Bob share a room, and Bob has a pusher. The nodes are stopped, copied with `cp -a` and started again.
2. The copies start beside them, from a plan that has only three other addresses, after `new-address rehearsal`.
3. The status, with the copy's file, must say that it is a rehearsal.
4. The real node-1 is stopped for 12 s, as for a reboot, and Ann says "only a test" on the copy.
   The real node must come back, and the message must not be on the server, or be pushed.

With --control the rehearsal is filled from a backup.
"""

import asyncio
import secrets
import shutil

from keeping_kit import with_archive
from ops import CONTROL, bodies, gateway, in_room, join_path, run, say, set_pusher, sites
from promises.client import Device

NODES = ["node-1", "node-2", "node-3"]
TEXT = "only a test"


async def try_to_say(user: Device, room: str, text: str) -> bool:
    path = in_room(room, f"send/m.room.message/{secrets.token_hex(6)}")
    reply = await user.call("PUT", path, {"msgtype": "m.text", "body": text}, patience=4)
    print(text, reply.status)
    return reply.status == 200


async def main() -> list[str]:
    async with sites("tern.test", "twin") as (real, twin), gateway(real) as pushed:
        with_archive(real)
        await real.launch(*NODES)
        ann, bob = await real.user("ann"), await real.user("bob")
        room = await ann.create_room()
        await bob.must("POST", join_path(room, real.name), {})
        await set_pusher(bob)
        await real.must("backup", real.folder / "backup")
        await real.stop()
        real.copy_disks(*NODES)
        real.start()
        await real.in_order()
        await say(ann, room, "first")

        twin.name, twin.peers, twin.settings = real.name, real.peers, real.settings
        (twin.folder / "config").mkdir(parents=True)
        for key in ("cluster.key", "signing.key"):
            shutil.copy(real.folder / "config" / key, twin.folder / "config" / key)
        twin.add(*NODES)
        twin.plan()
        twin.hand_out()
        for name in NODES:
            if CONTROL:
                await twin.must("restore", real.folder / "backup", on=name)
            else:
                (real.folder / name / "copy").rename(twin.data(name))
                await twin.must("new-address", "rehearsal", on=name)
        twin.start()
        await asyncio.sleep(8)
        status = (await twin.admin("status"))[1]
        print("The copy's addresses:", *(it.address for it in twin.nodes.values()))
        print("Its status:", status, sep="\n")
        faults = [] if "is a rehearsal" in status else ["the copy does not say that it is a rehearsal"]

        await real.stop("node-1")
        await asyncio.sleep(12)
        await try_to_say(ann.at(twin.urls[0]), room, TEXT)
        real.start("node-1")
        await asyncio.sleep(8)
        print("The server's status:", (await real.admin("status", on="node-2"))[1], sep="\n")
        if not await try_to_say(ann, room, "real"):
            faults.append("the real node-1 does not serve again")
        if TEXT in await bodies(ann.at(real.urls[1]), room):
            faults.append("the server has the test's message")
        return faults + ["it was pushed"] * (TEXT in str(pushed))


run(main)
