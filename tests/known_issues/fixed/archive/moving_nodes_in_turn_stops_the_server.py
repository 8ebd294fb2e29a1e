"""A cluster that moves to new machines one node at a time goes on serving, and stays the server.

1. Three nodes. The plan is given three new addresses.
2. In turn each node is stopped, its folder is copied to its new machine, and it starts there with its new file after `new-address move`.
3. After each, the node must serve, and Ann must be able to speak. At the end the status must be in order.

With --control the plan is edited for one node at a time. With --disks the folders are moved, not copied.
"""

import secrets
import sys

from ops import CONTROL, in_room, run, sites
from promises.client import Device, eventually
from rigs.launch import next_address

NODES = ["node-1", "node-2", "node-3"]


async def can_speak(user: Device, room: str) -> bool:
    async def speaks() -> bool:
        path = in_room(room, f"send/m.room.message/{secrets.token_hex(6)}")
        return (await user.call("PUT", path, {"msgtype": "m.text", "body": "hi"}, patience=3)).status == 200

    return bool(await eventually(speaks, 15, 0.5))


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch(*NODES)
        ann = await site.user("ann")
        room = await ann.create_room()
        new, faults = {name: next_address() for name in NODES}, []
        for name in NODES:
            for edited in [name] if CONTROL else NODES:
                site.nodes[edited].address = new[edited]
            site.plan()
            await site.stop(name)
            if "--disks" not in sys.argv:
                site.copy_disks(name)
                site.roll_back(name)
            site.hand_out(name)
            await site.must("new-address", "move", on=name)
            site.start(name)
            if not await can_speak(ann.at(site.nodes[name].url), room):
                faults.append(f"{name} does not serve after its move")
            if not await can_speak(ann.at(site.urls[-1]), room):
                faults.append(f"node-3 takes no write after the move of {name}")
            code, status = await site.admin("status", "--wait", 5, on="node-3")
            print(status)
        return faults + ["the moved server is a rehearsal" if "is a rehearsal" in status else "not in order"] * (code != 0)


run(main)
