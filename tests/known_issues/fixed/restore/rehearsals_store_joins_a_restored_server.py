"""A rehearsal's store stays apart from a server that was restored from the same backup (rehearsals.md).

Its plan has the server's log node, and a store of a new name. With --control the server was never restored.
"""

import asyncio
import re
import shutil
from contextlib import suppress
from dataclasses import replace

from ops import CONTROL, run, sites
from promises.client import eventually
from rigs.launch import Node, next_address


async def main() -> list[str]:
    async with sites("tern.test", "twin") as (real, twin):
        await real.launch("log-1", "store-1", "sync-1")
        await real.must("backup", backup := real.folder / "backup")
        if not CONTROL:
            await real.restore(backup)
        twin.name = real.name
        shutil.copytree(real.folder / "config", twin.folder / "config")
        others = (replace(it, process=None) for it in real.nodes.values() if it.name != "store-1")
        twin.add(*others, Node("store-9", ["store"], admin_listen=next_address()))
        twin.plan()
        twin.hand_out()
        await twin.must("restore", backup, "--rehearsal", on="store-9")
        twin.start("store-9")
        spare = twin.nodes["store-9"]

        async def has_joined() -> bool:
            return spare.address in (await real.admin("status"))[1]

        def has_tried() -> bool:
            with suppress(OSError):
                return sum(map(int, re.findall(r"^halyard_wire_connection_failures_total\S* (\d+)", spare.metrics(), re.MULTILINE))) > 20
            return False

        async def is_decided() -> bool:
            return await has_joined() or await asyncio.to_thread(has_tried)

        assert await eventually(is_decided, 120, 0.5)
        return ["the server lists the rehearsal's store"] * await has_joined()


run(main)
