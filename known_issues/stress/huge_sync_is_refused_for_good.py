"""A device can always sync.

While a device is away, its user stores 560 MB of account data. With `--control` it is 20 MB.
"""

from common import CONTROL, healthy, run, running
from promises.client import Device, open_session, sync_path


async def case():
    async with running(log=1, store=1, sync=1) as cluster, open_session() as session:
        ann = await Device.register(session, cluster.urls[0], "ann")
        since = (await ann.sync())["next_batch"]
        for number in range(20 if CONTROL else 560):
            await ann.insist("PUT", f"/user/{ann.user}/account_data/pad{number}", {"pad": "x" * 1_000_000})
        cluster.nodes["sync-1"].restart()
        await healthy(cluster)
        reply = await ann.call("GET", sync_path(since), patience=120)
        if reply.status not in (200, 413):
            raise RuntimeError(reply)
        return f"the sync gets {reply}" if reply.status == 413 else None


run(case)
