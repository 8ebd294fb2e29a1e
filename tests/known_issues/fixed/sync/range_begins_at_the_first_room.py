"""A range of a sliding list holds only the rooms in it.

With `--control` the range starts at the first room.
"""

from ops import CONTROL, run, sites
from promises.client import request


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann = await site.user("ann")
        for _ in range(3):
            await ann.create_room()
        url = f"{ann.url}/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"
        listed = {"ranges": [[0, 0] if CONTROL else [2, 2]], "timeline_limit": 1, "required_state": []}
        rooms = (await request(site.session, "POST", url, ann.token, {"lists": {"all": listed}})).body["rooms"]
        return [f"a range of one room gives {len(rooms)}"] * (len(rooms) != 1)


run(main)
