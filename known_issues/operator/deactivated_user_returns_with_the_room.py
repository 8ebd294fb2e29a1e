"""A deactivated account leaves all rooms, also after a takeover of the server's name.

A Halyard with other keys stands in for Synapse. After `adopt-keys` the operator
deactivates dan, and then ann brings their room back. --control deactivates him after her join.
"""

import asyncio
import json

from ops import CONTROL, federate, in_room, join_path, run, sites
from promises.client import eventually, request


async def main() -> list[str]:
    async with sites("home.test", "far.test") as (home, far):
        await federate([(home, ["node-1"]), (far, ["node-1"])])
        await asyncio.sleep(1)
        ann, dan, fay = await home.user("ann"), await home.user("dan"), await far.user("fay")
        room = await fay.create_room()
        for user in (ann, dan):
            await user.must("POST", join_path(room, far.name), {})
        keys = home.folder / "keys.json"
        keys.write_text(json.dumps((await request(home.session, "GET", home.urls[0] + "/_matrix/key/v2/server")).body))
        await asyncio.sleep(1)

        await home.stop()
        home.wipe("node-1")
        for key in home.folder.glob("config/*.key"):
            key.unlink()
        await home.launch()
        await home.must("adopt-keys", keys)
        await home.must("accounts", "import", "-", stdin=b"dan\n")
        await asyncio.sleep(1)
        ann = await home.user("ann")
        if CONTROL:
            await ann.must("POST", join_path(room, far.name), {})
        print(await home.must("accounts", "deactivate", "dan", "--for-good"))
        await asyncio.sleep(1)
        await ann.must("POST", join_path(room, far.name), {})

        async def has_left() -> bool:
            return dan.user not in (await ann.must("GET", in_room(room, "joined_members")))["joined"]

        return [] if await eventually(has_left, 10, 0.25) else ["the deactivated account is joined"]


run(main)
