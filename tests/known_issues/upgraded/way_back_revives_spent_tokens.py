"""The way back after a finalize keeps later refreshes, as any restore does.

1. Ann logs in on the last release (LAST_RELEASE), with a refresh token. That is the moment to restore.
2. The node is upgraded and finalized. She refreshes three times, so her first tokens are spent.
3. This build restores the moment, and runs on it. Her first refresh token must be refused.

With --control there is no finalize.
"""

import asyncio
import os

from keeping_kit import restore_archive, stamp, with_archive
from ops import CONTROL, patiently, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        new, site.program = site.program, os.environ["LAST_RELEASE"]
        with_archive(site)
        await site.launch("node-1")
        ann = await site.user("ann")
        tokens = first = await ann.must("POST", "/login", ann.password_auth() | {"refresh_token": True})
        await asyncio.sleep(8)
        moment = stamp()
        await site.stop()
        site.program = new
        site.start()
        await site.in_order()
        if not CONTROL:
            await site.must("finalize")
            await site.in_order()
        for _ in range(3):
            tokens = await patiently(ann, "POST", "/refresh", {"refresh_token": tokens["refresh_token"]})
        await asyncio.sleep(10)
        code, output = await restore_archive(site, "--at", moment, "--take-over")
        assert code == 0, output
        site.start()
        await site.in_order()
        reply = await ann.call("POST", "/refresh", {"refresh_token": first["refresh_token"]})
        return [f"the spent refresh token gets {reply.status}"] * (reply.status != 401)


run(main)
