"""A repeat of `POST /rooms` leaves a room that exists as it is.

A room is imported, its creator deletes its alias, and the batch is sent again. --control does not repeat it.
"""

from forkcheck.common import escape
from ops import CONTROL, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann = await site.user("ann")
        settings = {"preset": "public_chat", "room_alias_name": "lobby"}
        batch = {"rooms": [{"key": "lobby", "creator": ann.user, "created_ts": 1700000000000, "settings": settings}]}
        alias = "/directory/room/" + escape(f"#lobby:{site.name}")
        print("the import:", await site.admin_post("/rooms", batch))
        await ann.must("DELETE", alias)
        if not CONTROL:
            print("its repeat:", await site.admin_post("/rooms", batch))
        named = await ann.call("GET", alias)
        print("the alias:", named)
        return ["a repeat brings back an alias that was deleted"] if named.status == 200 else []


run(main)
