"""A refreshable session passes between the last release and this build, and its first refresh ends the login's token, finalized or not.

With --control it is the same. LAST_RELEASE names the last release.
"""

import os

from door_kit import status_of
from ops import run, sites
from promises.client import PASSWORD


async def main() -> list[str]:
    async with sites() as (site,):
        new, old = site.program, os.environ["LAST_RELEASE"]
        site.program = old
        await site.launch("node-1")
        ann = await site.user("ann")
        tokens = await ann.must("POST", "/login", {"type": "m.login.password", "user": "ann", "password": PASSWORD, "refresh_token": True})
        first, statuses = tokens, []
        for program in new, old, new:
            await site.stop()
            site.program = program
            site.start()
            await site.in_order()
            assert await status_of(site, tokens["access_token"]) == 200
            tokens = await ann.must("POST", "/refresh", tokens)
            statuses.append(await status_of(site, first["access_token"]))
        await site.must("finalize")
        last = await ann.must("POST", "/refresh", tokens)
        statuses += [await status_of(site, it["access_token"]) for it in (first, last)]
        return [f"the login's token, and then the newest, get {statuses}"] * (statuses != [401] * 4 + [200])


run(main)
