"""Nothing that is done on a copy at other addresses reaches the server.

Of three nodes one is stopped. A copy of its folder starts alone, from a plan with three new addresses, as in a move of one node at a time.
Ann speaks there. With --control the operator first runs `new-address rehearsal` on the copy.
"""

from ops import CONTROL, bodies, in_room, run, sites
from promises.client import eventually
from restoring import twin_of


async def main() -> list[str]:
    async with sites("tern.test", "twin") as (real, twin):
        await real.launch("node-2", "node-3", "node-1")
        ann = await real.user("ann")
        room = await ann.create_room()
        await real.stop("node-1")
        real.copy_disks("node-1")
        twin.add("node-2", "node-3")
        twin_of(real, twin, "")
        (real.folder / "node-1" / "copy").rename(twin.data("node-1"))
        if CONTROL:
            await twin.must("new-address", "rehearsal", on="node-1")
        twin.start("node-1")

        async def arrives() -> bool:
            await ann.at(twin.urls[-1]).call("PUT", in_room(room, "send/m.room.message/1"), {"msgtype": "m.text", "body": "a test"})
            return "a test" in await bodies(ann, room)

        return ["the test message is in the real room"] * await eventually(arrives, 20, 0.5)


run(main)
