"""Nothing that is done on a copy reaches the server.

Of three nodes one is stopped. A copy of its folder starts at a new address, from a plan in which the other two keep theirs.
Ann speaks there.
With --control the plan has only new addresses.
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
        for name in [] if CONTROL else twin.nodes:
            twin.nodes[name].address = real.nodes[name].address
        twin_of(real, twin, "")
        (real.folder / "node-1" / "copy").rename(twin.data("node-1"))
        twin.start("node-1")
        there, path = ann.at(twin.urls[-1]), in_room(room, "send/m.room.message/1")

        async def has_arrived() -> bool:
            await there.call("PUT", path, {"msgtype": "m.text", "body": "only a test"})
            return "only a test" in await bodies(ann, room)

        async def has_ended() -> bool:
            return await has_arrived() or not twin.is_running("node-1")

        await eventually(has_ended, 120, 0.5)
        faults = ["the copy has spoken in the real room"] * await has_arrived()
        return faults + ["the copy does not ask why it is there"] * ("new-address" not in twin.log("node-1"))


run(main)
