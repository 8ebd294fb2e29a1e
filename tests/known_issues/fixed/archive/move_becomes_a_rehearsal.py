"""A cluster whose files were moved with `new-address move` is the server, although its log restarts before the store is there.

With --control the log does not restart.
"""

import json

from keeping_kit import with_archive
from ops import CONTROL, run, sites
from promises.client import eventually
from rigs.launch import next_address


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("log-1", "store-1", "sync-1")
        await site.user("ann")
        await site.stop()
        site.copy_disks(*site.keepers)
        site.roll_back(*site.keepers)
        for node in site.named(site.keepers):
            node.address = next_address()
        site.plan()
        site.hand_out()
        for name in site.keepers:
            await site.must("new-address", "move", on=name)
        site.start("log-1")

        async def has_joined() -> bool:
            return json.loads((site.data("log-1") / "address").read_text())["last"]["own"] == site.nodes["log-1"].address

        assert await eventually(has_joined, 60, 0.2)
        if not CONTROL:
            await site.stop("log-1")
        site.revive()

        async def is_a_rehearsal() -> bool:
            return "this cluster is a rehearsal" in (await site.admin("status"))[1]

        async def is_decided() -> bool:
            return (await site.admin("status", "--wait", 1))[0] == 0 or await is_a_rehearsal()

        assert await eventually(is_decided, 120, 0.5)
        return ["the moved cluster is a rehearsal"] * await is_a_rehearsal()


run(main)
