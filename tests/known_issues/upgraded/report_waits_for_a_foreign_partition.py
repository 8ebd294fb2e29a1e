"""A partition without a majority holds up only those who need it, also before an upgrade is finalized.

The last release founds a cluster, and this build takes it over. The three stores that keep the reports are killed. A user reports a
message, though all else that it concerns is healthy. With --control the upgrade is finalized first. LAST_RELEASE names the last release.
"""

import os

from bridge_kit import operate
from cases import CONTROL, verdict
from forkcheck.common import escape
from outage import say, staged
from promises.client import eventually


async def main() -> tuple[bool, str]:
    new, os.environ["HALYARD"] = os.environ["HALYARD"], os.environ["LAST_RELEASE"]
    async with staged("the reports", log=1, sync=1) as stage:
        cluster = stage.cluster
        await stage.divide(cluster, stage.session, stage.name(doomed=True))
        room = await stage.room(ann := await stage.user(), bob := await stage.user())
        event = await say(bob, room)
        stage.cluster.program = new
        for node in cluster.nodes.values():
            node.restart()
        await cluster.in_order()
        await cluster.listening(60)
        if CONTROL:
            await operate(cluster, "finalize")
        await ann.insist("GET", "/sync")
        for store in stage.trio:
            store.kill()

        async def is_taken() -> bool:
            return (await ann.call("POST", f"/rooms/{escape(room)}/report/{escape(event)}", {}, patience=8)).status == 200

        was_taken = await eventually(is_taken, 30 if CONTROL else 6, 0.2)
        return not was_taken, f"the report was taken: {was_taken}"


verdict(main)
