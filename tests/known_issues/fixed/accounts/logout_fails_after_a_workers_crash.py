"""A partition without a majority holds up only those who need it.

A user whose account is on a healthy partition has left and forgotten a room. Two of that room's stores are killed. A worker crashes
and is started again. With every worker running, her logout must be acknowledged. With `--control` that worker gets SIGTERM instead.
"""

import asyncio

from cases import CONTROL, verdict
from forkcheck.common import escape
from outage import staged


async def main() -> tuple[bool, str]:
    async with staged() as stage:
        ann, old = await stage.user(), await stage.room(await stage.user(), doomed=True)
        for verb in ("join", "leave", "forget"):
            await ann.must("POST", f"/rooms/{escape(old)}/{verb}", {})
        await asyncio.sleep(3)
        await stage.strike()
        worker = stage.cluster.with_role("sync")[1]
        worker.stop() if CONTROL else worker.kill()
        worker.start()
        await asyncio.sleep(10)
        reply = await ann.call("POST", "/logout", {})
        return reply.status != 200, f"the logout got {reply}; the token then got {(await ann.call('GET', '/account/whoami')).status}"


verdict(main)
