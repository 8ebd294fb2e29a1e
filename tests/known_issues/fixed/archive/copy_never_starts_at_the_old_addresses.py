"""A copy that was tried at other addresses can be given the server's, and then takes over.

1. Three nodes. Ann says "first". The nodes are stopped for good, and their folders are copied to new machines.
2. The copies start at three other addresses, as a rehearsal, and Ann reads her message there.
3. The new machines get the old ones' addresses: the plan is edited, and the nodes restart with their new files.
4. `halyard admin take-over` must succeed, and Ann must be able to speak.

With --control they get three further addresses in step 3.
"""

import shutil

from ops import CONTROL, bodies, run, say, sites
from promises.client import eventually
from rigs.launch import next_address

NODES = ["node-1", "node-2", "node-3"]


async def main() -> list[str]:
    async with sites("tern.test", "twin") as (real, twin):
        await real.launch(*NODES)
        ann = await real.user("ann")
        room = await ann.create_room()
        await say(ann, room, "first")
        await real.stop()
        real.copy_disks(*NODES)

        twin.name = real.name
        (twin.folder / "config").mkdir(parents=True)
        for key in ("cluster.key", "signing.key"):
            shutil.copy(real.folder / "config" / key, twin.folder / "config" / key)
        twin.add(*NODES)
        twin.plan()
        twin.hand_out()
        for name in NODES:
            (real.folder / name / "copy").rename(twin.data(name))
            await twin.must("new-address", "rehearsal", on=name)
        twin.start()
        for url in twin.urls:
            assert await bodies(ann.at(url), room) == ["first"]

        await twin.stop()
        for name in NODES:
            twin.nodes[name].address = next_address() if CONTROL else real.nodes[name].address
        twin.plan()
        twin.hand_out()
        for name in NODES:
            await twin.must("new-address", "move", on=name)
        twin.start()

        async def takes_over() -> bool:
            code, output = await twin.admin("take-over")
            print(output.strip())
            return code == 0

        if not await eventually(takes_over, 25, 1):
            print((await twin.admin("status"))[1], *twin.log("node-1").splitlines()[-5:], sep="\n")
            return ["at the server's addresses the nodes never come up, and `take-over` fails"]
        await say(ann.at(twin.urls[0]), room, "second")
        return []


run(main)
