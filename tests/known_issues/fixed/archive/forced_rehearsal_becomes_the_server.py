"""A rehearsal stays held back until `take-over`, also if the loss of the log's disk is rehearsed on it.

1. One node. Ann and Bob share a room, and Bob has a pusher.
2. A backup is restored with `--rehearsal` onto a log node, a store and a sync node at other addresses.
3. The operator practises the runbook's "History is lost": the rehearsal's log starts on an empty disk, and recovery is forced.
4. Ann says "only a test" there. It must not be pushed, and the real server must not be held back.

With --control the log keeps its disk. With --archive both name one archive, and the real node is down for 25 s after step 4.
"""

# Also: --archive

import asyncio
import shutil
import sys

from keeping_kit import with_archive
from ops import CONTROL, gateway, join_path, run, say, set_pusher, sites
from rehearsing import start_rehearsal

ARCHIVE = "--archive" in sys.argv


async def main() -> list[str]:
    async with sites("tern.test", "twin") as (real, twin), gateway(real) as pushed:
        if ARCHIVE:
            with_archive(real)
        await real.launch("node-1")
        ann, bob = await real.user("ann"), await real.user("bob")
        room = await ann.create_room()
        await bob.must("POST", join_path(room, real.name), {})
        await set_pusher(bob)
        await real.must("backup", real.folder / "backup")
        twin.name, twin.peers, twin.settings = real.name, real.peers, real.settings
        (twin.folder / "config").mkdir(parents=True)
        for key in ("cluster.key", "signing.key"):
            shutil.copy(real.folder / "config" / key, twin.folder / "config" / key)
        twin.add("log-1", "store-1", "sync-1")
        twin.plan()
        twin.hand_out()
        for name in twin.keepers:
            await twin.must("restore", real.folder / "backup", "--rehearsal", on=name)
        await start_rehearsal(twin)
        await say(ann.at(twin.urls[0]), room, "only a test")

        await twin.stop()
        if not CONTROL:
            twin.wipe("log-1")
        twin.start()
        await asyncio.sleep(4)
        print(await twin.admin("force-recovery", "--accept-lost-writes"))
        await say(ann.at(twin.urls[0]), room, "only a test")
        if ARCHIVE:
            await asyncio.sleep(3)
            await real.stop()
            await asyncio.sleep(25)
            real.start()
        await asyncio.sleep(10)
        status = (await real.admin("status"))[1]
        print("The rehearsal:", (await twin.admin("status"))[1], "The server:", status, sep="\n")
        faults = ["the rehearsal's message was pushed to Bob's phone"] * ("only a test" in str(pushed))
        return faults + ["the real server is held back"] * ("take-over" in status)


run(main)
