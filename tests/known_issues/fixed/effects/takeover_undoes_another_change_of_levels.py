"""`make_room_admin` undoes no acknowledged change of the levels that comes between its read and its write.

The first sync node's requests take half a second to reach the store. The admin asks it, and Ann meanwhile goes on raising the level for
kicks at the second, until the admin has an answer. That level must never go back.
"""

import asyncio

from cases import run
from forkcheck.common import escape
from ops import in_room
from promises.client import Device, open_session
from rig import proxied
from warden_kit import try_api


async def case() -> str | None:
    async with proxied(log=1, store=1) as (cluster, links), open_session() as session:
        slow, well = cluster.with_role("sync")
        admin, maker, ann, bob = [await Device.register(session, well.url, it) for it in ("warden", "maker", "ann", "bob")]
        await cluster.must("accounts", "make-admin", "warden")
        room = await maker.create_room(room_version="12", power_level_content_override={"users": {ann.user: 10_000}})
        await ann.must("POST", in_room(room, "join"), {})
        path = in_room(room, "state/m.room.power_levels")
        links.set([slow], cluster.with_role("store"), 500)
        asking = asyncio.create_task(
            try_api(admin.at(slow.url), "POST", f"/v1/rooms/{escape(room)}/make_room_admin", {"user_id": bob.user})
        )
        kick = 0
        while not asking.done():
            if (await ann.call("PUT", path, await ann.must("GET", path) | {"kick": (kick := kick + 1)})).status != 200:
                break
            await asyncio.sleep(0.05)
        events = (await ann.must("GET", in_room(room, "messages?dir=f&limit=1000")))["chunk"]
        kicks = [it["content"]["kick"] for it in events if it["type"] == "m.room.power_levels"][1:]
        print(await asking, kicks)
        return None if kicks == sorted(kicks) else f"the level for kicks went back: {kicks}"


run(case)
