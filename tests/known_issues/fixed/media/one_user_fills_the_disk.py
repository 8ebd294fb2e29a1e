"""One user cannot stop everyone's writes.

The store has a disk of 300 MiB. Ann sends long messages, 1 MB at a time, until she has been refused 100 times.
Each time Bob sends a message. With `--control` she stops at 10 MB.
"""

import asyncio
import os

from promises.client import Device, open_session

from stress.common import CONTROL, healthy, run, running


async def case() -> str | None:
    async with running(single=True) as cluster, open_session() as session:
        (node,) = cluster.nodes.values()
        node.stop()
        node.config.write_text(node.config.read_text().replace("[node]\n", "[node]\ndisk_quota_mib = 300\n", 1))
        node.start()
        await healthy(cluster)
        ann, bob = [await Device.register(session, node.url, name) for name in ("ann", "bob")]
        own, room = await ann.create_room(), await bob.create_room()
        refusals = 0
        for number in range(10 if CONTROL else 2000):
            paths = [f"/rooms/{own}/send/m.test/{number}.{part}" for part in range(16)]
            stored = await asyncio.gather(*(ann.call("PUT", path, {"pad": os.urandom(31_250).hex()}) for path in paths))
            if stored[-1].status != 200 and (reply := await bob.call("PUT", f"/rooms/{room}/send/m.test/{number}", {})).status != 200:
                return f"after {number} MB of Ann's, Bob gets {reply}"
            refusals += stored[-1].status == 403
            if refusals == 100:
                await ann.must("POST", f"/rooms/{own}/leave", {})
                return None
        return None if CONTROL else "Ann was never told of her quota"


run(case)
