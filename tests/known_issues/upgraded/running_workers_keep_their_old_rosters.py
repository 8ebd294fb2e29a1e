"""A partition without a majority holds up only those who need it, also in a cluster that was upgraded.

A cluster of the last release is upgraded and finalized. 40 s later three stores are killed. A file that was never taken down must be
served. With --restart the workers are first restarted in turn once more. With --control the cluster begins on this build.
LAST_RELEASE names the last release.
"""

import asyncio
import os
import sys

from admin_kit import download_status, upload
from bridge_kit import operate
from cases import CONTROL, verdict
from outage import staged
from promises.cluster import partition_of


async def main() -> tuple[bool, str]:
    new = os.environ["HALYARD"]
    os.environ["HALYARD"] = new if CONTROL else os.environ["LAST_RELEASE"]
    async with staged() as stage:
        cluster, ann, bob = stage.cluster, await stage.user(), await stage.user(doomed=True)
        cluster.program, os.environ["HALYARD__MEDIA__FOLDER"] = new, str(cluster.folder / "media")
        (cluster.folder / "media").mkdir()
        for node in cluster.nodes.values():
            await asyncio.to_thread(node.stop)
            node.start()
            await cluster.in_order()
        await cluster.listening()
        if not CONTROL:
            await operate(cluster, "finalize")
        while partition_of(file := await upload(ann, os.urandom(9).hex().encode())) != partition_of(bob.user):
            pass
        await asyncio.sleep(40)
        if "--restart" in sys.argv:
            await stage.restart_workers()
        await stage.strike(3)
        status = await download_status(ann, file)
        return status != 200, f"the download gets {status}"


verdict(main)
