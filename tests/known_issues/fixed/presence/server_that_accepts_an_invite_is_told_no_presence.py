"""Each user who is not offline is announced when a server joins one of their rooms (presence.md).

Bob of another server accepts Ann's invite. With `--control` he joins uninvited.
"""

import asyncio

from cases import CONTROL, run
from ops import in_room, join_path, sites
from screens import Screen, with_presence


async def case() -> str | None:
    async with sites("tern.test", "gull.test") as (here, there):
        for site in here, there:
            site.add("node-1")
        here.peers, there.peers = {there.name: there.urls[0]}, {here.name: here.urls[0]}
        await asyncio.gather(here.launch(edit=with_presence), there.launch(edit=with_presence))
        ann, bob = await here.user("ann"), await there.user("bob")
        room, bobs = await ann.create_room(), Screen(bob).start()
        await Screen(ann).start().must_show(ann.user, presence="online")
        if not CONTROL:
            await ann.insist("POST", in_room(room, "invite"), {"user_id": bob.user})
        await asyncio.sleep(15)
        await bob.insist("POST", join_path(room, here.name), {})
        return None if await bobs.comes_to_show(ann.user, presence="online") else "Bob sees her offline"


run(case)
