"""A partition that is down holds up only those who need it.

A backup is restored on every node, but three of six stores are not started. A user whose account and room are on the other three
must be able to sync. With `--control` all are started.
"""

import asyncio

from cases import CONTROL, verdict
from outage import staged
from promises.client import eventually
from rigs.launch import binary


async def main() -> tuple[bool, str]:
    async with staged(log=1, sync=1) as stage:
        cluster, backup = stage.cluster, str(stage.cluster.folder / "backup")
        await stage.room(ann := await stage.user())
        await stage.room(await stage.user(), doomed=True)
        assert (await cluster.admin("backup", backup))[0] == 0
        for node in cluster.nodes.values():
            node.kill()
        for node in cluster.with_role("log") + cluster.with_role("store"):
            node.wipe()
            restoring = await asyncio.create_subprocess_exec(binary(), "admin", "--config", node.config, "restore", backup)
            assert await restoring.wait() == 0
        for node in cluster.nodes.values():
            if CONTROL or node not in stage.trio:
                node.start()

        async def syncs() -> bool:
            return (await ann.call("GET", "/sync", patience=5)).status == 200

        has_synced = await eventually(syncs, 25, 1)
        return not has_synced, f"she could sync: {has_synced}"


verdict(main)
