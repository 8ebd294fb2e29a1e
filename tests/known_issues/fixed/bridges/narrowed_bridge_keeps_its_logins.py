"""A bridge that loses a user loses the tokens that it got for her, and no others (docs/credentials.md).

A bridge logs in as Ann and as Azra. Then its namespace is narrowed so that it lacks Ann. With --control nothing is narrowed.
"""

from door_kit import status_of
from ops import CONTROL, run, sites
from restoring import logged_in_by, new_bridge


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann, _ = await site.user("ann"), await site.user("azra")
        bridge = await new_bridge(site, "@a.*")
        dropped, kept = await logged_in_by(bridge, "ann"), await logged_in_by(bridge, "azra")
        await new_bridge(site, "@a.*" if CONTROL else "@az.*")
        got = [await status_of(site, it.token) for it in (dropped, kept, ann)]
        return [f"its tokens for Ann and Azra, and Ann's own, get {got}"] * (got != [200 if CONTROL else 401, 200, 200])


run(main)
