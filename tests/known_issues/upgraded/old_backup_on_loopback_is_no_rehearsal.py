"""On loopback, a restore or a copy in another data folder is a rehearsal, also if the last release wrote it.

1. One node of the last release (LAST_RELEASE) runs on loopback, as `serve` does. Bob has a pusher. It is backed up and stopped.
2. To try the upgrade, this build restores the backup in another folder, with the same plan, and starts there.
3. Ann says "only a test" there. It must not be pushed.

With --copy the folder is copied instead. With --control this build wrote the data.
"""

# Begins on 0.4.0 too.

# Also: --copy

import asyncio
import os
import shutil
import sys
from dataclasses import replace

from ops import CONTROL, gateway, join_path, run, say, set_pusher, sites


async def main() -> list[str]:
    async with sites("tern.test", "twin") as (real, twin), gateway(real) as pushed:
        if not CONTROL:
            real.program = os.environ["LAST_RELEASE"]
        await real.launch("node-1")
        ann, bob = await real.user("ann"), await real.user("bob")
        room = await ann.create_room()
        await bob.must("POST", join_path(room, real.name), {})
        await set_pusher(bob)
        await real.must("backup", real.folder / "backup")
        await real.stop()
        twin.name, twin.peers = real.name, real.peers
        twin.add(replace(real.nodes["node-1"]))
        shutil.copytree(real.folder / "config", twin.folder / "config")
        twin.hand_out()
        if "--copy" in sys.argv:
            real.copy_disks("node-1")
            (real.folder / "node-1" / "copy").rename(twin.data("node-1"))
        else:
            print(await twin.must("restore", real.folder / "backup", on="node-1"))
        twin.start()
        await say(ann, room, "only a test")
        await asyncio.sleep(5)
        print(*(await twin.admin("status"))[1].splitlines()[-3:], sep="\n")
        return ["the trial's message was pushed to Bob's phone"] * ("only a test" in str(pushed))


run(main)
