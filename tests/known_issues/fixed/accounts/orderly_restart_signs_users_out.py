"""An outage ends no session (docs/sign-on.md), although the provider replaces each refresh token at its use.

The workers are stopped in order while the provider takes a second to answer a routine inquiry. With --slow they run on, and
it takes 17 s. With --control neither happens.
"""
# Also: --slow

import asyncio
import sys

from ops import CONTROL, run
from sign_on_kit import RefreshTokens, cluster, log_in_by_provider


async def main() -> list[str]:
    async with cluster(tokens := RefreshTokens()) as (site, url):
        ann, asked, is_slow = await log_in_by_provider(site, url, "ann"), asyncio.Event(), "--slow" in sys.argv
        await site.stop("sync-1")

        async def delay() -> None:
            asked.set()
            await asyncio.sleep(17 if is_slow else 1)

        tokens.before_next_answer = delay
        await asyncio.wait_for(asked.wait(), 120)
        verdict = asyncio.create_task(tokens.is_next_good())
        if not (CONTROL or is_slow):
            await site.stop("node-1")
            site.start()
            await site.in_order()
        if not await verdict:
            return ["a token was spent and its successor dropped, so Ann is signed out"]
        await ann.must("GET", "/account/whoami")
        return []


run(main)
