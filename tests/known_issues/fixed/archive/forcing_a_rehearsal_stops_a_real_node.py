"""What is done in a rehearsal stays there, a forced recovery too.

1. Three nodes are stopped, copied with `cp -a` and started again. Later they are stopped for maintenance.
2. Two of the copies start, from a plan with other addresses. Their status says to force recovery, and the operator does.
3. The real nodes start on their own disks. All must keep running, and the copy must stay a rehearsal and push nothing.

With --control the rehearsal is stopped before the real nodes start.
"""

import asyncio
import secrets
import shutil

from ops import CONTROL, gateway, in_room, join_path, run, say, set_pusher, sites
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
        await real.launch(*NODES)
        ann, bob = await real.user("ann"), await real.user("bob")
        room = await ann.create_room()
        await bob.must("POST", join_path(room, real.name), {})
        await set_pusher(bob)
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
            (real.folder / name / "copy").rename(twin.data(name))
            await twin.must("new-address", "rehearsal", on=name)
        await real.stop()
        twin.start(*NODES[:2])
        await asyncio.sleep(10)
        await twin.must("force-recovery", "--accept-lost-writes", on="node-1")
        await say(ann.at(twin.urls[0]), room, TEXT)
        assert "is a rehearsal" in (await twin.admin("status"))[1]
        if CONTROL:
            twin.kill()
        real.start()
        await asyncio.sleep(8)
        ended = [name for name in NODES if not real.is_running(name)]
        faults = [f"the real {name} has ended: {real.log(name).splitlines()[-1]}" for name in ended]
        real.revive()
        await asyncio.sleep(20)
        print("The real node-3's folder:", sorted(it.name for it in real.data("node-3").iterdir()))
        print((await real.admin("status"))[1])
        await try_to_say(ann, room, "real")
        return faults + ["the test's message was pushed"] * (TEXT in str(pushed))


run(main)
