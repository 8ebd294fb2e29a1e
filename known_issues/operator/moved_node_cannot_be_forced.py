"""Two good disks of three can be forced, also if one of their nodes has a new address.

Three machines go down. One is gone for good, and another comes back with its disk at a new address, with new files
from the plan. The operator forces recovery. --control changes no address.
"""

from ops import CONTROL, run, sites
from promises.client import eventually
from promises.cluster import next_address


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1", "node-2", "node-3")
        site.kill()
        if not CONTROL:
            site.nodes["node-2"].address = next_address()
            site.plan()
            site.hand_out()
        site.start("node-1", "node-2")

        async def both_are_up() -> bool:
            return "waiting for node-3: log" in (await site.admin("status"))[1]

        if not await eventually(both_are_up, 60, 0.5):
            raise RuntimeError("the log does not wait for node-3 alone")
        code, output = await site.admin("force-recovery", "--accept-lost-writes")
        print(output)
        return ["both remaining nodes run with their data, and cannot be forced"] * code


run(main)
