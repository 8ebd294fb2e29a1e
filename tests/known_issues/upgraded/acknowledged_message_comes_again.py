"""A to-device message that one sync node saw acknowledged must not come again from another, also before the finalize.

LAST_RELEASE names the last release. `--control` finalizes first.
"""

import os

from cases import CONTROL, first_user, run
from promises.client import Device, eventually, open_session
from promises.cluster import running
from rigs.launch import binary


async def case() -> str | None:
    async with open_session() as session, running(log=1, store=1, program=os.environ["LAST_RELEASE"]) as cluster:
        await cluster.stop()
        cluster.program = binary()
        cluster.start()
        await cluster.in_order()
        if CONTROL:
            await cluster.must("finalize")
            await cluster.in_order()
        here = await first_user(session, cluster)
        there, start = here.at(cluster.urls[1]), (await here.sync())["next_batch"]

        async def has_mail(device: Device) -> bool:
            return bool((await device.sync(start)).get("to_device", {}).get("events"))

        async def is_gone_there() -> bool:
            return not await has_mail(there)

        assert await is_gone_there()
        await here.must("PUT", "/sendToDevice/org.example/1", {"messages": {here.user: {here.id: {}}}})
        assert await has_mail(there)
        await here.sync((await here.sync(start))["next_batch"])
        return None if await eventually(is_gone_there, 10, 0.5) else "10 s after its acknowledgement, an older token gets it again"


run(case)
