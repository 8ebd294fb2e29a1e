"""A rehearsal stays apart from the server although its plan keeps some of the server's addresses.

Three nodes run, and the real node-1 is stopped. A spare machine restores a backup as node-1 with `--rehearsal`, from a plan in which the
other two keep their addresses. With --copy it gets a copy of node-1's folder instead, from before those two were added.
Once the spare has called the real nodes, the real node-1 returns. With --control the spare's plan has only new addresses.
"""

# Also: --copy

import asyncio
import re
import sys
from contextlib import suppress

from ops import CONTROL, bodies, in_room, run, say, sites
from promises.client import eventually
from restoring import twin_of

IS_COPY = "--copy" in sys.argv


async def main() -> list[str]:
    async with sites("tern.test", "twin") as (real, twin):
        await real.launch("node-1", *["node-2", "node-3"] * (not IS_COPY))
        ann = await real.user("ann")
        room = await ann.create_room()
        await real.must("backup", real.folder / "backup")
        if IS_COPY:
            real.add("node-2", "node-3")
            real.plan()
            real.hand_out()
            real.start("node-2", "node-3")
            await real.in_order()
        await real.stop("node-1")
        twin.add("node-2", "node-3")
        for name in [] if CONTROL else twin.nodes:
            twin.nodes[name].address = real.nodes[name].address
        twin_of(real, twin, "")
        if IS_COPY:
            real.copy_disks("node-1")
            (real.folder / "node-1" / "copy").rename(twin.data("node-1"))
        await twin.must(*["new-address", "rehearsal"] if IS_COPY else ["restore", real.folder / "backup", "--rehearsal"], on="node-1")
        twin.start("node-1")
        spare = twin.nodes["node-1"]

        async def has_joined() -> bool:
            return spare.address in (await real.admin("status", on="node-2"))[1]

        def has_tried() -> bool:
            with suppress(OSError):
                failures = re.findall(r"^halyard_wire_connection_failures_total\S* (\d+)", spare.metrics(), re.MULTILINE)
                return sum(map(int, failures)) > 50
            return False

        async def is_decided() -> bool:
            return await has_joined() or await asyncio.to_thread(has_tried)

        assert await eventually(is_decided, 120, 0.5)
        await ann.at(spare.url).call("PUT", in_room(room, "send/m.room.message/1"), {"body": "only a test"}, 3)
        if await has_joined():
            return ["the real cluster lists the spare"]
        real.start("node-1")
        await real.in_order()
        await say(ann, room, "real")
        return ["the test message is in the real room"] * (await bodies(ann, room) != ["real"])


run(main)
